// What the epoch of a mixture must hold, worked out without the shuffle's filter.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "app/audit/audit_digest.h"
#include "app/audit/scratch_flags.h"
#include "records/format/format.pb.h"
#include "records/format/manifest.h"
#include "records/order/appearances.h"

namespace eshuf {

class MixedEpoch {
 public:
  // The manifest has a mixture. Throws as ExcludedOf and MixRulesFor do.
  MixedEpoch(const Manifest& manifest, const pb::Format& format, const NumberSets& long_lists);
  MixedEpoch(const MixedEpoch&) = delete;
  MixedEpoch& operator=(const MixedEpoch&) = delete;

  [[nodiscard]] uint64_t numbers() const { return firsts_.back(); }

  // Of `count` numbers from `first` on, those that the epoch has, less `first`. With a holdout by
  // content, all records must have been added before, in one of the next two ways.
  [[nodiscard]] std::vector<uint32_t> Chosen(uint64_t first, uint32_t count) const;

  // A record of the epoch under its stored number, for an audit that has no input.
  void AddStored(uint64_t number, std::string_view record);

  // The next record of the sources, end to end.
  void AddInput(std::string_view record);

  // Of the epoch's records under their numbers. Throws kCorrupt unless the input had as many
  // records as the sources.
  [[nodiscard]] AuditDigest Finish() const;

 private:
  [[nodiscard]] AppearanceCounter CounterAt(int source, uint64_t index) const;
  bool Admits(int source, uint64_t index, std::string_view record);
  [[nodiscard]] std::string Renamed(uint64_t number, std::string_view record) const;

  pb::Mixture mix_;
  std::vector<NumberSet> excluded_;
  pb::MixRules rules_;
  std::string job_key_;
  std::vector<uint64_t> firsts_;
  AppearanceCounter by_content_;
  std::optional<ScratchFlags> admitted_;  // By a holdout by content, under first numbers.

  uint64_t input_records_ = 0;
  int source_ = 0;  // Of the next input record. So is the next.
  uint64_t index_ = 0;
  std::unique_ptr<AppearanceCounter> counter_;    // Of that source.
  std::array<uint64_t, Draws::kBatch> counts_{};  // Of the batch that holds it.
  AuditDigest digest_;
};

}  // namespace eshuf
