// The name of a training run, which says which epochs `keep_last` counts together.
// docs/commands.md defines it.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "records/order/mix_request.h"

namespace eshuf {

// The field `run` of a request. Throws kInvalid.
std::optional<std::string> RunField(const nlohmann::json& body);

// The field `continues` of a request: values of InputOf, in hex. Throws kInvalid.
std::vector<uint64_t> ContinuesField(const nlohmann::json& body);

// A hash of the records that a job draws from: its datasets' digests, and its exclusions. Stored
// jobs have it, so it must never change.
uint64_t InputOf(std::span<const uint64_t> digests, const pb::Mixture& mix);

// For a run that changes its mixture, whose name tells nothing of its later epochs. Only a job of
// the same epoch and amounts has this input too, so only jobs that list it count against that one.
uint64_t InputOfOneEpoch(uint64_t input, const pb::Mixture& mix, uint64_t epoch);

// The datasets or patterns of a request, and how much of each it asks for, as they were written.
std::string SourcesAsWritten(std::span<const std::string> names, const MixRequest& request);

// For a request that names no run. Stored jobs have this name, so it must never change. Only the
// holdout of `mix` counts, which may be inherited.
std::string DefaultRunName(std::string_view seed, std::string_view sources_as_written,
                           pb::Mixture mix);

}  // namespace eshuf
