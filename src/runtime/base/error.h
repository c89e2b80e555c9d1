// The world's failures are `Error`s; our own mistakes stop the process through CHECK.
#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <source_location>
#include <stdexcept>
#include <string>
#include <string_view>
#include <utility>

namespace eshuf {

// What a caller can do about a failure. The values travel on the wire.
enum class ErrorKind : uint8_t {
  kInvalid = 1,      // Bad input or a bad request. Trying again cannot help.
  kNotFound = 2,     // The named thing does not exist.
  kConflict = 3,     // It exists in a state that forbids this.
  kDenied = 4,       // The caller lacks the right.
  kUnavailable = 5,  // A peer, link or disk failed. The outcome is unknown; try again.
  kCorrupt = 6,      // Bytes failed their checksum. Another copy may be good.
  kExhausted = 7,    // Out of disk, quota or rate.
};

// The message says where it happened and, if there is one, what to do.
class Error : public std::runtime_error {
 public:
  template <typename... Args>
  Error(ErrorKind kind, fmt::format_string<Args...> message, Args&&... args)
      : std::runtime_error(fmt::format(message, std::forward<Args>(args)...)), kind_(kind) {}

  [[nodiscard]] ErrorKind kind() const { return kind_; }

 private:
  ErrorKind kind_;
};

// "`what`: the text of `code`", with the kind that fits that errno value.
Error SystemError(int code, std::string_view what);

[[noreturn]] void CheckFailed(const char* condition,
                              std::source_location where = std::source_location::current());

// Stays on in release builds.
#define CHECK(condition) ((condition) ? static_cast<void>(0) : ::eshuf::CheckFailed(#condition))

}  // namespace eshuf
