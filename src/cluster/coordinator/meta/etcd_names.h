// The names of etcd's members. etcd shows a member's name to all before that member serves anyone,
// so the name carries what a coordinator must know before it believes an answer.
//
// A name is the member's peer address, then `~` and each mark of its start, then `@` and the bases
// of all metadata hosts, sorted and joined by `+`. Up to 0.5.0 it had only the address.
#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

// With a random number, it is the mark of a start from the member's own disk.
inline constexpr std::string_view kStartFromDisk = "start-";

// The result does not depend on the order of the hosts.
std::string HostListOf(std::vector<std::string> bases);

// For the marks, see MetaStore::StartMarks. They consist of letters, digits and `-`.
std::string EtcdMemberName(const std::string& peer_url, const std::vector<std::string>& bases,
                           const std::set<std::string>& marks);

std::string HostListInName(std::string_view name);  // Empty if it has none.
std::set<std::string> MarksInName(std::string_view name);

}  // namespace eshuf
