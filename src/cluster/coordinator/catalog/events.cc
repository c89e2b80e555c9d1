#include "cluster/coordinator/catalog/events.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/tokens.h"

namespace eshuf {
namespace {

// Both are outside the catalog, and so not in backups.
constexpr std::string_view kTrails = "trail/";  // TEAM/KIND, written with each of its events
constexpr std::string_view kEvents = "event/";  // TEAM/KIND/ORDER: an EventRecord

constexpr size_t kTextBytesMax = 500;

std::string Shortened(const std::string& text) {
  return text.size() <= kTextBytesMax ? text : text.substr(0, kTextBytesMax) + "...";
}

void KeepNewest(std::vector<MetaEntry>& entries, size_t count) {
  // The events of one transaction go by the ORDER in their keys.
  std::ranges::sort(entries, {}, [](const MetaEntry& entry) {
    return std::pair(-entry.revision, std::string_view(entry.key).substr(entry.key.rfind('/')));
  });
  entries.resize(std::min(count, entries.size()));
}

}  // namespace

std::string TokenIdOf(const Principal& caller) {
  return caller.admin ? std::string(kAdminTeam) : TokenId(caller.token_hash);
}

Event ClusterEvent(Actor by, std::string_view verb, std::string subject) {
  return {.by = std::move(by),
          .team = std::string(kAdminTeam),
          .action = fmt::format("cluster.{}", verb),
          .subject = std::move(subject)};
}

MetaTransaction Events::Note(const Event& event, MetaTransaction transaction) {
  pb::EventRecord record;
  record.set_time(host_->UnixSeconds());
  record.set_team(event.team);
  record.set_action(event.action);
  record.set_subject(Shortened(event.subject));
  record.set_detail(Shortened(event.detail));
  record.set_by_team(event.by.team);
  record.set_by_token(event.by.token_id);
  record.set_from(event.by.address);
  const std::string trail = event.team + '/' + event.action.substr(0, event.action.find('.'));
  // The newest come first, since a store lists only forwards.
  const std::string order =
      IdText(~static_cast<uint64_t>(record.time())) + IdText(~++noted_) + IdText(host_->Random());
  transaction.puts.push_back({keys::Of(kEvents, trail, order), Encode(std::move(record))});
  std::ranges::copy(event.by.fence.conditions, std::back_inserter(transaction.conditions));
  const std::string mark = keys::Of(kTrails, trail);
  if (std::ranges::count(transaction.puts, mark, &MetaTransaction::Put::key) == 0) {
    transaction.puts.push_back({mark, ""});
  }
  return transaction;
}

Task<std::vector<Stored<pb::EventRecord>>> Events::List(std::string team, std::string kind,
                                                        size_t limit) {
  const MetaListing trails =
      co_await meta_->List(team.empty() ? keys::Of(kTrails) : keys::Under(kTrails, team), 0);
  std::vector<MetaEntry> newest;
  for (const MetaEntry& trail : trails.entries) {
    if (!kind.empty() && !trail.key.ends_with('/' + kind)) continue;
    const std::string prefix = keys::Under(kEvents, trail.key.substr(kTrails.size()));
    for (MetaEntry& entry : co_await meta_->ListFirst(prefix, limit))
      newest.push_back(std::move(entry));
    KeepNewest(newest, limit);
  }
  std::vector<Stored<pb::EventRecord>> events;
  events.reserve(newest.size());
  for (const MetaEntry& entry : newest) events.push_back(Decode<pb::EventRecord>(entry));
  co_return events;
}

Task<> Events::Trim() {
  const MetaListing grown = co_await meta_->List(keys::Of(kTrails), trimmed_to_);
  for (const MetaEntry& trail : grown.entries) {
    const std::string prefix = keys::Under(kEvents, trail.key.substr(kTrails.size()));
    co_await DeleteOldest(*meta_, prefix, kEventsKept);
  }
  trimmed_to_ = grown.revision;
}

}  // namespace eshuf
