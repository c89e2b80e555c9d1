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
  ForEachFolderRecord(earlier.job, [&](std::string_view record) {
    require(output.sums.records < order.records());
    const uint64_t number = order.Next().number;
    output.Add(number, record);
    if (output.sums.records == earlier.position) earlier.last_number = number;
  });
  const AuditDigest input = mixed.Finish();
  require(output.sums == input.sums && output.placed == input.placed);
  earlier.recipe.mix = listed.mix;
}

void RequireProvableSources(const Manifest& manifest, std::string_view folder) {
  const pb::Mixture& mix = manifest.mix;
  if (SourcesText(mix)) return;
  for (size_t index = 0; const pb::Mixture::Source& source : mix.sources()) {
    ++index;
    const bool is_audited_whole = source.repeat() >= kBillion && source.stops().empty();
    if (is_audited_whole || source.excluded().records() == source.records()) continue;
    throw Error(
        ErrorKind::kInvalid,
        "{} has only a part of its input {} and no file {}, which eshuf 0.5.0 and earlier "
        "did not write. If that input has changed elsewhere, records that were used, "
        "excluded or held out could come back. Add --same-sources if you know that it is unchanged",
        folder, index, kSourcesName);
  }
}

}  // namespace eshuf
