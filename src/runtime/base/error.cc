#include "runtime/base/error.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "runtime/base/error_codes.h"

namespace eshuf {
namespace {

ErrorKind KindOfErrno(int code) {
  switch (code) {
    case ENOENT:
    case ENOTDIR:
      return ErrorKind::kNotFound;
    case EEXIST:
    case ENOTEMPTY:
      return ErrorKind::kConflict;
    case EACCES:
    case EPERM:
    case EROFS:
      return ErrorKind::kDenied;
    case EFBIG:
      return ErrorKind::kExhausted;
    case EISDIR:
    case ELOOP:
    case ENAMETOOLONG:
      return ErrorKind::kInvalid;
    default:
      return ErrorKind::kUnavailable;
  }
}

// The default codes. The manual lists them.
std::string_view NameOf(ErrorKind kind) {
  switch (kind) {
    case ErrorKind::kInvalid:
      return "invalid";
    case ErrorKind::kNotFound:
      return "not_found";
    case ErrorKind::kConflict:
      return "conflict";
    case ErrorKind::kDenied:
      return "denied";
    case ErrorKind::kCorrupt:
      return "corrupt";
    case ErrorKind::kExhausted:
      return "exhausted";
    default:
      return "unavailable";
  }
}

}  // namespace

struct Error::Names {
  std::string code;
  std::string rule;
};

void Error::KeepNames(const ErrorCode& code) {
  if (code.name.empty()) return;
  names_ = std::make_shared<Names>(Names{std::string(code.name), std::string(code.rule)});
}

ErrorCode Error::code() const {
  return names_ ? ErrorCode{kind_, names_->code, names_->rule} : ErrorCode{kind_, NameOf(kind_)};
}

Error SystemError(int code, std::string_view what) {
  const bool is_full = code == ENOSPC || code == EDQUOT;
  return {is_full ? codes::kNoRoom : ErrorCode{KindOfErrno(code), ""}, "{}: {}", what,
          std::generic_category().message(code)};
}

void CheckFailed(const char* condition, std::source_location where) {
  fmt::print(stderr, "{}:{}: broken invariant: {}\n", where.file_name(), where.line(), condition);
  std::abort();
}

}  // namespace eshuf
