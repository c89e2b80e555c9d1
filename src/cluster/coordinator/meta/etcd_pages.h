// Reads a range of keys in pages of a bounded size. etcd limits a page only by its count of
// entries, and builds each answer in memory even if its caller has given up. So the count must
// follow from the sizes that have been seen.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "cluster/coordinator/meta/etcd_gateway.h"

namespace eshuf {

class EtcdPages {
 public:
  // As EtcdGateway::ReadKeys.
  using Read = std::function<Task<MetaPage>(KeyRange range, int64_t revision, bool everyone)>;

  // `widest_bytes` is the size of the largest entry that the range is known to have, if anything is
  // known. At most `range.limit` entries are read in all.
  EtcdPages(EtcdGateway& etcd, KeyRange range, std::optional<size_t> widest_bytes = std::nullopt);
  EtcdPages(Host& host, Read read, KeyRange range, std::optional<size_t> widest_bytes);

  [[nodiscard]] bool more() const { return more_; }
  [[nodiscard]] const std::string& next_key() const { return range_.begin; }

  // As EtcdGateway::ReadKeys. A page that may have failed for its size is tried once more, with one
  // entry.
  Task<MetaPage> Next(int64_t revision, bool everyone = false);

 private:
  void Turn(const MetaPage& page);

  Host* host_;
  Read read_;
  KeyRange range_;
  size_t left_;
  bool is_foreseen_;
  size_t widest_bytes_;
  size_t daring_ = 0;  // So many entries are asked for, even if they might all be wide.
  bool more_ = true;
};

// What listings have shown of the sizes of entries, so that most need only one page.
class EntrySizes {
 public:
  [[nodiscard]] std::optional<size_t> WidestUnder(const std::string& prefix) const;
  void Note(const std::string& prefix, const MetaPage& page);
  void NoteWholeListing(const std::string& prefix);
  void NoteFailure(const std::string& prefix) { listed_.erase(prefix); }

 private:
  std::map<std::string, size_t> widest_;  // By kind of key.
  std::set<std::string> listed_;
};

// As MetaStore::List. All pages are of one revision.
Task<MetaListing> ListInPages(Host& host, EtcdPages::Read read, EntrySizes& sizes,
                              std::string prefix, int64_t changed_after);

}  // namespace eshuf
