#include "cluster/coordinator/source/stretches.h"

#include <algorithm>
#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "cluster/protocol/coding.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

// Finds the files of records whose numbers never fall.
class FileWalk {
 public:
  explicit FileWalk(const pb::Dataset& rest) : rest_(&rest) {}

  int FileOf(uint64_t record) {
    for (; index_ < rest_->files_size(); first_record_ += rest_->files(index_++).records()) {
      if (record < first_record_ + rest_->files(index_).records()) return index_;
    }
    throw Error(ErrorKind::kCorrupt, "a dataset has more records than its files");
  }

  [[nodiscard]] uint64_t first_record() const { return first_record_; }  // Of the last one found.

 private:
  const pb::Dataset* rest_;
  int index_ = 0;
  uint64_t first_record_ = 0;
};

std::optional<int> FileWithoutSource(const pb::Dataset& rest, int first, int last) {
  for (int index = first; index <= last; ++index) {
    if (!rest.files(index).has_source()) return index;
  }
  return std::nullopt;
}

}  // namespace

bool HasSource(const pb::Dataset& dataset) {
  return std::ranges::any_of(dataset.files(), &pb::DatasetFile::has_source);
}

SourcePlan PlanStretches(const PackedDataset& dataset, std::span<const uint32_t> blocks) {
  SourcePlan plan;
  std::vector<SourceStretch>& stretches = plan.stretches;
  FileWalk files(dataset.rest());
  SourceStretch start;      // The last place where reading can begin.
  uint64_t read_until = 0;  // By the last stretch.
  uint64_t first = 0;
  pb::Block block;
  for (uint32_t index = 0; index < dataset.size(); ++index) {
    dataset.Read(index, block);
    const uint64_t end = first + block.digest().records();
    const int file = files.FileOf(first);
    if (block.source_begin() != 0) {
      start = {.first_record = first, .first_file = file, .begin = block.source_begin()};
      if (!stretches.empty() && stretches.back().last_file == file && stretches.back().end == 0) {
        stretches.back().end = block.source_begin();
      }
    } else if (file != start.first_file) {
      start = {.first_record = files.first_record(), .first_file = file};
    }
    if (!blocks.empty() && blocks.front() == index) {
      blocks = blocks.subspan(1);
      const int last_file = files.FileOf(end - 1);
      if (const std::optional<int> bare = FileWithoutSource(dataset.rest(), file, last_file)) {
        plan.without_source.emplace_back(index, *bare);
      } else {
        if (start.first_record >= read_until) stretches.push_back(start);
        stretches.back().wanted.push_back({.block = index, .first_record = first});
        stretches.back().last_file = last_file;
        read_until = end;
      }
    }
    first = end;
  }
  return plan;
}

PartFormats PresentFormats(const pb::Dataset& rest, PartFormats as_loaded) {
  as_loaded.try_emplace(0, rest.format());
  for (uint64_t first = 0; const pb::DatasetFile& file : rest.files()) {
    if (file.has_read_as()) as_loaded[first] = file.read_as();
    first += file.records();
  }
  return as_loaded;
}

// No block has records of two parts, so no stretch has.
pb::RereadUnit RequestFor(const PackedDataset& dataset, const PartFormats& formats,
                          const SourceStretch& stretch) {
  pb::RereadUnit request;
  *request.mutable_format() = std::prev(formats.upper_bound(stretch.first_record))->second;
  for (int index = stretch.first_file; index <= stretch.last_file; ++index) {
    pb::Extent& extent = *request.mutable_unit()->add_extents();
    extent = WholeSourceOf(dataset.rest().files(index));
    if (index == stretch.first_file) extent.set_begin(stretch.begin);
    if (index == stretch.last_file && stretch.end != 0) extent.set_end(stretch.end);
  }
  std::set<uint64_t> named;
  for (const SourceStretch::Wanted& wanted : stretch.wanted) {
    pb::LostBlock& lost = *request.add_blocks();
    lost.set_first_record(wanted.first_record - stretch.first_record);
    *lost.mutable_block() = dataset.item(wanted.block);
    named.insert(lost.block().dictionary());
  }
  for (const std::string_view dictionary : dataset.dictionaries()) {
    if (named.contains(DictionaryId(dictionary))) request.add_dictionaries(std::string(dictionary));
  }
  return request;
}

const std::string& SourcePathOf(const pb::DatasetFile& file) {
  return file.source().path().empty() ? file.path() : file.source().path();
}

pb::Extent WholeSourceOf(const pb::DatasetFile& file) {
  // Release 0.4.0 kept `..` in paths, which then lead nowhere once the working folder is gone.
  const auto prefer = [](pb::InputFile& source, std::string real) {
    if (real.empty() && source.path().starts_with('/')) {
      real = std::filesystem::path(source.path()).lexically_normal();
    }
    if (real.empty() || real == source.path()) return;
    source.set_given_path(std::exchange(*source.mutable_path(), std::move(real)));
  };
  pb::Extent extent;
  pb::InputFile& source = *extent.mutable_file() = file.source();
  source.set_path(SourcePathOf(file));
  prefer(source, file.real_path());
  if (source.has_index()) prefer(*source.mutable_index(), file.real_index_path());
  extent.set_end(file.source().size());
  return extent;
}

}  // namespace eshuf
