#include "cluster/protocol/load_proofs.h"

#include <fmt/core.h>

#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kSignatureBytes = 16;

}  // namespace

LoadProofs::LoadProofs(std::string_view secret, OwnerId upload)
    : key_(HmacSha256(secret, fmt::format("eshuf-upload:{}", upload))) {}

std::string LoadProofs::Address(const pb::Peer& worker) const {
  return Sign("address", fmt::format("{}:{}", worker.id(), worker.address()));
}

std::string LoadProofs::Roots(const pb::SignedRoots& roots) const {
  std::string fact = fmt::format("{}:{}:{}:", roots.team(), roots.anywhere(), roots.expires());
  for (const std::string& root : roots.roots()) fact += fmt::format("{}:{}", root.size(), root);
  return Sign("roots", fact);
}

std::string LoadProofs::Copy(const pb::Blob& blob, WorkerId holder, uint64_t state) const {
  std::string receipt = Sign("copy", fmt::format("{}:{}:{}:{}:{}:{}", holder, state, blob.owner(),
                                                 blob.size(), blob.crc(), blob.name()));
  AppendAs(receipt, state);
  return receipt;
}

uint64_t LoadProofs::StateIn(std::string_view receipt) {
  if (receipt.size() != kSignatureBytes + sizeof(uint64_t)) return 0;
  return LoadAs<uint64_t>(&receipt[kSignatureBytes]);
}

std::string LoadProofs::InPlace(const pb::Block& block) const {
  return Sign("in-place", block.SerializeAsString());
}

std::string LoadProofs::Sign(std::string_view kind, std::string_view fact) const {
  return HmacSha256(key_, fmt::format("{}:{}", kind, fact)).substr(0, kSignatureBytes);
}

}  // namespace eshuf
