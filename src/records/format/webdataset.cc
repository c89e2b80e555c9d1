#include "records/format/webdataset.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <map>
#include <span>
#include <utility>
#include <vector>

#include "records/format/file_names.h"
#include "records/format/format_names.h"
#include "records/format/magic.h"
#include "records/format/record_format.h"
#include "records/format/tar.h"

namespace eshuf {
namespace {

constexpr size_t kNewKeyBytes = 32;
// An archive ends with two blocks of zeros. Most writers then pad it to a multiple of 10 or 20.
constexpr uint64_t kClosingBytes = 2 * kTarBlockBytes;
constexpr uint64_t kPaddedToBytes = 10 * kTarBlockBytes;
constexpr uint64_t kEmptyArchiveBytes = 20 * kTarBlockBytes;
constexpr uint64_t kPageBytes = 4096;

// WebDataset takes a first component like `__this__` for notes about the archive.
bool IsMetadata(std::string_view name) {
  const std::string_view first = name.substr(0, name.find('/'));
  return first.size() >= 4 && first.starts_with("__") && first.ends_with("__");
}

std::string LowerCase(std::string_view text) {
  std::string lower(text);
  for (char& c : lower) c = c >= 'A' && c <= 'Z' ? static_cast<char>(c - 'A' + 'a') : c;
  return lower;
}

// A download is often a tar of such files. In JSON that is one value, no `{` follows a `}`.
bool HoldsManyRecords(std::string_view name, std::string_view data) {
  constexpr std::array kExtensions = std::to_array<std::string_view>(
      {"tar", "jsonl", "ndjson", "csv", "tsv", "parquet", "tfrecord", "tfrecords"});
  const std::string extension = ExtensionOf(name);
  if (extension != "json") return std::ranges::count(kExtensions, extension) > 0;
  return DecodedName(name).size() < LastComponent(name).size() ||
         data.find("}\n{") != std::string::npos || data.find("}\r\n{") != std::string::npos;
}

uint64_t HashOf(std::string_view key) { return XXH3_64bits(key.data(), key.size()); }

// Notices a sample whose members lie apart in an archive: a key that comes back with none of the
// extensions that it had. A repeated key, which new keys can mend, comes back with the same ones.
// In a large archive it follows the keys with the lowest hashes, so that its memory is bounded.
class ScatterCheck {
 public:
  // False if this run of members continues an earlier one.
  bool Add(std::string_view key, std::span<const std::string> suffixes) {
    uint64_t bits = 0;
    for (const std::string& suffix : suffixes) bits |= BitOf(suffix);
    const auto earlier = runs_.try_emplace(HashOf(key), bits).first;
    const bool whole = (std::exchange(earlier->second, bits) & bits) != 0;
    if (runs_.size() > kKeysMax) runs_.erase(std::prev(runs_.end()));
    return whole;
  }

 private:
  static constexpr size_t kKeysMax = 1 << 15;
  static constexpr size_t kSuffixesMax = 63;  // All further ones share the last bit.

  uint64_t BitOf(const std::string& suffix) {
    const size_t index = std::ranges::find(suffixes_, suffix) - suffixes_.begin();
    if (index == suffixes_.size() && index < kSuffixesMax) suffixes_.push_back(suffix);
    return uint64_t{1} << index;
  }

  std::vector<std::string> suffixes_;
  std::map<uint64_t, uint64_t> runs_;  // From a key's hash to the suffixes of its last run.
};

class SampleCutter final : public Cutter {
 public:
  SampleCutter(const pb::InputFile& file, bool new_keys) : Cutter(file) {
    if (new_keys)
      file_label_ = fmt::format("{}/{}", DecodedName(GivenPath(file)), file.namesakes());
  }

  // Only a file that is being loaded has its start read. One that is read again was accepted.
  std::optional<Preamble> ReadPreamble(std::string_view /*head*/, bool /*at_end*/) override {
    scatter_.emplace();
    return Preamble{};
  }

  void Cut(Window& window) override {
    while (DropSkipped(window) && window.wants_record() && TakeMember(window)) {
    }
    if (window.at_end() && window.pending().empty()) EndSample(window);
  }

  std::vector<pb::SampleKeys::Original> TakeOriginals() override {
    return std::exchange(originals_, {});
  }

  void CheckLength(uint64_t file_bytes) const override {
    if (!ended_) Refuse(file_bytes, "the tar is cut short: it lacks its closing blocks of zeros");
    CheckZerosBefore(file_bytes, /*empty_archives_max=*/1);
  }

 private:
  // False if more of the skipped member is to come.
  bool DropSkipped(Window& window) {
    const size_t count = std::min<uint64_t>(skip_bytes_, window.pending().size());
    window.Drop(count);
    skip_bytes_ -= count;
    return skip_bytes_ == 0;
  }

  [[nodiscard]] std::optional<TarMember> NextMember(const Window& window) const {
    try {
      return ParseTarMember(window.pending());
    } catch (const Error& error) {
      const bool start = window.offset() == 0 && window.pending().substr(257, 5) != "ustar";
      const auto foreign = start ? ForeignMagicInText(window.pending()) : std::nullopt;
      Refuse(window.offset(), "{}", foreign.value_or(error.what()));
    }
  }

  // False if that takes more bytes.
  bool TakeMember(Window& window) {
    const std::optional<TarMember> member = NextMember(window);
    if (!member) return false;
    ended_ = member->kind == TarMember::Kind::kEnd;
    CountZeros(*member, window.offset());
    const auto key =
        member->kind == TarMember::Kind::kFile ? SampleKeyOf(member->name) : std::nullopt;
    if (reads_input()) CheckLinks(*member, window.offset());
    if (!key) {
      if (ended_) EndSample(window);  // Another archive may follow.
      if (ended_ && scatter_) scatter_.emplace();
      if (!ended_ && member->kind != TarMember::Kind::kStructure) ++mutable_skipped().members;
      skip_bytes_ = member->bytes();
      return true;
    }
    std::string suffix = LowerCase(std::string_view(member->name).substr(key->size()));
    const bool repeated = std::ranges::count(suffixes_, suffix) > 0;
    if (!suffixes_.empty() && (*key != key_ || (repeated && file_label_))) {
      EndSample(window);
      return true;
    }
    if (repeated) {
      Refuse(window.offset(),
             "the sample `{}` has {} twice. To make two samples of it, with new "
             "keys, use --format webdataset:rekey",
             key_, member->name);
    }
    if (window.pending().size() < member->bytes()) return false;
    if (guessed()) NoteKind(*member, window.pending());
    key_ = *key;
    suffixes_.push_back(std::move(suffix));
    Keep(window, *member);
    return true;
  }

  void CountZeros(const TarMember& member, uint64_t offset) {
    if (ended_) {
      zeros_ += member.bytes();
    } else if (zeros_ > 0) {
      CheckZerosBefore(offset, /*empty_archives_max=*/3);
      zeros_ = 0;
      archive_offset_ = offset;
    }
  }

  // Empty archives that were joined on are only zeros, as a hole is. Disks and downloaders lose
  // whole pages, so a run of that size stays in doubt.
  void CheckZerosBefore(uint64_t offset, uint64_t empty_archives_max) const {
    const uint64_t empties = zeros_ % kPageBytes == 0 ? 0 : empty_archives_max;
    const bool is_padding = (offset - archive_offset_) % kPaddedToBytes == 0 &&
                            zeros_ <= kClosingBytes + ((1 + empties) * kEmptyArchiveBytes);
    const bool is_unpadded = zeros_ <= kClosingBytes || zeros_ == 2 * kClosingBytes;
    if (!is_unpadded && !is_padding && seeks_damage()) {
      Refuse(offset - zeros_,
             "{}. They do after `tar --concatenate` or `--blocking-factor`, or where empty tars "
             "were joined on",
             kHole);
    }
  }

  // A tar holds the second of two equal files as a link, which readers skip.
  void CheckLinks(const TarMember& member, uint64_t offset) {
    const bool link = member.kind == TarMember::Kind::kLinkOrDevice;
    const auto key = SampleKeyOf(member.name);
    if (!key || (!link && member.kind != TarMember::Kind::kFile)) return;
    if (link) link_ = member.name;
    const bool in_sample = link ? !suffixes_.empty() && *key == key_ : SampleKeyOf(link_) == key;
    if (!in_sample && !(link && guessed())) return;
    Refuse(offset,
           "{} is a link, so its sample would lack that data. Pack it with `tar --dereference "
           "--hard-dereference`{}",
           link_,
           in_sample ? "" : ". To skip samples that are only links, use --format webdataset");
  }

  // A file of records may have its checksum beside it.
  void NoteKind(const TarMember& member, std::string_view bytes) {
    if (suffixes_.empty()) has_bundle_ = has_other_ = false;
    const std::string extension = ExtensionOf(member.name);
    if (extension == "md5" || extension == "sha256") return;
    const bool bundle =
        HoldsManyRecords(member.name, bytes.substr(member.head_bytes, member.data_bytes));
    (bundle ? has_bundle_ : has_other_) = true;
  }

  void NoteOriginal() {
    pb::SampleKeys::Original& sample = originals_.emplace_back();
    sample.set_key(key_);
    sample.mutable_suffixes()->Add(suffixes_.begin(), suffixes_.end());
  }

  void Keep(Window& window, const TarMember& member) {
    if (!file_label_) return window.Keep(member.bytes());
    if (member.name.size() - key_.size() > kTarShortNameBytes - kNewKeyBytes) {
      Refuse(window.offset(), "the extension of {} is too long to get a new key", member.name);
    }
    renames_.push_back({.offset = window.open_bytes(),
                        .suffix = member.name.substr(key_.size()),
                        .data_bytes = member.data_bytes});
    const size_t long_name_bytes = member.head_bytes - kTarBlockBytes;
    window.Keep(0);  // The sample begins here in the file, even if these bytes go.
    window.Drop(long_name_bytes);
    window.Keep(member.bytes() - long_name_bytes);
  }

  void EndSample(Window& window) {
    if (suffixes_.empty()) return;
    if (scatter_ && !scatter_->Add(key_, suffixes_)) {
      Refuse(window.open_offset(), "the members of the sample `{}` lie apart. {}", key_,
             kSortAdvice);
    }
    if (has_bundle_ && !has_other_) {
      Refuse(window.open_offset(),
             "this is a tar of tars or of other files that hold many records, such as {}{}, so "
             "unpack it. If each is one sample, use --format webdataset",
             key_, suffixes_[0]);
    }
    if (file_label_) GiveNewKey(window);
    if (file_label_ && reads_input()) NoteOriginal();
    window.EndRecord();
    suffixes_.clear();
  }

  // The key depends on nothing but the sample and its place in the input, so any reader of any
  // part of the input arrives at the same one.
  void GiveNewKey(Window& window) {
    const std::span<char> sample = window.open_record();
    const std::string place = fmt::format("{}/{}/{}", *file_label_, window.open_offset(), key_);
    const XXH128_hash_t hash = XXH3_128bits_withSeed(sample.data(), sample.size(),
                                                     XXH3_64bits(place.data(), place.size()));
    for (const Rename& rename : renames_) {
      RewriteTarHeader(sample.subspan(rename.offset).first<kTarBlockBytes>(),
                       fmt::format("{:016x}{:016x}{}", hash.high64, hash.low64, rename.suffix),
                       rename.data_bytes);
    }
    renames_.clear();
  }

  struct Rename {
    size_t offset;  // Of a header in the open sample.
    std::string suffix;
    uint64_t data_bytes;
  };

  std::optional<std::string> file_label_;  // Only when samples get new keys.
  std::string key_;                        // Of the open sample. So are the next two.
  std::vector<std::string> suffixes_;
  std::vector<Rename> renames_;
  std::optional<ScatterCheck> scatter_;
  std::vector<pb::SampleKeys::Original> originals_;
  std::string link_;         // The name of the last one.
  bool has_bundle_ = false;  // The open sample has a member of many records.
  bool has_other_ = false;
  uint64_t skip_bytes_ = 0;
  bool ended_ = false;
  uint64_t zeros_ = 0;  // Since the last member.
  uint64_t archive_offset_ = 0;
};

class WebdatasetFormat final : public RecordFormat {
 public:
  explicit WebdatasetFormat(bool new_keys) : new_keys_(new_keys) {}

  [[nodiscard]] std::unique_ptr<Cutter> MakeCutter(const pb::InputFile& file) const override {
    return std::make_unique<SampleCutter>(file, new_keys_);
  }
  [[nodiscard]] std::string ShardTrailer() const override {
    return std::string(2 * kTarBlockBytes, '\0');
  }

 private:
  bool new_keys_;
};

}  // namespace

std::optional<std::string_view> SampleKeyOf(std::string_view name) {
  const std::string_view last = LastComponent(name);
  const size_t dot = last.find('.');
  // macOS packs a file `._NAME` before each NAME, which would break every sample apart.
  if (dot == std::string::npos || IsMetadata(name) || last.starts_with("._")) return std::nullopt;
  const std::string_view key = name.substr(0, name.size() - last.size() + dot);
  if (dot > 0) return key;
  // WebDataset gives a hidden file the key of its folder, if that has a name without a dot.
  if (key.empty() || LastComponent(key.substr(0, key.size() - 1)).find('.') != std::string::npos) {
    return std::nullopt;
  }
  return key;
}

std::unique_ptr<RecordFormat> MakeWebdatasetFormat(const pb::Format& format) {
  return std::make_unique<WebdatasetFormat>(format.new_keys());
}

}  // namespace eshuf
