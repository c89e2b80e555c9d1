#include "cluster/placement/place.h"

#include <algorithm>
#include <array>
#include <tuple>
#include <utility>
#include <vector>

namespace eshuf {
namespace {

struct Candidate {
  size_t worker = 0;
  size_t in_rack = 0;  // Of the holders.
  Bid bid;

  // The first two rules. Less is better.
  [[nodiscard]] std::pair<size_t, bool> grade() const { return {in_rack, bid.is_late}; }
};

constexpr std::pair<size_t, bool> kBestGrade{0, false};

// Keeps the first of those with the least key.
template <typename Key>
struct Best {
  void Offer(const Candidate& candidate, const Key& its_key) {
    if (chosen && key <= its_key) return;
    chosen = candidate;
    key = its_key;
  }

  std::optional<Candidate> chosen;
  Key key{};
};

class Choice {
 public:
  Choice(const Topology& topology, const CopyWanted& wanted, const Bids& bids)
      : topology_(&topology), wanted_(&wanted), bids_(&bids) {}

  [[nodiscard]] bool WantsSet() const { return wanted_->set_size > 0 && !wanted_->holders.empty(); }

  [[nodiscard]] std::optional<Candidate> InASet() const {
    const Topology::Sets sets = topology_->SetsWith(wanted_->holders, wanted_->set_size);
    Best<std::tuple<std::pair<size_t, bool>, bool, int64_t, uint64_t>> best;
    for (size_t step = 0; step < sets.size(); ++step) {
      Best<std::tuple<std::pair<size_t, bool>, uint64_t, int64_t>> next;
      bool all_bid = true;
      Bid sum;
      for (const Topology::Machine& machine : sets[Rotated(step, sets.size())]) {
        if (Holds(machine.location)) continue;
        const std::optional<Candidate> member = OnMachine(machine);
        all_bid &= member.has_value();
        if (!member) break;
        sum.is_late |= member->bid.is_late;
        sum.load += member->bid.load;
        next.Offer(*member, {member->grade(), member->bid.turn, member->bid.load});
      }
      if (!all_bid || !next.chosen) continue;
      best.Offer(*next.chosen,
                 {next.chosen->grade(), sum.is_late, sum.load, next.chosen->bid.turn});
    }
    return best.chosen;
  }

  [[nodiscard]] std::optional<Candidate> Anywhere() const {
    const std::vector<Location>& locations = topology_->locations();
    const Location holders{.machine = HashOfMachines(wanted_->holders)};
    const size_t enough = WantsSet() ? SIZE_MAX : wanted_->compared;
    Best<std::tuple<std::pair<size_t, bool>, uint64_t, int64_t, uint64_t>> best;
    for (size_t step = 0, good = 0; step < locations.size() && good < enough; ++step) {
      const size_t worker = Rotated(step, locations.size());
      const uint64_t lot = WantsSet() ? HashOfMachines(std::array{holders, locations[worker]}) : 0;
      if (best.chosen && best.chosen->grade() == kBestGrade && lot > std::get<1>(best.key))
        continue;
      const std::optional<Candidate> one = Holds(locations[worker]) ? std::nullopt : Ask(worker);
      if (!one) continue;
      best.Offer(*one, {one->grade(), lot, one->bid.load, one->bid.turn});
      good += one->grade() == kBestGrade ? 1 : 0;
    }
    return best.chosen;
  }

 private:
  [[nodiscard]] size_t Rotated(size_t step, size_t count) const {
    return ((wanted_->chance >> 1) + step) % count;
  }

  [[nodiscard]] bool Holds(const Location& location) const {
    return HasMachine(wanted_->holders, location);
  }

  [[nodiscard]] std::optional<Candidate> Ask(size_t worker) const {
    const std::optional<Bid> bid = (*bids_)(worker);
    if (!bid) return std::nullopt;
    return Candidate{worker, CountInRack(wanted_->holders, topology_->locations()[worker].rack),
                     *bid};
  }

  [[nodiscard]] std::optional<Candidate> OnMachine(const Topology::Machine& machine) const {
    Best<std::tuple<bool, int64_t, uint64_t>> best;
    for (size_t step = 0; step < machine.workers.size(); ++step) {
      if (const auto one = Ask(machine.workers[Rotated(step, machine.workers.size())])) {
        best.Offer(*one, {one->bid.is_late, one->bid.load, one->bid.turn});
      }
    }
    return best.chosen;
  }

  const Topology* topology_;
  const CopyWanted* wanted_;
  const Bids* bids_;
};

}  // namespace

std::optional<size_t> PlaceCopy(const Topology& topology, const CopyWanted& wanted,
                                const Bids& bids) {
  const Choice choice(topology, wanted, bids);
  const std::optional<Candidate> in_set = choice.WantsSet() ? choice.InASet() : std::nullopt;
  if (in_set && in_set->grade() == kBestGrade) return in_set->worker;
  const std::optional<Candidate> anywhere = wanted.only_in_set ? in_set : choice.Anywhere();
  if (!anywhere) return std::nullopt;
  return in_set && in_set->grade() <= anywhere->grade() ? in_set->worker : anywhere->worker;
}

}  // namespace eshuf
