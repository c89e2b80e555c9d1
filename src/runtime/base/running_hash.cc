#include "runtime/base/running_hash.h"

#include <openssl/evp.h>

#include "runtime/base/error.h"

namespace eshuf {

RunningHash RunningHash::Sha256() { return RunningHash(EVP_sha256()); }
RunningHash RunningHash::Md5() { return RunningHash(EVP_md5()); }

RunningHash::RunningHash(const EVP_MD* kind)
    : kind_(kind), context_(EVP_MD_CTX_new(), EVP_MD_CTX_free) {
  CHECK(EVP_DigestInit(context_.get(), kind_) == 1);
}

void RunningHash::Add(std::string_view bytes) {
  CHECK(EVP_DigestUpdate(context_.get(), bytes.data(), bytes.size()) == 1);
}

std::string RunningHash::Take() {
  std::string hash(EVP_MD_get_size(kind_), '\0');
  auto* const into = reinterpret_cast<unsigned char*>(hash.data());
  CHECK(EVP_DigestFinal(context_.get(), into, nullptr) == 1);
  CHECK(EVP_DigestInit(context_.get(), kind_) == 1);
  return hash;
}

}  // namespace eshuf
