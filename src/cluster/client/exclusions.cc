#include "cluster/client/exclusions.h"

#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "cluster/client/read/job.h"
#include "records/order/exclusions.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr size_t kPartBytes = 900'000;  // A request has at most 1 MiB.
constexpr size_t kWithJobBytesMax = 300'000;

Task<> SendAhead(ApiClient& api, nlohmann::json& part, nlohmann::json& fields) {
  const nlohmann::json answer = co_await api.Post("/v1/exclusions", part);
  fields["exclude_parts"].push_back(answer.at("part"));
  part.clear();
}

}  // namespace

Task<nlohmann::json> SendExclusions(ApiClient& api, NumberSets by_name) {
  nlohmann::json fields = nlohmann::json::object();
  nlohmann::json part = nlohmann::json::object();
  size_t room = kPartBytes;
  for (const auto& [name, set] : by_name) {
    const size_t width = std::to_string(set.highest()).size() + 1;
    for (uint64_t next = 0; !set.empty() && next <= set.highest();) {
      if (room < width) {
        co_await SendAhead(api, part, fields);
        room = kPartBytes;
      }
      const std::vector<uint64_t> numbers = set.From(next, room / width);
      part["exclude"][name] = numbers;
      room -= std::min(room, (numbers.size() * width) + (6 * (name.size() + 1)));
      next = numbers.back() + 1;
    }
  }
  if (kPartBytes - room > kWithJobBytesMax) co_await SendAhead(api, part, fields);
  part.update(fields);
  co_return part;
}

Task<nlohmann::json> SubmitExcluding(ApiClient& api, nlohmann::json request, NumberSets by_name) {
  uint64_t records = 0;
  for (const auto& [name, set] : by_name) records += set.size();
  if (records > kShortListMax) {
    for (const auto& [name, set] : by_name) request["exclude_hashes"][name] = Hex(set.Sha256());
    Result<nlohmann::json> job = co_await Try(api.Post("/v1/jobs", request));
    if (!job.Is(ErrorKind::kNotFound)) co_return std::move(job.value());
  }
  nlohmann::json whole = co_await SendExclusions(api, std::move(by_name));
  whole.update(request);
  co_return co_await api.Post("/v1/jobs", whole);
}

Task<NumberSets> FetchLongLists(ApiClient& api, std::string job, const pb::Mixture& mix) {
  if (!HasLongLists(mix)) co_return NumberSets();
  HttpRequest request{.method = "GET", .path = JobPath(job, "exclusions")};
  co_return UnpackSets((co_await api.Send(std::move(request))).body);
}

}  // namespace eshuf
