#include "runtime/io/environment.h"

#include <unistd.h>

#include <cstdlib>
#include <string_view>

namespace eshuf {
namespace {

// With a variable's name after it, this holds '=' and the user's value, or nothing if it had none.
constexpr std::string_view kKeptPrefix = "ESHUF_USERS_";

std::string KeptName(std::string_view name) { return std::string(kKeptPrefix).append(name); }

}  // namespace

void SetOwnVariable(const std::string& name, const char* value) {
  const char* const before = std::getenv(name.c_str());
  const std::string kept = before == nullptr ? "" : std::string("=") + before;
  setenv(KeptName(name).c_str(), kept.c_str(), /*replace=*/1);
  value == nullptr ? unsetenv(name.c_str()) : setenv(name.c_str(), value, /*replace=*/1);
}

std::vector<std::string> UsersEnvironment() {
  std::vector<std::string> variables;
  for (char** each = environ; *each != nullptr; ++each) {
    const std::string_view name =
        std::string_view(*each).substr(0, std::string_view(*each).find('='));
    if (name.starts_with(kKeptPrefix)) {
      const std::string_view kept = std::string_view(*each).substr(name.size());
      if (kept.size() > 1)
        variables.emplace_back(name.substr(kKeptPrefix.size())).append(kept.substr(1));
    } else if (std::getenv(KeptName(name).c_str()) == nullptr) {
      variables.emplace_back(*each);
    }
  }
  return variables;
}

}  // namespace eshuf
