#include "cluster/coordinator/meta/etcd_pages.h"

#include <algorithm>
#include <utility>

#include "cluster/coordinator/meta/etcd_timing.h"
#include "runtime/base/bytes.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kPageBytes = 2 * kMiB;
constexpr size_t kBlindEntries = 8;  // An entry may have 1 MiB.
constexpr size_t kFirstEntriesMax = 2000;
constexpr size_t kEntriesMax = 16'000;

// etcd walks the rest of a range for each page, so a few wide entries must not keep all pages
// short.
constexpr size_t kDaringEntriesMin = 64;
constexpr size_t kDaringPages = 64;

constexpr size_t kListedPrefixesMax = 4096;

size_t BytesOf(const MetaEntry& entry) { return entry.key.size() + entry.value.size(); }

size_t EntriesThatFit(size_t entry_bytes) {
  return std::max<size_t>(kPageBytes / std::max<size_t>(entry_bytes, 1), 1);
}

// As "catalog/job".
std::string KindOf(const std::string& key) {
  return key.substr(0, key.find('/', key.find('/') + 1));
}

}  // namespace

EtcdPages::EtcdPages(EtcdGateway& etcd, KeyRange range, std::optional<size_t> widest_bytes)
    : EtcdPages(etcd.host(), std::bind_front(&EtcdGateway::ReadKeys, &etcd), std::move(range),
                widest_bytes) {}

EtcdPages::EtcdPages(Host& host, Read read, KeyRange range, std::optional<size_t> widest_bytes)
    : host_(&host),
      read_(std::move(read)),
      range_(std::move(range)),
      left_(range_.limit),
      is_foreseen_(widest_bytes.has_value()),
      widest_bytes_(widest_bytes.value_or(0)) {
  const size_t first = is_foreseen_ ? EntriesThatFit(widest_bytes_) : kBlindEntries;
  range_.limit = std::min({first, kFirstEntriesMax, left_});
}

Task<MetaPage> EtcdPages::Next(int64_t revision, bool everyone) {
  Result<MetaPage> page = co_await Try(read_(range_, revision, everyone));
  const bool is_narrow = is_foreseen_ && EntriesThatFit(widest_bytes_) >= kFirstEntriesMax;
  const bool is_first = daring_ == 0;
  if (page.Is(ErrorKind::kUnavailable) && range_.limit > 1 && !(is_narrow && is_first)) {
    range_.limit = 1;
    Task<MetaPage> read = read_(range_, revision, everyone);
    Result<MetaPage> one = co_await Try(Within(*host_, kEtcdProbeTimeout, "etcd", std::move(read)));
    if (one.ok()) page = std::move(one);
  }
  Turn(page.value());
  co_return std::move(page.value());
}

void EtcdPages::Turn(const MetaPage& page) {
  left_ -= std::min(left_, page.entries.size());
  more_ = page.more && left_ > 0;
  if (!more_) return;
  range_.begin = page.entries.back().key + '\0';
  size_t widest = 0;
  for (const MetaEntry& entry : page.entries) widest = std::max(widest, BytesOf(entry));
  widest_bytes_ = std::max(widest_bytes_, widest);
  daring_ = std::max({daring_, kDaringEntriesMin, page.count / kDaringPages});
  const size_t safe = is_foreseen_ ? EntriesThatFit(widest_bytes_) : 0;
  range_.limit = std::min(
      {2 * range_.limit, EntriesThatFit(widest), std::max(safe, daring_), kEntriesMax, left_});
}

std::optional<size_t> EntrySizes::WidestUnder(const std::string& prefix) const {
  if (!listed_.contains(prefix)) return std::nullopt;
  return widest_.at(KindOf(prefix));
}

void EntrySizes::Note(const std::string& prefix, const MetaPage& page) {
  size_t& widest = widest_[KindOf(prefix)];
  for (const MetaEntry& entry : page.entries) widest = std::max(widest, BytesOf(entry));
}

void EntrySizes::NoteWholeListing(const std::string& prefix) {
  if (listed_.size() == kListedPrefixesMax) listed_.clear();
  listed_.insert(prefix);
}

Task<MetaListing> ListInPages(Host& host, EtcdPages::Read read, EntrySizes& sizes,
                              std::string prefix, int64_t changed_after) {
  KeyRange range = KeyRange::Under(prefix);
  range.changed_after = changed_after;
  MetaListing listing;
  EtcdPages pages(host, std::move(read), std::move(range), sizes.WidestUnder(prefix));
  while (pages.more()) {
    Result<MetaPage> next = co_await Try(pages.Next(listing.revision));
    if (!next.ok()) sizes.NoteFailure(prefix);
    MetaPage& page = next.value();
    sizes.Note(prefix, page);
    if (listing.revision == 0) listing.count = page.count;
    listing.revision = page.revision;
    std::ranges::move(page.entries, std::back_inserter(listing.entries));
  }
  if (changed_after == 0) sizes.NoteWholeListing(prefix);
  co_return listing;
}

}  // namespace eshuf
