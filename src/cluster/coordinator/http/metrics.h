// Figures in Prometheus's text format.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <utility>

namespace eshuf {

struct Metric {
  std::string_view name;   // A name that ends in "_total" is a counter, and any other a gauge.
  std::string_view label;  // Besides the team; may be empty.
  std::string_view help;

  friend auto operator<=>(const Metric&, const Metric&) = default;
};

class Metrics {
 public:
  // `team` is empty for a figure of the whole cluster.
  void Add(const Metric& metric, std::string team, std::string label, double amount);

  // Drops the figures of an earlier team of this name.
  void NoteTeam(const std::string& team, uint64_t id);

  // That team's figures alone, or all if `team` is empty.
  [[nodiscard]] std::string Text(std::string_view team) const;

 private:
  std::map<Metric, std::map<std::pair<std::string, std::string>, double>> values_;
  std::map<std::string, uint64_t> team_ids_;
};

}  // namespace eshuf
