#include "cluster/coordinator/driver/sender_queues.h"

#include <algorithm>

namespace eshuf {
namespace {

// What is left, after one more wave, of the weight of what a worker has sent.
constexpr double kMemory = 0.85;

// News of runs is late, and comes in whole stripes. So equal senders may seem so many waves apart.
constexpr double kWavesOfDoubt = 1.5;

// A sender is spare if it has less than the first number of stripes to send, while those that have
// more have the second on average. It counts as spare for the next few waves too.
constexpr double kIdleStripes = 0.75;
constexpr double kBusyStripes = 1.5;
constexpr uint32_t kWavesSpare = 16;

}  // namespace

void SenderQueues::Measure(std::span<const Report> reports) {
  const auto is_idle = [this](const Report& one) {
    return one.queued < kIdleStripes * stripe_slots_;
  };
  double busy = 0;
  double sent_by_busy = 0;
  double queued = 0;
  for (const Report& report : reports) {
    // A worker that has just joined is taken to be as quick as most.
    const Sender& sender =
        senders_.try_emplace(report.worker, Sender{.sent_lately = usually_sent_}).first->second;
    queued += report.queued;
    if (is_idle(report)) continue;
    ++busy;
    sent_by_busy += std::max(report.sent - sender.sent, 0.0);
  }
  const bool others_have_work = busy > 0 && queued >= kBusyStripes * busy * stripe_slots_;
  has_spare_ = false;
  double sent_lately = 0;
  for (const Report& report : reports) {
    Sender& sender = senders_[report.worker];
    const bool is_spare = is_idle(report) && others_have_work;
    // It could have sent more. It would otherwise seem slow, and so be given nothing. But one that
    // does nothing at all may be idle because its work was taken away.
    const bool is_at_work = report.sent > sender.sent || report.coming > 0;
    const double credit = is_spare && is_at_work ? sent_by_busy / busy : 0;
    sender.sent_lately =
        (kMemory * sender.sent_lately) + std::max(report.sent - sender.sent, credit);
    sender.sent = std::max(sender.sent, report.sent);
    sender.queued = report.queued + report.coming;
    sender.waves_spare =
        is_spare ? kWavesSpare : sender.waves_spare - std::min(sender.waves_spare, 1U);
    has_spare_ |= sender.waves_spare > 0;
    sent_lately += sender.sent_lately;
  }
  const auto workers = static_cast<double>(std::max<size_t>(reports.size(), 1));
  usual_waves_ = (queued / workers / stripe_slots_) + 1;
  usually_sent_ = sent_lately / workers;
  // Each is credited with one stripe, so that the first few say little.
  for (const Report& report : reports) {
    Sender& sender = senders_[report.worker];
    sender.speed = (sender.sent_lately + stripe_slots_) / (usually_sent_ + stripe_slots_);
  }
}

bool SenderQueues::IsWorthCopying(WorkerId from, WorkerId to, bool has_joined) const {
  if (!senders_.contains(from) || !senders_.contains(to)) return false;
  const Sender& receiver = senders_.at(to);
  if (receiver.waves_spare == 0 || (!has_joined && receiver.speed < 1)) return false;
  double gap = 4 * kWavesOfDoubt;
  if (has_joined) gap = senders_.at(from).waves_spare > 0 ? kWavesOfDoubt : kWavesOfDoubt / 3;
  return WavesToSend(to) + gap < WavesToSend(from);
}

double SenderQueues::WavesToSend(WorkerId worker) const {
  const auto sender = senders_.find(worker);
  // One with nothing to do is tried again, or nobody would learn that it has recovered.
  if (sender == senders_.end() || sender->second.queued < stripe_slots_ / 2) return 1;
  return ((sender->second.queued / stripe_slots_) + 1) / sender->second.speed;
}

bool SenderQueues::IsBehind(WorkerId worker) const {
  return WavesToSend(worker) > usual_waves_ + (kWavesOfDoubt / 2);
}

bool SenderQueues::IsClearlyQuicker(WorkerId one, WorkerId other, double slot_load) const {
  return WavesToSend(one) + (kWavesOfDoubt / slot_load) < WavesToSend(other);
}

}  // namespace eshuf
