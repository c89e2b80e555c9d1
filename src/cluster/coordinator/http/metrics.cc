#include "cluster/coordinator/http/metrics.h"

#include <fmt/format.h>

#include <vector>

namespace eshuf {
namespace {

std::string Label(std::string_view name, std::string_view value) {
  std::string text = fmt::format("{}=\"", name);
  for (const char c : value) {
    if (c == '\\' || c == '"' || c == '\n') text += '\\';
    text += c == '\n' ? 'n' : c;
  }
  return text + '"';
}

}  // namespace

void Metrics::Add(const Metric& metric, std::string team, std::string label, double amount) {
  values_[metric][{std::move(team), std::move(label)}] += amount;
}

void Metrics::NoteTeam(const std::string& team, uint64_t id) {
  if (std::exchange(team_ids_[team], id) == id) return;
  for (auto& [metric, series] : values_) {
    std::erase_if(series, [&](const auto& one) { return one.first.first == team; });
  }
}

std::string Metrics::Text(std::string_view team) const {
  std::string text;
  for (const auto& [metric, series] : values_) {
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", metric.name, metric.help,
                        metric.name.ends_with("_total") ? "counter" : "gauge");
    for (const auto& [key, value] : series) {
      const auto& [owner, label] = key;
      if (!team.empty() && owner != team) continue;
      std::vector<std::string> labels;
      if (!owner.empty()) labels.push_back(Label("team", owner));
      if (!metric.label.empty()) labels.push_back(Label(metric.label, label));
      text += fmt::format("{}{{{}}} {}\n", metric.name, fmt::join(labels, ","), value);
    }
  }
  return text;
}

}  // namespace eshuf
