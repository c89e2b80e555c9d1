#include "cluster/coordinator/fleet/register.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/timing.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr const char* kKey = "fleet/workers-3";        // A pb::Register. The 3 is the version.
constexpr const char* kCountKey = "fleet/machines-1";  // Earlier versions kept only this number.
constexpr std::string_view kDrainKeys = "catalog/board/draining/";  // They put a NAME after it.
constexpr Duration kReadPeriod = 10s;
constexpr size_t kReplaceableMax = 64;

using Entry = pb::Register::Worker;
using Entries = std::map<std::string, Entry>;  // By name.

// Stands for a machine that an earlier version has counted, until one is heard in its place. True
// ids are odd.
Entry StandIn(uint64_t number) {
  Entry entry;
  entry.set_id(2 * number);
  entry.set_name(fmt::format("unheard-{}", number));
  entry.set_machine(entry.name());
  entry.set_stands_in(true);
  return entry;
}

Task<pb::Register> Read(MetaStore& meta, const std::optional<MetaEntry>& stored) {
  pb::Register listed;
  if (stored) {
    if (listed.ParseFromString(stored->value)) co_return listed;
    co_return pb::Register();  // The workers that are heard replace a damaged one.
  }
  const std::optional<MetaEntry> count = co_await meta.Get(kCountKey);
  const uint64_t machines = count ? ParseWholeNumber(count->value).value_or(0) : 0;
  for (uint64_t number = 1; number <= machines; ++number) *listed.add_workers() = StandIn(number);
  if (machines == 0) co_return listed;
  for (const MetaEntry& drain : (co_await meta.List(std::string(kDrainKeys), 0)).entries) {
    if (!drain.value.empty()) {  // The healer has converted it, so its age is unknown.
      listed.add_uncounted(drain.value);
    } else if (drain.revision <= count->revision) {
      listed.add_uncounted(drain.key.substr(kDrainKeys.size()));
    }
  }
  co_return listed;
}

void NoteMove(const Member& mover, const Site& origin, const Roster& roster, Entries& entries) {
  if (origin == mover.site) return;
  for (auto& [name, other] : entries) {
    if (roster.IsLive(WorkerId(other.id()))) continue;
    SiteAfterMove(Site::Of(other), origin, mover.site, name == mover.heartbeat.name())
        .WriteTo(other);
  }
}

// A new worker that takes the name of one that was already gone leaves the cluster as many machines
// as it had, also if it first ran under another name. The note outlasts the replacement, so that a
// coordinator that has yet to hear of that does not take the old worker for news.
std::vector<uint64_t> ReplaceableBy(const Member& member, const Entry* known,
                                    const pb::Register& listed, const Roster& roster) {
  std::vector<uint64_t> silent;
  if (known != nullptr) silent.assign(known->may_replace().begin(), known->may_replace().end());
  std::erase_if(silent, [&](uint64_t id) { return roster.IsLive(WorkerId(id)); });
  if (!member.heartbeat.folder_is_new()) return silent;
  for (const Entry& other : listed.workers()) {
    const Member* const last = roster.Find(WorkerId(other.id()));
    if (other.stands_in() || (last != nullptr && last->live)) continue;
    // It may be missed only a moment after the new one has been registered.
    const bool went_first = last != nullptr ? last->heard < member.first_heard : known == nullptr;
    if (!went_first || std::ranges::count(silent, other.id()) > 0) continue;
    if (silent.size() < kReplaceableMax) silent.push_back(other.id());
  }
  return silent;
}

// What this coordinator knows of a silent worker may be older than the register.
pb::Register WithMembers(const pb::Register& listed, const Roster& roster) {
  Entries entries;
  std::map<WorkerId, const Entry*> ids;
  std::set<uint64_t> once_listed;
  std::set<std::string> machines;
  for (const Entry& entry : listed.workers()) {
    ids.emplace(entry.id(), &entry);
    once_listed.insert(entry.id());
    once_listed.insert(entry.may_replace().begin(), entry.may_replace().end());
    if (!entry.uncounted()) machines.insert(entry.machine());
    if (!roster.IsLive(WorkerId(entry.id()))) entries[entry.name()] = entry;
  }
  for (const auto& [id, member] : roster.members()) {
    const pb::Heartbeat& heard = member.heartbeat;
    const bool is_news = !member.replaced && !once_listed.contains(uint64_t{id}) &&
                         !entries.contains(heard.name()) &&
                         !heard.name().ends_with(FormerName("", id));
    if (!member.live && !is_news) continue;
    const Entry* const known = ids.contains(id) ? ids.at(id) : nullptr;
    const std::vector<uint64_t> replaceable = ReplaceableBy(member, known, listed, roster);
    if (known != nullptr) NoteMove(member, Site::Of(*known), roster, entries);
    if (known != nullptr && entries.contains(heard.name()) &&  // It has moved, and replaces nobody.
        std::ranges::count(replaceable, entries.at(heard.name()).id()) == 0) {
      Entry displaced = entries.at(heard.name());
      displaced.set_name(FormerName(heard.name(), displaced.id()));
      entries[displaced.name()] = displaced;
    }
    Entry& entry = entries[heard.name()] = {};
    entry.set_id(id);
    entry.set_name(heard.name());
    member.site.WriteTo(entry);
    entry.mutable_may_replace()->Assign(replaceable.begin(), replaceable.end());
    entry.set_uncounted(std::ranges::any_of(listed.uncounted(), [&](const std::string& name) {
      return name == member.FirstName() || name == heard.name();
    }));
    if (entry.uncounted() || !machines.insert(member.site.machine).second) continue;
    const auto stand_in =
        std::ranges::find_if(entries, [](const auto& one) { return one.second.stands_in(); });
    if (stand_in != entries.end()) entries.erase(stand_in);
  }
  pb::Register merged;
  for (auto& [name, entry] : entries) *merged.add_workers() = std::move(entry);
  if (std::ranges::any_of(merged.workers(), &Entry::stands_in)) {
    *merged.mutable_uncounted() = listed.uncounted();
  }
  return merged;
}

Task<> Reconcile(MetaStore& meta, Roster& roster) {
  co_await roster.DrainsKnown();
  const std::optional<MetaEntry> stored = co_await meta.Get(kKey);
  const pb::Register merged = WithMembers(co_await Read(meta, stored), roster);
  roster.SetRegister(merged);
  const MetaEntry before = stored.value_or(MetaEntry());
  if (merged.SerializeAsString() == before.value) co_return;
  MetaTransaction update{.conditions = {{kKey, before.revision}},
                         .puts = {{kKey, merged.SerializeAsString()}}};
  if (!co_await meta.Commit(std::move(update))) {
    throw Error(ErrorKind::kConflict, "another coordinator has registered workers meanwhile");
  }
}

}  // namespace

std::string FormerName(std::string_view name, uint64_t id) {
  return fmt::format("{}-former-{:016x}", name, id);
}

Task<> KeepRegister(Host& host, MetaStore& meta, Roster& roster) {
  roster.AwaitRegister();
  while (true) {
    const uint64_t generation = roster.generation();
    const bool done = (co_await Try(Reconcile(meta, roster))).ok();
    if (done && roster.generation() == generation) {
      co_await WaitAtMost(host, roster.changed(), kReadPeriod);
    }
    co_await host.Sleep(kPauseBeforeRetry);
  }
}

}  // namespace eshuf
