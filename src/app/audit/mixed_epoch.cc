#include "app/audit/mixed_epoch.h"

#include <algorithm>

#include "records/input/holdout.h"
#include "records/order/exclusions.h"
#include "runtime/base/error.h"
#include "shuffle/repeat_renamer.h"

namespace eshuf {

MixedEpoch::MixedEpoch(const Manifest& manifest, const pb::Format& format,
                       const NumberSets& long_lists)
    : mix_(manifest.mix),
      excluded_(ExcludedOf(mix_, long_lists)),
      rules_(MixRulesFor(mix_, manifest.seed, manifest.epoch, format)),
      job_key_(MakeJobKey(manifest.seed, manifest.epoch)),
      firsts_(FirstNumbers(mix_)),
      by_content_(rules_, {}) {
  if (mix_.holdout_by_content()) admitted_.emplace(numbers());
}

AppearanceCounter MixedEpoch::CounterAt(int source, uint64_t index) const {
  SourcePlace place = PlaceOf(mix_.sources(source), excluded_[source]);
  place.first_index = index;
  return {rules_, place};
}

std::vector<uint32_t> MixedEpoch::Chosen(uint64_t first, uint32_t count) const {
  std::vector<uint32_t> chosen;
  std::vector<uint64_t> counts;
  std::array<bool, Draws::kBatch> given{};
  for (uint32_t done = 0; done < count; done += counts.size()) {
    const Appearance next = AppearanceOf(mix_, firsts_, first + done);
    counts.resize(std::min<uint64_t>(
        {Draws::kBatch, count - done, mix_.sources(next.source).records() - next.index}));
    AppearanceCounter counter = CounterAt(next.source, next.index);
    counter.CountNext(counts);
    counter.FindGiven(next.index, next.earlier, std::span(given).first(counts.size()));
    for (uint32_t i = 0; i < counts.size(); ++i) {
      if (admitted_ && !admitted_->IsSet(firsts_[next.source] + next.index + i)) continue;
      if (next.earlier < counts[i] && !given.at(i)) chosen.push_back(done + i);
    }
  }
  return chosen;
}

bool MixedEpoch::Admits(int source, uint64_t index, std::string_view record) {
  const bool admitted = by_content_.Admits(index, record);
  if (const auto& keyless = by_content_.keyless()) {
    throw Error(ErrorKind::kInvalid, "record {} of source {} {}, so the epoch was not made of it",
                keyless->index(), source + 1, keyless->lack());
  }
  return admitted;
}

// A sample with a new key no longer has the bytes that decided. If a stop gave its first
// appearance, nothing else can speak for it.
void MixedEpoch::AddStored(uint64_t number, std::string_view record) {
  if (number >= numbers()) return;
  const Appearance appearance = AppearanceOf(mix_, firsts_, number);
  bool admitted = false;
  if (appearance.earlier == 0 || rules_.renamed().empty()) {
    admitted = Admits(appearance.source, appearance.index, record);
  } else {
    CounterAt(appearance.source, 0).FindGiven(appearance.index, 0, {&admitted, 1});
  }
  if (admitted) admitted_->Set(firsts_[appearance.source] + appearance.index);
}

void MixedEpoch::AddInput(std::string_view record) {
  ++input_records_;
  for (; source_ < mix_.sources_size() && index_ == mix_.sources(source_).records(); ++source_) {
    index_ = 0;
  }
  if (source_ == mix_.sources_size()) return;
  if (index_ == 0) counter_ = std::make_unique<AppearanceCounter>(CounterAt(source_, 0));
  if (index_ % counts_.size() == 0) counter_->CountNext(counts_);
  uint64_t count = counts_.at(index_ % counts_.size());
  if (count > 0 && !Admits(source_, index_, record)) count = 0;
  if (count > 0 && admitted_) admitted_->Set(firsts_[source_] + index_);
  for (uint64_t earlier = 0; earlier < count; ++earlier) {
    bool given = false;
    counter_->FindGiven(index_, earlier, {&given, 1});
    if (given) continue;
    const uint64_t number = firsts_[source_] + (earlier * mix_.sources(source_).records()) + index_;
    if (earlier == 0 || rules_.renamed().empty()) {
      digest_.Add(number, record);
    } else {
      digest_.Add(number, Renamed(number, record));
    }
  }
  ++index_;
}

std::string MixedEpoch::Renamed(uint64_t number, std::string_view record) const {
  std::string renamed;
  const ByteSink append = [&](std::string_view bytes) { renamed += bytes; };
  ChunkWriter unbuffered({}, append);
  const RecordRow row{.number = number, .size = record.size()};
  RepeatRenamer(rules_, job_key_).Add(record, {&row, 1}, unbuffered);
  return renamed;
}

AuditDigest MixedEpoch::Finish() const {
  uint64_t records = 0;
  for (const pb::Mixture::Source& source : mix_.sources()) records += source.records();
  if (records == input_records_) return digest_;
  throw Error(ErrorKind::kCorrupt,
              "the audit failed: the input has {} records, and the mixture's sources had {}. The "
              "inputs and --format must be those of the shuffle",
              input_records_, records);
}

}  // namespace eshuf
