#include "cluster/coordinator/catalog/loads.h"

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/parts_begun_again.h"
#include "cluster/protocol/load_timing.h"

namespace eshuf {
namespace {

std::string KeyOf(const Load& load) {
  return keys::Of(keys::Under(keys::kLoads, load.upload), uint64_t{load.part}, load.incarnation);
}

// Takes the last id off a key.
uint64_t PopId(std::string_view& key) {
  const uint64_t id = StoredId(key);
  key = key.substr(0, key.rfind('/'));
  return id;
}

ListedLoad Parse(const MetaEntry& entry) {
  ListedLoad listed{.bytes_sent = std::min(StoredId(entry.value), kLoadedBytesMax),
                    .fence = {entry.key, entry.revision}};
  std::string_view key = entry.key;
  listed.load.incarnation = PopId(key);
  listed.load.part = static_cast<uint32_t>(PopId(key));
  listed.load.upload = OwnerId(PopId(key));
  return listed;
}

MetaTransaction Ending(Load load, uint64_t bytes_to_keep) {
  MetaTransaction ending{.deletes = {KeyOf(load)}};
  if (load.paused() || bytes_to_keep < kPausedLoadBytesMin) return ending;
  load.incarnation = Load::kPaused;
  ending.puts.push_back({KeyOf(load), IdText(bytes_to_keep)});
  return ending;
}

}  // namespace

Task<> Loads::Begin(Load load) {
  MetaTransaction begin{.puts = {{KeyOf(load), IdText(0)}}};
  co_await NoteIfBegunAgain(*meta_, load, begin);
  co_await meta_->Commit(std::move(begin));
}

Task<bool> Loads::Renew(Load load, uint64_t bytes_sent) {
  const std::optional<ListedLoad> listed = co_await Find(load);
  if (!listed) co_return false;
  if (!IsRenewalDue(load)) co_return true;
  MetaTransaction renewal;
  AddRenewal(*listed, bytes_sent, renewal);
  if (co_await meta_->Commit(std::move(renewal))) NoteRenewed(load);
  co_return true;
}

bool Loads::IsRenewalDue(Load load) {
  if (host_->Now() - forgotten_ > kLoadWritePeriod) {
    renewed_lately_.clear();
    forgotten_ = host_->Now();
  }
  return !renewed_lately_.contains(load);
}

Task<std::optional<ListedLoad>> Loads::Find(Load load) {
  const std::optional<MetaEntry> entry = co_await meta_->Get(KeyOf(load));
  co_return entry ? std::optional(Parse(*entry)) : std::nullopt;
}

Task<LoadFence> Loads::Fence(Load load) {
  const std::optional<ListedLoad> listed = co_await Find(load);
  if (!listed) throw LoadEnded();
  co_return listed->fence;
}

Task<> Loads::End(Load load) { co_await meta_->Commit(Ending(load, 0)); }

Task<> Loads::Pause(Load load, uint64_t bytes_sent) {
  const std::optional<ListedLoad> listed = co_await Find(load);
  co_await meta_->Commit(Ending(load, std::max(bytes_sent, listed ? listed->bytes_sent : 0)));
}

Task<> Loads::Expire(ListedLoad idle) {
  MetaTransaction expire = Ending(idle.load, idle.bytes_sent);
  expire.conditions = {idle.fence};
  co_await meta_->Commit(std::move(expire));
}

Task<std::vector<ListedLoad>> ListLoads(MetaStore& meta, std::optional<OwnerId> upload) {
  const std::string prefix = upload ? keys::Under(keys::kLoads, *upload) : keys::Of(keys::kLoads);
  const MetaListing listing = co_await meta.List(prefix, 0);
  std::vector<ListedLoad> loads;
  loads.reserve(listing.entries.size());
  for (const MetaEntry& entry : listing.entries) loads.push_back(Parse(entry));
  co_return loads;
}

void AddRenewal(const ListedLoad& listed, uint64_t bytes_sent, MetaTransaction& transaction) {
  transaction.conditions.push_back(listed.fence);
  transaction.puts.push_back({listed.fence.key, IdText(bytes_sent)});
}

void AddEndOfLoad(const LoadFence& fence, MetaTransaction& transaction) {
  transaction.conditions.push_back(fence);
  transaction.deletes.push_back(fence.key);
}

Error LoadEnded() {
  return {ErrorKind::kNotFound,
          "the load was silent for too long, or an earlier one took the rest of the quota, and it "
          "was given up: run it again"};
}

}  // namespace eshuf
