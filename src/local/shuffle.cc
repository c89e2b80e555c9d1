#include "local/shuffle.h"

#include <malloc.h>

#include <algorithm>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "local/first_pass.h"
#include "local/parquet_footers.h"
#include "local/second_pass.h"
#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "records/format/manifest.h"
#include "records/format/megatron_index.h"
#include "records/input/input.h"
#include "records/input/key_ledger.h"
#include "records/input/own_output.h"
#include "records/input/parquet_library.h"
#include "records/input/recipe_inputs.h"
#include "records/order/job_key.h"
#include "records/order/shards.h"
#include "records/output/output_draft.h"
#include "records/output/shards_as_input.h"
#include "records/s3/location.h"
#include "runtime/base/error.h"
#include "runtime/io/machine_limits.h"
#include "runtime/io/real_host.h"
#include "runtime/io/unmap_code.h"
#include "shuffle/memory_limits.h"

namespace eshuf {
namespace {

// The other half is for the page cache and for other programs.
uint64_t DefaultMemoryBytes() { return std::max(MemoryAllowed() / 2, kWorkerMemoryMin); }

std::string ScratchFolder(const LocalShuffleOptions& options, const OutputDraft& draft) {
  if (!options.scratch.empty()) return options.scratch;
  return IsS3Url(options.output) ? TemporaryFolder() : draft.folder();
}

Sets SetsAllowed(const LocalShuffleOptions& options) {
  if (options.several_sets) return Sets::kSeveral;
  // Whoever gives a number for each input has counted them.
  const bool counted = std::max(options.mix.repeats.size(), options.mix.weights.size()) > 1;
  return counted ? Sets::kOneForEachInput : Sets::kOne;
}

// A job on these inputs as datasets has other new keys, and neither's may change. Single files, as
// a shell makes them of one glob, stand for one dataset unless they are mixed.
void RefuseNamesakesApart(const LocalShuffleOptions& options, const Inputs& inputs) {
  if (!inputs.namesakes_apart) return;
  const std::set<std::string_view> given(options.inputs.begin(), options.inputs.end());
  const auto is_given = [&](const pb::InputFile& file) { return given.contains(file.path()); };
  if (options.mix.empty() && std::ranges::all_of(inputs.files, is_given)) return;
  throw Error(ErrorKind::kInvalid,
              "{} and {} have one name, so their new keys depend on whether they are one source or "
              "two. Give them as one input, which is a folder or a quoted glob, or rename one",
              inputs.namesakes_apart->first, inputs.namesakes_apart->second);
}

uint64_t PathBytes(std::span<const pb::InputFile> files) {
  uint64_t bytes = 0;
  for (const pb::InputFile& file : files) bytes += file.path().size() + file.index().path().size();
  return bytes;
}

// A new list and an earlier epoch's are kept beside their union.
uint64_t ExclusionBytes(const MixRequest& mix) {
  const auto bytes_of = [](const NumberSets& sets) {
    uint64_t bytes = 0;
    for (const auto& [key, set] : sets) bytes += set.packed().size();
    return bytes;
  };
  const uint64_t own = mix.exclude ? bytes_of(*mix.exclude) : 0;
  return mix.after ? 2 * (own + bytes_of(mix.after->long_lists)) : own;
}

Inputs List(const LocalShuffleOptions& options, bool as_sources, const ListingOptions& listing) {
  if (options.mix.recipe)
    return ListForRecipe(*options.mix.recipe, options.inputs, options.format, listing);
  Inputs inputs = (as_sources ? ListSources : ListInputs)(options.inputs, options.format, listing);
  RefuseNamesakesApart(options, inputs);
  return inputs;
}

struct ListedInputs {
  Inputs inputs;
  Budget::Request request;  // All but `plain`.
};

ListedInputs ListWithinMemory(const LocalShuffleOptions& options, bool as_sources) {
  Budget::Request request{.memory_bytes = options.memory_bytes.value_or(DefaultMemoryBytes()),
                          .threads = options.threads.value_or(CoresAllowed()),
                          .shards = options.shards.value_or(0)};
  const auto count = [&](uint64_t files, uint64_t path_bytes) {
    request.files = files;
    request.path_bytes = path_bytes;
  };
  const auto refuse = [&](uint64_t files, uint64_t path_bytes) {
    count(files, path_bytes);
    RequireEnoughMemory(request);
  };
  const auto footers_at_once = [&](std::span<const pb::InputFile> files) {
    RequireArrow();
    count(files.size(), PathBytes(files));
    request.with_arrow = true;
    request.footer_bytes = LargestFooter(files, request.memory_bytes / 64);
    return FootersAtOnce(request);
  };
  const auto admit_manifests = [&](std::span<const pb::InputFile> files, uint64_t bytes) {
    if (files.size() != request.files) count(files.size(), PathBytes(files));
    request.manifest_bytes = std::max(request.manifest_bytes, bytes);
    RequireRoomForManifests(request);
  };
  Inputs inputs = List(options, as_sources,
                       {{.sets = SetsAllowed(options), .allowed = options.allowed},
                        options.columns,
                        ListingBytesMax(request.memory_bytes),
                        refuse,
                        footers_at_once,
                        admit_manifests,
                        options.is_output});
  if (options.mix.after) admit_manifests(inputs.files, BytesToReadManifest(options.mix.after->job));
  options.on_listed(inputs);
  request.exclusion_bytes = ExclusionBytes(options.mix);
  const size_t indexes = std::ranges::count_if(inputs.files, &pb::InputFile::has_index);
  count(inputs.files.size() + indexes, PathBytes(inputs.files));
  request.with_keys = HasKeys(inputs.format);
  request.compressor_bytes = ShardWriter::CompressorBytes(inputs.format, options.zstd);
  return {.inputs = std::move(inputs), .request = request};
}

Budget MakeBudget(Budget::Request request, const std::optional<Budget::PlainInput>& plain) {
  request.plain = plain;
  return Budget(request);
}

}  // namespace

Inputs ListForShuffle(const LocalShuffleOptions& options, bool as_sources) {
  return ListWithinMemory(options, as_sources || !options.mix.empty()).inputs;
}

std::vector<std::string> SourceNames(const LocalShuffleOptions& options) {
  return options.mix.recipe && options.inputs.empty() ? SourceNamesOf(*options.mix.recipe)
                                                      : options.inputs;
}

pb::OutputPlan PlanOutput(const LocalShuffleOptions& options, const pb::Format& format,
                          const Digest& input) {
  pb::OutputPlan plan;
  *plan.mutable_format() = format;
  plan.set_seed(options.seed);
  plan.set_epoch(options.epoch);
  plan.set_records(input.records);
  plan.set_record_bytes(input.bytes);
  plan.set_shards(options.shards.value_or(DefaultShardCount(input.records, input.bytes)));
  if (!options.mix.recipe)
    RequireRecordsForShards(plan.format().name(), input.records, plan.shards());
  FitShardNames(*plan.mutable_format(), plan.shards());
  plan.set_zstd(options.zstd);
  return plan;
}

LocalShuffleResult ShuffleLocally(const LocalShuffleOptions& options) {
  // Otherwise each thread's heap would keep the largest window that it has decoded with.
  mallopt(M_MMAP_THRESHOLD, 512 * kKiB);
  const std::string job_key = MakeJobKey(options.seed, options.epoch);
  const auto [inputs, request] = ListWithinMemory(options, /*as_sources=*/!options.mix.empty());
  const std::optional<Budget::PlainInput> plain = MeasurePlainInput(inputs);
  std::unique_ptr<Mixer> mixer;
  if (!options.mix.empty()) {
    mixer = std::make_unique<Mixer>(options.mix, SourceNames(options), inputs, options.seed,
                                    options.epoch);
  }
  Budget budget = MakeBudget(request, plain);
  OutputDraft draft(options.output);
  CheckShardsAmong(inputs.files, request.memory_bytes, budget.threads());
  const std::string scratch_folder = ScratchFolder(options, draft);
  const std::unique_ptr<Disk> scratch = OpenRealDisk(scratch_folder);

  const FirstPass pass{inputs,   job_key,          budget,     scratch_folder,
                       *scratch, options.progress, mixer.get()};
  if (mixer && plain) {
    CountSources(pass);
    Budget::PlainInput repeated = *plain;
    repeated.bytes = std::max(plain->bytes, mixer->ExpectedBytes());
    budget = MakeBudget(request, repeated);
  }
  UnmapCode();  // Each step runs other code than the one before.
  const Partitioned input = plain ? PartitionWhileReading(pass, *plain) : LoadThenPartition(pass);
  UnmapCode();

  ShardFolder folder{.path = draft.folder(),
                     .plan = PlanOutput(options, inputs.format, input.digest)};
  if (mixer) {
    if (IsWorthKeeping(mixer->mix())) *folder.plan.mutable_mix() = mixer->mix();
    input.runs->NoteRenamed(*mixer->Rules());
  }
  folder.written.resize(folder.plan.shards());
  const Digest output = WriteShards(*input.runs, folder, options.progress);
  if (input.mapped) {
    input.mapped->CheckIntact();
    ReleaseInParallel(input.mapped->pages().bytes(), budget.threads());
  }
  if (output != input.digest) {
    throw Error(ErrorKind::kCorrupt,
                "the output's records differ from the input's; suspect the memory or the disk");
  }
  uint64_t bytes_spilled = 0;
  for (Stash* const stash : {&input.runs->stash(), input.blocks.get()}) {
    if (stash == nullptr) continue;
    bytes_spilled += stash->spilled_bytes();
    stash->Release();
  }
  draft.Commit(folder.plan, folder.written);
  return {.plan = folder.plan,
          .sources = mixer ? mixer->Taken() : std::vector<SourceAmount>(),
          .files = inputs.files.size(),
          .files_left_out = inputs.files_left_out,
          .skipped = input.skipped,
          .bytes_spilled = bytes_spilled,
          .header_notes = inputs.notes};
}

LocalShuffleResult PreviewLocally(const LocalShuffleOptions& options) {
  const std::string job_key = MakeJobKey(options.seed, options.epoch);
  const auto [inputs, request] = ListWithinMemory(options, /*as_sources=*/true);
  Mixer mixer(options.mix, SourceNames(options), inputs, options.seed, options.epoch);
  const Budget budget = MakeBudget(request, MeasurePlainInput(inputs));
  const std::string folder = options.scratch.empty() ? TemporaryFolder() : options.scratch;
  const std::unique_ptr<Disk> scratch = OpenRealDisk(folder);
  CountSources({inputs, job_key, budget, folder, *scratch, options.progress, &mixer}, /*all=*/true);

  LocalShuffleResult result{.sources = mixer.Expected(), .header_notes = inputs.notes};
  Digest likely;
  for (const SourceAmount& source : result.sources) {
    likely.Merge({.records = source.amount.records(), .bytes = source.amount.bytes()});
  }
  result.plan = PlanOutput(options, inputs.format, likely);
  *result.plan.mutable_mix() = mixer.mix();
  return result;
}

}  // namespace eshuf
