#include "sim/reference.h"

#include <openssl/evp.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>
#include <memory>
#include <numeric>
#include <set>
#include <tuple>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "sim/dice.h"

namespace eshuf::sim {
namespace {

using Key = std::array<unsigned char, 16>;

constexpr uint64_t kBillion = 1'000'000'000;
constexpr uint64_t kThousandth = kBillion / 1000;

// These blocks of the AES-256-CTR stream whose key is the hash of `text`.
std::vector<Key> BlocksOf(const std::string& text, const std::vector<uint64_t>& indices) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> job_key{};
  SHA256(reinterpret_cast<const unsigned char*>(text.data()), text.size(), job_key.data());
  const std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> cipher(EVP_CIPHER_CTX_new(),
                                                                          EVP_CIPHER_CTX_free);
  std::vector<Key> keys(indices.size() + 1);
  for (size_t i = 0; i < indices.size(); ++i) {
    for (size_t byte = 0; byte < 8; ++byte) keys[i].at(15 - byte) = indices[i] >> (8 * byte);
  }
  unsigned char* const stream = keys.front().data();
  int size = static_cast<int>(indices.size() * sizeof(Key));
  CHECK(EVP_EncryptInit(cipher.get(), EVP_aes_256_ecb(), job_key.data(), nullptr) == 1);
  CHECK(EVP_EncryptUpdate(cipher.get(), stream, &size, stream, size) == 1);
  return keys;
}

std::vector<Key> StreamOf(const std::string& text, size_t count) {
  std::vector<uint64_t> indices(count);
  std::iota(indices.begin(), indices.end(), 0);
  return BlocksOf(text, indices);
}

std::vector<Key> HoldoutBlocks(const Records& source, const JobPlan& job) {
  if (!job.holdout_by_content) return StreamOf("eshuf-holdout-1", source.size());
  std::vector<uint64_t> indices;
  for (size_t record = 0; record < source.size(); ++record) {
    std::string_view bytes = source.Slice(record, record + 1);
    if (job.holdout_by_id) {
      bytes = bytes.substr(0, bytes.rfind('"'));
      bytes = bytes.substr(bytes.rfind('"') + 1);
    }
    indices.push_back((bytes.size() << 32) + Crc32(bytes));
  }
  return BlocksOf(job.holdout_by_id ? "eshuf-holdout-3" : "eshuf-holdout-2", indices);
}

uint64_t DrawFrom(const Key& block) {
  __uint128_t value = 0;
  for (size_t byte = 0; byte < 8; ++byte) value = (value << 8) | block.at(byte);
  return (value * kBillion) >> 64;
}

struct Appearance {
  uint64_t number;
  std::tuple<size_t, size_t, uint64_t> identity;  // Its source, its record and its point.
  std::string_view bytes;
};

// Of one source's line.
struct Span {
  uint64_t start;
  uint64_t length;
};

std::vector<Span> SpansOf(const JobPlan& job) {
  std::vector<Span> spans;
  for (size_t source = 0; source < job.datasets.size(); ++source) {
    const uint64_t repeat = job.repeats.empty() ? kBillion : job.repeats[source] * kThousandth;
    spans.push_back(
        {job.consumed.empty() ? job.epoch * repeat : job.consumed[source] * kThousandth, repeat});
  }
  return spans;
}

std::vector<Appearance> InOrder(std::span<const Records> datasets, const JobPlan& job,
                                uint64_t epoch, const std::vector<Span>& spans) {
  std::vector<Appearance> all;
  uint64_t first = 0;
  for (size_t index = 0; index < spans.size(); ++index) {
    const Records& source = datasets[job.datasets[index]];
    const auto [start, length] = spans[index];
    const std::vector<Key> offsets = StreamOf("eshuf-mix-1:" + job.seed, source.size());
    const std::vector<Key> holdouts = HoldoutBlocks(source, job);
    for (size_t record = 0; record < source.size(); ++record) {
      if ((DrawFrom(holdouts[record]) < job.holdout * kThousandth) != job.only_holdout) continue;
      if (IsExcluded(job, record)) continue;
      size_t number = first + record;
      for (uint64_t at = DrawFrom(offsets[record]); at < start + length; at += kBillion) {
        if (at < start) continue;
        all.push_back({number, {index, record, at}, source.Slice(record, record + 1)});
        number += source.size();
      }
    }
    first += DivideUp(length, kBillion) * source.size();
  }
  const std::vector<Key> keys =
      StreamOf(fmt::format("eshuf-order-1:{}:{}", epoch, job.seed), first);
  std::ranges::sort(all, {}, [&](const Appearance& each) { return keys[each.number]; });
  return all;
}

void Append(const Appearance& appearance, ExpectedEpoch& epoch) {
  epoch.numbers.push_back(appearance.number);
  epoch.offsets.push_back((epoch.bytes += appearance.bytes).size());
}

}  // namespace

Records::Records(const DatasetPlan& plan) : json(plan.json) {
  Dice dice(plan.seed);
  for (uint64_t giants = plan.giants, left = plan.records + giants; left > 0; --left) {
    const bool giant = dice.Below(left) < giants;
    giants -= giant ? 1 : 0;
    const std::string id = fmt::format("{:x}.{}", plan.seed % 256, left);
    bytes += plan.json ? R"({"text":")" : id;
    const size_t text = plan.json ? bytes.size() : offsets.back();
    bytes.append(giant ? dice.Between(70 * kKiB, 280 * kKiB) : dice.Below(plan.record_bytes_max),
                 static_cast<char>('A' + dice.Below(26)));
    for (size_t at = text; !plan.compresses && at < bytes.size(); ++at) {
      bytes[at] = static_cast<char>(dice.Between(plan.json ? '\\' + 1 : '\n' + 1, UINT8_MAX));
    }
    if (plan.json) bytes += R"(","id":")" + id + R"("})";
    bytes += '\n';
    sizes.push_back(bytes.size() - offsets.back());
    offsets.push_back(bytes.size());
  }
}

bool IsExcluded(const JobPlan& job, uint64_t record) {
  return Dice(record + job.shards).Below(1000) < job.excluded;
}

ExpectedEpoch::ExpectedEpoch(std::span<const Records> datasets, const JobPlan& job)
    : shards(job.shards), json(datasets.front().json) {
  for (const Appearance& each : InOrder(datasets, job, job.epoch, SpansOf(job)))
    Append(each, *this);
}

ExpectedEpoch::ExpectedEpoch(std::span<const Records> datasets, const JobPlan& job,
                             uint64_t position)
    : shards(job.shards), json(datasets.front().json) {
  std::vector<Span> spans = SpansOf(job);
  const std::vector<Appearance> before = InOrder(datasets, job, job.epoch, spans);
  std::set<decltype(Appearance::identity)> given;
  for (const Appearance& each : std::span(before).first(position)) given.insert(each.identity);
  const uint64_t whole = std::max<uint64_t>(before.size(), 1);
  for (size_t source = 0; source < job.sequel_repeats.size(); ++source) {
    uint64_t& length = spans[source].length;
    const uint64_t wanted = job.sequel_repeats[source] * kThousandth * whole;
    const uint64_t left = length * (whole - position);
    length = wanted <= left ? DivideUp(wanted, whole - position)
                            : length + DivideUp(wanted - left, whole);
  }
  for (const Appearance& each : InOrder(datasets, job, job.epoch + 1, spans)) {
    if (!given.contains(each.identity)) Append(each, *this);
  }
}

}  // namespace eshuf::sim
