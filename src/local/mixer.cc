#include "local/mixer.h"

#include <utility>

#include "records/format/tokens.h"
#include "records/input/holdout.h"
#include "records/input/recipe_inputs.h"
#include "records/order/appearances.h"
#include "records/order/exclusions.h"

namespace eshuf {

Mixer::Mixer(MixRequest request, std::span<const std::string> names, const Inputs& inputs,
             std::string seed, uint64_t epoch)
    : request_(std::move(request)),
      seed_(std::move(seed)),
      epoch_(epoch),
      format_(inputs.format),
      sources_(names.size()) {
  for (const std::string& name : names) sizes_.push_back({.name = name, .named_by = sizes_.size()});
  for (const pb::InputFile& file : inputs.files) sources_[file.source()].file_bytes += file.size();
  CountSizeInBytes(request_, TokenBytesOf(inputs.format));
  CheckMixRequest(request_, sizes_);
  if (request_.recipe) RequireFormat(inputs.format, *request_.recipe);
  if (!request_.after) CheckHoldout(request_, sizes_, format_);
  if (request_.weights.empty() && !request_.NeedsFingerprints())
    mix_ = ResolveMixture(request_, sizes_, epoch_);
}

bool Mixer::NeedsCount(size_t source) const {
  return !request_.weights.empty() || request_.NeedsFingerprints() ||
         mix_.sources(static_cast<int>(source)).repeat() > kBillion;
}

void Mixer::Count(size_t source, const Digest& records) {
  sources_[source].counted = true;
  sources_[source].whole.Append(records);
  AddTo(sizes_[source].whole, records.records, records.bytes);
}

void Mixer::Settle() {
  for (size_t index = 0; index < sources_.size(); ++index) {
    sizes_[index].fingerprint = sources_[index].whole.Fingerprint();
  }
  Resolve();
}

NumberSets Mixer::SettleCounted(std::span<const MixSource> counted) {
  for (size_t index = 0; index < sources_.size(); ++index) {
    sources_[index].counted = true;
    sizes_[index].whole = counted[index].whole;
    sizes_[index].fingerprint = counted[index].fingerprint;
  }
  return Resolve();
}

NumberSets Mixer::Resolve() {
  CheckHoldout(request_, sizes_, format_);
  mix_ = ResolveMixture(request_, sizes_, epoch_);
  NumberSets long_lists = AddExclusions(request_, sizes_, mix_);
  excluded_ = ExcludedOf(mix_, long_lists);
  if (std::ranges::all_of(sources_, &Source::counted)) CheckExclusions(request_, excluded_, sizes_);
  CheckWeightsSurviveExclusions(request_, sizes_, mix_, epoch_);
  Number();
  return long_lists;
}

void Mixer::Number() {
  rules_ = MixRulesFor(mix_, seed_, epoch_, format_);
  uint64_t added = 0;
  for (size_t index = 0; const pb::Mixture::Source& source : mix_.sources()) {
    sources_[index++].numbers_added = added;
    added += (AppearancesMax(source.repeat()) - 1) * source.records();
  }
}

std::vector<SourceAmount> Mixer::Expected() const {
  std::vector<SourceAmount> amounts;
  for (size_t index = 0; index < sources_.size(); ++index) {
    pb::Amount whole = sizes_[index].whole;
    if (!sources_[index].counted) whole.set_bytes(sources_[index].file_bytes);
    amounts.push_back({sizes_[index].name, LikelyAmount(mix_, index, whole)});
  }
  return amounts;
}

uint64_t Mixer::ExpectedBytes() const {
  uint64_t bytes = 0;
  for (const SourceAmount& source : Expected()) bytes += source.amount.bytes();
  return bytes;
}

std::shared_ptr<const pb::MixRules> Mixer::Rules() const {
  auto rules = std::make_shared<pb::MixRules>(rules_);
  for (const Source& source : sources_) {
    // No record is shorter than a byte, though one may gain its last byte as it is read.
    if (!source.counted) rules->set_numbers(rules->numbers() + source.file_bytes);
  }
  return rules;
}

void Mixer::Restart() {
  for (Source& source : sources_) {
    source.read = {};
    source.taken = {};
  }
}

void Mixer::Take(size_t source, uint64_t source_first_number, SourceBlock& block) {
  NumberedBlock& records = block.records;
  block.place = PlaceOf(mix_.sources(static_cast<int>(source)), excluded_[source]);
  block.place.first_index = records.first_number - source_first_number;
  records.first_number += sources_[source].numbers_added;

  Digest read;
  Digest taken;
  AppearanceCounter counter(rules_, block.place);
  counter.VisitNext(records.sizes, records.bytes.data(), [&](const CountedRecord& record) {
    const uint64_t hash = XXH3_64bits(&records.bytes[record.offset], record.size);
    read.AddHashed(record.index, record.size, hash);
    if (record.count > 0) counter.AddTo(taken, record, hash);
  });
  if (const auto& keyless = counter.keyless()) RefuseKeyless(*keyless, sizes_[source].name);
  block.held_out = counter.TakeHeldOut();
  const std::scoped_lock lock(mutex_);
  sources_[source].taken.Merge(taken);
  sources_[source].read.Merge(read);
}

Digest Mixer::Finish() {
  for (size_t index = 0; index < sources_.size(); ++index) {
    Source& source = sources_[index];
    if (source.counted && source.read.records != sizes_[index].whole.records()) {
      throw Error(ErrorKind::kInvalid, "{}: changed while it was read", sizes_[index].name);
    }
    source.counted = true;
    sizes_[index].whole = AmountOf(source.read.records, source.read.bytes);
    sizes_[index].fingerprint = source.read.Fingerprint();
    mix_.mutable_sources(static_cast<int>(index))->set_fingerprint(sizes_[index].fingerprint);
    mix_.mutable_sources(static_cast<int>(index))->set_records(source.read.records);
  }
  CheckMixture(mix_);
  CheckExclusions(request_, excluded_, sizes_);
  Number();
  const std::vector<uint64_t> firsts = FirstNumbers(mix_);
  Digest digest;
  for (size_t index = 0; index < sources_.size(); ++index) {
    digest.Merge(sources_[index].taken, firsts[index]);
  }
  return digest;
}

std::vector<SourceAmount> Mixer::Taken() const {
  std::vector<SourceAmount> amounts(sources_.size());
  for (size_t index = 0; index < sources_.size(); ++index) {
    amounts[index].name = sizes_[index].name;
    AddTo(amounts[index].amount, sources_[index].taken.records, sources_[index].taken.bytes);
  }
  return amounts;
}

}  // namespace eshuf
