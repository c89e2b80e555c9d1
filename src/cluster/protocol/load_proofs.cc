#include "cluster/protocol/load_proofs.h"

#include <fmt/compile.h>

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
  fmt::memory_buffer fact;
  fmt::format_to(fmt::appender(fact), FMT_COMPILE("{}:{}:{}:{}:{}:{}"), uint64_t{holder}, state,
                 blob.owner(), blob.size(), blob.crc(), blob.name());
  std::string receipt = Sign("copy", {fact.data(), fact.size()});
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

uint64_t LoadProofs::HashOf(const pb::Blob& blob) const {
  const std::string fact = fmt::format("{}:{}:{}", blob.size(), blob.crc(), blob.name());
  return LoadAs<uint64_t>(Sign("hash", fact).data());
}

std::string LoadProofs::Sign(std::string_view kind, std::string_view fact) const {
  fmt::memory_buffer text;
  fmt::format_to(fmt::appender(text), FMT_COMPILE("{}:{}"), kind, fact);
  std::string signature = HmacSha256(key_, {text.data(), text.size()});
  signature.resize(kSignatureBytes);
  return signature;
}

}  // namespace eshuf
