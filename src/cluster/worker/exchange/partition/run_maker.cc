#include "cluster/worker/exchange/partition/run_maker.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/task_memory.h"

namespace eshuf {
namespace {

// Then no block is still in the page cache when the next epoch wants it.
bool OutgrowsCache(const TaskContext& task) {
  const pb::ExchangeJob& job = task.state.job;
  const uint64_t slots = uint64_t{job.waves().count()} * job.waves().stripe_slots();
  return ShareStart(job.bytes(), slots, job.slots()) >
         task.worker.counters.disk_space.cache_bytes / task.worker.link_users;
}

}  // namespace

RunMaker::RunMaker(TaskContext& task, const pb::RunTask& request, const ExchangePlan& plan,
                   std::span<char> memory)
    : task_(&task), request_(&request), plan_(&plan), memory_(memory), free_(memory) {}

uint64_t RunMaker::room() const {
  const uint64_t scratch = PartitionScratchBytes(records_, plan_->CellsWanted());
  return free_.size() - std::min<uint64_t>(free_.size(), scratch);
}

bool RunMaker::Fits(uint64_t records, uint64_t bytes) const {
  return PartitionBytesFor(records, bytes) <= room();
}

void RunMaker::RefuseRecord(uint64_t number, uint64_t size) const {
  throw Error(ErrorKind::kInvalid,
              "record {} has {}, which is more than a worker of {} can shuffle; raise --memory",
              number, FormatSize(size), FormatSize(task_->worker.memory.total_bytes));
}

std::span<char> RunMaker::Buffer() const {
  return free_.subspan((free_.size() - kChunkBytes) / 16 * 16, kChunkBytes);
}

void RunMaker::Begin(const pb::BlockSource& source, BlockAuditor* auditor) {
  source_ = &source;
  excluded_ = NumberSet::Unpack(source.mixed().excluded());
  auditor_ = auditor;
  const auto& sent = request_->dictionaries();
  const auto own = std::ranges::find(sent, source.block().dictionary(), DictionaryId);
  dictionary_ = own == sent.end() ? std::string_view() : *own;
}

void RunMaker::EndBlock() {
  task_->status.set_blocks_read(++blocks_ended_);
  if (unread_.empty()) ShowProgress(blocks_ended_);
}

void RunMaker::ShowProgress(int blocks_read) {
  task_->status.set_fraction(0.5 * blocks_read / request_->blocks_size());
}

SourceBlock RunMaker::InSource(const NumberedBlock& records) const {
  if (!source_->has_mixed()) return {.records = records};
  const pb::MixedBlock& mixed = source_->mixed();
  return {
      .records = records,
      .place = {.repeat = mixed.repeat(),
                .source_records = mixed.source_records(),
                .first_index = mixed.first_index() + records.first_number - source_->first_number(),
                .start = mixed.has_start() ? std::optional(mixed.start()) : std::nullopt,
                .coded = source_->block().dictionary() != 0,
                .dictionary = dictionary_,
                .excluded = excluded_,
                .stops = StopsOf(mixed)}};
}

void RunMaker::Add(SourceBlock records) {
  records_ += records.records.sizes.size();
  blocks_.push_back(std::move(records));
  auditors_.push_back(auditor_);
}

bool RunMaker::ReadsOnce() const {
  return !plan_->mix || (AppearancesMax(source_->mixed().repeat()) <= kFewAppearances &&
                         !plan_->mix->holdout_by_content());
}

void RunMaker::AddUnread(NumberedBlock records, StoredBlock stored, uint64_t offset,
                         std::span<char> room) {
  unread_.emplace(records.sizes.data(),
                  Unread{.stored = stored,
                         .offset = offset,
                         .room = room,
                         .repeats = source_->mixed().repeat() > kBillion,
                         .block = blocks_ended_,
                         .auditor = auditor_,
                         .unseen = auditor_ != nullptr ? InSource(records) : SourceBlock()});
  records_ += records.sizes.size();
  blocks_.push_back(InSource(records));
  auditors_.push_back(nullptr);
}

Task<> RunMaker::WhileNaming(const Unread& unread, Task<> read) {
  task_->status.set_blocks_read(unread.block);
  co_await read;
  task_->status.set_blocks_read(blocks_ended_);
  ShowProgress(unread.block + 1);
}

Task<> RunMaker::Scatter(std::span<const NumberedBlock> part, std::span<char> scratch) {
  Host& host = task_->worker.host;
  std::optional<RunScatter> run;
  co_await host.Offload([&] { run.emplace(*plan_, part, scratch, run_.back().memory); });
  while (!part.empty()) {
    if (const auto found = unread_.find(part.front().sizes.data()); found != unread_.end()) {
      Unread& unread = found->second;
      const ByteSink see_and_add = [&](std::string_view bytes) {
        if (unread.auditor != nullptr) unread.auditor->SeeNext(unread.unseen, bytes);
        run->Add(bytes);
      };
      co_await WhileNaming(
          unread, unread.stored.ReadInSteps(unread.offset, unread.unseen.records.sizes, unread.room,
                                            OutgrowsCache(*task_), unread.repeats, see_and_add));
      unread_.erase(found);
      part = part.subspan(1);
      continue;
    }
    co_await host.Offload([&] {
      for (; !part.empty() && !unread_.contains(part.front().sizes.data());
           part = part.subspan(1)) {
        run->Add(part.front().bytes);
      }
    });
  }
  CHECK(run && run->whole());
}

Task<> RunMaker::WritePart(RunParts& parts) {
  WorkerContext& worker = task_->worker;
  const ExchangePlan& plan = *plan_;
  std::span<char> scratch = free_;
  std::span<const NumberedBlock> part;
  uint64_t bytes = 0;
  // What a mixture has to draw is not bounded by the records that are held.
  co_await MoveBytes(worker.host, plan.mix ? memory_.size() : records_, [&] {
    part = parts.Next(scratch);
    bytes = RunBytes(plan, part);
  });
  run_.push_back(co_await task_->state.runs.TakeRoom(bytes, request_->run_bytes_to_follow()));
  run_.back().places = plan.wanted;
  if (!run_.back().on_disk) co_return co_await Scatter(part, scratch);
  for (auto& [sizes, unread] : std::exchange(unread_, {})) {
    co_await WhileNaming(unread, unread.stored.Read(unread.offset, unread.room));
    if (unread.auditor != nullptr)
      co_await worker.host.Offload([&] { unread.auditor->SeeAll(unread.unseen); });
  }
  co_await worker.host.Offload(
      [&] { WriteRun(plan, part, scratch, *run_.back().file, run_.back().offset); });
  worker.counters.bytes_spilled += bytes;
}

Task<> RunMaker::Flush() {
  if (std::ranges::any_of(auditors_, std::identity())) {
    co_await task_->worker.host.Offload([&] {
      for (size_t i = 0; i < blocks_.size(); ++i) {
        if (auditors_[i] != nullptr) auditors_[i]->SeeAll(blocks_[i]);
      }
    });
  }
  for (RunParts parts(*plan_, blocks_); !parts.done();) co_await WritePart(parts);
  blocks_.clear();
  auditors_.clear();
  unread_.clear();
  records_ = 0;
  free_ = memory_;
}

Task<KeptRun> RunMaker::Finish() {
  // Only a part says which places the run holds, so it has one even without records.
  if (run_.empty() && blocks_.empty()) {
    blocks_.emplace_back();
    auditors_.push_back(nullptr);
  }
  co_await Flush();
  co_return std::move(run_);
}

}  // namespace eshuf
