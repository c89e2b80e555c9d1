// Writers of tables move the columns that they partition by into the names of folders, as
// `lang=en`.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace eshuf {

struct Partition {
  std::string key;
  std::optional<std::string> value;  // None for the rows in which the column is null.
};

// `folder` ends with a slash.
std::optional<Partition> PartitionOf(std::string_view folder);

// That of the innermost folder of the file's path that has this key.
std::optional<Partition> FindPartition(std::string_view path, std::string_view key);

// Finds the folder at which a file's table begins: the one that was given, or above that if one
// partition was given, or a split or a file of one.
class Roots {
 public:
  explicit Roots(std::span<const std::string> paths);

  [[nodiscard]] bool IsGiven(std::string_view path) const;
  [[nodiscard]] std::string_view Of(std::string_view path) const;

  // From the root down to the file's own.
  [[nodiscard]] std::vector<std::string_view> FoldersOf(std::string_view path) const;

  // An input that begins with this folder, or else nothing.
  [[nodiscard]] std::string_view GivenWithin(std::string_view folder) const;

 private:
  std::set<std::string, std::less<>> given_;
};

}  // namespace eshuf
