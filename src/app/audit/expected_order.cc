#include "app/audit/expected_order.h"

#include <algorithm>
#include <numeric>
#include <ranges>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr uint64_t kReadRecordsMin = 16;

}  // namespace

auto ExpectedOrder::Later() {
  return [this](const Entry& a, const Entry& b) {
    if (a.key_prefix != b.key_prefix) return a.key_prefix > b.key_prefix;
    return cipher_.KeyOf(a.record.number) > cipher_.KeyOf(b.record.number);
  };
}

ExpectedOrder::ExpectedOrder(std::string_view job_key, uint64_t numbers, const MixedEpoch* mixed,
                             uint32_t run_records)
    : cipher_(job_key),
      run_records_(run_records),
      words_(mixed == nullptr ? 1 : 2),
      file_(CreateTemporaryFile()) {
  for (uint64_t first = 0; first < numbers; first += run_records) {
    std::vector<uint32_t> offsets(std::min<uint64_t>(run_records, numbers - first));
    std::iota(offsets.begin(), offsets.end(), 0);
    WriteRun(first, mixed == nullptr ? offsets : mixed->Chosen(first, offsets.size()));
  }
  for (uint64_t run = 0; run < runs_.size(); ++run) Advance(run);
}

std::vector<ExpectedOrder::Entry> ExpectedOrder::WithKeys(const std::vector<Record>& records) {
  std::vector<uint64_t> prefixes(records.size());
  std::ranges::transform(records, prefixes.begin(), &Record::number);
  cipher_.ToKeyPrefixes(prefixes);
  std::vector<Entry> entries(records.size());
  for (size_t i = 0; i < records.size(); ++i) entries[i] = {prefixes[i], records[i]};
  return entries;
}

void ExpectedOrder::WriteRun(uint64_t first, const std::vector<uint32_t>& offsets) {
  std::vector<Record> records(offsets.size());
  for (size_t i = 0; i < offsets.size(); ++i) records[i] = {first + offsets[i], records_ + i};
  std::vector<Entry> entries = WithKeys(records);
  std::ranges::sort(entries, Later());
  std::vector<uint32_t> words;
  for (const Entry& entry : std::views::reverse(entries)) {
    words.push_back(entry.record.number - first);
    if (words_ > 1) words.push_back(entry.record.rank - records_);
  }
  runs_.push_back(
      {.first_rank = records_, .unread_begin = records_, .unread_end = records_ + offsets.size()});
  file_->Write(words_ * records_ * sizeof(uint32_t), BytesOf(std::span(words)));
  records_ += offsets.size();
}

void ExpectedOrder::Advance(uint64_t run) {
  auto& [first_rank, unread_begin, unread_end, ready] = runs_[run];
  if (ready.empty()) {
    if (unread_begin == unread_end) return;
    const uint64_t share = std::max(kReadRecordsMin, run_records_ / runs_.size());
    std::vector<Record> records(std::min(share, unread_end - unread_begin));
    std::vector<uint32_t> words(words_ * records.size());
    file_->Read(words_ * unread_begin * sizeof(uint32_t), WritableBytesOf(std::span(words)));
    unread_begin += records.size();
    for (auto word = words.begin(); Record & record : std::views::reverse(records)) {
      record = {.number = (run * run_records_) + *word, .rank = first_rank + word[words_ - 1]};
      word += words_;
    }
    ready = WithKeys(records);
  }
  heads_.push_back(ready.back());
  ready.pop_back();
  std::ranges::push_heap(heads_, Later());
}

ExpectedOrder::Record ExpectedOrder::Next() {
  CHECK(!heads_.empty());
  std::ranges::pop_heap(heads_, Later());
  const Record record = heads_.back().record;
  heads_.pop_back();
  Advance(record.number / run_records_);
  return record;
}

}  // namespace eshuf
