#include "local/shuffle.h"

#include <malloc.h>

#include <algorithm>
#include <filesystem>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "local/first_pass.h"
#include "local/second_pass.h"
#include "records/files/in_parallel.h"
#include "records/files/storage.h"
#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/format/text/csv_header.h"
#include "records/input/input.h"
#include "records/input/parquet_library.h"
#include "records/order/job_key.h"
#include "records/order/shards.h"
#include "records/output/output_draft.h"
#include "records/s3/location.h"
#include "runtime/base/error.h"
#include "runtime/io/machine_limits.h"
#include "runtime/io/real_host.h"
#include "shuffle/memory_limits.h"

namespace eshuf {
namespace {

// These are measured, with some slack.
constexpr uint64_t kParsedBytesPerFooterByte = 14;
constexpr uint64_t kBytesPerChunk = 3000;

// The other half is for the page cache and for other programs.
uint64_t DefaultMemoryBytes() { return std::max(MemoryAllowed() / 2, kWorkerMemoryMin); }

std::string ScratchFolder(const LocalShuffleOptions& options, const OutputDraft& draft) {
  if (!options.scratch.empty()) return options.scratch;
  return IsS3Url(options.output) ? TemporaryFolder() : draft.folder();
}

// Writing each epoch into the input's folder would shuffle all earlier epochs in with the data.
void RefuseEarlierOutput(const Inputs& inputs, const std::string& output) {
  const auto as_folder = [](const std::string& path) {
    return JoinPath(
        IsS3Url(path) ? path
                      : std::filesystem::weakly_canonical(std::filesystem::absolute(path)).string(),
        "");
  };
  for (const auto& [input, earlier] : inputs.output_below) {
    if (!as_folder(output).starts_with(as_folder(input))) continue;
    throw Error(ErrorKind::kInvalid,
                "{} is an earlier output, and would be read as part of the input {}. Keep outputs "
                "outside the input, or name the inputs one by one",
                earlier, input);
  }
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

// The most memory that a parsed footer takes. A Parquet file ends with the length of its footer,
// and four letters. That gives a bound, which is far too high if long texts are among the
// statistics. So above `negligible_bytes` the column chunks are counted.
uint64_t LargestFooter(std::span<const pb::InputFile> files, uint64_t negligible_bytes) {
  std::vector<uint32_t> lengths(files.size());
  InParallel(files.size(), RequestsAtOnce(files.front().path()), [&](size_t index) {
    const std::string end = ReadRange(files[index], files[index].size() - 8, 8);
    if (end.ends_with(kParquetMagic)) lengths[index] = LoadAs<uint32_t>(end.data());
  });
  uint64_t most = 0;
  for (size_t index = 0; index < files.size(); ++index) {
    const uint64_t length = lengths[index];
    uint64_t bytes = length * kParsedBytesPerFooterByte;
    if (bytes > std::max(most, negligible_bytes)) {
      bytes = std::min(bytes, (2 * length) + (CountColumnChunks(files[index]) * kBytesPerChunk));
    }
    most = std::max(most, bytes);
  }
  return most;
}

Budget MakeBudget(const LocalShuffleOptions& options, const Inputs& inputs,
                  const std::optional<Budget::PlainInput>& plain) {
  uint64_t path_bytes = 0;
  for (const pb::InputFile& file : inputs.files) path_bytes += file.path().size();
  const uint64_t memory_bytes = options.memory_bytes.value_or(DefaultMemoryBytes());
  return Budget({.memory_bytes = memory_bytes,
                 .threads = options.threads.value_or(CoresAllowed()),
                 .files = inputs.files.size(),
                 .path_bytes = path_bytes,
                 .shards = options.shards.value_or(0),
                 .footer_bytes =
                     IsParquet(inputs.format) ? LargestFooter(inputs.files, memory_bytes / 64) : 0,
                 .plain = plain,
                 .compressor_bytes = ShardWriter::CompressorBytes(inputs.format, options.zstd),
                 .with_arrow = IsParquet(inputs.format)});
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
  FitShardNames(*plan.mutable_format(), plan.shards());
  plan.set_zstd(options.zstd);
  return plan;
}

}  // namespace

LocalShuffleResult ShuffleLocally(const LocalShuffleOptions& options) {
  // Otherwise each thread's heap would keep the largest window that it has decoded with.
  mallopt(M_MMAP_THRESHOLD, 512 * kKiB);
  const std::string job_key = MakeJobKey(options.seed, options.epoch);
  const Inputs inputs =
      (options.mix.empty() ? ListInputs : ListSources)(options.inputs, options.format);
  RefuseNamesakesApart(options, inputs);
  options.on_listed();
  RefuseEarlierOutput(inputs, options.output);
  const std::optional<Budget::PlainInput> plain = MeasurePlainInput(inputs);
  std::unique_ptr<Mixer> mixer;
  if (!options.mix.empty()) {
    mixer =
        std::make_unique<Mixer>(options.mix, options.inputs, inputs, options.seed, options.epoch);
  }
  Budget budget = MakeBudget(options, inputs, plain);
  OutputDraft draft(options.output);
  const std::string scratch_folder = ScratchFolder(options, draft);
  const std::unique_ptr<Disk> scratch = OpenRealDisk(scratch_folder);

  const FirstPass pass{inputs,   job_key,          budget,     scratch_folder,
                       *scratch, options.progress, mixer.get()};
  if (mixer && plain) {
    CountSources(pass);
    Budget::PlainInput repeated = *plain;
    repeated.bytes = std::max(plain->bytes, mixer->ExpectedBytes());
    budget = MakeBudget(options, inputs, repeated);
  }
  const Partitioned input = plain ? PartitionWhileReading(pass, *plain) : LoadThenPartition(pass);

  ShardFolder folder{.path = draft.folder(),
                     .plan = PlanOutput(options, inputs.format, input.digest)};
  if (mixer) {
    if (IsWorthKeeping(mixer->mix())) *folder.plan.mutable_mix() = mixer->mix();
    input.runs->NoteRenamed(*mixer->Rules());
  }
  folder.written.resize(folder.plan.shards());
  const Digest output = WriteShards(*input.runs, folder, options.progress);
  if (input.mapped) {
    input.mapped->CheckUnchanged();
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
          .header_notes = HeaderNotes(inputs.format, inputs.files)};
}

LocalShuffleResult PreviewLocally(const LocalShuffleOptions& options) {
  const std::string job_key = MakeJobKey(options.seed, options.epoch);
  const Inputs inputs = ListSources(options.inputs, options.format);
  RefuseNamesakesApart(options, inputs);
  options.on_listed();
  Mixer mixer(options.mix, options.inputs, inputs, options.seed, options.epoch);
  const Budget budget = MakeBudget(options, inputs, MeasurePlainInput(inputs));
  const std::string folder = options.scratch.empty() ? TemporaryFolder() : options.scratch;
  const std::unique_ptr<Disk> scratch = OpenRealDisk(folder);
  CountSources({inputs, job_key, budget, folder, *scratch, options.progress, &mixer}, /*all=*/true);

  LocalShuffleResult result{.sources = mixer.Expected(),
                            .header_notes = HeaderNotes(inputs.format, inputs.files)};
  Digest likely;
  for (const SourceAmount& source : result.sources) {
    likely.Merge({.records = source.amount.records(), .bytes = source.amount.bytes()});
  }
  result.plan = PlanOutput(options, inputs.format, likely);
  *result.plan.mutable_mix() = mixer.mix();
  return result;
}

}  // namespace eshuf
