#include "cluster/worker/exchange/pull_answer.h"

#include <algorithm>

#include "cluster/protocol/timing.h"

namespace eshuf {
namespace {

Task<> SendPieces(WorkerContext& worker, const JobState& state, const pb::Pull& request,
                  pb::PullReply reply, Channel& channel) {
  PieceReader pieces(state.plan, CellsOf(request));
  for (const pb::SlotRange& slots : request.runs()) pieces.Add(state.runs.Get(SlotsOf(slots)));
  co_await MoveBytes(worker.host, 0, [&] { reply.set_bytes(pieces.Locate()); });
  const uint64_t bytes = reply.bytes();
  uint64_t sent = 0;
  do {
    const MemoryPool::Grant grant =
        co_await worker.transfers.Take(std::min(worker.memory.SendFrameBytes(), bytes - sent));
    const auto fill = [&](std::span<char> frame) { pieces.Read(frame); };
    const Channel::Sent step = co_await channel.SendFrames(grant.bytes(), bytes - sent,
                                                           sent == 0 ? &reply : nullptr, fill);
    worker.counters.bytes_sent += step.wire_bytes;
    sent += step.bytes;
  } while (sent < bytes);
}

}  // namespace

// A puller may hear that a wave has opened again before its source does.
pb::PullReply PrepareReply(const JobState& state, pb::Pull& request) {
  pb::PullReply reply;
  reply.set_runs(pb::PullReply::COMING);
  if (request.wave_opened() > state.sources.serial()) return reply;
  int ready = 0;
  for (const pb::SlotRange& slots : request.runs()) {
    reply.set_runs(state.runs.StateOf(SlotsOf(slots), CellsOf(request)));
    if (reply.runs() != pb::PullReply::READY) break;
    ++ready;
  }
  if (ready == 0 || !state.job.has_waves()) return reply;
  reply.set_runs(pb::PullReply::READY);
  reply.set_runs_left(request.runs_size() - ready);
  request.mutable_runs()->DeleteSubrange(ready, request.runs_size() - ready);
  return reply;
}

void Acknowledge(JobState& state, const pb::Pull& request) {
  for (const pb::SlotRange& slots : request.runs()) {
    state.runs.Acknowledge(SlotsOf(slots), CellsOf(request));
  }
}

Task<> AnswerPull(WorkerContext& worker, JobState& state, pb::Pull request,
                  std::function<bool(SlotRange)> is_making, Channel& channel) {
  if (request.runs().empty() || request.end() > state.plan.cells ||
      !state.plan.wanted.Wants(CellsOf(request))) {
    throw Error(ErrorKind::kInvalid, "the run does not have these cells");
  }
  channel.set_patience(kFrameHoldPatience + state.slack);
  Host& host = worker.host;
  pb::PullReply reply = PrepareReply(state, request);
  const auto awaits = [&] { return request.only_await() && reply.runs() == pb::PullReply::COMING; };
  for (const Instant end = host.Now() + kRunWait; awaits() && host.Now() < end;) {
    co_await WaitAtMost(host, state.runs.changed(), end - host.Now());
    reply = PrepareReply(state, request);
  }
  if (state.job.has_waves() ? awaits() && !is_making(SlotsOf(request.runs(0)))
                            : reply.runs() != pb::PullReply::READY) {
    throw Error(ErrorKind::kNotFound, "the run is not here");
  }
  if (request.only_await() || reply.runs() != pb::PullReply::READY) {
    co_return co_await channel.Send(reply);
  }

  const Counted pull = state.runs.BeginPull();
  const Result<> sent = co_await Try(SendPieces(worker, state, request, reply, channel));
  if (sent.Is(ErrorKind::kCorrupt)) {
    for (const pb::SlotRange& slots : request.runs()) state.runs.Drop(SlotsOf(slots));
  }
  sent.ThrowIfFailed();
  if (!state.job.has_waves()) co_return;
  // Nothing is held for the puller now, and what the kernel has taken may be long on its way.
  channel.set_patience(kPullPatience + state.slack);
  pb::Empty acknowledgement;
  co_await channel.Receive(acknowledgement);
  Acknowledge(state, request);
}

}  // namespace eshuf
