#include "cluster/coordinator/http/fields.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "runtime/base/error.h"

namespace eshuf {

void CheckFields(const nlohmann::json& body, std::initializer_list<std::string_view> known) {
  for (const auto& field : body.items()) {
    if (std::ranges::find(known, field.key()) == known.end()) {
      throw Error(ErrorKind::kInvalid, "unknown field '{}': this request takes {}", field.key(),
                  fmt::join(known, ", "));
    }
  }
}

std::optional<uint64_t> NumberField(const nlohmann::json& body, std::string_view name,
                                    uint64_t least, uint64_t most) {
  const auto field = body.find(name);
  if (field == body.end() || field->is_null()) return std::nullopt;
  if (!field->is_number_unsigned() || field->get<uint64_t>() < least ||
      field->get<uint64_t>() > most) {
    throw Error(ErrorKind::kInvalid, "{} must be a whole number from {} to {}", name, least, most);
  }
  return field->get<uint64_t>();
}

std::optional<bool> FlagField(const nlohmann::json& body, std::string_view name) {
  const auto field = body.find(name);
  if (field == body.end() || field->is_null()) return std::nullopt;
  if (!field->is_boolean()) throw Error(ErrorKind::kInvalid, "{} must be true or false", name);
  return field->get<bool>();
}

std::optional<std::vector<std::string>> TextsField(const nlohmann::json& body,
                                                   std::string_view name) {
  const auto field = body.find(name);
  if (field == body.end() || field->is_null()) return std::nullopt;
  if (!field->is_array() ||
      !std::all_of(field->begin(), field->end(),
                   [](const nlohmann::json& item) { return item.is_string(); })) {
    throw Error(ErrorKind::kInvalid, "{} must be a list of strings", name);
  }
  return field->get<std::vector<std::string>>();
}

}  // namespace eshuf
