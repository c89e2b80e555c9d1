#include "cluster/client/exclusions.h"

#include <nlohmann/json.hpp>
#include <utility>
#include <vector>

#include "cluster/client/read/job.h"
#include "records/order/exclusions.h"

namespace eshuf {
namespace {

// A request has at most 1 MiB, and a number 16 bytes. Each byte of a name counts as a number.
constexpr size_t kPartNumbers = 40'000;

}  // namespace

Task<nlohmann::json> SendExclusions(ApiClient& api, NumberSets by_name) {
  nlohmann::json fields = nlohmann::json::object();
  nlohmann::json part = nlohmann::json::object();
  size_t room = kPartNumbers;
  for (const auto& [name, set] : by_name) {
    for (uint64_t next = 0; !set.empty() && next <= set.highest();) {
      if (room == 0) {
        const nlohmann::json answer = co_await api.Post("/v1/exclusions", part);
        fields["exclude_parts"].push_back(answer.at("part"));
        part.clear();
        room = kPartNumbers;
      }
      const std::vector<uint64_t> numbers = set.From(next, room);
      part["exclude"][name] = numbers;
      room -= std::min(room, numbers.size() + name.size());
      next = numbers.back() + 1;
    }
  }
  fields.update(part);
  co_return fields;
}

Task<NumberSets> FetchLongLists(ApiClient& api, std::string job, const pb::Mixture& mix) {
  if (!HasLongLists(mix)) co_return NumberSets();
  HttpRequest request{.method = "GET", .path = JobPath(job, "exclusions")};
  co_return UnpackSets((co_await api.Send(std::move(request))).body);
}

}  // namespace eshuf
