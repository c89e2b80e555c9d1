#include "cluster/coordinator/jobs/stored_lists.h"

#include <algorithm>
#include <memory>
#include <nlohmann/json.hpp>
#include <vector>

#include "cluster/coordinator/catalog/lists.h"
#include "cluster/coordinator/http/fields.h"
#include "records/order/exclusions.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;

constexpr size_t kListPartsMax = 2000;

// Adds all long lists of a job that has this one to `known`, by their hashes in hex.
Task<> FindList(CoordinatorContext& coordinator, std::string team, std::string hash,
                NumberSets& known) {
  const auto has_it = [&](const pb::Mixture::Source& source) {
    const pb::Exclusion& list = source.excluded();
    return list.numbers().empty() && Hex(list.sha256()) == hash;
  };
  const std::vector<StoredJob> jobs = co_await coordinator.catalog.jobs.List(team);
  for (const StoredJob& job : jobs) {
    if (std::ranges::none_of(job->mix().sources(), has_it)) continue;
    NumberSets lists = co_await GetLists(coordinator.host, coordinator.catalog.meta, job.record);
    for (auto& [sha256, list] : lists) known[Hex(sha256)] = std::move(list);
    if (known.contains(hash)) co_return;
  }
  throw Error(ErrorKind::kNotFound, "no job has a list of excluded records with the hash {:.64}",
              hash);
}

}  // namespace

Task<> AddStoredLists(CoordinatorContext& coordinator, std::string team, const Json& body,
                      MixRequest& mix) {
  if (!body.contains("exclude_parts") && !body.contains("exclude_hashes")) co_return;
  const auto parts = TextsField(body, "exclude_parts").value_or(std::vector<std::string>());
  const Json hashes = body.value("exclude_hashes", Json::object());
  if (parts.size() > kListPartsMax)
    throw Error(ErrorKind::kInvalid, "a list may have {} parts", kListPartsMax);
  if (!hashes.is_object() || !std::ranges::all_of(hashes, &Json::is_string))
    throw Error(ErrorKind::kInvalid, R"(exclude_hashes must be like {{"web": "SHA-256 in hex"}})");

  ExclusionReader reader;
  if (mix.exclude) reader.Add(*mix.exclude);
  for (const std::string& name : parts) {
    reader.Add(UnpackSets(co_await GetPiece(coordinator.catalog.meta, team, name)));
  }
  NumberSets given;
  Json missing = hashes;
  co_await coordinator.host.Offload([&] {
    given = reader.Finish();
    for (const auto& [source, list] : given) {
      if (hashes.contains(source) && hashes[source] == Hex(list.Sha256())) missing.erase(source);
    }
  });
  if (!missing.empty()) {
    ExclusionReader all;
    all.Add(given);
    NumberSets known;
    for (const auto& [source, value] : missing.items()) {
      const std::string hash = value;
      if (!known.contains(hash)) co_await FindList(coordinator, team, hash, known);
      all.Add({{source, known[hash]}});
    }
    co_await coordinator.host.Offload([&] { given = all.Finish(); });
  }
  mix.exclude = std::make_shared<NumberSets>(std::move(given));
}

}  // namespace eshuf
