#include "cluster/worker/exchange/pull_answer.h"

#include <algorithm>
#include <optional>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

Task<> SendPieces(WorkerContext& worker, const JobState& state, const pb::Pull& request,
                  pb::PullReply reply, Channel& channel) {
  PieceReader pieces(state.plan, CellsOf(request));
  for (const SlotRange run : RunsReady(request, reply)) pieces.Add(state.runs.Get(run));
  co_await MoveBytes(worker.host, 0, [&] { reply.set_bytes(pieces.Locate()); });
  const uint64_t bytes = reply.bytes();
  // An empty frame would stay unread, and the puller would then give the connection up.
  if (bytes == 0) co_return co_await channel.Send(reply);
  for (uint64_t sent = 0; sent < bytes;) {
    const MemoryPool::Grant grant =
        co_await worker.transfers.Take(std::min(worker.memory.SendFrameBytes(), bytes - sent));
    const auto fill = [&](std::span<char> frame) { pieces.Read(frame); };
    const Channel::Sent step = co_await channel.SendFrames(grant.bytes(), bytes - sent,
                                                           sent == 0 ? &reply : nullptr, fill);
    worker.counters.bytes_sent += step.wire_bytes;
    sent += step.bytes;
  }
}

Task<> YieldToCopies(Host& host, LinkShare::Transfer& transfer, Channel& channel) {
  pb::PullReply notice;
  notice.set_yields(true);
  while (!transfer.has_begun()) {
    co_await channel.Send(notice);
    co_await WaitAtMost(host, transfer.AwaitTurn(), kYieldNoticePeriod);
  }
}

}  // namespace

// A puller may hear that a wave has opened again before its source does.
pb::PullReply PrepareReply(const JobState& state, const pb::Pull& request) {
  pb::PullReply reply;
  for (int index = 0; index < request.runs_size(); ++index) {
    const bool is_news =
        index < request.opened_size() && request.opened(index) > state.sources.serial();
    reply.add_runs(is_news ? pb::PullReply::COMING
                           : state.runs.StateOf(SlotsOf(request.runs(index)), CellsOf(request)));
  }
  return reply;
}

std::vector<SlotRange> RunsReady(const pb::Pull& request, const pb::PullReply& reply) {
  CHECK(reply.runs_size() == request.runs_size());
  std::vector<SlotRange> ready;
  for (int index = 0; index < request.runs_size(); ++index) {
    if (reply.runs(index) == pb::PullReply::READY) ready.push_back(SlotsOf(request.runs(index)));
  }
  return ready;
}

Task<> AnswerPull(WorkerContext& worker, JobState& state, const pb::Pull& request,
                  std::function<bool(SlotRange)> is_making, Channel& channel) {
  if (request.runs().empty() || request.end() > state.plan.cells ||
      !state.plan.wanted.Wants(CellsOf(request))) {
    throw Error(ErrorKind::kInvalid, "the run does not have these cells");
  }
  channel.set_timeout(kFrameHoldTimeout + state.slack);
  Host& host = worker.host;
  const bool in_waves = state.job.has_waves();
  pb::PullReply reply = PrepareReply(state, request);
  const auto are_all = [&](pb::PullReply::Run run) {
    return std::ranges::count(reply.runs(), run) == reply.runs_size();
  };
  const Instant asked = host.Now();
  const auto is_held = [&] { return in_waves && are_all(pb::PullReply::COMING); };
  while (is_held() && host.Now() < asked + kRunWait) {
    const Counted held = state.runs.HoldPull();
    co_await WaitAtMost(host, state.runs.changed(), asked + kRunWait - host.Now());
    reply = PrepareReply(state, request);
  }
  Duration held = host.Now() - asked;
  std::optional<LinkShare::Transfer> transfer;
  if (request.bytes_expected() > 0 && !RunsReady(request, reply).empty()) {
    transfer.emplace(worker.link_out, LinkClassOfJob(host), request.bytes_expected());
  }
  if (transfer && !transfer->has_begun()) {
    co_await YieldToCopies(host, *transfer, channel);
    reply = PrepareReply(state, request);
    held = {};  // The puller counts from the last notice.
  }
  reply.set_held_ms(held / 1ms);
  reply.set_shares_link(transfer && worker.link_out.CarriesCopies());
  if (!in_waves && !are_all(pb::PullReply::READY)) {
    throw Error(ErrorKind::kNotFound, "the run is not here");
  }
  reply.set_missing(is_held() && !is_making(SlotsOf(request.runs(0))));
  const std::vector<SlotRange> ready = RunsReady(request, reply);
  if (ready.empty()) co_return co_await channel.Send(reply);

  const Counted pull = state.runs.BeginPull();
  const Result<> sent = co_await Try(SendPieces(worker, state, request, reply, channel));
  if (sent.Is(ErrorKind::kCorrupt)) {
    for (const SlotRange run : ready) state.runs.Drop(run);
  }
  sent.ThrowIfFailed();
  if (!in_waves && !reply.shares_link()) co_return;
  // Nothing is held for the puller now, and what the kernel has taken may be long on its way.
  channel.set_timeout(kPullTimeout + state.slack);
  pb::Empty acknowledgement;
  co_await channel.Receive(acknowledgement);
  if (!in_waves) co_return;
  for (const SlotRange run : ready) state.runs.Acknowledge(run, CellsOf(request));
}

}  // namespace eshuf
