#include "cluster/coordinator/heal/report.h"

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>
#include <optional>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/protocol/worker_state.h"
#include "records/order/digest.h"

namespace eshuf {
namespace {

constexpr const char* kReportKey = "healing/report";

// A write that timed out, or one of an earlier healer, may be applied after a later one.
constexpr Duration kRewritePeriod = 10s;

nlohmann::json ToJson(std::optional<Situation> situation) {
  return situation ? nlohmann::json(*situation) : nlohmann::json();
}

uint64_t HashOf(const std::array<uint64_t, 3>& numbers) {
  return XXH3_64bits(numbers.data(), sizeof(numbers));
}

}  // namespace

Task<std::optional<Situation>> ReadSituation(MetaStore& meta, const Roster& roster) {
  const std::optional<MetaEntry> claim = co_await meta.Get(kHealerKey);
  if (!claim || co_await meta.Get(keys::Of(keys::kRestoring))) co_return std::nullopt;
  const MetaGlimpse restored = co_await meta.Glimpse(keys::Of(keys::kRestored));
  co_return Situation{
      HashOf({static_cast<uint64_t>(claim->revision), restored.count, HashOfWorkers(roster)})};
}

uint64_t HashOfWorkers(const Roster& roster) {
  uint64_t sum = 0;
  for (const auto& [id, member] : roster.members()) {
    if (!member.live) continue;
    const uint64_t disk = (member.FailedItsTest() ? 2 : 0) + (member.disk_fails() ? 1 : 0);
    // The healer counts on no copy of a drained worker.
    sum += HashOf({id, StateOf(member.heartbeat), member.duty == Duty::kDrained ? 0 : disk});
  }
  return sum;
}

Task<std::map<std::string, Drain>> ListDrains(MetaStore& meta, const Roster& roster) {
  const MetaListing listing = co_await meta.List(keys::Of(keys::kDraining), 0);
  std::map<std::string, Drain> drains;
  for (const MetaEntry& entry : listing.entries) {
    drains[entry.key.substr(keys::kDraining.size())] = {entry.value, entry.revision};
  }
  for (const auto& [id, member] : roster.members()) {
    if (member.duty != Duty::kLeaves) continue;
    const auto run = static_cast<int64_t>(member.heartbeat.incarnation() / 2);
    drains.try_emplace(IdText(id), Drain{.name = member.name(), .revision = -run});
  }
  co_return drains;
}

Task<> ReportWriter::Write(const HealingReport& report) {
  nlohmann::json drains = nlohmann::json::object();
  for (const auto& [id, state] : report.drains) {
    drains[id] = {{"revision", state.revision},
                  {"situation", ToJson(state.situation)},
                  {"waits_for", state.waits_for}};
  }
  const std::string text = nlohmann::json{
      {"version", 2},
      {"situation", ToJson(report.situation)},
      {"copies", report.copies},
      {"checked", report.checked},
      {"to_check", report.to_check},
      {"copies_missing", report.left.copies_missing},
      {"dataset_copies_missing", report.dataset_copies_missing},
      {"bytes_missing", report.left.bytes_missing},
      {"bytes_copied", report.bytes_copied},
      {"copies_away", report.left.copies_away},
      {"blobs_lost", report.left.blobs_lost},
      {kBytesOutOfReach, report.left.bytes_lost},
      {"blobs_sharing_racks", report.left.blobs_sharing_racks},
      {"troubled", report.troubled},
      {"damaged", report.damaged},
      {"drains", drains}}.dump();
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
  co_return nlohmann::json::parse(stored->value).value("damaged", std::set<std::string>());
}

Task<nlohmann::json> ReadReport(MetaStore& meta, const Roster& roster, uint32_t copies) {
  const std::optional<MetaEntry> stored = co_await meta.Get(kReportKey);
  if (!stored) throw Error(ErrorKind::kUnavailable, "the stored data has not been checked yet");
  nlohmann::json report = nlohmann::json::parse(stored->value);
  const std::map<std::string, Drain> drains = co_await ListDrains(meta, roster);
  const std::optional<Situation> situation = co_await ReadSituation(meta, roster);
  const auto is_of_now = [&](const nlohmann::json& finding) {
    return situation && finding.value("situation", nlohmann::json()) == ToJson(situation);
  };
  report["current"] = is_of_now(report) && report.value("copies", 0U) >= roster.CopiesOwed(copies);
  report.erase("situation");
  report.erase("copies");
  if (report["current"] == false) {
    if (!roster.HearsMost()) {
      throw Error(ErrorKind::kUnavailable, "too few workers are heard to tell which copies exist");
    }
    report["to_check"] = std::max<uint64_t>(
        {report.value("to_check", uint64_t{0}), report.value("checked", uint64_t{0}), 1});
  }
  const nlohmann::json found = report.value("drains", nlohmann::json::object());
  report.erase("drains");
  report["version"] = 1;
  report["drained"] = nlohmann::json::array();
  report["draining"] = nlohmann::json::object();
  report["drains"] = nlohmann::json::object();
  const std::map<std::string, const Member*> workers = roster.ByName();
  std::map<std::string, std::string> names;
  for (const auto& [name, worker] : workers) names[IdText(worker->id())] = name;
  for (const auto& [id, drain] : drains) {
    const bool is_replaced = !names.contains(id) && workers.contains(drain.name);
    if (is_replaced) continue;
    const std::string& name =
        names.try_emplace(id, drain.name.empty() ? id : drain.name).first->second;
    // What was found about an earlier drain of the same worker says nothing about this one.
    const bool is_current =
        found.contains(id) && found[id]["revision"] == drain.revision && is_of_now(found[id]);
    const std::string wait = is_current ? found[id]["waits_for"] : "the next check";
    report["drains"][id] = wait;
    if (wait.empty()) {
      report["drained"].push_back(name);
    } else {
      report["draining"][name] = wait;
    }
  }
  co_return report;
}

}  // namespace eshuf
