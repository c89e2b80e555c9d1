// A blob is the file blobs/OWNER/NAME: its bytes, then for each page the CRC-32 of all bytes
// up to the page's end, then the trailer. One pass thus gives the checksum of every page, of every
// prefix and of the whole. A woven blob has a weave in place of those CRCs: see weave.h.
#include "cluster/store/blob_store.h"

#include <algorithm>
#include <array>
#include <cctype>
#include <functional>
#include <optional>
#include <utility>

#include "records/order/digest.h"
#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr const char* kDrafts = "drafts";
constexpr uint32_t kMagic = 0x32425345;         // "ESB2", where 2 is the version.
constexpr uint32_t kMagicOfWoven = 0x31575345;  // "ESW1", three bits or more from the others.
constexpr uint32_t kMagicOfVersion1 = 0x31425345;
constexpr uint64_t kPageBytesOfVersion1 = 64 * kKiB;
constexpr size_t kNameBytesMax = 128;
constexpr uint64_t kCrcsAtOnce = 2048;
constexpr size_t kStepBytes = 256 * kKiB;  // Checked while it is still in the cache.

struct Trailer {
  uint64_t size;
  uint32_t crc;
  uint32_t magic;

  [[nodiscard]] uint64_t page_bytes() const {
    return magic == kMagicOfVersion1 ? kPageBytesOfVersion1 : kPageBytes;
  }
};

std::string FolderOf(OwnerId owner) { return fmt::format("{}/{:016x}", kBlobsFolder, owner); }

bool IsBlobName(const std::string& name) {
  const auto plain = [](unsigned char c) { return std::isalnum(c) != 0 || c == '-'; };
  return !name.empty() && name.size() <= kNameBytesMax && std::ranges::all_of(name, plain);
}

bool Succeeds(const auto& step) {
  try {
    step();
    return true;
  } catch (const Error&) {
    return false;
  }
}

std::string PathOf(OwnerId owner, const std::string& name) {
  if (!IsBlobName(name)) {
    throw Error(ErrorKind::kInvalid, "a blob's name must be of letters, digits and '-'");
  }
  return FolderOf(owner) + "/" + name;
}

std::optional<Trailer> ReadTrailer(File& file) {
  const uint64_t file_size = file.Size();
  if (file_size < sizeof(Trailer)) return std::nullopt;
  Trailer trailer{};
  file.Read(file_size - sizeof trailer, WritableBytesOf(std::span(&trailer, 1)));
  if (trailer.magic == kMagicOfWoven) return trailer;  // The weave's footer vouches for it.
  const uint64_t expected =
      trailer.size + (4 * DivideUp(trailer.size, trailer.page_bytes())) + sizeof trailer;
  const bool known = trailer.magic == kMagic || trailer.magic == kMagicOfVersion1;
  if (!known || expected != file_size) return std::nullopt;
  if (trailer.size == 0) return trailer;
  uint32_t last_crc = 0;
  file.Read(file_size - sizeof trailer - 4, WritableBytesOf(std::span(&last_crc, 1)));
  return last_crc == trailer.crc ? std::optional(trailer) : std::nullopt;
}

// Blobs would otherwise push runs out of the page cache, and a page that is reused costs less than
// a new one. Small blobs take little room, and somebody is usually waiting for them.
void EvictIfLarge(File& file, uint64_t size) {
  if (size >= kMiB) file.Evict();
}

// Groups ascending ranges of a blob into reads of whole pages.
struct ScatteredRanges {
  // Reading across a gap of so many pages costs less than another call.
  static constexpr uint64_t kGapPagesMax = 1;

  struct Read {
    size_t begin;  // Of its ranges.
    size_t end;
    uint64_t page;
    uint64_t pages;  // Fewer than `pages_max`, unless it has only one range.
  };

  [[nodiscard]] uint64_t FirstPage(size_t index) const { return offsets[index] / page_bytes; }
  [[nodiscard]] uint64_t EndPage(size_t index) const {
    return DivideUp(offsets[index] + sizes[index], page_bytes);
  }

  [[nodiscard]] std::optional<Read> ReadAt(size_t begin) const {
    if (begin == offsets.size()) return std::nullopt;
    const uint64_t page = FirstPage(begin);
    size_t end = begin + 1;
    while (end < offsets.size() && FirstPage(end) <= EndPage(end - 1) + kGapPagesMax &&
           EndPage(end) - page < pages_max) {
      ++end;
    }
    return Read{.begin = begin, .end = end, .page = page, .pages = EndPage(end - 1) - page};
  }

  std::span<const uint64_t> offsets;
  std::span<const uint32_t> sizes;
  uint64_t page_bytes;
  uint64_t pages_max;
};

}  // namespace

uint64_t HashOfBlobName(std::string_view name) { return XXH3_64bits(name.data(), name.size()); }

BlobWriter::BlobWriter(BlobStore& store, OwnerId owner, std::string name)
    : store_(&store), path_(PathOf(owner, name)), draft_path_(store.BeginDraft()) {
  try {
    file_ = store.disk_->Create(draft_path_);
  } catch (...) {
    store.EndDraft(draft_path_);
    throw;
  }
  out_ = Appender(*file_);
  blob_.set_owner(owner);
  blob_.set_name(std::move(name));
}

BlobWriter::~BlobWriter() {
  if (draft_path_.empty()) return;
  store_->disk_->Discard(draft_path_);
  store_->EndDraft(draft_path_);
}

void BlobWriter::Append(std::string_view bytes) {
  out_.Append(bytes);
  while (!bytes.empty()) {
    const uint64_t in_page = blob_.size() % kPageBytes;
    if (in_page == 0) page_crcs_.push_back(0);
    const std::string_view part = bytes.substr(0, kPageBytes - in_page);
    page_crcs_.back() = Crc32(part, blob_.crc());
    blob_.set_crc(page_crcs_.back());
    blob_.set_size(blob_.size() + part.size());
    bytes.remove_prefix(part.size());
  }
}

void BlobWriter::SetWoven(uint64_t end, uint64_t size, uint32_t crc) {
  weave_end_ = end;
  blob_.set_size(size);
  blob_.set_crc(crc);
}

void BlobWriter::Rename(std::string name) {
  path_ = PathOf(OwnerId(blob_.owner()), name);
  blob_.set_name(std::move(name));
}

void BlobWriter::Commit() {
  std::string tail(BytesOf(std::span(page_crcs_)));
  const uint32_t magic = weave_end_ ? kMagicOfWoven : kMagic;
  AppendAs(tail, Trailer{.size = blob_.size(), .crc = blob_.crc(), .magic = magic});
  file_->Write(weave_end_.value_or(blob_.size()), tail);
  file_->Sync();
  Disk& disk = *store_->disk_;
  store_->RequireSoundFolder(OwnerId(blob_.owner()));
  disk.MakeFolder(FolderOf(OwnerId(blob_.owner())));
  store_->permits_.Revoke(OwnerId(blob_.owner()));
  ++store_->NamesUnsynced(OwnerId(blob_.owner()));
  {
    const std::scoped_lock lock(store_->replacing_);
    disk.Rename(draft_path_, path_);
    ++store_->CommitsTo(path_);
  }
  store_->EndDraft(std::exchange(draft_path_, ""));
  store_->ForgetFailures(path_);
  store_->SyncNames(OwnerId(blob_.owner()));
  --store_->NamesUnsynced(OwnerId(blob_.owner()));
}

void BlobWriter::Evict() { EvictIfLarge(*file_, blob_.size()); }

void BlobReader::UseFile(const auto& use) {
  try {
    use();
  } catch (const DamagedWeave&) {
    Damaged();
  } catch (const Error& error) {
    if (error.kind() == ErrorKind::kNotFound) throw;
    store_->SetAside(path_, commits_, error);
  }
}

void BlobReader::ReadFile(uint64_t offset, std::span<char> into) {
  UseFile([&] { file_->Read(offset, into); });
}

BlobReader::BlobReader(BlobStore& store, std::string path)
    : store_(&store), path_(std::move(path)), commits_(store.CommitsTo(path_)) {
  std::optional<Trailer> trailer;
  UseFile([&] {
    file_ = store.disk_->Open(path_);
    trailer = ReadTrailer(*file_);
    if (trailer && trailer->magic == kMagicOfWoven) {
      weave_.emplace(*file_, file_->Size() - sizeof(Trailer), trailer->size, trailer->crc);
    }
  });
  if (!trailer) Damaged();
  size_ = trailer->size;
  crc_ = trailer->crc;
  page_bytes_ = trailer->page_bytes();
}

BlobReader::BlobReader(BlobStore& store, const pb::Blob& blob)
    : BlobReader(store, PathOf(OwnerId(blob.owner()), blob.name())) {
  if (size_ != blob.size() || crc_ != blob.crc()) {
    throw Error(ErrorKind::kNotFound, "{} holds other bytes than those asked for", path_);
  }
}

void BlobReader::Damaged() { store_->DropDamaged(path_, commits_); }

uint32_t BlobReader::CrcBeforePage(uint64_t page) {
  uint32_t crc = 0;
  if (page > 0) ReadFile(size_ + (4 * (page - 1)), WritableBytesOf(std::span(&crc, 1)));
  return crc;
}

// Pages that are wanted only in part are read whole, but only to check them.
uint32_t BlobReader::CrcOver(uint64_t begin, uint64_t end, uint32_t crc) {
  std::array<char, 16 * kKiB> buffer;
  for (; begin < end; begin += buffer.size()) {
    const auto part = std::span(buffer).first(std::min<uint64_t>(buffer.size(), end - begin));
    ReadFile(begin, part);
    crc = Crc32(View(part), crc);
  }
  return crc;
}

uint32_t BlobReader::ReadChecked(uint64_t offset, std::span<char> into, bool directly) {
  if (offset > size_ || into.size() > size_ - offset) {
    throw Error(ErrorKind::kInvalid, "{} ends at byte {}", path_, size_);
  }
  if (weave_) {
    uint32_t crc = 0;
    UseFile([&, &weave = *weave_] { crc = weave.Read(offset, into); });
    return crc;
  }
  const uint64_t first_page = offset / page_bytes_;
  const uint64_t end = offset + into.size();
  const uint64_t end_page = DivideUp(end, page_bytes_);
  uint32_t crc = CrcOver(first_page * page_bytes_, offset, CrcBeforePage(first_page));
  if (directly) UseFile([&] { file_->ReadDirectly(offset, into); });
  for (size_t done = 0; done < into.size(); done += kStepBytes) {
    const std::span<char> step = into.subspan(done, std::min(kStepBytes, into.size() - done));
    if (!directly) ReadFile(offset + done, step);
    crc = Crc32(View(step), crc);
  }
  if (CrcOver(end, std::min(end_page * page_bytes_, size_), crc) != CrcBeforePage(end_page)) {
    Damaged();
  }
  return crc;
}

void BlobReader::Read(uint64_t offset, std::span<char> into) { ReadChecked(offset, into); }

std::vector<uint32_t> BlobReader::CrcsBeforePages(uint64_t first, uint64_t last) {
  std::vector<uint32_t> crcs(last - first + 1);
  const size_t skipped = first == 0 ? 1 : 0;
  ReadFile(size_ + (4 * (first + skipped - 1)), WritableBytesOf(std::span(crcs).subspan(skipped)));
  return crcs;
}

void BlobReader::ReadScattered(std::span<const uint64_t> offsets, std::span<const uint32_t> sizes,
                               std::span<char> into, std::span<char> buffer) {
  if (offsets.empty()) return;
  if (offsets.back() > size_ || sizes.back() > size_ - offsets.back()) {
    throw Error(ErrorKind::kInvalid, "{} ends at byte {}", path_, size_);
  }
  const ScatteredRanges ranges{.offsets = offsets,
                               .sizes = sizes,
                               .page_bytes = page_bytes_,
                               .pages_max = weave_ ? 0 : buffer.size() / page_bytes_};

  // The disk fetches them all at once.
  ExpectScatteredReads();
  for (auto read = ranges.ReadAt(0); read && !weave_; read = ranges.ReadAt(read->end)) {
    if (read->pages > 0) file_->Expect(read->page * page_bytes_, read->pages * page_bytes_);
  }

  std::vector<uint32_t> crcs;
  uint64_t crcs_page = 0;
  for (auto read = ranges.ReadAt(0); read; read = ranges.ReadAt(read->end)) {
    const auto [begin, end, page, pages] = *read;
    if (pages >= ranges.pages_max) {
      Read(offsets[begin], std::exchange(into, into.subspan(sizes[begin])).first(sizes[begin]));
      continue;
    }
    if (page + pages >= crcs_page + crcs.size()) {
      crcs_page = page;
      crcs = CrcsBeforePages(
          page, std::min(page + std::max(kCrcsAtOnce, pages), ranges.EndPage(offsets.size() - 1)));
    }
    const uint64_t start = page * page_bytes_;
    const std::span<char> bytes = buffer.first(std::min(pages * page_bytes_, size_ - start));
    ReadFile(start, bytes);
    for (size_t index = begin, checked = page; index < end; ++index) {
      const uint64_t from = std::max(checked, ranges.FirstPage(index));
      checked = ranges.EndPage(index);
      const std::string_view whole = View(bytes).substr(
          std::min((from - page) * page_bytes_, bytes.size()), (checked - from) * page_bytes_);
      if (!whole.empty() && Crc32(whole, crcs[from - crcs_page]) != crcs[checked - crcs_page])
        Damaged();
      into = into.subspan(View(bytes).copy(into.data(), sizes[index], offsets[index] - start));
    }
  }
}

void BlobReader::ReadCheckingEveryPage(uint64_t offset, std::span<char> into) {
  if (weave_) return Read(offset, into);  // A stretch has a CRC of its CRCs.
  std::vector<uint32_t> crcs(DivideUp(into.size(), page_bytes_));
  ReadFile(size_ + (4 * (offset / page_bytes_)), WritableBytesOf(std::span(crcs)));
  ReadFile(offset, into);
  uint32_t crc = CrcBeforePage(offset / page_bytes_);
  for (size_t page = 0; page < crcs.size(); ++page) {
    crc = Crc32(View(into).substr(page * page_bytes_, page_bytes_), crc);
    if (crc != crcs[page]) Damaged();
  }
}

void BlobReader::Verify(uint64_t offset, std::span<char> into) {
  const size_t head = std::min<uint64_t>(into.size(), RoundUp(offset, page_bytes_) - offset);
  const size_t pages = (into.size() - head) / page_bytes_ * page_bytes_;
  Read(offset, into.first(head));
  Read(offset + head + pages, into.subspan(head + pages));
  if (pages > 0) ReadCheckingEveryPage(offset + head, into.subspan(head, pages));
}

uint32_t BlobReader::PrefixCrc(uint64_t size) {
  if (size == 0) return 0;
  char last = 0;
  return ReadChecked(size - 1, {&last, 1});
}

void BlobReader::ExpectReadsUpTo(uint64_t end) {
  if (weave_) weave_->ExpectReadsUpTo(end);
  if (weave_ || end < size_) ExpectScatteredReads();
}

void BlobReader::Evict() { EvictIfLarge(*file_, size_); }

BlobStore::BlobStore(Disk& disk) : disk_(&disk) {
  Succeeds([&] { Tidy(); });
  // A process that died between a rename and its sync left names that look durable and are not.
  const auto sync = [&] {
    disk.MakeFolder(kBlobsFolder);
    for (const OwnerId owner : Owners()) disk.SyncFolder(FolderOf(owner));
    disk.SyncFolder(kBlobsFolder);
    disk.SyncFolder("");
  };
  synced_at_start_ = Succeeds(sync);
}

std::string BlobStore::BeginDraft() {
  const std::scoped_lock lock(notes_mutex_);
  return *drafts_.insert(fmt::format("{}/{}", kDrafts, drafts_made_++)).first;
}

void BlobStore::EndDraft(const std::string& path) {
  const std::scoped_lock lock(notes_mutex_);
  drafts_.erase(path);
}

void BlobStore::Tidy() {
  std::unique_lock noting(notes_mutex_);
  const std::set<std::string> aside = aside_;
  noting.unlock();
  for (const std::string& path : aside) {
    try {
      disk_->Open(path);
    } catch (const Error& error) {
      if (error.kind() == ErrorKind::kNotFound) ForgetFailures(path);
    }
  }
  disk_->MakeFolder(kDrafts);
  for (const std::string& name : disk_->List(kDrafts)) {
    const std::string path = fmt::format("{}/{}", kDrafts, name);
    if (const std::scoped_lock lock(notes_mutex_); drafts_.contains(path)) continue;
    disk_->Remove(path);
  }
}

void BlobStore::SyncNames(OwnerId owner) {
  if (NamesUnsynced(owner) == 0 && synced_at_start_) return;
  disk_->SyncFolder(FolderOf(owner));
  disk_->SyncFolder(kBlobsFolder);
  if (!synced_at_start_) disk_->SyncFolder("");
}

std::vector<OwnerId> BlobStore::Owners() {
  std::vector<OwnerId> owners;
  for (const std::string& name : disk_->List(kBlobsFolder)) {
    if (const auto owner = ParseWholeNumber(name, 16)) owners.emplace_back(*owner);
  }
  return owners;
}

Disk::NameSource BlobStore::WalkNames(OwnerId owner) {
  return [this, folder = FolderOf(owner), next = Disk::NameSource()]() mutable {
    std::optional<std::string> name;
    try {
      if (!next) next = disk_->Walk(folder);
      do {
        name = next();
      } while (name && !IsBlobName(*name));
    } catch (const Error& error) {
      SetAside(folder, CommitsTo(folder), error);
    }
    if (!name) {
      const std::scoped_lock lock(notes_mutex_);
      aside_.erase(folder);
    }
    return name;
  };
}

void BlobStore::RequireSoundFolder(OwnerId owner) {
  if (!IsSetAside(FolderOf(owner))) return;
  for (const Disk::NameSource next = WalkNames(owner); next();) {
  }
}

uint64_t BlobStore::NameSum(OwnerId owner) {
  const std::string folder = FolderOf(owner) + "/";
  uint64_t sum = 0;
  const auto add_up = [&] {
    for (const Disk::NameSource next = WalkNames(owner); const auto name = next();) {
      sum += HashOfBlobName(*name) + (IsSetAside(folder + *name) ? 1 : 0);
    }
  };
  return Succeeds(add_up) ? sum : kUnreadableSum;
}

void BlobStore::RemoveOwner(OwnerId owner) {
  disk_->Remove(FolderOf(owner));
  ForgetFailures(FolderOf(owner));
}

void BlobStore::Remove(OwnerId owner, const std::string& name) {
  disk_->Remove(PathOf(owner, name));
  ForgetFailures(PathOf(owner, name));
}

pb::Blob BlobStore::Describe(OwnerId owner, const std::string& name) {
  const BlobReader reader(*this, PathOf(owner, name));
  if (IsSetAside(reader.path_)) Scrub(owner, name);
  pb::Blob blob;
  blob.set_owner(owner);
  blob.set_name(name);
  blob.set_size(reader.size_);
  blob.set_crc(reader.crc_);
  return blob;
}

uint64_t BlobStore::Scrub(OwnerId owner, const std::string& name) {
  BlobReader reader(*this, PathOf(owner, name));
  reader.ExpectReadsUpTo(reader.size_);
  std::array<char, kPageBytesOfVersion1> buffer;
  for (uint64_t done = 0; done < reader.size_; done += buffer.size()) {
    const auto part =
        std::span(buffer).first(std::min<uint64_t>(buffer.size(), reader.size_ - done));
    reader.ReadCheckingEveryPage(done, part);
  }
  ForgetFailures(reader.path_);
  return reader.size_;
}

void BlobStore::Confirm(const pb::Blob& blob) {
  permits_.Revoke(OwnerId(blob.owner()));
  RequireSoundFolder(OwnerId(blob.owner()));
  const BlobReader same_bytes(*this, blob);
  Scrub(OwnerId(blob.owner()), blob.name());
  SyncNames(OwnerId(blob.owner()));
}

std::atomic<uint32_t>& BlobStore::NamesUnsynced(OwnerId owner) {
  return names_unsynced_[Crc32(FolderOf(owner)) % names_unsynced_.size()];
}

std::atomic<uint32_t>& BlobStore::CommitsTo(const std::string& path) {
  return commits_[Crc32(path) % commits_.size()];
}

void BlobStore::DropDamaged(const std::string& path, uint32_t commits) {
  const Error damage(ErrorKind::kCorrupt, "{} was damaged on disk", path);
  if (const std::scoped_lock lock(replacing_); CommitsTo(path) == commits) {
    try {
      disk_->Remove(path);
    } catch (const Error&) {
      SetAside(path, commits, damage);
    }
    ForgetFailures(path);
    ++blobs_damaged_;
  }
  throw Error(damage);
}

void BlobStore::SetAside(const std::string& path, uint32_t commits, const Error& cause) {
  const std::scoped_lock lock(notes_mutex_);
  if (CommitsTo(path) == commits && aside_.insert(path).second) {
    ++blobs_damaged_;
    last_failure_ = cause.what();
  }
  throw Error(ErrorKind::kCorrupt, "{}", cause.what());
}

bool BlobStore::IsSetAside(const std::string& path) {
  const std::scoped_lock lock(notes_mutex_);
  return aside_.contains(path);
}

void BlobStore::ForgetFailures(const std::string& path) {
  const std::scoped_lock lock(notes_mutex_);
  aside_.erase(path);
  aside_.erase(aside_.lower_bound(path + '/'), aside_.lower_bound(path + char{'/' + 1}));
}

std::string BlobStore::ReadFailure() {
  const std::scoped_lock lock(notes_mutex_);
  return aside_.empty() ? "" : last_failure_;
}

}  // namespace eshuf
