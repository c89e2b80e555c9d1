#include "local/file_waits.h"

#include <sys/resource.h>

namespace eshuf {

FileWaits::Call::Usage FileWaits::Call::Now() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  const auto ran = std::chrono::seconds(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
                   std::chrono::microseconds(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec);
  return {.off_core = std::chrono::steady_clock::now().time_since_epoch() - ran,
          .sleeps = usage.ru_nvcsw};
}

FileWaits::Call::~Call() {
  const Usage end = Now();
  if (end.sleeps > start_.sleeps) waits_->waited_ += end.off_core - start_.off_core;
}

}  // namespace eshuf
