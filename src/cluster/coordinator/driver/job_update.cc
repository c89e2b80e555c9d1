#include "cluster/coordinator/driver/job_update.h"

#include <utility>

namespace eshuf {

JobUpdate::JobUpdate(const pb::ExchangeJob& job) : serial_(uint64_t{job.attempt()} << 32) {
  pb::FollowTasks shared;
  *shared.mutable_job() = job;
  job_ = shared.SerializeAsString();
}

void JobUpdate::Open(uint32_t wave, bool adopted) {
  ++serial_;
  open_.push_back({.wave = wave, .opened = adopted ? 0 : serial_});
}

void JobUpdate::Close(uint32_t wave) {
  Withdraw(wave);
  std::erase_if(open_, [wave](OpenWave open) { return open.wave == wave; });
  ++serial_;
}

// A worker may come back at another address.
uint32_t JobUpdate::NumberOf(const pb::Peer& source) {
  const auto [entry, is_new] = numbers_.try_emplace(source.id(), numbers_.size());
  pb::Peer& known =
      is_new ? *sources_.add_peers() : *sources_.mutable_peers(static_cast<int>(entry->second));
  if (is_new || known.address() != source.address()) {
    known = source;
    lists_.erase(sources_.version());
    sources_.set_version(++serial_);
  }
  return entry->second;
}

void JobUpdate::List(uint32_t wave, std::vector<ListedRun> runs) {
  Withdraw(wave);
  versions_[wave] = ++serial_;
  pb::FollowTasks shared;
  shared.add_run_lists(PackRuns({.version = serial_, .runs = std::move(runs)}));
  lists_[serial_] = shared.SerializeAsString();
}

void JobUpdate::Withdraw(uint32_t wave) {
  const auto version = versions_.extract(wave);
  if (version.empty()) return;
  lists_.erase(version.mapped());
  ++serial_;
}

void JobUpdate::Compose() {
  if (sources_.version() != 0 && !lists_.contains(sources_.version())) {
    pb::FollowTasks shared;
    shared.set_sources(PackSources(sources_));
    lists_[sources_.version()] = shared.SerializeAsString();
  }
  pb::FollowTasks head;
  pb::OpenWaves& waves = *head.mutable_open_waves();
  waves.set_serial(serial_);
  waves.set_sources_version(sources_.version());
  for (const auto [wave, opened] : open_) {
    waves.add_open(wave);
    waves.add_opened(opened);
    if (!versions_.contains(wave)) continue;
    pb::ReadyWave& ready = *waves.add_ready();
    ready.set_wave(wave);
    ready.set_list_version(versions_.at(wave));
  }
  std::string text = job_ + head.SerializeAsString();
  head_bytes_ = text.size();
  for (const auto& [version, list] : lists_) text += list;
  text_ = SharedBytes::Of(std::move(text));
}

SharedBytes JobUpdate::Since(uint64_t serial) {
  if (std::exchange(composed_, serial_) != serial_) Compose();
  size_t bytes = head_bytes_;
  for (auto list = lists_.begin(); list != lists_.end() && list->first > serial; ++list) {
    bytes += list->second.size();
  }
  return {.whole = text_.whole, .view = text_.view.substr(0, bytes)};
}

}  // namespace eshuf
