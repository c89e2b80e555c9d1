#include "cluster/coordinator/context/mirror_keeper.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/catalog/keys.h"
#include "records/input/key_ledger.h"

namespace eshuf {
namespace {

constexpr FixedDuration kPauseForEachOwner = 5ms;

// A document is in the mirrors a little before the metadata points to it, and a part's keys before
// their document. One that goes too soon is only fetched again.
constexpr Duration kStrayLasts = 6 * kUpkeepPeriod;

using Names = std::map<OwnerId, std::set<std::string>>;

Names NamesIn(BlobStore& store) {
  Names names;
  for (const OwnerId owner : store.Owners()) {
    std::set<std::string>& held = names[owner];
    for (const Disk::NameSource next = store.WalkNames(owner); auto name = next();) {
      held.insert(std::move(*name));
    }
  }
  return names;
}

class MirrorKeeper {
 public:
  explicit MirrorKeeper(CoordinatorContext& coordinator)
      : coordinator_(&coordinator),
        catalog_(&coordinator.catalog),
        mirrors_(&coordinator.documents.mirrors()) {}

  // Returns how many owners it has seen to.
  Task<size_t> Round() {
    Names held;
    const auto list = [&](BlobStore& store) { held = NamesIn(store); };
    co_await mirrors_->UseStore(list);
    const std::map<OwnerId, Wanted> wanted = co_await ListWanted();
    std::map<Stray, Instant> strays;
    bool is_full = false;
    const bool scrubs = coordinator_->host.Now() >= next_scrub_;
    if (scrubs) next_scrub_ = coordinator_->host.Now() + kScrubPeriod;
    for (const auto& [owner, of_owner] : wanted) {
      std::set<std::string> others = std::move(held[owner]);
      held.erase(owner);
      const Result<> completed = co_await Try(Complete(of_owner, others, scrubs));
      is_full |= completed.Is(ErrorKind::kExhausted);
      if (!completed.ok() || of_owner.is_upload) continue;
      for (const std::string& name : others) co_await Expire({owner, name}, strays);
    }
    strays_ = std::move(strays);
    mirrors_->set_full(is_full);
    std::erase_if(keys_, [&](const auto& kept) { return !wanted.contains(kept.first); });
    if (!held.empty()) co_await RemoveFinished(std::move(held));
    co_return wanted.size();
  }

 private:
  using Stray = std::pair<OwnerId, std::string>;

  struct Wanted {
    std::vector<pb::Blob> documents;
    bool with_keys = false;
    bool is_upload = false;
  };

  // Those of one owner's documents.
  struct Keys {
    std::vector<std::string> documents;
    std::vector<pb::Blob> blobs;
  };

  Task<std::map<OwnerId, Wanted>> ListWanted() {
    std::map<OwnerId, Wanted> wanted;
    bool any_source = false;
    const auto add = [&](const pb::DatasetContents& contents) {
      Wanted& of_owner = wanted[OwnerId(contents.document().owner())];
      of_owner.documents.push_back(contents.document());
      of_owner.with_keys |= AreKeysMirrored(contents);
      any_source |= contents.has_source();
    };
    std::vector<OwnerId> uploads;
    for (const auto& [key, dataset] : *co_await catalog_->all_datasets.Read()) {
      if (dataset->contents().has_document()) {
        add(dataset->contents());
      } else {
        uploads.emplace_back(dataset->id());
      }
    }
    for (const OwnerId upload : uploads) {
      for (const pb::PartRecord& part : co_await catalog_->datasets.Parts(upload)) {
        add(part.contents());
        wanted[upload].is_upload = true;
      }
    }
    if (!any_source) co_return wanted;
    for (const auto& [key, job] : *co_await catalog_->all_jobs.Read()) {
      if (job->has_source()) wanted[OwnerId(job->id())].documents.push_back(job->document());
    }
    co_return wanted;
  }

  // Fetches what the mirror lacks, or finds damaged if it `scrubs`. Leaves in `held` only what is
  // not wanted.
  Task<> Complete(const Wanted& wanted, std::set<std::string>& held, bool scrubs) {
    std::vector<pb::Blob> blobs = wanted.documents;
    if (wanted.with_keys) {
      const Keys& keys = *co_await KeysOf(wanted.documents);
      blobs.insert(blobs.end(), keys.blobs.begin(), keys.blobs.end());
    }
    for (const pb::Blob& blob : blobs) {
      if (held.insert(blob.name()).second || scrubs) co_await mirrors_->Fetch(blob);
    }
    for (const pb::Blob& blob : blobs) held.erase(blob.name());
  }

  Task<const Keys*> KeysOf(const std::vector<pb::Blob>& documents) {
    Keys& known = keys_[OwnerId(documents.front().owner())];
    if (std::ranges::equal(known.documents, documents, {}, {}, &pb::Blob::name)) co_return &known;
    Keys found;
    for (const pb::Blob& blob : documents) {
      const auto document = co_await coordinator_->documents.Dataset(blob);
      found.documents.push_back(blob.name());
      for (const pb::Blob& keys : document->rest().keys()) found.blobs.push_back(keys);
    }
    co_return &(known = std::move(found));
  }

  Task<> Expire(Stray stray, std::map<Stray, Instant>& strays) {
    const Instant now = coordinator_->host.Now();
    const Instant since = strays_.try_emplace(stray, now).first->second;
    if (now - since < kStrayLasts) {
      strays.emplace(std::move(stray), since);
      co_return;
    }
    const auto remove = [&](BlobStore& store) { store.Remove(stray.first, stray.second); };
    co_await mirrors_->UseStore(remove);
  }

  Task<> RemoveFinished(Names held) {
    const Census census = co_await catalog_->owners.TakeCensus();
    if (co_await catalog_->meta.Get(keys::Of(keys::kRestoring))) co_return;
    const auto remove = [&](BlobStore& store) {
      for (const auto& [owner, names] : held) {
        if (census.IsFinished(owner)) store.RemoveOwner(owner);
      }
    };
    co_await mirrors_->UseStore(remove);
  }

  CoordinatorContext* coordinator_;
  Catalog* catalog_;
  DocumentMirrors* mirrors_;
  Instant next_scrub_ = Instant::min();
  std::map<Stray, Instant> strays_;  // Since when each has been seen.
  std::map<OwnerId, Keys> keys_;
};

}  // namespace

bool AreKeysMirrored(const pb::DatasetContents& contents) {
  return (contents.has_source() || contents.in_place()) && HasKeys(contents.format());
}

Task<> KeepMirror(CoordinatorContext& coordinator) {
  MirrorKeeper keeper(coordinator);
  co_await coordinator.fleet.membership.Settled();
  for (size_t owners = 0;;
       co_await coordinator.host.Sleep(kUpkeepPeriod + (kPauseForEachOwner * owners))) {
    Result<size_t> round = co_await Try(keeper.Round());
    if (round.ok()) {
      owners = round.value();
    } else if (!round.Is(ErrorKind::kUnavailable)) {
      coordinator.host.Log("shelf_failed", "{}", round.error().what());
    }
  }
}

}  // namespace eshuf
