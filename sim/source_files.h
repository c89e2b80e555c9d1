// Real files for the simulated workers to read.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "sim/dice.h"
#include "sim/reference.h"

namespace eshuf::sim {

// Each part has files of its own. Their times and paths are the same in every process.
class SourceFiles {
 public:
  SourceFiles(const Records& records, uint64_t parts, uint64_t files_in_a_part);
  SourceFiles(const SourceFiles&) = delete;
  SourceFiles& operator=(const SourceFiles&) = delete;
  ~SourceFiles();

  [[nodiscard]] const std::vector<std::vector<std::string>>& parts() const { return parts_; }

  // Removes a file, or changes a byte of it where neither its size nor its time shows that.
  void Spoil(Dice& dice);
  void Mend();

  [[nodiscard]] bool IsBare() const { return std::filesystem::is_empty(folder_); }

 private:
  struct File {
    std::string path;
    std::string_view bytes;
  };

  std::filesystem::path folder_;
  std::vector<File> files_;
  std::vector<std::vector<std::string>> parts_;
};

}  // namespace eshuf::sim
