#include "cluster/store/checked_file.h"

#include <algorithm>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/error.h"

namespace eshuf {

std::optional<std::string> LoadCheckedFile(Disk& disk, const std::string& name) {
  if (std::ranges::count(disk.List(""), name) == 0) return std::nullopt;
  const std::unique_ptr<File> file = disk.Open(name);
  std::string bytes(file->Size(), '\0');
  if (bytes.size() < sizeof(uint32_t)) return std::nullopt;
  file->Read(0, bytes);
  std::string body = bytes.substr(0, bytes.size() - sizeof(uint32_t));
  if (Crc32(body) != LoadAs<uint32_t>(&bytes[body.size()])) return std::nullopt;
  return body;
}

void SaveCheckedFile(Disk& disk, const std::string& name, std::string bytes) {
  AppendAs(bytes, Crc32(bytes));
  const std::unique_ptr<File> draft = disk.Create(name + ".new");
  draft->Write(0, bytes);
  draft->Sync();
  disk.Rename(name + ".new", name);
  disk.SyncFolder("");
}

void KeepRoomForCheckedFile(Disk& disk, const std::string& name, size_t bytes) {
  try {
    const std::string draft = name + ".new";
    if (std::ranges::count(disk.List(""), draft) > 0 && disk.Open(draft)->Size() > 0) return;
    disk.Create(draft)->Write(0, std::string(bytes + sizeof(uint32_t), '\0'));
  } catch (const Error&) {
    return;  // The save will tell.
  }
}

}  // namespace eshuf
