// Compares the blobs that workers show with a list of them.
//
// A worker whose marks have the number and the sum that the documents give for it has just what
// they list. Only if some worker differs are the documents read. The blobs in which it differs are
// then singled out, and the others remain known only as sums.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "cluster/coordinator/documents/blob_list.h"
#include "cluster/coordinator/replicas/copy_table.h"

namespace eshuf {

// Blobs of which the same holds: those with the same listed holders, or one that is singled out.
struct BlobGroup {
  size_t number = 0;
  pb::Blob blob;  // Unless it is singled out, it has only the holders and the largest size.
  uint64_t blobs = 1;
  uint64_t bytes = 0;
};

class ShownCopies {
 public:
  using NameTest = std::function<bool(const std::string&)>;

  // The list's single blobs are singled out from the start.
  static Task<ShownCopies> Of(Host& host, BlobList blobs);

  [[nodiscard]] const auto& listed() const { return listed_; }
  [[nodiscard]] OwnerId owner() const { return owner_; }  // 0 if there is no blob.

  // False if it is none of the blobs.
  bool NoteDocument(WorkerId worker, uint64_t mark);

  // Takes all the other marks that a worker shows, and returns those that are of none of the blobs.
  Task<std::vector<uint64_t>> Note(Host& host, WorkerId worker, std::vector<uint64_t> marks);

  // Whether each blob has been shown so far.
  [[nodiscard]] Task<bool> HasAll(Host& host) const;

  // After the last note, and before what follows. It also singles out the blobs that `is_wanted`
  // takes, unless that is empty.
  Task<> Finish(Host& host, NameTest is_wanted);

  // No value if it is not singled out. It is then on just those listed workers that were noted.
  [[nodiscard]] std::optional<CopyTable::Holders> HoldersOf(const pb::Blob& blob) const;

  // `visit` may run on other threads.
  [[nodiscard]] Task<> ForEachGroup(Host& host, std::function<void(const BlobGroup&)> visit) const;

  // The numbers that the blobs of these groups have in `blobs`.
  [[nodiscard]] Task<std::vector<size_t>> BlobsOf(Host& host, std::span<const size_t> groups) const;
  [[nodiscard]] const BlobList& blobs() const { return blobs_; }

 private:
  struct Sum {
    uint64_t count = 0;
    uint64_t amount = 0;

    static Sum Of(std::span<const uint64_t> marks);
    bool operator==(const Sum&) const = default;
  };
  struct Worker {
    enum State : uint8_t { kNotNoted, kAsListed, kDiffers };
    Sum marks;  // As listed.
    State state = kNotNoted;
  };

  Task<> SeekAll(Host& host);
  [[nodiscard]] bool IsAsListed(const pb::Blob& blob) const;
  [[nodiscard]] BlobGroup Group(size_t number) const;
  void SingleOut(const pb::Blob& blob, size_t number);

  BlobList blobs_;
  OwnerId owner_;
  boost::unordered_flat_set<WorkerId, std::hash<WorkerId>> listed_;
  std::shared_ptr<const HolderSets> sets_ = std::make_shared<HolderSets>();
  boost::unordered_flat_map<uint64_t, Worker> workers_;
  bool any_differs_ = false;

  CopyTable singles_;
  bool singles_are_documents_ = true;
  std::optional<CopyTable> all_;  // Of the documents' blobs, on the workers that seemed to differ.
  std::unique_ptr<Semaphore> using_all_ = std::make_unique<Semaphore>(1);
  CopyTable picked_;  // Those of the documents' blobs that are singled out.

  std::vector<size_t> singled_out_;  // Their numbers in `blobs_`. Their groups follow the sets.
  std::vector<Sum> picked_bytes_;    // By set, if any is.
};

}  // namespace eshuf
