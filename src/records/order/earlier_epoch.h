// What an epoch has consumed of its sources, so that a later one can go on after it.
// Calls throw kInvalid with the cause.
#pragma once

#include <cstdint>
#include <memory>
#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>
#include <vector>

#include "records/order/mixture.pb.h"

namespace eshuf {

struct MixSource;

// The input of an epoch that is no mixture, where nothing lists its sources.
class UnlistedSources {
 public:
  virtual ~UnlistedSources() = default;

  // Whether all the source's records stand in it, in a row.
  virtual bool Has(const MixSource& source) = 0;
};

struct EarlierEpoch {
  struct Source {
    uint64_t fingerprint = 0;
    uint64_t end = 0;  // Its start and its repeat together.

    friend bool operator==(const Source&, const Source&) = default;
  };

  // `report` is a job's status, or from SourcesJson. `name` is the job's or the folder's.
  static EarlierEpoch Parse(std::string name, const nlohmann::json& report);

  // For a folder that is no mixture. The caller adds `plain`.
  static EarlierEpoch Plain(std::string name, std::string seed, uint64_t epoch);

  friend bool operator==(const EarlierEpoch&, const EarlierEpoch&) = default;

  std::string name;
  std::string seed;
  std::vector<Source> sources{};
  std::shared_ptr<UnlistedSources> plain{};  // In place of `sources`.
  uint64_t plain_end = 0;
};

// For each source, the highest end that it has in any of these epochs, or else 0. So is that of a
// source whose fingerprint is not known yet.
std::vector<uint64_t> StartsAfter(std::span<const EarlierEpoch> epochs,
                                  std::span<const MixSource> sources);

// What a folder keeps beside its manifest. Empty unless the mixture's fingerprints are known.
std::string SourcesJson(const pb::Mixture& mix, const std::string& seed, uint64_t epoch);

}  // namespace eshuf
