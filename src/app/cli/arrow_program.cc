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
  const bool has_own_arrow = std::filesystem::exists(folder / "arrow/lib/" ESHUF_PARQUET_LIBRARY);
  const char* const named = has_own_arrow ? nullptr : std::getenv("ESHUF_ARROW_DIR");
  if (!has_own_arrow && (named == nullptr || !std::filesystem::exists(std::filesystem::path(named) /
                                                                      ESHUF_PARQUET_LIBRARY))) {
    throw Error(ErrorKind::kNotFound,
                "Parquet needs the library of Apache Arrow {0}. If eshuf came from pip, run: pip "
                "install pyarrow=={0}. Or else, with micromamba, mamba or conda: micromamba create "
                "-y -p '{1}' -c conda-forge libparquet={0}",
                ESHUF_ARROW_VERSION, (folder / "arrow").string());
  }
  // Arrow brings its own OpenSSL, which must trust the same authorities as the system's.
  const auto set_default = [](const char* name, const char* value) {
    if (std::getenv(name) == nullptr) SetOwnVariable(name, value);
  };
  set_default(X509_get_default_cert_dir_env(), X509_get_default_cert_dir());
  set_default(X509_get_default_cert_file_env(), X509_get_default_cert_file());
  // The user's value would come before the program's own path to its libraries.
  SetOwnVariable("LD_LIBRARY_PATH", named);
  execv(program.c_str(), arguments);
  throw SystemError(errno, program.string());
}

}  // namespace eshuf
