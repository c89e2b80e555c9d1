// A system call on a mount that hangs may never return, and cannot be interrupted. So a server
// makes each call on users' files from a thread that it can leave behind.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <string>
#include <utility>

#include "runtime/base/times.h"

namespace eshuf {

// For one read or look-up. A task holds its memory meanwhile, which other teams may be waiting for.
inline constexpr std::chrono::seconds kFileCallTimeout = kDiskTestMax / 2;

// For calls that may have much to do: writing out, listing and removing. A ReadMonitor can end the
// wait once it is longer than that for a read.
inline constexpr std::chrono::seconds kLongCallTimeout = 12 * kDiskTestMax;

// On one mount. It grows with the memory that the process may use.
size_t SilentFoldersMax();

// Runs `call`, which must own all that it uses, and throws what that throws. Throws kUnavailable if
// it has not returned in time. Until it does, calls in the same folder are refused at once. If
// several folders of a mount hang, and either the file system itself does too or they are
// SilentFoldersMax, so are all calls under the deepest folder that holds them all.
// For a call on a folder itself, end `path` with a slash, or its neighbours would be refused.
void CallWatched(const std::string& path, std::chrono::seconds timeout, std::function<void()> call);

// Lets go of what holds `path` open. If closing it hangs, that is left behind too.
void CloseWatched(const std::string& path, std::shared_ptr<void> file) noexcept;

// As CallWatched, for a call that returns a value.
template <typename Call>
auto AskWatched(const std::string& path, std::chrono::seconds timeout, Call call) {
  const auto answer = std::make_shared<decltype(call())>();
  CallWatched(path, timeout, [answer, call = std::move(call)] { *answer = call(); });
  return std::move(*answer);
}

}  // namespace eshuf
