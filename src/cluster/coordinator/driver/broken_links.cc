#include "cluster/coordinator/driver/broken_links.h"

#include <algorithm>
#include <ranges>
#include <tuple>

#include "cluster/protocol/timing.h"

namespace eshuf {

void BrokenLinks::Note(WorkerId puller, WorkerId source, Instant now, Duration timeout) {
  const Link link{puller, source};
  Reports& reports = reported_.try_emplace(link, now, now).first->second;
  reports.last = now;
  const bool is_known = avoided_.contains(puller) || avoided_.contains(source);
  const Duration more = timeout * (is_known ? 0 : std::ssize(avoided_));
  if (now - reports.first >= timeout + more) noted_[link] = now;
}

void BrokenLinks::Forget(WorkerId worker) {
  // A link that is not used cannot show that it is mended, so it is tried again.
  std::erase_if(noted_, [worker](const auto& noted) {
    const auto [puller, source] = noted.first;
    return puller == worker || source == worker;
  });
}

const std::set<WorkerId>& BrokenLinks::ToAvoid(Instant now,
                                               const std::function<bool(WorkerId)>& is_slow) {
  std::erase_if(noted_, [now](const auto& link) { return now - link.second > kFaultMemory; });
  std::erase_if(reported_,
                [now](const auto& link) { return now - link.second.last > kTaskPauseMax; });
  const std::set<WorkerId> before = std::exchange(avoided_, {});
  std::map<WorkerId, std::set<WorkerId>> other_ends;
  std::set<WorkerId> sources;
  for (const auto [puller, source] : noted_ | std::views::keys) {
    other_ends[puller].insert(source);
    other_ends[source].insert(puller);
    sources.insert(source);
  }
  while (!other_ends.empty()) {
    const auto worst = std::ranges::max_element(other_ends, {}, [&](const auto& end) {
      return std::tuple(end.second.size(), before.contains(end.first), is_slow(end.first),
                        sources.contains(end.first));
    });
    if (worst->second.empty()) break;
    avoided_.insert(worst->first);
    for (const WorkerId other : worst->second) other_ends.at(other).erase(worst->first);
    other_ends.erase(worst);
  }
  return avoided_;
}

}  // namespace eshuf
