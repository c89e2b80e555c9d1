#include "app/cli/arrow_program.h"

#include <openssl/x509.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <filesystem>

#include "runtime/base/error.h"
#include "runtime/io/environment.h"

namespace eshuf {

void RunAsArrowProgram(char** arguments) {
  const std::filesystem::path folder =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::filesystem::path program = folder / "eshuf-arrow";
  if (!std::filesystem::exists(program)) {
    throw Error(ErrorKind::kNotFound,
                "Parquet needs Apache Arrow, and this eshuf was built without it. With micromamba "
                "on the PATH, run: scripts/build");
  }
  if (!std::filesystem::exists(folder / "arrow/lib/libparquet.so")) {
    throw Error(ErrorKind::kNotFound,
                "Parquet needs Apache Arrow's library. Install it with micromamba, mamba or conda: "
                "micromamba create -y -p '{}' -c conda-forge libparquet=" ESHUF_ARROW_VERSION,
                (folder / "arrow").string());
  }
  // Arrow brings its own OpenSSL, which must trust the same authorities as the system's.
  const auto set_default = [](const char* name, const char* value) {
    if (std::getenv(name) == nullptr) SetOwnVariable(name, value);
  };
  set_default(X509_get_default_cert_dir_env(), X509_get_default_cert_dir());
  set_default(X509_get_default_cert_file_env(), X509_get_default_cert_file());
  // This would come before the program's own path to its libraries.
  SetOwnVariable("LD_LIBRARY_PATH", nullptr);
  execv(program.c_str(), arguments);
  throw SystemError(errno, program.string());
}

}  // namespace eshuf
