#include "records/input/partitions.h"

#include <algorithm>
#include <cstdint>

#include "records/files/storage.h"
#include "records/format/file_names.h"
#include "runtime/base/bytes.h"

namespace eshuf {
namespace {

constexpr std::string_view kPartitionOfNulls = "__HIVE_DEFAULT_PARTITION__";

// As Hive reads it: a % that no two hex digits follow stands for itself.
std::string Unescaped(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool escape = text[at] == '%' && at + 2 < text.size();
    const auto byte = escape ? ParseWholeNumber<uint8_t>(text.substr(at + 1, 2), 16) : std::nullopt;
    plain += byte ? static_cast<char>(*byte) : text[at];
    if (byte) at += 2;
  }
  return plain;
}

}  // namespace

std::optional<Partition> PartitionOf(std::string_view folder) {
  const std::string_view name = FolderName(folder);
  const size_t equals = name.find('=');
  if (equals == 0 || equals == std::string_view::npos) return std::nullopt;
  Partition partition{.key = Unescaped(name.substr(0, equals))};
  if (const std::string_view value = name.substr(equals + 1); value != kPartitionOfNulls) {
    partition.value = Unescaped(value);
  }
  return partition;
}

std::optional<Partition> FindPartition(std::string_view path, std::string_view key) {
  for (std::string_view folder = FolderOf(path); !folder.empty(); folder = FolderOf(folder)) {
    std::optional<Partition> partition = PartitionOf(folder);
    if (partition && partition->key == key) return partition;
  }
  return std::nullopt;
}

Roots::Roots(std::span<const std::string> paths) {
  for (const std::string& path : paths) given_.insert(JoinPath(path, ""));
}

bool Roots::IsGiven(std::string_view path) const {
  return given_.contains(JoinPath(std::string(path), ""));
}

std::string_view Roots::Of(std::string_view path) const {
  std::string_view root = FolderOf(path);
  while (!root.empty() && GivenWithin(root).empty()) root = FolderOf(root);
  if (!root.empty() && IsSplitName(FolderName(root)) && PartitionOf(FolderOf(root))) {
    root = FolderOf(root);
  }
  while (PartitionOf(root)) root = FolderOf(root);
  return root;
}

std::vector<std::string_view> Roots::FoldersOf(std::string_view path) const {
  const size_t root_bytes = Of(path).size();
  std::vector<std::string_view> folders{FolderOf(path)};
  while (folders.back().size() > root_bytes) folders.push_back(FolderOf(folders.back()));
  std::ranges::reverse(folders);
  return folders;
}

std::string_view Roots::GivenWithin(std::string_view folder) const {
  const auto next = given_.lower_bound(folder);
  if (next == given_.end() || !next->starts_with(folder)) return "";
  return std::string_view(*next).substr(0, next->size() - 1);
}

}  // namespace eshuf
