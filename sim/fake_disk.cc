#include "sim/fake_disk.h"

#include <algorithm>
#include <cerrno>
#include <ranges>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/io/no_wait.h"

namespace eshuf::sim {
namespace {

constexpr uint64_t kDiskBytes = 100 * kGiB;

std::string_view FolderOf(std::string_view path) {
  const size_t slash = path.rfind('/');
  return path.substr(0, slash == std::string_view::npos ? 0 : slash);
}

std::string NameOf(std::string_view path) { return std::string(path.substr(path.rfind('/') + 1)); }

// Removes the first name from the path, and returns it.
std::string_view TakeName(std::string_view& path) {
  const std::string_view name = path.substr(0, path.find('/'));
  path.remove_prefix(std::min(name.size() + 1, path.size()));
  return name;
}

void LoseUnsyncedBytes(World& world, Inode& file) {
  if (file.synced_bytes == file.bytes.size()) return;
  const size_t size = file.bytes.size();
  Dice& dice = world.dice();
  file.bytes.resize(dice.Percent(50) ? file.synced_bytes : dice.Between(file.synced_bytes, size));
  file.damaged = file.damaged || file.bytes.size() < size;
  if (dice.Percent(30)) file.bytes.resize(size);
  file.synced_bytes = file.bytes.size();
  world.Count("hit_unsynced_bytes_lost");
}

void LoseUnsynced(World& world, Inode& inode) {
  LoseUnsyncedBytes(world, inode);
  Inode::Names kept = inode.synced_names;
  std::erase_if(kept, [&](const auto& name) {
    return !inode.names.contains(name.first) && world.dice().Percent(30);
  });
  for (const auto& [name, child] : inode.names) {
    if (kept.contains(name) && kept.at(name) == child) continue;
    if (world.dice().Percent(30)) {
      kept[name] = child;
    } else {
      world.Count("hit_unsynced_name_lost");
    }
  }
  inode.names = inode.synced_names = std::move(kept);
  for (const auto& [name, child] : inode.names) LoseUnsynced(world, *child);
}

Inode DeepCopy(const Inode& inode) {
  Inode copy{.bytes = inode.bytes,
             .synced_bytes = inode.bytes.size(),
             .damaged = inode.damaged,
             .unreadable_byte = inode.unreadable_byte};
  for (const auto& [name, child] : inode.names) {
    copy.names[name] = std::make_shared<Inode>(DeepCopy(*child));
  }
  copy.synced_names = copy.names;
  return copy;
}

void CollectFiles(Inode& inode, std::vector<Inode*>& files) {
  if (!inode.bytes.empty()) files.push_back(&inode);
  for (const auto& [name, child] : inode.names) CollectFiles(*child, files);
}

}  // namespace

class FakeDisk::OpenFile final : public File {
 public:
  OpenFile(FakeDisk& disk, std::shared_ptr<Inode> inode, Use writes = Use::kWrite)
      : disk_(&disk), inode_(std::move(inode)), writes_(writes) {}

  void Read(uint64_t offset, std::span<char> into) override {
    if (into.empty()) return;
    disk_->Call("Read", Use::kRead, into.size());
    if (offset > Size() || into.size() > Size() - offset) {
      throw Error(ErrorKind::kCorrupt, "a file is cut short");
    }
    const std::optional<uint64_t> bad = inode_->unreadable_byte;
    if (disk_->read_failures > 0 || (bad >= offset && bad < offset + into.size())) {
      if (MustNotWait()) throw WouldWait();
      disk_->world_->Count("hit_read_failed");
      throw SystemError(EIO, "a file");
    }
    inode_->bytes.copy(into.data(), into.size(), offset);
  }

  void Write(uint64_t offset, std::string_view bytes) override {
    if (bytes.empty()) return;
    disk_->Call("Write", writes_, bytes.size());
    disk_->Changing();
    const uint64_t growth = std::max(offset + bytes.size(), Size()) - Size();
    if (disk_->fillers > 0 || disk_->over_quota || growth > disk_->SpaceNow().free_bytes) {
      disk_->world_->Count(disk_->fillers > 0 ? "hit_write_to_full_disk" : "hit_disk_filled_up");
      throw Error(ErrorKind::kExhausted, "No space left on device");
    }
    if (offset > Size()) inode_->bytes.resize(offset);
    inode_->bytes.replace(offset, bytes.size(), bytes);
    inode_->synced_bytes = std::min<size_t>(inode_->synced_bytes, offset);
    if (!disk_->drops_writes) return;
    inode_->bytes.replace(offset, bytes.size(), bytes.size(), '\0');
    inode_->damaged = true;
  }

  uint64_t Size() override { return inode_->bytes.size(); }

  void Sync() override {
    disk_->Call("Sync");
    disk_->Changing();
    inode_->synced_bytes = Size();
  }

 private:
  FakeDisk* disk_;
  std::shared_ptr<Inode> inode_;
  Use writes_;
};

void FakeDisk::Call(std::string_view name, Use use, uint64_t bytes) {
  const bool cached = hardware != nullptr ? hardware->speeds.cached : world_->dice().Percent(50);
  const Instant now = world_->now();
  if (MustNotWait()) {
    if (use != Use::kRead || !cached) throw WouldWait();
    if (hardware != nullptr) hardware->cores.Serve(now, bytes);
    return;
  }
  Offloaded* const work = world_->offloaded;
  if (work == nullptr) {
    if (world_->running() != loop || now == started) return;
    world_->Fail("a server's event loop waits for its disk, in a call of {}", name);
    return;
  }
  if (work->disk_hangs != &sync_hangs)
    work->disk_hangs = sync_hangs > 0 && name.starts_with("Sync") ? &sync_hangs : &hangs;
  work->disk_bytes += bytes;
  work->disk_done = std::max(work->disk_done, now) + (1us * microseconds_per_call);
  if (name.starts_with("Sync")) work->disk_done += sync_time;
  if (hardware == nullptr || (cached && use != Use::kWrite) || bytes == 0) return;
  Device& device = use == Use::kRead ? hardware->disk_reads : hardware->disk_writes;
  if (hardware->speeds.disk_is_fair) {
    work->calls_to_serve.emplace_back(&device, bytes);
    return;
  }
  work->disk_done = std::max(work->disk_done, device.Serve(now, bytes));
}

void FakeDisk::Changing() const {
  if (before_change) before_change();
  if (write_bans == 0) return;
  world_->Count("hit_write_to_read_only_disk");
  throw SystemError(EROFS, "a file");
}

Inode* FakeDisk::Find(std::string_view path) {
  Inode* inode = &root_;
  while (!path.empty()) {
    const auto child = inode->names.find(TakeName(path));
    if (child == inode->names.end()) return nullptr;
    inode = child->second.get();
  }
  return inode;
}

Inode& FakeDisk::Existing(std::string_view path) {
  Inode* const inode = Find(path);
  if (inode == nullptr) throw Error(ErrorKind::kNotFound, "{}: No such file or directory", path);
  return *inode;
}

std::unique_ptr<File> FakeDisk::Open(const std::string& path) {
  Call("Open");
  Existing(path);
  return std::make_unique<OpenFile>(*this, Existing(FolderOf(path)).names.at(NameOf(path)));
}

std::unique_ptr<File> FakeDisk::Create(const std::string& path) {
  Call("Create");
  Changing();
  const auto inode = std::make_shared<Inode>();
  Existing(FolderOf(path)).names[NameOf(path)] = inode;
  return std::make_unique<OpenFile>(*this, inode);
}

std::unique_ptr<File> FakeDisk::CreateScratch() {
  Call("CreateScratch");
  const auto inode = std::make_shared<Inode>();
  scratch_.push_back(inode);
  return std::make_unique<OpenFile>(*this, inode, Use::kWriteScratch);
}

void FakeDisk::MakeFolder(const std::string& path) {
  Call("MakeFolder");
  Changing();
  Inode* inode = &root_;
  for (std::string_view rest = path; !rest.empty();) {
    std::shared_ptr<Inode>& child = inode->names[std::string(TakeName(rest))];
    if (!child) child = std::make_shared<Inode>();
    inode = child.get();
  }
}

void FakeDisk::Rename(const std::string& from, const std::string& to) {
  Call("Rename");
  Changing();
  Existing(from);
  Inode::Names& destination = Existing(FolderOf(to)).names;
  destination[NameOf(to)] = Existing(FolderOf(from)).names.extract(NameOf(from)).mapped();
}

void FakeDisk::Remove(const std::string& path) {
  if (path == unreadable_folder) throw SystemError(EIO, "a folder");
  Call("Remove");
  Unlink(path);
}

void FakeDisk::Discard(const std::string& path) {
  try {
    Unlink(path);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): it may fail unseen.
  }
}

void FakeDisk::Unlink(const std::string& path) {
  Changing();
  if (Find(path) == nullptr) return;
  if (before_remove) before_remove(path);
  Existing(FolderOf(path)).names.erase(NameOf(path));
}

std::vector<std::string> FakeDisk::List(const std::string& path) {
  Call("List");
  if (!path.empty() && path == unreadable_folder) throw SystemError(EIO, "a folder");
  std::vector<std::string> names;
  if (const Inode* folder = Find(path)) {
    std::ranges::copy(folder->names | std::views::keys, std::back_inserter(names));
  }
  return names;
}

Disk::NameSource FakeDisk::Walk(const std::string& path) {
  return [this, next = Disk::Walk(path)] {
    ++names_walked;
    return next();
  };
}

void FakeDisk::SyncFolder(const std::string& path) {
  Call("SyncFolder");
  Changing();
  Inode& folder = Existing(path);
  folder.synced_names = folder.names;
}

DiskSpace FakeDisk::Space() {
  Call("Space");
  return SpaceNow();
}

DiskSpace FakeDisk::SpaceNow() {
  const uint64_t total = sizes.empty() ? kDiskBytes : *sizes.begin();
  const uint64_t used = sizes.empty() ? 0 : std::min(UsedBytes(), total);
  return {.total_bytes = total, .free_bytes = fillers > 0 ? 0 : total - used, .device = device};
}

std::vector<Inode*> FakeDisk::Files() {
  std::vector<Inode*> files;
  CollectFiles(root_, files);
  for (const std::weak_ptr<Inode>& scratch : scratch_) {
    if (const std::shared_ptr<Inode> open = scratch.lock()) CollectFiles(*open, files);
  }
  return files;
}

uint64_t FakeDisk::UsedBytes() {
  uint64_t bytes = 0;
  for (const Inode* file : Files()) bytes += file->bytes.size();
  return bytes;
}

void FakeDisk::LosePower() { LoseUnsynced(*world_, root_); }

Inode FakeDisk::Image() const { return DeepCopy(root_); }

bool FakeDisk::FlipBit() {
  const std::vector<Inode*> files = Files();
  if (files.empty()) return false;
  Inode& file = *files[world_->dice().Below(files.size())];
  const uint64_t bit = world_->dice().Below(8 * file.bytes.size());
  file.bytes[bit / 8] ^= 1 << (bit % 8);
  file.damaged = true;
  return true;
}

std::vector<std::string> FakeDisk::BlobPaths() const {
  std::vector<std::string> paths;
  const auto blobs = root_.names.find("blobs");
  if (blobs == root_.names.end()) return paths;
  for (const auto& [owner, folder] : blobs->second->names) {
    for (const auto& [name, file] : folder->names) {
      std::string path = fmt::format("blobs/{}/{}", owner, name);
      if (Durable(path) != nullptr) paths.push_back(std::move(path));
    }
  }
  return paths;
}

void FakeDisk::SpoilSector(std::string_view path) {
  Inode& file = Existing(path);
  file.unreadable_byte = world_->dice().Below(file.bytes.size());
  file.damaged = true;
}

void FakeDisk::PlantImpostor(const std::string& path, Inode file) {
  file.damaged = true;
  Inode& folder = Existing(FolderOf(path));
  folder.names[NameOf(path)] = folder.synced_names[NameOf(path)] =
      std::make_shared<Inode>(std::move(file));
}

const Inode* FakeDisk::Durable(std::string_view path) const {
  const Inode* inode = &root_;
  while (!path.empty()) {
    const std::string_view name = TakeName(path);
    const auto child = inode->synced_names.find(name);
    if (child == inode->synced_names.end() || !inode->names.contains(name)) return nullptr;
    inode = child->second.get();
  }
  return inode->synced_bytes == inode->bytes.size() && !inode->damaged ? inode : nullptr;
}

size_t FakeDisk::ScratchFilesOpen() {
  std::erase_if(scratch_, [](const auto& scratch) { return scratch.expired(); });
  return scratch_.size();
}

}  // namespace eshuf::sim
