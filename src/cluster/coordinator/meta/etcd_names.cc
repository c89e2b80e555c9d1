#include "cluster/coordinator/meta/etcd_names.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>

namespace eshuf {
namespace {

// etcd's flags keep commas and equal signs for themselves.
constexpr char kBeforeMark = '~';
constexpr char kBeforeList = '@';
constexpr char kBetweenHosts = '+';

}  // namespace

std::string HostListOf(std::vector<std::string> bases) {
  std::ranges::sort(bases);
  return fmt::to_string(fmt::join(bases, ","));
}

std::string EtcdMemberName(const std::string& peer_url, const std::vector<std::string>& bases,
                           const std::set<std::string>& marks) {
  std::string name = peer_url.substr(peer_url.rfind('/') + 1);
  for (const std::string& mark : marks) name += kBeforeMark + mark;
  std::string list = HostListOf(bases);
  std::ranges::replace(list, ',', kBetweenHosts);
  return name + kBeforeList + list;
}

std::string HostListInName(std::string_view name) {
  const size_t at = name.find(kBeforeList);
  std::string list(at == std::string_view::npos ? "" : name.substr(at + 1));
  std::ranges::replace(list, kBetweenHosts, ',');
  return list;
}

std::set<std::string> MarksInName(std::string_view name) {
  std::vector<std::string> parts;
  boost::split(parts, name.substr(0, name.find(kBeforeList)),
               [](char letter) { return letter == kBeforeMark; });
  return {parts.begin() + 1, parts.end()};
}

}  // namespace eshuf
