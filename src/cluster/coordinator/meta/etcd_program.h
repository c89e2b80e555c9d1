#pragma once

#include <array>
#include <filesystem>
#include <string>

namespace eshuf {

using EtcdVersion = std::array<int, 3>;

// Of text that ends with one, such as "3.4.23". Otherwise zeros.
EtcdVersion ParseEtcdVersion(const std::string& text);

struct EtcdProgram {
  std::filesystem::path path;
  EtcdVersion version;
};

// The file named etcd beside this executable, or else on PATH. Throws kNotFound, or
// kInvalid if its version is not one that eshuf works with.
EtcdProgram FindEtcdProgram();

}  // namespace eshuf
