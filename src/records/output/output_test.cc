#include <zlib.h>

#include <csignal>

#include "records/files/posix_files.h"
#include "records/files/storage.h"
#include "records/format/format_names.h"
#include "records/order/shards.h"
#include "records/output/output_draft.h"
#include "records/output/output_reader.h"
#include "records/output/shard_index.h"
#include "records/output/shard_writer.h"
#include "records/output/shared_output.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

namespace fs = std::filesystem;
using Names = std::vector<std::string>;

// Some lines, as an epoch to be written.
class Lines {
 public:
  Lines(uint64_t count, uint64_t shards, bool zstd = false) {
    // The first would be refused at the start of an input.
    for (uint64_t i = 0; i < count; ++i) {
      const std::string line = fmt::format("PAR1{:x<{}}\n", i * i, i % 97);
      offsets_.push_back(offsets_.back() + line.size());
      sizes_.push_back(line.size());
      bytes_ += line;
    }
    *plan_.mutable_format() = ParseFormatName("lines");
    plan_.set_seed("a \"seed\"");
    plan_.set_records(count);
    plan_.set_record_bytes(bytes_.size());
    plan_.set_shards(shards);
    plan_.set_zstd(zstd);
  }

  void NameAsIfThereWere(uint64_t shards) { FitShardNames(*plan_.mutable_format(), shards); }

  [[nodiscard]] const pb::OutputPlan& plan() const { return plan_; }
  [[nodiscard]] const std::string& bytes() const { return bytes_; }

  [[nodiscard]] pb::WrittenShard Write(const std::string& folder, uint64_t shard,
                                       size_t piece_bytes = kGiB, unsigned threads = 1) const {
    ShardWriter writer(folder, plan_, shard, threads);
    writer.Append("", std::span(sizes_).subspan(Start(shard), Start(shard + 1) - Start(shard)));
    const std::string_view bytes = BytesOfShard(shard);
    for (size_t at = 0; at < bytes.size(); at += piece_bytes) {
      writer.Append(bytes.substr(at, piece_bytes), {});
    }
    return writer.Finish();
  }

  [[nodiscard]] SharedOutput Shared(const std::string& folder) const {
    return {folder, plan_, ParseManifest(PlainManifest())};
  }

  // Returns the shards that are still to be written.
  std::vector<uint64_t> BeginShared(const std::string& folder) const {  // NOLINT(*-use-nodiscard)
    std::vector<uint64_t> missing;
    for (uint64_t shard = 0; const uint64_t stamp : Shared(folder).Look()) {
      if (stamp == 0) missing.push_back(shard);
      ++shard;
    }
    return missing;
  }

  void FinishShared(const std::string& folder) const { Shared(folder).Finish(); }

  // `padding` stands for a compressor of another version.
  void WriteShared(const std::string& folder, uint64_t shard, std::string_view padding = "") const {
    ShardWriter writer(folder, plan_, shard);
    writer.Append(BytesOfShard(shard),
                  std::span(sizes_).subspan(Start(shard), Start(shard + 1) - Start(shard)));
    pb::WrittenShard written = writer.End();
    writer.file().Append(padding);
    written.set_stored_bytes(written.stored_bytes() + padding.size());
    if (!padding.empty()) {
      written.mutable_index()->resize(written.index().size() - sizeof(uint64_t));
      AppendAs(*written.mutable_index(), written.stored_bytes());
    }
    Shared(folder).claim().CommitShard(written, writer.file());
  }

  void Commit(OutputDraft& draft, size_t piece_bytes = kGiB, unsigned threads = 1) const {
    std::vector<pb::WrittenShard> written(plan_.shards());
    for (uint64_t shard = 0; shard < written.size(); ++shard) {
      written[shard] = Write(draft.folder(), shard, piece_bytes, threads);
    }
    draft.Commit(plan_, written);
  }

  void WriteFolder(const std::string& path, size_t piece_bytes = kGiB, unsigned threads = 1) const {
    OutputDraft draft(path);
    Commit(draft, piece_bytes, threads);
  }

  [[nodiscard]] std::string PlainManifest() const {
    Manifest manifest{.seed = plan_.seed(), .format = "lines", .records = plan_.records()};
    for (uint64_t shard = 0; shard < plan_.shards(); ++shard) {
      const std::string_view bytes = BytesOfShard(shard);
      const auto crc = crc32(0, reinterpret_cast<const Bytef*>(bytes.data()), bytes.size());
      manifest.shards.push_back({ShardName(plan_.format(), shard), Start(shard + 1) - Start(shard),
                                 bytes.size(), static_cast<uint32_t>(crc)});
    }
    return ManifestJson(manifest);
  }

 private:
  [[nodiscard]] uint64_t Start(uint64_t shard) const {
    return ShardStart(plan_.records(), shard, plan_.shards());
  }
  [[nodiscard]] std::string_view BytesOfShard(uint64_t shard) const {
    const uint64_t begin = offsets_[Start(shard)];
    return std::string_view(bytes_).substr(begin, offsets_[Start(shard + 1)] - begin);
  }

  pb::OutputPlan plan_;
  std::string bytes_;
  std::vector<uint32_t> sizes_;
  std::vector<uint64_t> offsets_ = {0};
};

void ExpectSameFolders(const std::string& one, const std::string& other) {
  ASSERT_EQ(posix::Names(one), posix::Names(other));
  for (const std::string& name : posix::Names(one)) {
    EXPECT_TRUE(ReadFile(JoinPath(one, name)) == ReadFile(JoinPath(other, name))) << name;
  }
}

TEST(Output, BytesDoNotDependOnPiecesOrThreads) {
  for (const bool zstd : {false, true}) {
    for (const uint64_t count : {0, 1, 200'000}) {
      const TestFolder folder;
      const Lines lines(count, 3, zstd);
      lines.WriteFolder(folder.Path("one"));
      lines.WriteFolder(folder.Path("other"), 7919, 3);
      ExpectSameFolders(folder.Path("one"), folder.Path("other"));
      EXPECT_EQ(VerifyFolder(folder.Path("one")).records, count);
      std::string read;
      ReadFolderRecords(folder.Path("one"), [&](const RecordBatch& batch) { read += batch.bytes; });
      EXPECT_TRUE(read == lines.bytes());
      if (!zstd) EXPECT_EQ(ReadFile(folder.Path("one/_manifest.json")), lines.PlainManifest());
    }
  }
}

TEST(Output, NamesOfSixDigitsVerify) {
  const TestFolder folder;
  Lines lines(5, 2);
  lines.NameAsIfThereWere(100'001);
  lines.WriteFolder(folder.Path());
  EXPECT_EQ(VerifyFolder(folder.Path()).shards.back().name, "shard-000001.txt");
}

TEST(Output, VerifyNamesAnyDamagedFile) {
  for (const bool zstd : {false, true}) {
    TestFolder folder;
    Lines(6, 2, zstd).WriteFolder(folder.Path());
    const auto verify = [&] { VerifyFolder(folder.Path()); };
    for (const std::string name : {"_index", zstd ? "shard-00001.txt.zst" : "shard-00001.txt"}) {
      const std::string good = ReadFile(folder.Path(name)).value();
      for (size_t at = 0; at < good.size(); ++at) {
        std::string bad = good;
        bad[at] = static_cast<char>(~bad[at]);
        for (const std::string& bytes : {bad, good.substr(0, at), good + "\n"}) {
          folder.Write(name, bytes);
          EXPECT_THAT(verify, FailsWith(name)) << at;
        }
      }
      fs::remove(folder.Path(name));
      EXPECT_THAT(verify, FailsWith(name + ": it is missing"));
      folder.Write(name, good);
    }
    verify();
    folder.Write("shard-00002.txt", "");
    EXPECT_THAT(verify, FailsWith("does not list it"));
  }
}

TEST(Output, AManifestOfALaterVersionOrWithAPathIsRefused) {
  const std::string good = Lines(1, 1).PlainManifest();
  EXPECT_EQ(ManifestJson(ParseManifest(good)), good);
  const auto parse_with = [&](std::string_view from, std::string_view to) {
    return [json = std::string(good).replace(good.find(from), from.size(), to)] {
      ParseManifest(json);
    };
  };
  EXPECT_THAT(parse_with(": 1", ": 2"), FailsWith("newer eshuf"));
  EXPECT_THAT(parse_with("shard-", "shard-/../"), FailsWith("no shard's name"));
  EXPECT_THAT(parse_with(": 0", ": -1"), FailsWith("not a count"));
}

TEST(OutputDraft, LeavesNothingUnlessCommitted) {
  const TestFolder folder;
  for (const char* name : {"", "new", "new/deeper/"}) {
    {
      const OutputDraft draft(folder.Path(name));
      EXPECT_GT(Lines(5, 1).Write(draft.folder(), 0).bytes(), 0);
    }
    EXPECT_EQ(posix::Names(folder.Path()), Names{});
  }
}

TEST(OutputDraft, NeverOverwrites) {
  TestFolder folder;
  OutputDraft draft(folder.Path("out"));
  folder.Write("out/mine", "x");
  EXPECT_THAT([&] { Lines(5, 1).Commit(draft); }, FailsWith("not empty"));
  EXPECT_EQ(posix::Names(folder.Path("out")), Names{"mine"});
}

TEST(OutputDraft, IsRemovedByASignalOrAfterAKillByTheNextDraft) {
  const TestFolder folder;
  const auto die_of = [&](int number, const std::string& path) {
    const OutputDraft draft(path);
    if (Lines(5, 9).Write(draft.folder(), 8).bytes() > 0) std::raise(number);
    while (true) pause();
  };
  for (const std::string& path : {folder.Path("out"), folder.Path()}) {
    EXPECT_EXIT(die_of(SIGTERM, path), testing::KilledBySignal(SIGTERM), "");
    EXPECT_EQ(posix::Names(folder.Path()), Names{});
    EXPECT_EXIT(die_of(SIGKILL, path), testing::KilledBySignal(SIGKILL), "");
    EXPECT_EQ(posix::Names(folder.Path()).size(), 1);
    Lines(5, 1).WriteFolder(path);
    EXPECT_EQ(posix::Names(path),
              (Names{".give-duckdb-the-shards-not-the-folder.json", ".huggingface.yaml", "_index",
                     "_manifest.json", "shard-00000.txt"}));
    fs::remove_all(folder.Path("out"));
  }
}

TEST(OutputDraft, TakesBackFilesThatAKilledCommitHadMovedUp) {
  const TestFolder folder;
  Lines(5, 3).WriteFolder(folder.Path(".eshuf-draft"));
  for (const std::string name : {"_index", "shard-00000.txt", "shard-00001.txt"}) {
    fs::rename(folder.Path(".eshuf-draft/" + name), folder.Path(name));
  }
  Lines(5, 1).WriteFolder(folder.Path());
  EXPECT_EQ(VerifyFolder(folder.Path()).shards.size(), 1);
}

TEST(SharedOutput, ResumesAndEndsAsADraftDoes) {
  TestFolder folder;
  const std::string shared = folder.Path("shared");
  const Lines lines(5000, 3, true);
  const auto begin = [&](const Lines& epoch) { return epoch.BeginShared(shared); };
  EXPECT_THAT(begin(lines), testing::ElementsAre(0, 1, 2));
  for (const uint64_t shard : {1, 2}) lines.WriteShared(shared, shard);
  fs::resize_file(JoinPath(shared, "shard-00002.txt.zst"), 5);
  folder.Write(fmt::format("shared/.killed{}", kUnfinishedSuffix), "x");
  EXPECT_THAT([&] { lines.FinishShared(shared); }, FailsWith("shard 0 has not"));
  EXPECT_THAT([&] { begin(Lines(5000, 3)); }, FailsWith("not empty"));

  EXPECT_THAT(begin(lines), testing::ElementsAre(0, 2));
  for (const uint64_t shard : {0, 2}) lines.WriteShared(shared, shard);
  for (int attempt = 0; attempt < 2; ++attempt) lines.FinishShared(shared);
  EXPECT_THAT(begin(lines), testing::IsEmpty());
  EXPECT_THAT([&] { begin(Lines(4999, 3, true)); }, FailsWith("another manifest"));
  lines.WriteFolder(folder.Path("draft"));
  ExpectSameFolders(shared, folder.Path("draft"));
}

TEST(SharedOutput, ALateAttemptWithOtherBytesChangesNothing) {
  const TestFolder folder;
  const Lines lines(5000, 2, true);
  lines.BeginShared(folder.Path());
  lines.WriteShared(folder.Path(), 0);
  lines.WriteShared(folder.Path(), 0, "other");
  // This attempt dies between its note and its file.
  lines.WriteShared(folder.Path(), 1, "other");
  fs::remove(folder.Path("shard-00001.txt.zst"));
  lines.WriteShared(folder.Path(), 1);
  lines.FinishShared(folder.Path());
  fs::create_directory(folder.Path(std::string(kNotesName)));  // Object stores need no folder.
  EXPECT_THAT([&] { lines.WriteShared(folder.Path(), 1, "later"); }, FailsWith("not there"));
  EXPECT_EQ(VerifyFolder(folder.Path()).shards.size(), 2);
}

TEST(SharedOutput, AnAttemptWhoseFolderWasEmptiedChangesNothing) {
  const Lines wrong(5000, 3);
  const Lines right(4000, 2);
  for (int written = 0; written <= 3; ++written) {
    const TestFolder folder;
    const std::string path = folder.Path("out");
    SharedOutput late = wrong.Shared(path);
    late.Look();
    fs::remove_all(path);
    if (written > 0) right.BeginShared(path);
    for (int shard = 0; shard < std::min(written, 2); ++shard) right.WriteShared(path, shard);
    if (written == 3) right.FinishShared(path);

    const Names before = posix::Names(path);
    EXPECT_THROW(wrong.WriteShared(path, 2), Error);
    EXPECT_THROW(late.Look(), Error);
    EXPECT_THROW(late.Finish(), Error);
    EXPECT_EQ(posix::Names(path), before);
    for (const uint64_t shard : right.BeginShared(path)) right.WriteShared(path, shard);
    right.FinishShared(path);
    EXPECT_EQ(VerifyFolder(path).records, 4000);
  }
}

TEST(SharedOutput, AFullDiskIsRidOfWhatKilledWritersLeft) {
  TestFolder folder;
  SharedOutput output = Lines(50, 2).Shared(folder.Path());
  output.Look();
  folder.Write(fmt::format(".killed{}", kUnfinishedSuffix), "x");
  const Error full(ErrorKind::kExhausted, "no space");
  output.PrepareRetry(full, 0);
  EXPECT_EQ(posix::Names(folder.Path()), Names{std::string(kNotesName)});
  EXPECT_THAT([&] { output.PrepareRetry(full, 1); }, FailsWith("no space"));
}

TEST(SharedOutput, AShardOfAnotherOutputIsNoticed) {
  TestFolder folder;
  const Lines lines(50, 2);
  lines.WriteFolder(folder.Path());
  folder.Write("shard-00002.txt", "late\n");
  EXPECT_THAT([&] { lines.FinishShared(folder.Path()); }, FailsWith("shard-00002.txt"));
}

TEST(SharedOutput, BeginningAgainRepairsAFinishedFolder) {
  for (const bool zstd : {false, true}) {
    TestFolder folder;
    const Lines lines(5000, 4, zstd);
    const auto repair = [&] {
      const auto missing = lines.BeginShared(folder.Path());
      for (const uint64_t shard : missing) lines.WriteShared(folder.Path(), shard);
      lines.FinishShared(folder.Path());
      VerifyFolder(folder.Path());
      return missing;
    };
    EXPECT_EQ(repair().size(), 4);
    EXPECT_THAT(repair(), testing::IsEmpty());
    folder.Write(StoredShardName(lines.plan(), 1), "other bytes");
    fs::remove(folder.Path(StoredShardName(lines.plan(), 3)));
    EXPECT_THAT(repair(), testing::ElementsAre(1, 3));
    fs::remove(folder.Path("_index"));
    EXPECT_EQ(repair().size(), 4);
  }
}

TEST(SharedOutput, AnotherAttemptsTidyingNeverLeavesARepairWithoutAnOwner) {
  const TestFolder folder;
  const Lines lines(5000, 3, true);
  lines.WriteFolder(folder.Path());
  fs::resize_file(folder.Path("shard-00001.txt.zst"), 5);
  EXPECT_THAT(lines.BeginShared(folder.Path()), testing::ElementsAre(1));
  EXPECT_THAT([&] { lines.FinishShared(folder.Path()); }, FailsWith("shard 1 has not"));
  fs::remove_all(folder.Path(std::string(kNotesName)));
  EXPECT_THAT(lines.BeginShared(folder.Path()), testing::ElementsAre(1));

  const std::string_view skippable_frame("\x50\x2a\x4d\x18\0\0\0\0", 8);
  lines.WriteShared(folder.Path(), 1, skippable_frame);
  EXPECT_THAT(lines.BeginShared(folder.Path()), testing::IsEmpty());
  lines.FinishShared(folder.Path());
  EXPECT_EQ(VerifyFolder(folder.Path()).shards.size(), 3);
}

}  // namespace
}  // namespace eshuf
