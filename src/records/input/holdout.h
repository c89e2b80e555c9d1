// What a holdout needs of its records' format.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>

#include "records/format/format.pb.h"
#include "records/order/mix_request.h"

namespace eshuf {

// Throws kInvalid, with the cause, if the records lack the key column, or if a holdout by content
// would begin on bytes that depend on the records' places or on the tool that wrote them.
void CheckHoldout(const MixRequest& request, std::span<const MixSource> sources,
                  const pb::Format& format);

// MakeMixRules for records of this format. Throws as FindField does.
pb::MixRules MixRulesFor(const pb::Mixture& mix, std::string_view seed, uint64_t epoch,
                         const pb::Format& format);

}  // namespace eshuf
