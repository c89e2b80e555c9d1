#include "cluster/store/milestone.h"

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <utility>
#include <vector>

#include "cluster/store/cluster_id.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kSeen = "seen-";
constexpr std::string_view kForced = "forced-";
constexpr int kRandomBits = 24;

}  // namespace

std::string TextOf(const pb::Milestone& milestone) {
  if (milestone.cluster() == 0) return "";
  return fmt::format("{}{:016x}-{:x}-{:x}-{:x}", kSeen, milestone.cluster(), milestone.generation(),
                     milestone.step(), milestone.run());
}

std::optional<pb::Milestone> MilestoneIn(std::string_view text) {
  std::vector<std::string> parts;
  boost::split(parts, text, [](char letter) { return letter == '-'; });
  if (!text.starts_with(kSeen) || parts.size() != 5) return std::nullopt;
  const auto number = [&](size_t part) { return ParseWholeNumber(parts[part], 16).value_or(0); };
  pb::Milestone milestone;
  milestone.set_cluster(number(1));
  milestone.set_generation(number(2));
  milestone.set_step(number(3));
  milestone.set_run(number(4));
  return TextOf(milestone) == text ? std::optional(milestone) : std::nullopt;
}

bool Supersedes(const pb::Milestone& other, const pb::Milestone& known) {
  if (other.cluster() == 0) return false;
  return OriginOf(other.cluster()) != OriginOf(known.cluster()) ||
         std::pair(other.generation(), other.step()) > std::pair(known.generation(), known.step());
}

uint64_t NewGeneration(Host& host, uint64_t earlier) {
  const uint64_t now = std::max<int64_t>(host.UnixSeconds(), 0);
  return std::max(now << kRandomBits, earlier + 1) + (host.Random() >> (64 - kRandomBits));
}

int64_t UnixSecondsOfGeneration(uint64_t generation) {
  return static_cast<int64_t>(generation >> kRandomBits);
}

std::string TextOfForcedStart(uint64_t id) { return fmt::format("{}{:x}", kForced, id); }

std::optional<uint64_t> ForcedStartIn(std::string_view text) {
  if (!text.starts_with(kForced)) return std::nullopt;
  return ParseWholeNumber(text.substr(kForced.size()), 16);
}

}  // namespace eshuf
