#include "cluster/coordinator/heal/plan.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

// What has become of one worker and its copy, in one letter:
//
//   g  listed and good       u  good, but not listed    d  listed, on a draining worker
//   e  listed, but emptied   x  listed, but unreadable  s  unlisted and unreadable
//   a  listed, and silent for 5 s    A  for 30 s    n  for an hour    m  the same, in maintenance
//   t  good, but not listed, and on the first one's machine
using Fates = std::string_view;

struct Case {
  Fates block = "ggg";
  Fates document = "ggg";
  std::string_view racks;  // Of the block's workers. By default each has its own.
  size_t machines = 9;
  size_t machines_silent = 0;
  size_t machine_names = 0;
  bool has_room = true;
  bool beside_jobs = false;
  std::vector<std::string> strays;  // On the block's first worker.
  Holding::Kind kind = Holding::kDataset;
};

constexpr uint64_t kDocumentWorkers = 100;

pb::Blob BlobNamed(std::string name) {
  pb::Blob blob;
  blob.set_name(std::move(name));
  blob.set_size(1000);
  return blob;
}

// The workers are numbered from `first` on.
pb::Blob Scatter(const std::string& name, Fates fates, std::string_view racks, uint64_t first,
                 std::vector<Survey::Answer>& answers) {
  const std::map<char, Duration> silences{{'a', 5s}, {'A', 30s}, {'n', 1h}, {'m', 1h}};
  pb::Blob blob = BlobNamed(name);
  for (size_t index = 0; index < fates.size(); ++index) {
    const char fate = fates[index];
    const WorkerId worker(first + index);
    if (fate != 'u' && fate != 's' && fate != 't') blob.add_holders(worker);
    Survey::Answer& answer = answers.emplace_back(Survey::Answer{
        .worker = worker,
        .location = LocationNamed(std::to_string(fate == 't' ? first : first + index),
                                  racks.empty() ? "" : racks.substr(index, 1)),
        .is_draining = fate == 'd',
        .is_maintained = fate == 'm'});
    if (silences.contains(fate)) {
      answer.silence = silences.at(fate);
      continue;
    }
    pb::HeldBlobs& held = answer.held.emplace();
    if (fate == 'x' || fate == 's') {
      held.add_unreadable(name);
    } else if (fate != 'e') {
      *held.add_readable() = BlobNamed(name);
    }
  }
  return blob;
}

Sight SightOf(RealHost& host, const Case& one) {
  std::vector<Survey::Answer> answers;
  Sight sight{.holding = {one.kind, OwnerId()},
              .machines = one.machines,
              .machine_names = one.machine_names};
  for (uint64_t rack = 0; rack < one.machines; ++rack) sight.racks[rack] = one.has_room;
  pb::Dataset dataset;
  *dataset.add_blocks()->mutable_blob() = Scatter("block", one.block, one.racks, 1, answers);
  sight.inventory.blobs = BlobList(std::make_shared<PackedDataset>(dataset));
  sight.inventory.pointers = {
      {.document = Scatter("d-now", one.document, "", kDocumentWorkers, answers)}};
  if (std::optional<pb::HeldBlobs>& held = answers.front().held) {
    for (const std::string& name : one.strays) *held->add_readable() = BlobNamed(name);
  }
  sight.counts =
      sight.document_counts = {.wanted = 3,
                               .owed = std::min<size_t>(3, one.machines + one.machines_silent),
                               .possible = std::min<size_t>(3, one.machines)};
  SurveyScope scope{.permit = 1,
                    .beside_jobs = one.beside_jobs,
                    .counts = sight.counts,
                    .document_counts = sight.counts};
  sight.survey = host.Run(
      Survey::From(host, sight.inventory.AllBlobs(), std::move(scope), std::move(answers)));
  return sight;
}

// All that is not 0, in words.
std::string Describe(const HealingPlan& plan) {
  std::vector<std::string> words;
  const auto add = [&](std::string_view what, uint64_t count) {
    if (count > 0)
      words.push_back(count == 1 ? std::string(what) : fmt::format("{} {}", count, what));
  };
  add("missing", plan.left.copies_missing);
  add("away", plan.left.copies_away);
  add("lost", plan.left.blobs_lost);
  add("shares racks", plan.left.blobs_sharing_racks);
  add("spread", plan.can_spread ? 1 : 0);
  add("rescue", plan.to_rereplicate[0]);
  add("last copy", plan.to_rereplicate[1]);
  add("mend", plan.to_rereplicate[2]);
  add("save", plan.to_save.size());
  add("at once", plan.document_is_leaving ? 1 : 0);
  add("surplus", plan.has_surplus_copies ? 1 : 0);
  add("leftovers", plan.has_leftovers ? 1 : 0);
  if (!plan.left.needed.workers.empty()) {
    words.push_back(fmt::format("needs {}", fmt::join(plan.left.needed.workers, " ")));
  }
  return fmt::to_string(fmt::join(words, ", "));
}

using Table = std::vector<std::pair<Case, std::string_view>>;

TEST(PlanHealing, SaysWhatIsWrongAndWhatToDo) {
  const Table table{
      {{}, ""},
      {{.block = "gge"}, "missing, mend"},
      {{.block = "ggx"}, "missing, mend, leftovers, needs 3"},
      {{.block = "gga"}, "away, mend, needs 3"},
      {{.block = "ggA"}, "missing, mend, needs 3"},
      {{.block = "ggA", .beside_jobs = true}, "away, mend, needs 3"},
      {{.block = "gAA", .beside_jobs = true}, "2 missing, last copy, needs 2 3"},
      {{.block = "ggm"}, "away, mend, needs 3"},
      {{.block = "gmm"}, "missing, away, last copy, needs 2 3"},
      {{.block = "gmmn"}, "missing, away, last copy, needs 2 3 4"},
      {{.block = "gmm", .document = "gg", .machines = 2, .machines_silent = 2},
       "missing, last copy, needs 2 3"},
      {{.block = "ggt", .document = "gg", .machines = 2}, "leftovers"},
      {{.block = "gdm"}, "2 missing, last copy, needs 2 3"},
      {{.block = "ggd"}, "missing, mend, needs 3"},
      {{.block = "gdd"}, "2 missing, last copy, needs 2 3"},
      {{.block = "ddd"}, "3 missing, rescue, needs 1 2 3"},
      {{.block = "gggd"}, "mend, surplus, leftovers, needs 4"},
      {{.block = "aan"}, "2 away, needs 1 2 3"},
      {{.block = "enn"}, "lost, needs 2 3"},
      {{.block = "ennu"}, "2 missing, last copy, needs 2 3"},
      {{.block = "gggu"}, "surplus, leftovers"},
      {{.block = "gg", .document = "gg", .machines = 2}, ""},
      {{.block = "ggd", .document = "gg", .machines = 2}, "mend, needs 3"},
      {{.block = "ggd", .document = "gg", .machines = 2, .machines_silent = 1}, "mend"},
      {{.racks = "aab"}, "shares racks, spread"},
      {{.racks = "aab", .has_room = false}, "shares racks"},
      {{.document = "ggn"}, "missing, save, needs 102"},
      {{.document = "ddd"}, "3 missing, save, at once, needs 100 101 102"},
      {{.strays = {"unknown"}}, "leftovers"},
      {{.strays = {"d-old"}}, ""},
  };
  const auto host = RealHost::Make();
  for (const auto& [one, plan] : table) {
    EXPECT_EQ(Describe(host->Run(PlanHealing(*host, SightOf(*host, one)))), plan) << one.block;
  }
}

TEST(PlanDeletions, CondemnsOnlyWhatGoodListedCopiesMakeNeedless) {
  const Table table{
      {{}, ""},
      {{.block = "gggu"}, "block on 4"},
      {{.block = "gggg"}, ""},
      {{.block = "ggnu"}, ""},
      {{.block = "ggdu"}, ""},
      {{.block = "gggs"}, "block on 4"},
      {{.block = "ggx"}, ""},
      {{.block = "ggs", .machines = 2}, "block on 3"},
      {{.block = "ggs", .machines = 2, .machines_silent = 1}, ""},
      {{.block = "ggt", .machines = 2}, "block on 3"},
      {{.block = "ggt", .machines = 2, .machines_silent = 1}, ""},
      {{.block = "ggt", .machines = 2, .machine_names = 3}, ""},
      {{.document = "gggu"}, "d-now on 103"},
      {{.strays = {"unknown", "spared", "d-old"}}, "d-old on 1, unknown on 1"},
      {{.document = "ggn", .strays = {"unknown", "d-old"}}, "unknown on 1"},
      {{.block = "enn", .strays = {"unknown", "d-old"}}, ""},
      {{.strays = {"unknown", "d-old"}, .kind = Holding::kUpload}, "unknown on 1"},
  };
  const auto host = RealHost::Make();
  for (const auto& [one, expected] : table) {
    std::vector<std::string> condemned;
    const auto is_spared = [](const std::string& name) { return name == "spared"; };
    for (const auto& [worker, names] :
         host->Run(PlanDeletions(*host, SightOf(*host, one), is_spared))) {
      for (const std::string& name : names)
        condemned.push_back(fmt::format("{} on {}", name, worker));
    }
    EXPECT_EQ(fmt::to_string(fmt::join(condemned, ", ")), expected) << one.block;
  }
}

}  // namespace
}  // namespace eshuf
