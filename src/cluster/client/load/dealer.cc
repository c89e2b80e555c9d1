#include "cluster/client/load/dealer.h"

#include <algorithm>
#include <cmath>

#include "cluster/protocol/load_timing.h"

namespace eshuf {
namespace {

// Workers tell of their progress only in steps, so a shorter time says nothing of their speeds.
constexpr Duration kMeasuredTimeMin = 4 * kUnitStepInterval;

// For a coordinator of 0.5.0, which does not say.
constexpr size_t kUnitsAtOnceIfUnknown = 16;

}  // namespace

Task<std::optional<Placer::Choice>> Dealer::Choose(uint64_t bytes, Setbacks& setbacks) {
  pb::Blob unit;
  unit.set_size(bytes);
  std::optional<Placer::Choice> choice;
  // A unit that has failed waits for no room, and keeps away from the machines that failed it.
  if (!setbacks.any()) choice = co_await AwaitRoom(unit);
  if (!choice) choice = co_await setbacks.Choose(unit);
  if (!choice) co_return choice;
  Reader& reader = ReaderOf(choice->worker);
  CountTime(reader);
  ++reader.units;
  NoteKept(reader.id, bytes);
  co_return choice;
}

// No value if no worker takes any unit.
Task<std::optional<Placer::Choice>> Dealer::AwaitRoom(const pb::Blob& unit) {
  const Semaphore::Permit first = co_await line_.Acquire();
  while (true) {
    if (const std::optional<WorkerId> worker = Pick(unit.size())) {
      if (auto choice = session_->placer().ChooseThis(*worker, unit)) co_return choice;
      shares_[places_.at(*worker)].weight = 0;
    } else if (std::ranges::all_of(shares_, [](const auto& share) { return share.weight == 0; })) {
      co_return std::nullopt;
    } else {
      co_await WaitAtMost(session_->host(), settled_, kUnitStepInterval);
    }
  }
}

std::optional<WorkerId> Dealer::Pick(uint64_t bytes) {
  Refresh();
  for (size_t place = 0; place < readers_.size(); ++place) {
    const Reader& reader = readers_[place];
    shares_[place].bytes = reader.given_bytes + reader.missed_bytes;
    shares_[place].has_room = reader.units < reader.units_max;
  }
  const std::optional<size_t> place = PickReader(shares_, bytes, undealt_bytes_);
  return place ? std::optional(readers_[*place].id) : std::nullopt;
}

void Dealer::Settle(const Placer::Choice& choice, const Result<>& outcome) {
  session_->placer().Settle(choice, outcome);
  Reader& reader = ReaderOf(choice.worker);
  CountTime(reader);
  --reader.units;
  settled_.NotifyAll();
  if (outcome.ok()) return;
  reader.given_bytes -= choice.bytes;
  undealt_bytes_ += choice.bytes;
}

void Dealer::NoteKept(WorkerId worker, uint64_t bytes) {
  ReaderOf(worker).given_bytes += bytes;
  undealt_bytes_ -= bytes;
}

size_t Dealer::capacity() {
  Refresh();
  return capacity_;
}

Dealer::Reader& Dealer::ReaderOf(WorkerId worker) {
  const auto [place, is_new] = places_.try_emplace(worker, readers_.size());
  if (is_new) {
    readers_.push_back({.id = worker, .missed_bytes = mean_read_bytes_});
    shares_.push_back({.turn = session_->placer().TurnOf(worker)});
  }
  return readers_[place->second];
}

void Dealer::CountTime(Reader& reader) {
  const Instant now = session_->host().Now();
  if (reader.units > 0) reader.busy += now - reader.counted;
  reader.counted = now;
}

// This sorts all workers, so it is not done for each unit.
void Dealer::Refresh() {
  const Instant now = session_->host().Now();
  if (refreshed_ && now - *refreshed_ < kUnitStepInterval) return;
  refreshed_ = now;
  std::vector<size_t> places;
  std::vector<ReaderSpeeds> speeds;
  std::vector<double> rooms;
  const double load_bytes =
      1 + (static_cast<double>(expected_bytes_) * std::max(session_->request().parts(), 1U));
  uint64_t read_bytes = 0;
  capacity_ = 0;
  for (const pb::UploadGrant::Worker& listed : session_->grant().workers()) {
    Reader& reader = ReaderOf(WorkerId(listed.address().peer().id()));
    // One unit waits at the worker, so that it need not wait for the client.
    reader.units_max =
        1 + (listed.units_at_once() != 0 ? listed.units_at_once() : kUnitsAtOnceIfUnknown);
    capacity_ += reader.units_max;
    read_bytes += reader.read_bytes + reader.missed_bytes;
    CountTime(reader);
    if (!session_->placer().Takes(reader.id)) continue;
    places.push_back(places_.at(reader.id));
    if (reader.free_bytes == 0) reader.free_bytes = listed.free_bytes();
    rooms.push_back(reader.free_bytes == 0 ? HUGE_VAL
                                           : static_cast<double>(reader.free_bytes) / load_bytes);
    ReaderSpeeds& speed = speeds.emplace_back();
    if (reader.busy >= kMeasuredTimeMin)
      speed.reading = static_cast<double>(reader.read_bytes) / Seconds(reader.busy);
    if (const auto link = links_.find(reader.id); link != links_.end()) speed.link = link->second;
  }
  mean_read_bytes_ = read_bytes / std::max(session_->grant().workers_size(), 1);
  for (ReaderShare& share : shares_) share.weight = 0;
  std::vector<double> weights = WeighReaders(speeds);
  KeepRoom(weights, rooms);
  for (size_t next = 0; const double weight : weights) shares_[places[next++]].weight = weight;
}

}  // namespace eshuf
