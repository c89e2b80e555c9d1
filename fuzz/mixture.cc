// A recipe, lines of exclusions, and packed sets, with "\n--\n" between them. Whatever is accepted
// must be the same once it has been written and read again.
#include <google/protobuf/stubs/logging.h>

#include <nlohmann/json.hpp>

#include "fuzz/harness.h"
#include "fuzz/numbers.h"
#include "records/order/exclusions.h"
#include "records/order/recipe.h"

namespace eshuf::fuzz {
namespace {

void ReadRecipe(std::string_view text) {
  const nlohmann::json json = RecipeJson(ParseRecipe(nlohmann::json::parse(text, nullptr, false)));
  [&]() noexcept { CHECK(RecipeJson(ParseRecipe(json)) == json); }();
}

void Check(const NumberSet& set) noexcept {
  const std::vector<uint64_t> members = set.From(0, SIZE_MAX);
  CHECK(members.size() == set.size() && (set.empty() || members.back() == set.highest()));
  CHECK(NumberSet::Of(members).packed() == set.packed());
  CHECK(NumberSet::Unpack(std::string(set.packed())).Sha256() == set.Sha256());
}

void ReadLines(std::string_view text) {
  ExclusionReader reader;
  while (!text.empty()) reader.AddLine(CutAt(text, "\n"));
  for (const auto& [source, set] : reader.Finish()) Check(set);
}

void ReadPacked(std::string_view bytes) {
  for (const auto& [source, set] : UnpackSets(std::string(bytes))) Check(set);
}

}  // namespace

void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  for (const auto read : {ReadRecipe, ReadLines, ReadPacked}) {
    try {
      read(CutAt(input, "\n--\n"));
    } catch (const Error&) {
      continue;
    }
  }
}

}  // namespace eshuf::fuzz
