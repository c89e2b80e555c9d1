// From what a user asks for to a mixture. All calls throw kInvalid with the cause.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "records/order/after.h"
#include "records/order/mixture.pb.h"
#include "records/order/number_set.h"
#include "records/order/recipe.h"

namespace eshuf {

// As `holdout_by`, the same as `content`, also for types that tools store in different ways.
inline constexpr std::string_view kUncheckedContent = "content:unchecked";

// Decimal numbers stay text, so that no rounding comes between the user and the result.
struct MixRequest {
  std::vector<std::string> repeats;
  std::vector<std::string> weights;
  std::optional<uint64_t> size_bytes;
  std::optional<uint64_t> size_tokens;  // CountSizeInBytes must come before the calls below.
  std::optional<uint64_t> records;
  std::optional<std::string> holdout;
  std::optional<std::string> holdout_by;
  bool only_holdout = false;
  std::optional<std::string> repeat_max;  // For what weights give. By default 10.
  std::vector<std::string> consumed;
  std::shared_ptr<const NumberSets> exclude;  // By the sources' names. These three may be null.
  std::shared_ptr<const EarlierEpoch> after;
  std::shared_ptr<const Recipe> recipe;  // Beside it, only its long lists may be given.

  friend bool operator==(const MixRequest&, const MixRequest&) = default;
  [[nodiscard]] bool empty() const { return *this == MixRequest(); }
  [[nodiscard]] bool NeedsFingerprints() const { return after || recipe; }
};

struct MixSource {
  std::string name;
  pb::Amount whole;
  size_t named_by = 0;       // The place of the name or pattern that stands for it. These ascend.
  uint64_t fingerprint = 0;  // 0 while it is not known.
  std::string short_name{};  // By which a run knows it, if that is not `name`.
};

// Finds what is wrong whatever the sources hold.
void CheckMixRequest(const MixRequest& request, std::span<const MixSource> sources);

// There is a value for each source, or for each name or pattern. Sources that share a value get the
// same repeat. Their bytes matter only to weights. AddExclusions must follow.
pb::Mixture ResolveMixture(const MixRequest& request, std::span<const MixSource> sources,
                           uint64_t epoch);

// Adds those of the request, and returns the mixture's long lists. Without `after` it needs
// only the sources' names.
NumberSets AddExclusions(const MixRequest& request, std::span<const MixSource> sources,
                         pb::Mixture& mix);

// Throws if one of a source's `excluded` is not among its records, or would stay in through another
// source with the same fingerprint. Only a recipe may have that, since its epoch never changes.
void CheckExclusions(const MixRequest& request, std::span<const NumberSet> excluded,
                     std::span<const MixSource> sources);

// Weights count the whole of each source, so exclusions shift the shares. This throws if they take
// over a tenth of a weighted source, but only for a run's first epoch: a takedown must not stop a
// run. `mix` has its exclusions.
void CheckWeightsSurviveExclusions(const MixRequest& request, std::span<const MixSource> sources,
                                   const pb::Mixture& mix, uint64_t epoch);

// Reads a count such as "10B tokens", or a size as ParseSize does. It refuses "10B" alone, by
// which people mean billions.
void ParseEpochSize(std::string_view text, MixRequest& request);

// `token_bytes` is 0 unless the sources are documents of tokens.
void CountSizeInBytes(MixRequest& request, uint64_t token_bytes);

// "0.75" for 750,000,000.
std::string BillionthsText(__uint128_t billionths);

// The reverse, which also takes "1e-5". `what` names the value in a refusal.
uint64_t ParseBillionths(const std::string& text, std::string_view what);

// Whether a source is held out by all its content for the first time in its run, as the request
// says or as it inherits. A recipe does not count.
bool BeginsHoldoutByContent(const MixRequest& request, std::span<const MixSource> sources);

}  // namespace eshuf
