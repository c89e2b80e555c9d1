#include "records/files/storage.h"

#include <algorithm>
#include <filesystem>

#include "records/files/local_storage.h"
#include "records/files/s3_storage.h"
#include "records/files/watched_storage.h"
#include "records/s3/location.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

Storage*& ForLocalPaths() {
  static Storage* storage = &LocalStorage();
  return storage;
}

}  // namespace

void WatchLocalFiles() { ForLocalPaths() = &WatchedStorage(); }

Storage& StorageFor(std::string_view path) {
  if (IsS3Url(path)) return S3Storage();
  RequireLocalPath(path);
  return *ForLocalPaths();
}

void RequireLocalPath(std::string_view path) {
  const size_t scheme = path.find("://");
  if (scheme == std::string::npos || path.find('/') < scheme) return;
  throw Error(ErrorKind::kInvalid,
              "{}: the only URLs are s3://BUCKET/KEY, with AWS_ENDPOINT_URL for a store other than "
              "Amazon's",
              path);
}

std::string JoinPath(std::string_view folder, std::string_view name) {
  std::string path(folder);
  if (!path.empty() && !path.ends_with('/')) path += '/';
  return path += name;
}

bool IsPlainlyAbsolute(std::string_view path) {
  return path.starts_with('/') && path.find("/.") == std::string::npos &&
         path.find("//") == std::string::npos;
}

std::string FullPath(std::string_view path) {
  if (IsS3Url(path) || IsPlainlyAbsolute(path)) return std::string(path);
  return std::filesystem::absolute(path.empty() ? "." : path).lexically_normal();
}

std::optional<std::set<std::string>> NamesIfAllowed(std::string_view folder) {
  try {
    const std::vector<std::string> names = StorageFor(folder).Names(std::string(folder));
    return std::set(names.begin(), names.end());
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kDenied) throw;
    return std::nullopt;
  }
}

std::optional<std::string> ReadFile(const std::string& path, uint64_t bytes_max) {
  Storage& storage = StorageFor(path);
  const std::optional<pb::InputFile> file = storage.Stat(path);
  if (!file) return std::nullopt;
  std::string bytes(std::min(file->size(), bytes_max), '\0');
  try {
    bytes.resize(storage.Open(*file)->Read(0, bytes));
  } catch (const Error& error) {
    if (error.kind() != ErrorKind::kNotFound) throw;
    return std::nullopt;  // It was removed just now.
  }
  return bytes;
}

std::string ReadRange(const pb::InputFile& file, uint64_t offset, uint64_t size) {
  std::string bytes(size, '\0');
  bytes.resize(StorageFor(file.path()).Open(file)->Read(offset, bytes));
  return bytes;
}

void WriteFile(const std::string& path, std::string_view bytes) {
  const std::unique_ptr<FileWriter> file = StorageFor(path).Create(path);
  file->Append(bytes);
  file->Commit();
}

}  // namespace eshuf
