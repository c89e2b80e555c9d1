// Which input records lie in a range of an epoch, for `locate` and `show`.
#pragma once

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "app/cli/commands.h"
#include "app/cli/connection.h"

namespace eshuf {

// As it was typed.
struct RangeArguments {
  std::string position;
  std::optional<uint64_t> sequence_length;
  std::optional<uint64_t> carry;
};

void AddRangeOptions(CLI::App& command, RangeArguments& arguments);

// Reads BEGIN:END, or one position. Throws kInvalid.
std::pair<uint64_t, uint64_t> ParseRange(std::string_view range);

// An array with the API's description of each record, in the order of their positions.
nlohmann::json FetchOrigins(Connection& cluster, std::string_view job,
                            const RangeArguments& arguments);

}  // namespace eshuf
