// Has the blocks that no worker shows read from their datasets' sources again.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "cluster/coordinator/driver/block_state.h"
#include "cluster/coordinator/driver/shuffle.h"
#include "runtime/base/task_group.h"

namespace eshuf {

// A dataset is given by its place in the job.
class Rereads {
 public:
  Rereads(Host& host, Rereader reread) : host_(&host), reread_(std::move(reread)), calls_(host) {}

  // Not while a call for that dataset is under way, or has just ended.
  [[nodiscard]] bool MayAsk(uint32_t dataset) const;
  void Ask(uint32_t dataset, BlocksWanted blocks);

  // A source counts as being read until a call has failed.
  [[nodiscard]] SourceState StateOf(uint32_t dataset) const;

  // Of the call that is under way, or 0.
  [[nodiscard]] Duration CallAge(uint32_t dataset) const;

  // Why the latest call failed, or empty.
  [[nodiscard]] std::string FailureOf(uint32_t dataset) const;

  // Throws what a call has thrown, unless that was about the source.
  void ThrowIfFailed() const;

 private:
  struct Source {
    SourceState state = SourceState::kBeingRead;
    std::string failure;
    Instant next_call;
    std::optional<Instant> called;  // While a call is under way.
  };

  Task<> Call(uint32_t dataset, BlocksWanted blocks);

  Host* host_;
  Rereader reread_;
  std::map<uint32_t, Source> sources_;
  std::optional<Error> failure_;
  TaskGroup calls_;
};

}  // namespace eshuf
