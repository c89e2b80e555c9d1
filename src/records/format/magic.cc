#include "records/format/magic.h"

#include <algorithm>
#include <array>

#include "records/format/tfrecord.h"

namespace eshuf {
namespace {

using namespace std::string_view_literals;

struct Magic {
  std::string_view bytes;
  std::string_view extension;
  std::string_view advice;
  size_t offset = 0;
};

constexpr std::string_view kUtf32 =
    "this is UTF-32 text. Convert it with `iconv -f UTF-32 -t UTF-8`";
constexpr std::string_view kUtf16 =
    "this is UTF-16 text. Convert it with `iconv -f UTF-16 -t UTF-8`";
constexpr std::string_view kBzip2 = "this is bzip2 data. Pipe it in through `bzip2 -dc`";
constexpr std::string_view kPickle = "this is a Python pickle. Save it as JSON lines first";
constexpr std::string_view kZlib = "this is zlib data. Pipe it in through `pigz -dz`";
constexpr std::string_view kWebPage =
    "this is HTML or XML, as a server sends when a download fails. Download the file again";
constexpr std::string_view kTar = "this is a tar archive. Use --format webdataset, or unpack it";
constexpr std::string_view kGguf =
    "this is a GGUF file, with a header. Save its rows as .npy first";
constexpr std::string_view kHeaded =
    "by its name, it has a header before its rows. Save them as .npy first";
constexpr std::string_view kUnfinished =
    "by its name, this file is unfinished. Finish it, or else rename the file";

// Text can begin with any word, so a magic of letters includes the bytes that its format puts next.
constexpr std::array kMagics = std::to_array<Magic>({
    {"\xff\xfe\0\0"sv, "", kUtf32},
    {"\0\0\xfe\xff"sv, "", kUtf32},
    {"\xff\xfe", "", kUtf16},
    {"\xfe\xff", "", kUtf16},
    {"PAR1\x15", "", "this is Parquet. Read it by itself, with --format parquet"},
    {"ARROW1\0"sv, "arrow", "this is an Arrow file. Convert it to JSON lines first"},
    {"\x80\x04\x95", "pkl", kPickle},
    {"\x80\x05\x95", "pickle", kPickle},
    {"\0\0\0\0{"sv, "safetensors", "this is a safetensors file. Save its rows as .npy first", 4},
    {"version https://git-lfs.github.com/spec/", "",
     "this is a Git LFS pointer, not the data. Fetch that with `git lfs pull`"},
    {"MMIDIDX\0"sv, "", "this is Megatron's index of a .bin file. Name that file instead"},
    {"LITPKDS\1", "",
     "this is a packed file of Lit-GPT, with a header. Save its rows as .npy first"},
    {"x\x9c", "zz", kZlib},
    {"x\xda", "zlib", kZlib},
    {"<!DOCTYPE html", "", kWebPage},
    {"<!DOCTYPE HTML", "", kWebPage},
    {"<!doctype html", "", kWebPage},
    {"<html>", "", kWebPage},
    {"<html ", "", kWebPage},
    {"<HTML>", "", kWebPage},
    {"<?xml ", "", kWebPage},
    {"<Error>", "", kWebPage},
    {"Obj\x01", "avro", "this is an Avro file. Convert it to JSON lines first"},
    {"\x89HDF\r\n", "h5", "this is an HDF5 file. Save its rows as .npy first"},
    {"SQLite format 3\0"sv, "", "this is an SQLite database. Export it as CSV first"},
    {"\x93NUMPY", "", "this is a NumPy array. Use --format npy"},
    {"PK\x03\x04", "zip", "this is a zip archive or a workbook. Unpack it, or save it as CSV"},
    {"\xfd"
     "7zXZ\0"sv,
     "xz", "this is xz data. Pipe it in through `xz -dc`"},
    {"7z\xbc\xaf\x27\x1c", "7z", "this is a 7-Zip archive. Unpack it first"},
    {"1AY&SY", "bz2", kBzip2, 4},
    {"\x17rE8P\x90", "", kBzip2, 4},  // Of no data.
    {"\x04\x22\x4d\x18", "lz4", "this is LZ4 data. Pipe it in through `lz4 -dc`"},
    {"\x1f\x8b\x08", "gz", "this is gzip data that is damaged, or compressed twice"},
    {"\x28\xb5\x2f\xfd", "", "this is zstd data that is compressed twice"},
    {"%PDF-", "", "this is a PDF document, not text"},
    {"\x89PNG\r\n", "", "this is a PNG image. Images are shuffled as WebDataset tars"},
    {"\xff\xd8\xff", "", "this is a JPEG image. Images are shuffled as WebDataset tars"},
    {"TNTIDX\0\0"sv, "", "this is an index of fairseq. Save its rows as .npy first"},
    {"GGUF\1\0"sv, "gguf", kGguf},
    {"GGUF\2\0"sv, "", kGguf},
    {"GGUF\3\0"sv, "", kGguf},
    {"GGUF\0\0"sv, "", kGguf},  // Its version may be big-endian.
    {"\x83\xaf\x70\xd1", "array_record",
     "this is an ArrayRecord file. Convert it to TFRecord first"},
    {"", "mds", "this is a binary shard of MosaicML's Streaming. Convert it to JSON lines first"},
    {"", "pbin", kHeaded},
    {"", "fbin", kHeaded},
    {"", "u8bin", kHeaded},
    {"", "idx3-ubyte", kHeaded},
    {"", "part", kUnfinished},
    {"", "partial", kUnfinished},
    {"", "crdownload", kUnfinished},
    {"", "incomplete", kUnfinished},
    {"", "gstmp", kUnfinished},
    {"", "tmp", kUnfinished},
    {"", "_copying_", kUnfinished},
    {"ustar\0"sv, "", kTar, 257},
    {"ustar  \0"sv, "", kTar, 257},
});

// Text whose lines are no records by themselves. Each row needs all that it gives.
constexpr std::string_view kWarc =
    "this is a web archive (WARC, WET or WAT), whose pages have several lines. Convert it to JSON "
    "lines first";
constexpr std::string_view kFasta =
    "this is FASTA, whose records have several lines. Put each on one line, as `seqkit fx2tab` "
    "does";
constexpr std::string_view kFastq =
    "this is FASTQ, whose records have four lines. Put each on one line, as `paste - - - -` does";
constexpr std::string_view kConll =
    "this is CoNLL, whose sentences have a line for each word. Convert it to JSON lines first";
constexpr std::string_view kArff =
    "this is ARFF, which has a header of several lines. Save it as CSV first";
constexpr std::string_view kSubtitles =
    "these are subtitles, whose records have several lines. Convert them to JSON lines first";
constexpr std::string_view kGenome =
    "this is VCF or SAM, which has a header of several lines. Save it as TSV first";

constexpr std::array kNotLines = std::to_array<Magic>({
    {"WARC/1.", "", kWarc},
    {"WARC/0.", "", kWarc},
    {"", "fasta", kFasta},
    {">", "fa", kFasta},  // Persian has that extension too.
    {">", "faa", kFasta},
    {">", "fna", kFasta},
    {"", "fastq", kFastq},
    {"@", "fq", kFastq},
    {"", "conll", kConll},
    {"", "conllu", kConll},
    {"# sent_id = ", "", kConll},
    {"# newdoc", "", kConll},
    {"-DOCSTART-", "", kConll},
    {"", "arff", kArff},
    {"@relation ", "", kArff},
    {"@RELATION ", "", kArff},
    {"<", "xml", "this is XML, whose records are no lines. Convert it to JSON lines first"},
    {"", "srt", kSubtitles},
    {"WEBVTT", "", kSubtitles},
    {"##fileformat=VCF", "", kGenome},
    {"@HD\tVN:", "", kGenome},
});

// Tokens may well begin with two or three given bytes, or with a few more if some are zeros.
bool IsUnlikeTokens(std::string_view bytes) {
  return bytes.size() >= (bytes.find('\0') == std::string_view::npos ? 4 : 6);
}

std::optional<std::string_view> FindMagic(std::string_view head, bool binary) {
  for (const Magic& magic : kMagics) {
    if (!magic.bytes.empty() && (!binary || IsUnlikeTokens(magic.bytes)) &&
        head.substr(std::min(magic.offset, head.size())).starts_with(magic.bytes)) {
      return magic.advice;
    }
  }
  if (BeginsWithTfrecord(head)) return "this is a TFRecord file. Use --format tfrecord";
  return std::nullopt;
}

}  // namespace

std::optional<std::string_view> ForeignMagicInText(std::string_view head) {
  return FindMagic(head, /*binary=*/false);
}

std::optional<std::string_view> ForeignMagicInBinary(std::string_view head) {
  return FindMagic(head, /*binary=*/true);
}

std::optional<std::string_view> WhyNotLines(std::string_view extension, std::string_view head) {
  const auto* const magic = std::ranges::find_if(kNotLines, [&](const Magic& row) {
    return (row.extension.empty() || row.extension == extension) && head.starts_with(row.bytes);
  });
  return magic == kNotLines.end() ? std::nullopt : std::optional(magic->advice);
}

std::optional<std::string_view> ForeignExtension(std::string_view extension) {
  const auto* const magic = std::ranges::find(kMagics, extension, &Magic::extension);
  if (extension.empty() || magic == kMagics.end()) return std::nullopt;
  return magic->advice;
}

}  // namespace eshuf
