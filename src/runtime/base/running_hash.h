// A hash of bytes that come in pieces.
#pragma once

#include <openssl/types.h>

#include <memory>
#include <string>
#include <string_view>

namespace eshuf {

class RunningHash {
 public:
  static RunningHash Sha256();
  static RunningHash Md5();

  void Add(std::string_view bytes);
  std::string Take();  // Raw bytes. It then begins anew.

 private:
  explicit RunningHash(const EVP_MD* kind);

  const EVP_MD* kind_;
  std::unique_ptr<EVP_MD_CTX, void (*)(EVP_MD_CTX*)> context_;
};

}  // namespace eshuf
