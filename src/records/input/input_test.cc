#include "records/input/input.h"

#include <isa-l/crc.h>
#include <zlib.h>
#include <zstd.h>

#include <bit>
#include <random>

#include "records/format/manifest.h"
#include "records/format/parquet_header.h"
#include "records/format/tar.h"
#include "records/input/key_ledger.h"
#include "runtime/base/test_folder.h"

namespace eshuf {
namespace {

using Records = std::vector<std::string>;
using Random = std::mt19937_64;

constexpr ReadLimits kLimits{
    .batch_bytes = 1000, .record_bytes_max = kMiB, .decoder_bytes_max = 8 * kMiB};

std::string Gzip(std::string bytes) {
  z_stream stream{};
  deflateInit2(&stream, 1, Z_DEFLATED, 31, 8, Z_DEFAULT_STRATEGY);
  std::string packed(deflateBound(&stream, bytes.size()), '\0');
  stream.next_in = reinterpret_cast<Bytef*>(bytes.data());
  stream.avail_in = bytes.size();
  stream.next_out = reinterpret_cast<Bytef*>(packed.data());
  stream.avail_out = packed.size();
  deflate(&stream, Z_FINISH);
  packed.resize(stream.total_out);
  deflateEnd(&stream);
  return packed;
}

std::string Zstd(const std::string& bytes) {
  std::string packed(ZSTD_compressBound(bytes.size()), '\0');
  packed.resize(ZSTD_compress(packed.data(), packed.size(), bytes.data(), bytes.size(), 1));
  return packed;
}

// Mostly short, sometimes longer than a step of reading.
std::string Text(Random& random, std::string_view alphabet) {
  const uint64_t kind = random() % 400;
  std::string text(random() % (kind == 0 ? 300'000 : (kind < 40 ? 5000 : 12)), '\0');
  for (char& c : text) c = alphabet[random() % alphabet.size()];
  return text;
}

std::string TarFile(const std::string& name, const std::string& data, char type = '0') {
  std::string member(kTarBlockBytes, '\0');
  member[156] = type;
  RewriteTarHeader(std::span(member).first<kTarBlockBytes>(), name, data.size());
  member += data;
  member.resize(RoundUp(member.size(), kTarBlockBytes));
  return member;
}

std::string WithMaskedCrc(std::string bytes) {
  const uint32_t crc = ~crc32_iscsi_base(reinterpret_cast<unsigned char*>(bytes.data()),
                                         static_cast<int>(bytes.size()), ~0U);
  AppendAs<uint32_t>(bytes, std::rotr(crc, 15) + 0xa282ead8);
  return bytes;
}

// A file is built from its records, so that what it holds is known without parsing it.
struct MadeFile {
  std::string bytes;
  Records records;
  uint64_t skipped = 0;

  void Add(const std::string& record) {
    bytes += record;
    records.push_back(record);
  }
  void Skip(const std::string& junk) {
    bytes += junk;
    ++skipped;
  }
};

void AddTextRecord(MadeFile& file, Random& random, const std::string& format) {
  if (format == "lines") return file.Add(Text(random, {"ab \r\0\"", 6}) + "\n");
  if (format == "tsv:noheader") return file.Add("1\t\"a" + Text(random, "a ") + "\t\"\"\n");
  if (random() % 8 == 0) return file.Skip(Text(random, " \t\r") + "\n");
  if (format == "jsonl")
    return file.Add(Text(random, " ") + "{\"" + Text(random, "a ") + "\\\"\\\\\":1}\n");
  if (format == "csv:backslash,noheader") {
    return file.Add("\\,\"" + Text(random, "a\n,") + "\\\"\n\\\\\"\n");
  }
  if (random() % 20 == 0) return file.Skip("x;\"y\nz\"\r\n");
  file.Add("5,\" disk;\"" + Text(random, "a\n,;") + "\"\"\n\"\r\n");
}

MadeFile MakeText(Random& random, const std::string& format, size_t count) {
  MadeFile file{.bytes = random() % 2 == 0 ? "\xef\xbb\xbf" : ""};
  if (format == "csv:skip-headers") file.bytes += "x;\"y\nz\"\n";
  for (size_t i = 0; i < count; ++i) AddTextRecord(file, random, format);
  if (file.bytes.size() > 20 && !file.bytes.ends_with("\n\n") && random() % 2 == 0)
    file.bytes.pop_back();
  return file;
}

MadeFile MakeTar(Random& random, size_t count) {
  MadeFile file;
  for (size_t i = 0; i < count; ++i) {
    const std::string key = fmt::format("v1.2/{}", random());
    std::string sample;
    for (const char* suffix : {".jpg", ".a.txt"}) {
      if (random() % 6 == 0) file.Skip(TarFile("README", Text(random, "ab")));
      const std::string data = Text(random, {"a\0", 2});
      const std::string member = random() % 4 == 0
                                     ? TarFile("@", key + suffix, 'L') + TarFile("cut", data)
                                     : TarFile(key + suffix, data);
      file.bytes += member;
      sample += member;
    }
    file.records.push_back(sample);
  }
  file.bytes.append(2 * kTarBlockBytes, '\0');
  return file;
}

MadeFile MakeFile(Random& random, const std::string& format, size_t count) {
  if (format == "webdataset") return MakeTar(random, count);
  if (format == "lines" || format == "jsonl" || format.substr(1, 2) == "sv")
    return MakeText(random, format, count);
  MadeFile file;
  if (format == "npy") {
    pb::Format array;
    array.set_name("npy");
    array.set_header("{'descr': '|u1', 'fortran_order': False, 'shape': (0, 13), }");
    file.bytes = ShardHeader(array, count);
  }
  for (size_t i = 0; i < count; ++i) {
    if (format != "tfrecord") {
      file.Add(fmt::format("{:013}", random() % 1'000'000));
      continue;
    }
    const std::string data = Text(random, "ab");
    std::string length;
    AppendAs<uint64_t>(length, data.size());
    file.Add(WithMaskedCrc(length) + WithMaskedCrc(data));
  }
  return file;
}

// In several members or frames, cut anywhere.
std::string Compressed(Random& random, std::string bytes) {
  const bool gzip = random() % 2 == 0;
  std::string packed;
  do {
    const std::string piece = bytes.substr(0, random() % (2 * bytes.size() + 1));
    packed += gzip ? Gzip(piece) : Zstd(piece);
    bytes.erase(0, piece.size());
  } while (!bytes.empty());
  return packed;
}

void ExpectRereadGives(const pb::Format& format, const RecordBatch& batch) {
  pb::InputUnit extents;
  for (const RecordBatch::Origin& origin : batch.origins) {
    if (!CanReread(origin.extent.file())) return;
    *extents.add_extents() = origin.extent;
  }
  std::vector<char> bytes(batch.bytes.size());
  std::vector<uint32_t> sizes(batch.sizes.size());
  Reread(format, extents, bytes, sizes);
  EXPECT_TRUE(View(bytes) == batch.bytes);
  EXPECT_TRUE(std::ranges::equal(sizes, batch.sizes));
}

void Append(const RecordBatch& batch, const ReadLimits& limits, Records& records) {
  EXPECT_LT(batch.bytes.size() - batch.sizes.back(), limits.batch_bytes);
  EXPECT_LE(batch.sizes.size(), std::max<size_t>(limits.batch_bytes / 16, 1));
  uint64_t with_origin = 0;
  for (const RecordBatch::Origin& origin : batch.origins) with_origin += origin.records;
  EXPECT_EQ(with_origin, batch.sizes.size());
  std::string_view bytes = batch.bytes;
  for (const uint32_t size : batch.sizes) {
    records.emplace_back(bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
  EXPECT_TRUE(bytes.empty());
}

// `bytes` is left empty.
MadeFile ReadAll(const std::string& path, const std::string& format = "",
                 uint64_t unit_bytes = kGiB, const ReadLimits& limits = kLimits) {
  const Inputs inputs = ListInputs({&path, 1}, format);
  CheckFormat(inputs.format);
  std::vector<char> buffer(limits.BufferBytes());
  KeyLedger ledger(testing::TempDir(), kMiB);
  MadeFile found;
  uint64_t file_bytes = 0;
  for (const pb::InputUnit& unit : PlanUnits(inputs, unit_bytes)) {
    const auto reader = UnitReader::Open(inputs.format, unit, limits, buffer);
    while (const std::optional<RecordBatch> batch = reader->Next()) {
      Append(*batch, limits, found.records);
      ExpectRereadGives(inputs.format, *batch);
      ledger.Add(KeysOf(inputs.format, *batch));
    }
    found.skipped += reader->skipped().total();
    file_bytes += reader->file_bytes_read();
  }
  ledger.CheckDistinct();
  for (const pb::InputFile& file : inputs.files) file_bytes -= file.size();
  EXPECT_EQ(file_bytes, 0);
  return found;
}

class EveryFormat : public testing::TestWithParam<std::string> {};
INSTANTIATE_TEST_SUITE_P(Input, EveryFormat,
                         testing::Values("lines", "jsonl", "csv:skip-headers",
                                         "csv:backslash,noheader", "tsv:noheader", "fixed:13",
                                         "npy", "tfrecord", "webdataset"));

TEST_P(EveryFormat, RecordsDoNotDependOnUnitsBatchesOrCompression) {
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    TestFolder folder;
    MadeFile all;
    for (const char* name : {"a", "b", "c/d"}) {
      const MadeFile file = MakeFile(random, GetParam(), random() % (seed % 3 == 0 ? 4 : 150));
      folder.Write(name, random() % 3 == 0 ? Compressed(random, file.bytes) : file.bytes);
      all.bytes += file.bytes;
      all.records.insert(all.records.end(), file.records.begin(), file.records.end());
      all.skipped += file.skipped;
    }
    ReadLimits limits = kLimits;
    limits.batch_bytes = uint64_t{1} << (random() % 21);
    const MadeFile found =
        ReadAll(folder.Path(), GetParam(), all.bytes.size() >> (random() % 9), limits);
    ASSERT_TRUE(found.records == all.records);
    ASSERT_EQ(found.skipped, all.skipped);
  }
}

TEST_P(EveryFormat, DamageIsRefusedOrReadButNeverCrashes) {
  Random random(1);
  TestFolder folder;
  int refused = 0;
  for (int round = 0; round < 400; ++round) {
    std::string bytes = MakeFile(random, GetParam(), 3).bytes;
    if (round % 4 == 0) bytes = Compressed(random, bytes);
    if (round % 3 == 0) bytes.resize(1 + (random() % bytes.size()));
    bytes[random() % std::min<size_t>(bytes.size(), 600)] = static_cast<char>(random());
    try {
      ReadAll(folder.Write("data", bytes), GetParam(), 1 + (bytes.size() / 3));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("data, byte "));
      ++refused;
    }
  }
  EXPECT_GT(refused, 0);
}

TEST(Input, AJsonLineThatLacksAQuoteIsFoundAfterAnyEscapes) {
  Random random(2);
  TestFolder folder;
  const auto line = [&](std::string_view end) {
    constexpr std::array kPieces = {"a", R"(\")", R"(\\)", R"(\n)"};
    std::string text = R"({"a":")";
    for (uint64_t i = random() % 80; i > 0; --i) text += kPieces.at(random() % kPieces.size());
    return text.append(end);
  };
  for (int round = 0; round < 300; ++round) {
    std::string good;
    for (uint64_t i = 1 + (random() % 99); i > 0; --i) good += line("\"}\n");
    EXPECT_FALSE(ReadAll(folder.Write("a.jsonl", good)).records.empty());
    const std::string path = folder.Write("a.jsonl", fmt::format("{0}{1}{0}", good, line("}\n")));
    EXPECT_THAT([&] { ReadAll(path, "", 1 + (random() % 9000)); },
                FailsWith(fmt::format("byte {}: this line ends inside", good.size())));
  }
}

TEST(Input, ATableLeftInPlaceByAnOlderVersionIsCutAsItWas) {
  TestFolder folder;
  const std::string path = folder.Write("a", "x\ty\n1\t2\n\t\n3\t4\n");
  const Inputs inputs = ListInputs({&path, 1}, "tsv");
  pb::InputUnit extents = PlanUnits(inputs, kGiB).front();
  extents.mutable_extents(0)->set_begin(4);
  std::string bytes(8, '\0');
  std::vector<uint32_t> sizes(2);
  Reread(inputs.format, extents, bytes, sizes);
  EXPECT_EQ(bytes, "1\t2\n3\t4\n");
}

TEST(Input, RowsThatEqualTheHeaderAreCutAsAnOlderVersionDid) {
  TestFolder folder;
  for (const auto& [header, records] :
       {std::pair("x,y\n", "1,2\n3,4\n"), {"0,1\n", "1,2\n0,1\n3,4\n"}}) {
    const std::string path = folder.Write("a", fmt::format("{0}1,2\n{0}3,4\n", header));
    const Inputs inputs = ListInputs({&path, 1}, "csv");
    pb::InputUnit extents = PlanUnits(inputs, kGiB).front();
    extents.mutable_extents(0)->set_begin(4);
    std::string bytes(std::string_view(records).size(), '\0');
    std::vector<uint32_t> sizes(bytes.size() / 4);
    Reread(inputs.format, extents, bytes, sizes);
    EXPECT_EQ(bytes, records);
  }
}

TEST(Input, WhetherQuotesArePlainDoesNotDependOnUnits) {
  TestFolder folder;
  std::string rows;
  while (rows.size() < 100'000) rows += "1\t2\n";
  const std::string quoted = fmt::format("{0}3\t\"a\nb\tc\"\n{0}", rows);
  const std::string plain = "4\t\"No,\" he said.\n";
  for (const uint64_t unit_bytes : {uint64_t{999}, uint64_t{100'005}, kGiB}) {
    EXPECT_THAT([&] { ReadAll(folder.Write("a.tsv", quoted), "", unit_bytes); },
                FailsWith("byte 100000: a quoted field seems to hold a line break"));
    for (const std::string& text : {plain + quoted, quoted + plain}) {
      EXPECT_EQ(ReadAll(folder.Write("a.tsv", text), "", unit_bytes).records.size(), 50'003);
    }
  }
}

TEST(Input, EveryCutOfACompressedFileIsRefused) {
  TestFolder folder;
  for (const std::string& packed : {Gzip("one\ntwo\n"), Zstd("one\ntwo\n")}) {
    for (size_t size = 0; size < packed.size(); ++size) {
      const std::string path = folder.Write("a.txt.gz", packed.substr(0, size));
      EXPECT_THAT([&] { ReadAll(path); }, FailsWith("cut short")) << size;
    }
  }
}

TEST(Input, GzipMembersMayBeginAnywhereInABufferAndHaveNames) {
  TestFolder folder;
  std::string named = Gzip("x\n");
  named[3] = '\x08';
  named.insert(10, std::string(40, 'n') + '\0');
  std::string packed;
  for (int i = 0; i < 20'000; ++i) packed += named + (i % 7 == 0 ? Gzip("") : "");
  const std::string padded = packed + std::string(10'240 - (packed.size() % 10'240), '\0');
  EXPECT_EQ(ReadAll(folder.Write("a.gz", padded)).records, Records(20'000, "x\n"));
  EXPECT_THAT([&] { ReadAll(folder.Write("a.gz", packed + std::string(99, '\0'))); },
              FailsWith("stretch of zeros"));
  EXPECT_THAT([&] { ReadAll(folder.Write("a.gz", packed + "more\n")); }, FailsWith("other data"));
}

TEST(Input, AWindowPastTheDecodersMemoryIsToldFromDamage) {
  TestFolder folder;
  const std::string path = folder.Write("a.zst", Zstd(std::string(100'000, '\n')));
  ReadLimits limits = kLimits;
  limits.decoder_bytes_max = 99'999;
  EXPECT_THROW(ReadAll(path, "", kGiB, limits), WindowTooLarge);
  ++limits.decoder_bytes_max;
  EXPECT_EQ(ReadAll(path, "", kGiB, limits).records.size(), 100'000);
}

TEST(Input, ARecordMayHaveExactlyTheLimit) {
  TestFolder folder;
  const std::string largest = std::string(kMiB - 1, 'x') + "\n";
  for (const uint64_t unit_bytes : {100 * kKiB, kGiB}) {
    EXPECT_EQ(ReadAll(folder.Write("a", fmt::format("1\n{0}{0}", largest)), "", unit_bytes)
                  .records.size(),
              3);
    for (const std::string& extra : {std::string("x"), std::string(3 * kMiB, 'x')}) {
      const std::string path = folder.Write("a", std::string("1\n").append(extra).append(largest));
      EXPECT_THAT([&] { ReadAll(path, "", unit_bytes); },
                  FailsWith("a, byte 2: a record is larger"));
    }
  }
}

TEST(Input, ATfrecordWhoseLengthLooksLikeGzipIsPlain) {
  TestFolder folder;
  std::string length;
  AppendAs<uint64_t>(length, 0x088b1f);
  const std::string record = WithMaskedCrc(length) + WithMaskedCrc(std::string(0x088b1f, 'x'));
  EXPECT_TRUE(ReadAll(folder.Write("a.tfrecord", record)).records == Records{record});
}

TEST(Input, NewKeysDifferAndDoNotDependOnBatches) {
  Random random(3);
  TestFolder folder;
  const MadeFile file = MakeTar(random, 200);
  folder.Write("one/a.tar", file.bytes);
  folder.Write("two/a.tar", file.bytes);
  EXPECT_THAT([&] { ReadAll(folder.Path()); }, FailsWith("one/a.tar and again in"));
  const Records renamed = ReadAll(folder.Path(), "webdataset:rekey").records;
  EXPECT_EQ(renamed.size(), 400);
  const ReadLimits single{.batch_bytes = 1, .record_bytes_max = kMiB};
  EXPECT_TRUE(ReadAll(folder.Path(), "webdataset:rekey", 1, single).records == renamed);
}

TEST(Input, AFileThatChangesWhileReadIsRefused) {
  TestFolder folder;
  const std::string path = folder.Write("a.txt", std::string(100'000, '\n'));
  const Inputs inputs = ListInputs({&path, 1}, "");
  std::vector<char> buffer(kLimits.BufferBytes());
  const auto reader = UnitReader::Open(inputs.format, PlanUnits(inputs, kGiB)[0], kLimits, buffer);
  ASSERT_TRUE(reader->Next());
  std::filesystem::last_write_time(
      path, std::filesystem::last_write_time(path) + std::chrono::seconds(1));
  EXPECT_THAT([&] { reader->Next(); }, FailsWith("a.txt: the file has changed"));
}

Records Listed(const TestFolder& folder, const std::string& pattern) {
  const std::string path = folder.Path(pattern);
  Records names;
  for (const auto& file : ListInputs({&path, 1}, "").files) {
    names.push_back(file.path().substr(folder.Path().size()));
  }
  return names;
}

TEST(Input, FoldersAndGlobsExpandInBytewiseOrderOfPaths) {
  TestFolder folder;
  for (const char* name : {"a/z", "a.b", "a-b", "B", "\xc3\xa9", "a/_x", ".git/y", "[1]"}) {
    folder.Write(name, "");
  }
  folder.Write("a/_manifest.json", ManifestJson({}));
  std::filesystem::create_directory_symlink("a", folder.Path("link"));
  const Records all = {"B", "[1]", "a-b", "a.b", "a/z", "link/z", "\xc3\xa9"};
  EXPECT_EQ(Listed(folder, ""), all);
  EXPECT_EQ(Listed(folder, "*"), all);
  EXPECT_EQ(Listed(folder, "**/*"), all);
  EXPECT_EQ(Listed(folder, "**/z"), (Records{"a/z", "link/z"}));
  EXPECT_EQ(Listed(folder, "a/_*"), Records{"a/_x"});
  EXPECT_EQ(Listed(folder, "[1]"), Records{"[1]"});
  const std::string root = folder.Path();
  EXPECT_EQ(ListInputs({&root, 1}, "").files_left_out, 5);
  EXPECT_THAT([&] { Listed(folder, "*.txt"); }, FailsWith("no file matches"));

  std::filesystem::remove(folder.Path("link"));  // Either name of the loop might be met first.
  std::filesystem::create_directory_symlink("..", folder.Path("a/up"));
  EXPECT_THAT([&] { Listed(folder, ""); }, FailsWith("a/up: a loop"));
  EXPECT_THAT([&] { Listed(folder, "**/z"); }, FailsWith("a/up: a loop"));
}

TEST(Input, FormatsFromOutsideAreChecked) {
  pb::Format format;
  format.set_name("lines");
  format.set_extension("../txt");
  EXPECT_THROW(CheckFormat(format), Error);
  format.set_extension("tsv");
  CheckFormat(format);
  pb::Format other = format;
  other.set_extension("txt");
  EXPECT_EQ(JoinFormats(format, other).extension(), "txt");
  format.set_header("x\n");
  EXPECT_THROW(CheckFormat(format), Error);
  other.set_name("jsonl");
  EXPECT_THAT([&] { JoinFormats(format, other); }, FailsWith("lines and jsonl"));
}

TEST(Input, AParquetHeaderOf030IsTheSameAsOneThatMarksPandasIntegers) {
  pb::ParquetSchema schema;
  schema.add_files("a file without rows");
  pb::ParquetField& column = *schema.mutable_row()->add_children();
  const auto format = [&] {
    pb::Format made;
    made.set_name("parquet");
    made.set_header(ParquetHeaderOf(schema));
    return made;
  };
  const pb::Format old = format();
  column.set_masked(true);
  EXPECT_TRUE(AreSameFormat(old, format()));
  column.set_required(true);
  EXPECT_FALSE(AreSameFormat(old, format()));
}

}  // namespace
}  // namespace eshuf
