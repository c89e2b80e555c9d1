#include "schemes.h"

#include <algorithm>
#include <memory>
#include <numeric>
#include <utility>
#include <vector>

#include "records/order/after.h"
#include "records/order/job_key.h"
#include "records/order/mixture.h"
#include "runtime/base/bytes.h"
#include "shuffle/filter.h"

namespace eshuf {
namespace {

using Buckets = std::vector<Order>;

Order Identity(size_t records) {
  Order order(records);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

Order KeyOrder(size_t records, const std::string& seed, uint64_t epoch) {
  Order order = Identity(records);
  std::vector<uint64_t> prefixes(order.begin(), order.end());
  KeyCipher(MakeJobKey(seed, epoch)).ToKeyPrefixes(prefixes);
  std::ranges::sort(order, {}, [&](uint32_t record) { return prefixes[record]; });
  return order;
}

Order Seeds(size_t records, uint64_t run, Random& /*random*/) {
  return KeyOrder(records, std::to_string(run), 0);
}

Order Epochs(size_t records, uint64_t run, Random& /*random*/) {
  return KeyOrder(records, "42", run);
}

// Where the records of one epoch stood in the epoch before: uniform if the two are unrelated.
Order EpochSteps(size_t records, uint64_t run, Random& /*random*/) {
  const Order before = KeyOrder(records, "42", run);
  Order positions(records);
  for (size_t position = 0; position < records; ++position) positions[before[position]] = position;
  Order order = KeyOrder(records, "42", run + 1);
  for (uint32_t& record : order) record = positions[record];
  return order;
}

// The numbers that the engine's filter chooses of a mixture's only source.
std::vector<uint64_t> Filtered(const pb::Mixture& mix, const std::string& seed, uint64_t epoch,
                               const NumberSet& excluded = {}) {
  const ExchangePlan plan{
      .mix = std::make_shared<pb::MixRules>(MakeMixRules(mix, seed, epoch, /*has_keys=*/false))};
  const std::vector<uint32_t> sizes(mix.sources(0).records());
  const SourceBlock block{.records = {.sizes = sizes}, .place = PlaceOf(mix.sources(0), excluded)};
  static std::vector<char> memory(PartitionScratchBytes(100'000, 1));
  std::span<char> free = memory;
  RunParts parts(plan, {&block, 1});
  std::vector<uint64_t> numbers;
  for (const NumberedBlock& each : parts.Next(free)) {
    for (size_t index = 0; index < sizes.size(); ++index) {
      if (each.Chosen(index)) numbers.push_back(each.first_number + index);
    }
  }
  return numbers;
}

// The lowest `records` numbers that `choose` gives for a source with a holdout.
std::vector<uint64_t> LowestChosen(size_t records, uint64_t repeat, const auto& choose) {
  // A repeated source is small, so that twins are among them. Each has enough but for bad luck.
  pb::Mixture mix;
  mix.set_holdout(kBillion / 10);
  mix.add_sources()->set_repeat(repeat);
  for (size_t size = ShareStart(records, kBillion, repeat) + 1;; size += DivideUp(size, 2)) {
    mix.mutable_sources(0)->set_records(size);
    std::vector<uint64_t> numbers = choose(mix);
    if (numbers.size() < records) continue;
    numbers.resize(records);
    return numbers;
  }
}

std::vector<uint64_t> ChosenNumbers(size_t records, uint64_t repeat, const std::string& seed,
                                    uint64_t epoch) {
  return LowestChosen(records, repeat,
                      [&](const pb::Mixture& mix) { return Filtered(mix, seed, epoch); });
}

// Each number's rank, in the order of their keys.
Order RanksByKey(std::vector<uint64_t> numbers, const std::string& key) {
  KeyCipher(key).ToKeyPrefixes(numbers);
  Order order = Identity(numbers.size());
  std::ranges::sort(order, {}, [&](uint32_t rank) { return numbers[rank]; });
  return order;
}

Order MixedSeeds(size_t records, uint64_t run, Random& /*random*/) {
  const std::string seed = std::to_string(run);
  return RanksByKey(ChosenNumbers(records, kBillion / 10 * 25, seed, 0), MakeJobKey(seed, 0));
}

Order MixedEpochs(size_t records, uint64_t run, Random& /*random*/) {
  return RanksByKey(ChosenNumbers(records, 618'033'989, "42", run), MakeJobKey("42", run));
}

// The epoch after one that was stopped halfway, without two records.
Order AfterAStop(size_t records, uint64_t run, Random& /*random*/) {
  static const NumberSet excluded = NumberSet::Of({1, 4});
  const std::string seed = std::to_string(run);
  const auto choose = [&](pb::Mixture mix) {
    const std::vector<uint64_t> before = Filtered(mix, seed, 0);
    if (before.empty()) return std::vector<uint64_t>();
    const size_t last = before.size() / 2;
    GoOnAfter({.position = last + 1,
               .recipe = {.mix = mix},
               .records = before.size(),
               .last_number = before[RanksByKey(before, MakeJobKey(seed, 0))[last]]},
              /*takes_rest=*/false, mix);
    return Filtered(mix, seed, 1, excluded);
  };
  return RanksByKey(LowestChosen(records, kBillion / 10 * 15, choose), MakeJobKey(seed, 1));
}

Buckets EmptyBuckets(size_t records) { return Buckets(records < kBlocks * kBlocks ? 2 : kBlocks); }

Buckets Scatter(size_t records, Random& random) {
  Buckets buckets = EmptyBuckets(records);
  for (const uint32_t record : Identity(records)) {
    buckets[random() % buckets.size()].push_back(record);
  }
  return buckets;
}

Order Join(const Buckets& buckets) {
  Order order;
  for (const Order& bucket : buckets) order.insert(order.end(), bucket.begin(), bucket.end());
  return order;
}

Order ShuffleAndJoin(Buckets buckets, Random& random) {
  for (Order& bucket : buckets) std::ranges::shuffle(bucket, random);
  return Join(buckets);
}

// The coarse-grained algorithm itself. Each wrong scheme but the last changes one thing in it.
Order IndependentDestinations(size_t records, uint64_t /*run*/, Random& random) {
  return ShuffleAndJoin(Scatter(records, random), random);
}

// Each sender shuffles its block and deals every receiver the same number of records.
Order EqualPackets(size_t records, uint64_t /*run*/, Random& random) {
  Buckets buckets = EmptyBuckets(records);
  Order source = Identity(records);
  for (size_t block = 0; block < buckets.size(); ++block) {
    std::shuffle(source.begin() + ShareStart(records, block, buckets.size()),
                 source.begin() + ShareStart(records, block + 1, buckets.size()), random);
  }
  for (size_t i = 0; i < records; ++i) buckets[i % buckets.size()].push_back(source[i]);
  return ShuffleAndJoin(std::move(buckets), random);
}

// A record that finds its bucket full draws another.
Order CappedBuckets(size_t records, uint64_t /*run*/, Random& random) {
  Buckets buckets = EmptyBuckets(records);
  for (uint32_t record = 0; record < records;) {
    Order& bucket = buckets[random() % buckets.size()];
    if (bucket.size() < DivideUp(records, buckets.size())) bucket.push_back(record++);
  }
  return ShuffleAndJoin(std::move(buckets), random);
}

// The first and last records are large, and the job is drawn again if one bucket gets both.
Order RedrawOnBytes(size_t records, uint64_t /*run*/, Random& random) {
  const auto overflows = [&](const Order& bucket) {
    return !bucket.empty() && bucket.front() == 0 && bucket.back() == records - 1;
  };
  Buckets buckets = Scatter(records, random);
  while (std::ranges::any_of(buckets, overflows)) buckets = Scatter(records, random);
  return ShuffleAndJoin(std::move(buckets), random);
}

// Every bucket starts its local shuffle from the same state of the generator.
Order OneLocalSeed(size_t records, uint64_t /*run*/, Random& random) {
  Buckets buckets = Scatter(records, random);
  for (Order& bucket : buckets) std::ranges::shuffle(bucket, Random(random));
  random.discard(records);
  return Join(buckets);
}

// A streaming buffer that holds half of the records, and emits a random one for each that enters.
Order ShuffleBuffer(size_t records, uint64_t /*run*/, Random& random) {
  Order order = Identity(records);
  for (size_t next = 0; next < records; ++next) {
    const size_t held = std::min<size_t>(DivideUp(records, 2), records - next);
    std::swap(order[next], order[next + (random() % held)]);
  }
  return order;
}

}  // namespace

const std::map<std::string, Scheme>& Schemes() {
  static const std::map<std::string, Scheme> schemes{
      {"seeds", Seeds},
      {"epochs", Epochs},
      {"epoch-steps", EpochSteps},
      {"mixed-seeds", MixedSeeds},
      {"mixed-epochs", MixedEpochs},
      {"after-a-stop", AfterAStop},
      {"independent-destinations", IndependentDestinations},
      {"equal-packets", EqualPackets},
      {"capped-buckets", CappedBuckets},
      {"redraw-on-bytes", RedrawOnBytes},
      {"one-local-seed", OneLocalSeed},
      {"shuffle-buffer", ShuffleBuffer},
  };
  return schemes;
}

}  // namespace eshuf
