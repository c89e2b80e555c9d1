#include "cluster/coordinator/driver/sender_queues.h"

#include <algorithm>

namespace eshuf {
namespace {

// What is left, after one more wave, of the weight of what a worker has sent.
constexpr double kMemory = 0.85;

// News of runs is late, and comes in whole stripes. So equal senders may seem so many waves apart.
constexpr double kWavesOfDoubt = 1.5;

}  // namespace

void SenderQueues::Measure(std::span<const Report> reports) {
  double sent_lately = 0;
  double queued = 0;
  for (const Report& report : reports) {
    Sender& sender = senders_[report.worker];
    sender.sent_lately = (kMemory * sender.sent_lately) + std::max(report.sent - sender.sent, 0.0);
    sender.sent = std::max(sender.sent, report.sent);
    queued += sender.queued = report.queued;
    sent_lately += sender.sent_lately;
  }
  const auto workers = static_cast<double>(std::max<size_t>(reports.size(), 1));
  usual_waves_ = (queued / workers / stripe_slots_) + 1;
  // Each is credited with one stripe, so that the first few say little.
  const double usual = (sent_lately / workers) + stripe_slots_;
  for (const Report& report : reports) {
    Sender& sender = senders_[report.worker];
    sender.speed = (sender.sent_lately + stripe_slots_) / usual;
  }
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
