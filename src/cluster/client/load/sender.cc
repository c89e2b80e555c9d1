#include "cluster/client/load/sender.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "cluster/protocol/coding.h"

namespace eshuf {
namespace {

constexpr int kFailuresBesideProgressMax = 10;

// A call is given up for another worker once it has taken this long, and this many times as long
// as other calls take. So a paused worker costs a second, and a slow link costs nothing.
constexpr Duration kOverdueMin = 4 * kLateMargin;
constexpr int kOverdueFactor = 4;

// When all calls are slow, only a new grant tells whether their workers are dead.
constexpr Duration kAskIfDeadAfter = kDeadAfter + kHeartbeatInterval;

// With no call ending for this long, the load is waiting for its late ones.
constexpr Duration kStandstill = kFastPoll;

// Packing is in place, and the bytes may be needed again.
Task<> SendPacked(Channel& channel, std::string_view bytes) {
  std::string frame;
  for (size_t done = 0; done < bytes.size(); done += kFrameBytes) {
    frame = bytes.substr(done, kFrameBytes);
    co_await channel.SendFrame(frame);
  }
}

Task<> Ask(RpcClient& rpc, const pb::Peer& worker, Duration timeout, const Message& request,
           BlobBytes bytes, bool coded, pb::Receipt& receipt) {
  RpcClient::Call call = co_await rpc.Open(worker, timeout);
  co_await call->Send(request);
  for (const std::string_view part : bytes.parts) {
    co_await (call->has_packer() && !coded ? SendPacked(call.channel(), part)
                                           : call->SendData(part));
  }
  co_await call->Receive(receipt);
  call.Finish();
}

}  // namespace

Task<std::optional<Placer::Choice>> Setbacks::Choose(const pb::Blob& blob) {
  if (const std::optional<Placer::Choice> choice = session_->placer().Choose(blob, failed_workers_))
    co_return choice;
  // A worker that is only left alone for a while gets a last try. So does one that has just
  // recovered, of which the news takes a few seconds.
  GiveUpIfLate(kShunMax + (2 * kHeartbeatInterval));
  session_->Complain();
  co_await session_->host().Sleep(kFastPoll / 2);
  co_return std::nullopt;
}

void Setbacks::Note(const Error& error) {
  if (error.kind() == ErrorKind::kInvalid) throw Error(error);
  ++failures_;
  session_->host().Log("load_retry", "{}", error.what());
  session_->Complain(error);
  GiveUpIfLate();
}

void Setbacks::Note(const Error& error, WorkerId worker) {
  std::erase(failed_workers_, worker);
  failed_workers_.push_back(worker);
  Note(error);
}

void Setbacks::NoteProgress() {
  if (failures_ < kFailuresBesideProgressMax) since_.reset();
}

void Setbacks::NoteProgressOfOthers(Instant when) {
  if (since_) since_ = std::max(*since_, when);
}

Duration Setbacks::Stretch(Duration limit) const { return limit * (1 << std::min(failures_, 3)); }

void Setbacks::GiveUpIfLate(Duration grace) {
  const Instant now = session_->host().Now();
  if (!since_) since_ = now;
  const Error& cause = session_->last_failure();
  const std::string& wait = session_->grant().waits_for();
  const bool is_full = cause.kind() == ErrorKind::kExhausted;
  if ((!wait.empty() || is_full) && now - *since_ > kDelayWorthTelling) session_->TellOfWait();
  if (now - *since_ < OutageTolerated() + grace) return;
  if (!wait.empty()) {
    throw Error(ErrorKind::kUnavailable, "the load has waited {:.0f} s for {}. Then run it again",
                Seconds(OutageTolerated()), wait);
  }
  session_->ThrowIfLapsed(ErrorKind::kUnavailable);
  throw Error(is_full ? cause.kind() : ErrorKind::kUnavailable,
              "could not store {} copies on different machines in {:.0f} s: {}",
              session_->grant().copies(), Seconds(OutageTolerated()), cause.what());
}

Task<> BlockSender::Store(pb::LoadedBlock& loaded, BlobBytes bytes) {
  storing_.insert(&loaded);
  co_await AdoptLeftovers(loaded);
  Setbacks setbacks(*session_);
  co_await Finish(loaded, bytes, setbacks);
  storing_.erase(&loaded);
  for (const WorkerId worker : setbacks.failed_workers())
    failed_calls_.push_back({&loaded, worker, session_->host().Now()});
}

std::optional<BlockSender::FailedCall> BlockSender::TakeFailedCall() {
  if (failed_calls_.empty() ||
      session_->host().Now() - failed_calls_.front().ended < kTransferTimeout) {
    return std::nullopt;
  }
  const FailedCall call = failed_calls_.front();
  failed_calls_.pop_front();
  return call;
}

// A worker that is asked to fetch a block that it has only checks its copy, and signs for it.
Task<> BlockSender::AdoptLeftovers(pb::LoadedBlock& loaded) {
  const Placer& placer = session_->placer();
  pb::Blob& blob = *loaded.mutable_block()->mutable_blob();
  for (const WorkerId worker : leftovers_->Holders(blob.name())) {
    if (!LacksCopies(blob) || !placer.IsPresent(worker) || !placer.Spreads(worker, blob)) continue;
    pb::Receipt receipt;
    if (!(co_await Try(Call(worker, loaded.block(), {}, kCallTimeout, receipt))).ok()) continue;
    blob.add_holders(worker);
    loaded.add_receipts(receipt.signature());
  }
}

Task<> BlockSender::Finish(pb::LoadedBlock& loaded, BlobBytes bytes, Setbacks& setbacks) {
  const pb::Blob& blob = loaded.block().blob();
  while (LacksCopies(blob)) {
    setbacks.NoteProgressOfOthers(last_success_);
    co_await TryNextWorker(loaded, bytes, setbacks);
  }
}

Task<bool> BlockSender::Replicate(pb::LoadedBlock& loaded) {
  const pb::Blob& blob = loaded.block().blob();
  co_await AdoptLeftovers(loaded);
  if (blob.holders().empty()) co_return false;
  Setbacks setbacks(*session_);
  while (LacksCopies(blob) && !setbacks.any()) co_await TryNextWorker(loaded, {}, setbacks);
  if (!LacksCopies(blob)) co_return true;

  // A holder that other workers cannot reach may still answer the client.
  const Semaphore::Permit turn = co_await relays_.Acquire();
  Result<std::string> bytes = co_await Try(session_->Download(blob));
  if (bytes.ok()) co_await Finish(loaded, BlobBytes(bytes.value()), setbacks);
  co_return bytes.ok();
}

Task<std::vector<WorkerId>> BlockSender::TryToReplicate(pb::LoadedBlock& loaded) {
  co_await AdoptLeftovers(loaded);
  Setbacks setbacks(*session_);
  while (LacksCopies(loaded.block().blob()) && !setbacks.any()) {
    const std::optional<Placer::Choice> choice = session_->placer().Choose(loaded.block().blob());
    if (!choice) break;
    co_await TryWorker(*choice, loaded, {}, setbacks);
  }
  co_return setbacks.failed_workers();
}

Task<> BlockSender::RenewReceipts(pb::LoadedBlock& loaded, bool also_fresh) {
  const Placer& placer = session_->placer();
  for (int index = 0; index < loaded.receipts_size(); ++index) {
    const WorkerId holder(loaded.block().blob().holders(index));
    if (!(also_fresh ? placer.IsOffered(holder) : placer.IsStale(loaded, index))) continue;
    pb::Receipt receipt;
    if ((co_await Try(Call(holder, loaded.block(), {}, kCallTimeout, receipt))).ok())
      loaded.set_receipts(index, receipt.signature());
  }
}

// The latest copy first, since it may be in the page cache, and those of absent holders last.
std::vector<WorkerId> BlockSender::SourcesOf(const pb::Blob& blob) const {
  std::vector<WorkerId> sources;
  for (const bool offered : {true, false}) {
    for (const WorkerId holder : HoldersOf(blob) | std::views::reverse) {
      if (session_->placer().IsOffered(holder) == offered) sources.push_back(holder);
    }
  }
  return sources;
}

bool BlockSender::LacksCopies(const pb::Blob& blob) const {
  return session_->placer().MachinesOf(blob).size() < session_->grant().copies();
}

Task<> BlockSender::TryNextWorker(pb::LoadedBlock& loaded, BlobBytes bytes, Setbacks& setbacks) {
  const std::optional<Placer::Choice> choice = co_await setbacks.Choose(loaded.block().blob());
  if (choice) co_await TryWorker(*choice, loaded, bytes, setbacks);
}

Task<> BlockSender::TryWorker(Placer::Choice choice, pb::LoadedBlock& loaded, BlobBytes bytes,
                              Setbacks& setbacks) {
  const pb::Blob& blob = loaded.block().blob();
  Host& host = session_->host();
  const WorkerId source = blob.holders().empty() ? WorkerId(0) : SourcesOf(blob).front();
  const Link link = std::minmax(source, choice.worker);
  std::erase_if(failed_links_,
                [&](const auto& one) { return one.second + kFaultMemory < host.Now(); });
  // After a failure the holders are suspects too, so the bytes go straight to the next worker.
  if (!blob.holders().empty() && !setbacks.any() && !failed_links_.contains(link)) bytes = {};
  const Result<> added = co_await Try(AddCopy(choice, loaded, bytes, setbacks));
  session_->placer().Settle(choice, added);
  if (added.ok()) co_return setbacks.NoteProgress();
  if (bytes.empty()) failed_links_[link] = host.Now();
  setbacks.Note(added.error(), choice.worker);
}

Task<> BlockSender::AddCopy(Placer::Choice choice, pb::LoadedBlock& loaded, BlobBytes bytes,
                            const Setbacks& setbacks) {
  Host& host = session_->host();
  const Instant began = host.Now();
  pb::Blob& blob = *loaded.mutable_block()->mutable_blob();
  const WorkerId worker = choice.worker;
  pb::Receipt receipt;
  const Duration timeout = setbacks.Stretch(kCallTimeout);
  co_await Race(host, Call(worker, loaded.block(), bytes, timeout, receipt),
                Race(host, CallWhenLate(worker, loaded.block(), bytes, timeout, receipt),
                     ThrowWhenOverdue(worker, blob.size(), setbacks)));
  last_success_ = host.Now();
  // Beside a copy that crosses no link, all others would seem overdue.
  if (!choice.stays_here) NoteTime(blob.size(), !bytes.empty(), host.Now() - began);
  blob.add_holders(worker);
  loaded.add_receipts(receipt.signature());
}

// The time of a short block says nothing about that of a long one.
void BlockSender::NoteTime(uint64_t bytes, bool sent, Duration took) {
  if (2 * bytes < measured_bytes_) return;
  if (bytes > 2 * measured_bytes_) {
    measured_bytes_ = bytes;
    call_times_ = {};
    slow_call_.reset();
  }
  call_times_[sent ? 1 : 0].Note(took);
  slow_call_ = std::max(took, slow_call_.value_or(0s) * 63 / 64);
}

Task<> BlockSender::Call(WorkerId worker, const pb::Block& block, BlobBytes bytes, Duration timeout,
                         pb::Receipt& receipt) {
  const pb::Blob& blob = block.blob();
  const Placer& placer = session_->placer();
  const pb::Peer peer = placer.Address(worker).peer();
  pb::StoreBlock store;
  pb::CopyBlock copy;
  *store.mutable_blob() = *copy.mutable_blob() = blob;
  store.set_last_copy(placer.MachinesOf(blob).size() + 1 >= session_->grant().copies());
  copy.set_last_copy(store.last_copy());
  store.set_record_bytes(DecodedDigestOf(block).bytes());
  copy.set_record_bytes(store.record_bytes());
  for (const WorkerId holder : SourcesOf(blob)) {
    if (holder != worker) *copy.add_sources() = placer.Address(holder);
  }
  const Message& request = bytes.empty() ? static_cast<const Message&>(copy) : store;
  pb::Receipt answer;  // Its own, since a second call may end at the same time.
  co_await session_->bulk().Run(worker, [&](RpcClient& rpc) {
    return Ask(rpc, peer, timeout, request, bytes, block.dictionary() != 0, answer);
  });
  receipt = answer;
}

// The same worker is asked again, since the fault is more often a connection's than its own. While
// other calls succeed, a late one has mostly met a queue, and a second would only add to that.
// So each second call that gains nothing doubles the wait for the next.
Task<> BlockSender::CallWhenLate(WorkerId worker, const pb::Block& block, BlobBytes bytes,
                                 Duration timeout, pb::Receipt& receipt) {
  Host& host = session_->host();
  const CallTimes& times = call_times_[bytes.empty() ? 0 : 1];
  const auto due = [&, began = host.Now()] {
    const Duration limit = times.limit() * (1 << std::min(second_calls_in_vain_, 4));
    return std::clamp(last_success_ + kStandstill, began + limit, began + (2 * limit));
  };
  Semaphore::Permit turn;
  while (host.Now() < due()) {
    turn = {};
    co_await host.Sleep(due() - host.Now());
    turn = co_await second_calls_.Acquire();
  }
  ++second_calls_in_vain_;
  co_await Call(worker, block, bytes, timeout, receipt);
  second_calls_in_vain_ = 0;
}

Task<> BlockSender::ThrowWhenOverdue(WorkerId worker, uint64_t bytes, const Setbacks& setbacks) {
  Host& host = session_->host();
  const Instant began = host.Now();
  co_await host.Sleep(setbacks.Stretch(kOverdueMin));
  // A few calls that crawled to a stuck machine must not set the measure for all.
  const auto measure = [&] {
    return std::min(slow_call_.value_or(0s),
                    std::max(call_times_[0].limit(), call_times_[1].limit()));
  };
  while (!slow_call_ || bytes > 2 * measured_bytes_ ||
         session_->placer().IsNeeded(worker, session_->grant().copies()) ||
         host.Now() - began < setbacks.Stretch(measure() * kOverdueFactor)) {
    if (host.Now() - began > kAskIfDeadAfter) session_->Complain();
    if (!session_->placer().IsOffered(worker)) break;
    co_await host.Sleep(kSlowPoll / 4);
  }
  throw Error(ErrorKind::kUnavailable, "worker {} took over {:.1f} s for one block",
              session_->placer().Address(worker).peer().address(), Seconds(host.Now() - began));
}

Task<std::string> DownloadWithRetries(UploadSession& session, const pb::Blob& blob) {
  for (Setbacks setbacks(session);; co_await session.host().Sleep(kHeartbeatInterval)) {
    Result<std::string> bytes = co_await Try(session.Download(blob));
    if (bytes.ok()) co_return std::move(bytes.value());
    setbacks.Note(bytes.error());
  }
}

}  // namespace eshuf
