// What the holders of a document's blobs have shown, which spares them reading each blob again.
#pragma once

#include <boost/container/flat_map.hpp>
#include <cstddef>
#include <cstdint>
#include <string>
#include <unordered_map>
#include <utility>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/stored.pb.h"
#include "runtime/io/host.h"

namespace eshuf {

struct Showing {
  Instant when = Instant::min();                             // All live holders had their copies.
  boost::container::flat_map<WorkerId, uint64_t> name_sums;  // See BlobStore::NameSum.
};

// It forgets all once it has grown large.
class Showings {
 public:
  [[nodiscard]] const Showing& Of(const pb::Blob& document) const {
    const auto found = by_document_.find(document.name());
    return found == by_document_.end() ? none_ : found->second;
  }

  void Note(const pb::Blob& document, Showing showing) {
    Forget(document);
    if (by_document_.size() >= kDocumentsMax || sums_ >= kSumsMax) *this = {};
    sums_ += showing.name_sums.size();
    by_document_[document.name()] = std::move(showing);
  }

  void Forget(const pb::Blob& document) {
    sums_ -= Of(document).name_sums.size();
    by_document_.erase(document.name());
  }

 private:
  static constexpr size_t kDocumentsMax = 65'536;
  static constexpr size_t kSumsMax = 1'000'000;

  std::unordered_map<std::string, Showing> by_document_;
  size_t sums_ = 0;
  Showing none_;
};

}  // namespace eshuf
