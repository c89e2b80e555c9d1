#include "sim/stand_in_blobs.h"

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/protocol/blob_names.h"
#include "cluster/store/blob_store.h"
#include "cluster/store/remote_blobs.h"

namespace eshuf::sim {
namespace {

constexpr Duration kTimeToDescribe = 100us;  // A blob, by one read of its end.
constexpr Duration kSignOfLifePeriod = 500ms;
constexpr size_t kBlobsInAPage = 2048;
constexpr uint64_t kStoreBytesPerMicrosecond = 139;  // 100 GB/s for 720 workers.

}  // namespace

StandInBlob::StandInBlob(const pb::Blob& blob, std::pmr::memory_resource& descriptions)
    : name_hash(HashOfBlobName(blob.name())),
      mark(MarkOf(blob)),
      description(descriptions.allocate(blob.ByteSizeLong(), 1)),
      description_bytes(blob.GetCachedSize()),
      is_document(IsDocumentName(blob.name())) {
  CHECK(blob.SerializeToArray(description, description_bytes));
}

pb::Blob StandInBlob::Described() const {
  pb::Blob blob;
  CHECK(blob.ParseFromArray(description, description_bytes));
  blob.clear_owner();
  blob.clear_holders();
  return blob;
}

void StandInBlobs::ServeOn(RpcServer& server) {
  server.Handle(*this, &StandInBlobs::List);
  server.Handle(*this, &StandInBlobs::Stock);
  server.Handle(*this, &StandInBlobs::Permit);
  server.Handle(*this, &StandInBlobs::Delete);
  server.Handle(*this, &StandInBlobs::Copy);
  server.Handle(*this, &StandInBlobs::Put);
  server.Handle(*this, &StandInBlobs::Read);
  server.Handle(*this, &StandInBlobs::Reread);
}

StandInBlobs::Folder& StandInBlobs::Settled(OwnerId owner) {
  Folder& folder = folders_[owner];
  std::vector<StandInBlob>& blobs = folder.blobs;
  if (folder.settled == blobs.size()) return folder;
  const auto added = blobs.begin() + static_cast<ptrdiff_t>(folder.settled);
  std::ranges::sort(added, blobs.end(), {}, &StandInBlob::name_hash);
  std::vector<StandInBlob> merged;
  merged.reserve(blobs.size());
  std::ranges::merge(blobs.begin(), added, added, blobs.end(), std::back_inserter(merged), {},
                     &StandInBlob::name_hash, &StandInBlob::name_hash);
  blobs = std::move(merged);
  blobs.erase(std::ranges::unique(blobs, {}, &StandInBlob::name_hash).begin(), blobs.end());
  folder.settled = blobs.size();
  folder.name_sum = 0;
  for (const StandInBlob& blob : blobs) folder.name_sum += blob.name_hash;
  return folder;
}

Task<> StandInBlobs::List(const pb::ListBlobs& request, Caller caller) {
  ++(*counts_)["lists of blobs"];
  Duration left = kTimeToDescribe * folders_[OwnerId(request.owner())].blobs.size();
  for (; left > kSignOfLifePeriod; left -= kSignOfLifePeriod) {
    co_await host_->Sleep(kSignOfLifePeriod);
    co_await caller.channel.SendSignOfLife();
  }
  co_await host_->Sleep(left);
  const Folder& folder = Settled(OwnerId(request.owner()));
  std::vector<pb::HeldBlobs> pages(1 + (folder.blobs.size() / kBlobsInAPage));
  pages.front().set_name_sum(folder.name_sum);
  for (size_t index = 0; const StandInBlob& held : folder.blobs) {
    pb::HeldBlobs& reply = pages[index++ / kBlobsInAPage];
    if (request.as_marks() && !held.is_document) {
      reply.add_marks(held.mark);
    } else if (request.only().empty() || std::ranges::binary_search(request.only(), held.mark)) {
      *reply.add_readable() = held.Described();
    }
  }
  for (pb::HeldBlobs& page : pages) {
    page.set_more(&page != &pages.back());
    co_await caller.channel.Send(page);
  }
}

Task<pb::StockPage> StandInBlobs::Stock(const pb::TakeStock& request) {
  pb::StockPage page;
  for (const auto& [owner, folder] : folders_) {
    if (request.only_owner() != 0 && request.only_owner() != owner) continue;
    page.add_owners(owner);
    page.add_name_sums(Settled(owner).name_sum);
  }
  co_return page;
}

Task<pb::Empty> StandInBlobs::Permit(const pb::PermitDeletion& /*request*/) {
  ++(*counts_)["permits to delete"];
  co_return {};
}

Task<pb::Empty> StandInBlobs::Delete(const pb::DeleteBlobs& request) {
  (*counts_)["copies deleted"] += request.names_size();
  std::set<uint64_t> hashes;
  for (const std::string& name : request.names()) hashes.insert(HashOfBlobName(name));
  Folder& folder = Settled(OwnerId(request.owner()));
  folder.settled -= std::erase_if(folder.blobs, [&](const StandInBlob& blob) {
    const bool goes = hashes.contains(blob.name_hash);
    if (goes) folder.name_sum -= blob.name_hash;
    return goes;
  });
  co_return {};
}

Task<pb::Empty> StandInBlobs::Copy(const pb::CopyBlob& request) {
  (*counts_)["copies for healing"] += 1 + request.more_size();
  co_await host_->Sleep(1us * request.blob().size() * (1 + request.more_size()) / 1000);
  Hold(request.blob());
  for (const pb::Blob& blob : request.more()) Hold(blob);
  co_return {};
}

Task<> StandInBlobs::Put(const pb::PutBlob& request, Caller caller) {
  std::string bytes(request.blob().size(), '\0');
  co_await caller.channel.ReceiveData(bytes);
  documents_->try_emplace(request.blob().name(), std::move(bytes));
  Hold(request.blob());
  co_await caller.channel.Send(pb::Empty());
}

Task<> StandInBlobs::Read(const pb::ReadBlob& request, Caller caller) {
  const std::string_view bytes = documents_->at(request.blob().name());
  co_await caller.channel.SendData(bytes.substr(request.offset(), request.size()));
}

Task<> StandInBlobs::Reread(const pb::RereadUnit& request, Caller caller) {
  for (int left = request.blocks_size(); const pb::LostBlock& lost : request.blocks()) {
    rereads_until_ = std::max(rereads_until_, host_->Now()) +
                     (1us * (lost.block().blob().size() / kStoreBytesPerMicrosecond));
    co_await host_->Sleep(rereads_until_ - host_->Now());
    Hold(lost.block().blob());
    ++(*counts_)["blocks read again"];
    pb::RereadStep step;
    *step.add_stored() = lost.block();
    step.set_last(--left == 0);
    co_await caller.channel.Send(step);
  }
}

}  // namespace eshuf::sim
