#include "cluster/coordinator/catalog/loads.h"

#include <string_view>
#include <utility>

#include "cluster/coordinator/catalog/keys.h"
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
  co_await meta_->Commit(std::move(begin));
}

Task<bool> Loads::Renew(Load load, uint64_t bytes_sent, bool at_once) {
  const std::optional<MetaEntry> entry = co_await meta_->Get(KeyOf(load));
  if (!entry) co_return false;
  if (host_->Now() - forgotten_ > kLoadWritePeriod) {
    written_lately_.clear();
    forgotten_ = host_->Now();
  }
  if (written_lately_.contains(entry->key) && !at_once) co_return true;
  MetaTransaction renew{.conditions = {{entry->key, entry->revision}},
                        .puts = {{entry->key, IdText(bytes_sent)}}};
  if (co_await meta_->Commit(std::move(renew))) written_lately_.insert(entry->key);
  co_return true;
}

Task<LoadFence> Loads::Fence(Load load) {
  const std::optional<MetaEntry> entry = co_await meta_->Get(KeyOf(load));
  if (!entry) throw LoadEnded();
  co_return LoadFence{entry->key, entry->revision};
}

Task<> Loads::End(Load load, uint64_t bytes_to_keep) {
  co_await meta_->Commit(Ending(load, bytes_to_keep));
}

Task<> Loads::Expire(ListedLoad idle) {
  MetaTransaction expire = Ending(idle.load, idle.bytes_sent);
  expire.conditions = {idle.fence};
  co_await meta_->Commit(std::move(expire));
}

Task<std::vector<ListedLoad>> ListLoads(MetaStore& meta) {
  const MetaListing listing = co_await meta.List(keys::Of(keys::kLoads), 0);
  std::vector<ListedLoad> loads;
  for (const MetaEntry& entry : listing.entries) {
    ListedLoad& listed = loads.emplace_back(
        ListedLoad{.bytes_sent = StoredId(entry.value), .fence = {entry.key, entry.revision}});
    std::string_view key = entry.key;
    listed.load.incarnation = PopId(key);
    listed.load.part = static_cast<uint32_t>(PopId(key));
    listed.load.upload = OwnerId(PopId(key));
  }
  co_return loads;
}

Error LoadEnded() {
  return {ErrorKind::kNotFound,
          "the load was silent for too long, or an earlier one took the rest of the quota, and it "
          "was given up: run it again"};
}

}  // namespace eshuf
