// A mixture as manifests and recipes have it. docs/internals/order.md gives the fields.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "records/order/mixture.pb.h"

namespace eshuf {

// These are laid out by hand, so that a manifest's bytes do not depend on a library's version.
// SourceJson leaves out the name, and the fingerprint unless the source rests.
std::string MixJson(const pb::Mixture& mix);
std::string SourceJson(const pb::Mixture::Source& source);

// These throw kInvalid, or the exceptions of the JSON library.
pb::Mixture ParseMix(const nlohmann::json& json);
uint64_t DigestIn(const nlohmann::json& source);
uint64_t CountAt(const nlohmann::json& object, const char* field);

}  // namespace eshuf
