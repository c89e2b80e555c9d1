// For tests: a job of three waves with two stripes each, and what its driver would send.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <vector>

#include "cluster/protocol/run_sources.h"
#include "cluster/protocol/waves.h"

namespace eshuf {

inline pb::ExchangeJob JobOfThreeWaves() {
  pb::ExchangeJob job;
  job.set_slots(12);
  job.mutable_waves()->set_count(3);
  job.mutable_waves()->set_stripe_slots(2);
  return job;
}

// A stripe on each source.
inline RunList EvenList(uint32_t wave, uint64_t version) {
  const uint32_t first = 2 * wave;
  return {.version = version, .runs = {{0, {first, first + 2}}, {1, {first + 6, first + 8}}}};
}

// The lists' waves are ready. The sources are workers 1 and 2.
inline pb::FollowTasks CallWith(uint64_t serial, const std::vector<RunList>& lists,
                                uint64_t sources_version = 1) {
  pb::FollowTasks call;
  pb::OpenWaves& waves = *call.mutable_open_waves();
  waves.set_serial(serial);
  waves.set_sources_version(sources_version);
  for (const RunList& list : lists) {
    pb::ReadyWave& ready = *waves.add_ready();
    ready.set_wave(WaveOf(JobOfThreeWaves().waves(), list.runs.front().slots.begin));
    ready.set_list_version(list.version);
    waves.add_open(ready.wave());
    call.add_run_lists(PackRuns(list));
  }
  pb::Sources sources;
  sources.set_version(sources_version);
  for (const uint64_t id : {1, 2}) {
    pb::Peer& peer = *sources.add_peers();
    peer.set_id(id);
    peer.set_address(fmt::format("host{}:{}", id, sources_version));
  }
  call.set_sources(PackSources(sources));
  return call;
}

}  // namespace eshuf
