#include "app/launch/logs.h"

#include <filesystem>
#include <tuple>

#include "app/launch/process_lock.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kLogBytesMax = 16 * kMiB;
constexpr Duration kLookPeriod = 5s;

// etcd cannot be told to open its log again, so a log is copied and emptied, and not renamed. Its
// process appends, and so goes on at the start.
void ShortenLogs(const LaunchFolder& folder) {
  for (const ProcessId process : folder.ReadSettings().Processes()) {
    const fs::path log = folder.LogOf(process);
    std::error_code failure;
    const auto is_long = [&] { return fs::file_size(log, failure) > kLogBytesMax && !failure; };
    if (!is_long()) continue;
    const std::optional<ProcessLock> turn = ProcessLock::TryTake(folder.LockOf("logs"));
    if (!turn || !is_long()) continue;
    // On a full disk, the old lines are lost.
    fs::copy_file(log, log.string() + ".1", fs::copy_options::overwrite_existing, failure);
    fs::resize_file(log, 0, failure);
  }
}

}  // namespace

Task<> KeepLogsShort(Host& host, LaunchFolder folder) {
  while (true) {
    std::ignore = co_await Try(host.Offload([&] { ShortenLogs(folder); }));
    co_await host.Sleep(kLookPeriod);
  }
}

}  // namespace eshuf
