#include "cluster/coordinator/heal/report.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/replicas/room_for_copies.h"
#include "cluster/protocol/worker_state.h"
#include "records/order/digest.h"

namespace eshuf {
namespace {

constexpr const char* kReportKey = "healing/report";

// A write that timed out, or one of an earlier healer, may be applied after a later one.
constexpr Duration kRewritePeriod = 2 * kUpkeepPeriod;

template <typename Hash>
nlohmann::json HashToJson(std::optional<Hash> hash) {
  return hash ? nlohmann::json(*hash) : nlohmann::json();
}

template <typename Hash>
std::optional<Hash> HashIn(const nlohmann::json& object, const char* field) {
  const nlohmann::json value = object.value(field, nlohmann::json());
  return value.is_number() ? std::optional(value.get<Hash>()) : std::nullopt;
}

// Calls `visit` with the name and the field of each count that the API shows.
void ForEachCount(auto& report, const auto& visit) {
  visit("checked", report.checked);
  visit("to_check", report.to_check);
  visit("copies_missing", report.left.copies_missing);
  visit("dataset_copies_missing", report.dataset_copies_missing);
  visit("bytes_missing", report.left.bytes_missing);
  visit("bytes_copied", report.bytes_copied);
  visit("copies_away", report.left.copies_away);
  visit("blobs_lost", report.left.blobs_lost);
  visit("blobs_sharing_racks", report.left.blobs_sharing_racks);
}

// What the stored report and the API's have in common.
nlohmann::json FindingsOf(const HealingReport& report) {
  nlohmann::json findings{{"troubled", report.troubled}, {"damaged", report.damaged}};
  ForEachCount(report, [&](const char* name, uint64_t count) { findings[name] = count; });
  return findings;
}

std::string EncodeReport(const HealingReport& report) {
  nlohmann::json stored = FindingsOf(report);
  stored["version"] = 2;
  stored["term"] = HashToJson(report.term);
  stored["situation"] = HashToJson(report.situation);
  stored["copies"] = report.owed.copies;
  stored["racks"] = report.owed.racks;
  stored["dispensable"] = nlohmann::json::array();
  for (const WorkerId worker : report.dispensable) stored["dispensable"].push_back(IdText(worker));
  stored["drains"] = nlohmann::json::object();
  for (const auto& [id, state] : report.drains) {
    stored["drains"][id] = {{"revision", state.revision},
                            {"situation", HashToJson(state.situation)},
                            {"waits_for", state.waits_for},
                            {"outlived_writers", state.OutlivedItsWriters()}};
  }
  return stored.dump();
}

// The reports of earlier releases lack some fields.
HealingReport DecodeReport(const std::string& text) {
  const nlohmann::json stored = nlohmann::json::parse(text);
  HealingReport report{.term = HashIn<HealerTerm>(stored, "term"),
                       .situation = HashIn<Situation>(stored, "situation"),
                       .owed = {stored.value("copies", 0U), stored.value("racks", 0U)},
                       .troubled = stored.value("troubled", std::vector<std::string>()),
                       .damaged = stored.value("damaged", std::set<std::string>())};
  ForEachCount(report,
               [&](const char* name, uint64_t& count) { count = stored.value(name, uint64_t{0}); });
  for (const std::string& id : stored.value("dispensable", std::vector<std::string>())) {
    report.dispensable.emplace(ParseId(id).value_or(0));
  }
  const nlohmann::json drains = stored.value("drains", nlohmann::json::object());
  for (const auto& [id, state] : drains.items()) {
    if (!state.is_object()) continue;
    report.drains[id] = {.revision = state.value("revision", int64_t{0}),
                         .situation = HashIn<Situation>(state, "situation"),
                         .waits_for = state.value("waits_for", "")};
    if (state.value("outlived_writers", report.drains[id].waits_for.empty()))
      report.drains[id].older_writers.emplace();
  }
  return report;
}

uint64_t HashOf(const std::array<uint64_t, 3>& numbers) {
  return XXH3_64bits(numbers.data(), sizeof(numbers));
}

uint64_t HashOfWorker(const Member& member) {
  if (!member.live) return 0;
  const uint64_t disk = (member.FailedItsTest() ? 2 : 0) + (member.disk_fails() ? 1 : 0);
  // The healer counts on no copy of a drained worker.
  return HashOf({member.id(), StateOf(member.heartbeat), member.duty == Duty::kDrained ? 0 : disk});
}

std::optional<Situation> InTerm(std::optional<HealerTerm> term, uint64_t workers) {
  if (!term) return std::nullopt;
  return Situation{HashOf({static_cast<uint64_t>(*term), workers})};
}

}  // namespace

Task<std::optional<HealerTerm>> ReadHealerTerm(MetaStore& meta) {
  const std::optional<MetaEntry> claim = co_await meta.Get(kHealerKey);
  if (!claim || co_await meta.Get(keys::Of(keys::kRestoring))) co_return std::nullopt;
  const MetaGlimpse restored = co_await meta.Glimpse(keys::Of(keys::kRestored));
  co_return HealerTerm{HashOf({static_cast<uint64_t>(claim->revision), restored.count})};
}

std::optional<Situation> SituationOf(std::optional<HealerTerm> term, const Membership& membership) {
  return InTerm(term, HashOfWorkers(membership));
}

// A worker that a release before 0.3.0 drained by its name could be any one.
std::optional<Situation> SituationOfDrain(std::optional<HealerTerm> term,
                                          const Membership& membership, const std::string& id) {
  const std::optional<uint64_t> number = ParseId(id);
  if (!number) return SituationOf(term, membership);
  const Member* const worker = membership.Find(WorkerId(*number));
  return InTerm(term, worker == nullptr ? 0 : HashOfWorker(*worker));
}

CopySpread SpreadOwed(const Membership& membership, uint32_t copies) {
  const uint32_t owed = membership.CopiesOwed(copies);
  return {.copies = owed, .racks = std::min<uint32_t>(owed, RoomInRacks(membership).size())};
}

uint64_t HashOfWorkers(const Membership& membership) {
  uint64_t sum = 0;
  for (const auto& [id, member] : membership.members()) sum += HashOfWorker(member);
  return sum;
}

Task<std::map<std::string, Drain>> ListDrains(MetaStore& meta, const Membership& membership) {
  const MetaListing listing = co_await meta.List(keys::Of(keys::kDraining), 0);
  std::map<std::string, Drain> drains;
  for (const MetaEntry& entry : listing.entries) {
    drains[entry.key.substr(keys::kDraining.size())] = {entry.value, entry.revision};
  }
  for (const auto& [id, member] : membership.members()) {
    if (member.duty != Duty::kLeaves) continue;
    const auto run = static_cast<int64_t>(member.heartbeat.incarnation() / 2);
    drains.try_emplace(IdText(id), Drain{.name = member.name(), .revision = -run});
  }
  co_return drains;
}

Task<> ReportWriter::Write(const HealingReport& report) {
  const std::string text = EncodeReport(report);
  if (text == written_ && host_->Now() - written_at_ < kRewritePeriod) co_return;
  written_.clear();
  MetaTransaction put{.puts = {{.key = kReportKey, .value = text}}};
  co_await meta_->Commit(std::move(put));
  written_ = text;
  written_at_ = host_->Now();
}

Task<std::set<std::string>> ReadDamaged(MetaStore& meta) {
  const std::optional<MetaEntry> stored = co_await meta.Get(kReportKey);
  if (!stored) co_return std::set<std::string>();
  co_return DecodeReport(stored->value).damaged;
}

Task<DrainStates> ReadDrainStates(MetaStore& meta) {
  const std::optional<MetaEntry> stored = co_await meta.Get(kReportKey);
  if (!stored) co_return DrainStates();
  co_return DecodeReport(stored->value).drains;
}

Task<HealingStatus> ReadReport(MetaStore& meta, const Membership& membership, uint32_t copies) {
  const std::optional<MetaEntry> stored = co_await meta.Get(kReportKey);
  if (!stored) throw Error(ErrorKind::kUnavailable, "the stored data has not been checked yet");
  HealingStatus status{.report = DecodeReport(stored->value)};
  HealingReport& report = status.report;
  const std::map<std::string, Drain> drains = co_await ListDrains(meta, membership);
  const std::optional<HealerTerm> term = co_await ReadHealerTerm(meta);
  if (!term || report.term != term) report.dispensable.clear();
  const CopySpread owed = SpreadOwed(membership, copies);
  status.current =
      term && report.situation == SituationOf(term, membership) && owed.AtMost(report.owed) == owed;
  if (!status.current) {
    if (!membership.HearsMost()) {
      throw Error(ErrorKind::kUnavailable, "too few workers are heard to tell which copies exist");
    }
    report.to_check = std::max<uint64_t>({report.to_check, report.checked, 1});
  }
  const std::map<std::string, const Member*> workers = membership.ByName();
  std::map<std::string, std::string> names;
  for (const auto& [name, worker] : workers) names[IdText(worker->id())] = name;
  for (const auto& [id, drain] : drains) {
    const bool is_replaced = !names.contains(id) && workers.contains(drain.name);
    if (is_replaced) continue;
    // What was found about an earlier drain of the same worker says nothing about this one.
    const auto found = report.drains.find(id);
    const bool holds = term && found != report.drains.end() &&
                       found->second.revision == drain.revision &&
                       found->second.situation == SituationOfDrain(term, membership, id);
    status.drains[id] = {
        .name = names.try_emplace(id, drain.name.empty() ? id : drain.name).first->second,
        .waits_for = holds ? found->second.waits_for : "the next check"};
  }
  co_return status;
}

nlohmann::json ToJson(const HealingStatus& status) {
  nlohmann::json body = FindingsOf(status.report);
  body["version"] = 1;
  body["current"] = status.current;
  body["drained"] = nlohmann::json::array();
  body["draining"] = body["drains"] = nlohmann::json::object();
  for (const auto& [id, drain] : status.drains) {
    body["drains"][id] = drain.waits_for;
    if (drain.waits_for.empty()) {
      body["drained"].push_back(drain.name);
    } else {
      body["draining"][drain.name] = drain.waits_for;
    }
  }
  return body;
}

}  // namespace eshuf
