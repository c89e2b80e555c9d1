// Signatures that let an untrusted client carry facts between coordinators and workers.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_messages.pb.h"

namespace eshuf {

// Each signature holds for one kind of fact and one upload.
class LoadProofs {
 public:
  LoadProofs(std::string_view secret, OwnerId upload);

  // A coordinator's word that a worker has this address.
  [[nodiscard]] std::string Address(const pb::Peer& worker) const;

  // A coordinator's word that the upload's team may read under these roots.
  [[nodiscard]] std::string Roots(const pb::SignedRoots& roots) const;

  // A worker's word that it had synced this blob when it was in this state. See worker_state.h.
  [[nodiscard]] std::string Copy(const pb::Blob& blob, WorkerId holder, uint64_t state) const;

  // The state that such a receipt claims.
  [[nodiscard]] static uint64_t StateIn(std::string_view receipt);

  // A worker's word that it read this block in place, under the team's roots.
  [[nodiscard]] std::string InPlace(const pb::Block& block) const;

  // Tells blocks apart, and no client can foresee it.
  [[nodiscard]] uint64_t HashOf(const pb::Blob& blob) const;

 private:
  [[nodiscard]] std::string Sign(std::string_view kind, std::string_view fact) const;

  std::string key_;
};

}  // namespace eshuf
