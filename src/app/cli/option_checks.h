// Checks of the values of options.
#pragma once

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "records/input/rules/rules.h"
#include "runtime/base/bytes.h"

namespace eshuf {

// For Option::transform. On its own, CLI11 would take -1 for 2^64 - 1 and 010 for 8.
inline CLI::Validator WholeNumber(uint64_t min, uint64_t max) {
  const auto check = [min, max](std::string& text) -> std::string {
    const std::optional<uint64_t> value = ParseWholeNumber(text);
    if (!value || *value < min || *value > max) {
      return fmt::format("'{}' is not a whole number from {} to {}", text, min, max);
    }
    text = std::to_string(*value);
    return "";
  };
  return {check, ""};
}

// For Option::transform: "90m", "12h" or "7d" in seconds.
inline CLI::Validator SecondsWithUnit() {
  return CLI::AsNumberWithUnit(
      std::map<std::string, uint64_t>{{"s", 1}, {"m", 60}, {"h", 3600}, {"d", 86400}},
      CLI::AsNumberWithUnit::UNIT_REQUIRED);
}

inline void AddColumnsOption(CLI::App& command, std::vector<std::string>& columns) {
  command.add_option("--columns", columns, "Of Parquet, keep only these columns, in this order")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("NAME,...");
}

inline void AddAllowOption(CLI::App& command, std::vector<std::string>& rules) {
  command.add_option("--allow", rules, "Read the inputs although these rules would refuse them")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("RULE,...")
      ->check(CLI::IsMember(RuleNames()).description(""));
}

}  // namespace eshuf
