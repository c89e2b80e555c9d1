#include "app/audit/earlier_folder.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <list>
#include <optional>

#include "app/audit/expected_order.h"
#include "app/audit/whole_records.h"
#include "records/order/mixture.h"

namespace eshuf {
namespace {

struct Source {
  Inputs inputs;
  Digest digest{};
};

std::list<Source> ReadSources(const Inputs& inputs) {
  std::list<Source> sources;
  for (const pb::InputFile& file : inputs.files) {
    if (file.stream()) {
      throw Error(ErrorKind::kInvalid, "{} can be read only once, so it cannot follow a folder",
                  file.path());
    }
    if (sources.empty() || sources.back().inputs.files.back().source() != file.source()) {
      sources.push_back({.inputs = {.format = inputs.format}});
    }
    sources.back().inputs.files.push_back(file);
  }
  for (Source& source : sources) {
    ForEachInputRecord(source.inputs, [&](std::string_view record) {
      source.digest.Add(source.digest.records, record);
    });
  }
  return sources;
}

// Without a mixture, a manifest has only the sum of its sources' counts.
void ListFirstSources(const std::list<Source>& sources, Manifest& manifest) {
  for (uint64_t records = 0; const Source& source : sources) {
    if (records >= manifest.records) break;
    pb::Mixture::Source& listed = *manifest.mix.add_sources();
    listed.set_records(source.digest.records);
    listed.set_repeat(kBillion);
    records += listed.records();
  }
}

}  // namespace

void TraceFolder(const Manifest& manifest, const Inputs& inputs, uint64_t memory_bytes,
                 EarlierEpoch& earlier) {
  const auto require = [&](bool holds) {
    if (holds) return;
    throw Error(ErrorKind::kInvalid,
                "{} was not made of these inputs. To go on after a folder, name all its inputs "
                "first and in their order, and then any new ones",
                earlier.job);
  };
  std::list<Source> sources = ReadSources(inputs);
  const bool has_fingerprints = SourcesText(manifest.mix).has_value();
  Manifest listed = manifest;
  if (listed.mix.sources().empty()) ListFirstSources(sources, listed);
  MixedEpoch mixed(listed, inputs.format, earlier.long_lists);
  for (pb::Mixture::Source& source : *listed.mix.mutable_sources()) {
    const auto same = std::ranges::find(sources, source.records(),
                                        [](const Source& each) { return each.digest.records; });
    require(same != sources.end());
    require(!has_fingerprints || same->digest.Fingerprint() == source.fingerprint());
    source.set_fingerprint(same->digest.Fingerprint());
    ForEachInputRecord(same->inputs, std::bind_front(&MixedEpoch::AddInput, &mixed));
    sources.erase(same);
  }
  // A run takes an eighth of the memory, unless all the runs together would then take more.
  const auto balanced =
      static_cast<uint64_t>(std::sqrt(5.0 * static_cast<double>(mixed.numbers())));
  const uint64_t run_records =
      std::min<uint64_t>(std::max(memory_bytes / 480, balanced + 1), ExpectedOrder::kRunRecords);
  ExpectedOrder order(MakeJobKey(manifest.seed, manifest.epoch), mixed.numbers(), &mixed,
                      run_records);
  AuditDigest output;
  const std::vector<uint64_t> first_numbers = FirstNumbers(listed.mix);
  std::vector<bool> is_seen(listed.mix.sources_size());
  ForEachFolderRecord(earlier.job, [&](std::string_view record) {
    require(output.sums.records < order.records());
    const uint64_t number = order.Next().number;
    output.Add(number, record);
    is_seen[AppearanceOf(listed.mix, first_numbers, number).source] = true;
    if (output.sums.records == earlier.position) earlier.last_number = number;
  });
  const AuditDigest input = mixed.Finish();
  require(output.sums == input.sums && output.placed == input.placed);
  for (size_t index = 0; const pb::Mixture::Source& source : listed.mix.sources()) {
    const uint64_t excluded = source.excluded().records();
    if (is_seen[index++] || has_fingerprints || excluded == 0 || excluded == source.records())
      continue;
    throw Error(ErrorKind::kInvalid,
                "{} has no record of its input {}, so nothing shows that its exclusions still mean "
                "the same records. Write it again with the same command, or give "
                "--consumed and --exclude instead",
                earlier.job, index);
  }
  earlier.recipe.mix = listed.mix;
}

}  // namespace eshuf
