// The fields of JSON requests. Each function throws kInvalid, naming the field, if it is amiss.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// A misspelt field must not be taken for a missing one.
void CheckFields(const nlohmann::json& body, std::initializer_list<std::string_view> known);

// No value if the field is missing or null.
std::optional<uint64_t> NumberField(const nlohmann::json& body, std::string_view name,
                                    uint64_t least, uint64_t most);
std::optional<bool> FlagField(const nlohmann::json& body, std::string_view name);
std::optional<std::vector<std::string>> TextsField(const nlohmann::json& body,
                                                   std::string_view name);

}  // namespace eshuf
