// A mixture as manifests and recipes have it. docs/internals/order.md gives the fields.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "records/order/mixture.pb.h"

namespace eshuf {

// These are laid out by hand, so that a manifest's bytes do not depend on a library's version.
// They leave out names, fingerprints and resting sources.
std::string MixJson(const pb::Mixture& mix);
std::string SourceJson(const pb::Mixture::Source& source);

// These throw kInvalid, or the exceptions of the JSON library.
pb::Mixture ParseMix(const nlohmann::json& json);
pb::Mixture::Source ParseSource(const nlohmann::json& json);
uint64_t CountAt(const nlohmann::json& object, const char* field);

}  // namespace eshuf
