#include "cluster/coordinator/membership/headcount.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <utility>

#include "records/order/digest.h"

namespace eshuf {
namespace {

constexpr size_t kNamesShownMax = 5;

uint64_t MarkOf(const auto& workers) {
  uint64_t mark = 0;
  for (const Member* const worker : workers) {
    mark += worker->id() + static_cast<uint64_t>(worker->disk);
    for (const std::string* text :
         {&worker->peer().address(), &worker->machine(), &worker->heartbeat.rack()}) {
      mark = XXH3_64bits_withSeed(text->data(), text->size(), mark);
    }
  }
  return mark;
}

}  // namespace

Headcount Headcount::Of(std::span<const Member* const> counted,
                        std::span<const std::string_view> refused) {
  std::set<std::string_view> owing(refused.begin(), refused.end());
  std::set<std::string_view> staying = owing;
  std::set<std::string_view> expected;
  std::set<std::string_view> heard;
  std::set<std::string_view> accounted;
  std::set<std::string_view> writable;
  std::set<std::string_view> names;
  std::map<std::string_view, size_t> usable_on;
  std::map<std::pair<size_t, std::string_view>, const Member*> interleaved;
  for (const Member* const member : counted) {
    const std::string& machine = member->machine();
    if (member->duty == Duty::kDrained) continue;
    owing.insert(machine);
    names.insert(member->site.machine);
    const bool has_left = !member->live && member->gave_notice && member->duty == Duty::kServes;
    if (!member->drains() && !has_left) staying.insert(machine);
    if (member->live || (has_left && member->expected)) accounted.insert(machine);
    if (member->expected) expected.insert(machine);
    if (member->live) heard.insert(machine);
    if (!member->takes_work()) continue;
    interleaved[{usable_on[machine]++, machine}] = member;
    if (!member->disk_fails()) writable.insert(machine);
  }
  const auto workers = interleaved | std::views::values;
  return {.owing = static_cast<uint32_t>(owing.size()),
          .staying = static_cast<uint32_t>(staying.size()),
          .expected = static_cast<uint32_t>(expected.size()),
          .accounted = static_cast<uint32_t>(accounted.size()),
          .heard = static_cast<uint32_t>(heard.size()),
          .usable = static_cast<uint32_t>(usable_on.size()),
          .writable = static_cast<uint32_t>(writable.size()),
          .names = static_cast<uint32_t>(names.size()),
          .workers = {workers.begin(), workers.end()},
          .mark = MarkOf(workers)};
}

uint32_t Headcount::CopiesOwed(uint32_t wanted) const { return std::clamp(owing, 1U, wanted); }

uint32_t Headcount::CopiesPossible(uint32_t wanted) const {
  return std::clamp(HearsMost() ? usable : expected, 1U, wanted);
}

uint32_t Headcount::CopiesWritable(uint32_t wanted) const {
  const uint32_t half = (expected + 1) / 2;
  const uint32_t leaving = heard - usable;
  return std::clamp(writable + leaving >= half ? std::max(writable, half) : expected, 1U, wanted);
}

std::string Headcount::Lack(uint32_t copies, std::span<const Member* const> counted) const {
  std::set<std::string> names;
  for (const Member* const member : counted) {
    if (member->duty == Duty::kDrained) continue;
    if (!member->live) {
      names.insert(member->name() + " (silent)");
    } else if (member->drains() || member->disk_fails()) {
      names.insert(member->name() + (member->drains() ? " (stopping)" : " (its disk fails)"));
    }
  }
  const std::string lack =
      fmt::format("{} machines that take data, since only {} do", copies, writable);
  if (names.empty()) return lack + "; see `eshuf health`";
  return fmt::format("{}. Bring back, or give up with `eshuf drain`: {}{}", lack,
                     fmt::join(names | std::views::take(kNamesShownMax), ", "),
                     names.size() > kNamesShownMax ? ", and more" : "");
}

}  // namespace eshuf
