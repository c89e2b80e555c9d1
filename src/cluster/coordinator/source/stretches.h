// Which stretches of a dataset's source must be read to make some of its blocks again.
//
// The files' counts of records tell which files a block came from. Reading can begin at the start
// of a file, and wherever the load began one of its units: see pb::Block::source_begin.
#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/documents/packed.h"
#include "cluster/protocol/source.pb.h"

namespace eshuf {

// Whether workers can read some of its files again.
bool HasSource(const pb::Dataset& dataset);

struct SourceStretch {
  uint64_t first_record = 0;  // In the dataset. The same for all who want blocks from there.
  int first_file = 0;
  uint64_t begin = 0;  // In that file.
  int last_file = 0;
  uint64_t end = 0;  // In that file, or 0 for its end.

  struct Wanted {
    uint32_t block;
    uint64_t first_record;  // In the dataset.
  };
  std::vector<Wanted> wanted;
};

struct SourcePlan {
  std::vector<SourceStretch> stretches;  // No record is in two.

  // The blocks that have records of a file that workers cannot read, each with that file.
  std::vector<std::pair<uint32_t, int>> without_source;
};

// `blocks` are places in the document, and ascend. It is pure.
SourcePlan PlanStretches(const PackedDataset& dataset, std::span<const uint32_t> blocks);

// How each part that has records was read, by the number of its first. A dataset's own format
// joins theirs, and may not fit any one's files.
using PartFormats = std::map<uint64_t, pb::Format>;

// `as_loaded` is from the parts' records, and may be empty for a document of one part.
PartFormats PresentFormats(const pb::Dataset& rest, PartFormats as_loaded);

// Without the roots. `formats` are the present ones.
pb::RereadUnit RequestFor(const PackedDataset& dataset, const PartFormats& formats,
                          const SourceStretch& stretch);

// Of a file that has a source: the path by which it was loaded.
const std::string& SourcePathOf(const pb::DatasetFile& file);

// The whole of that file, as workers are asked for it. See cluster/worker/load/source_files.h.
pb::Extent WholeSourceOf(const pb::DatasetFile& file);

}  // namespace eshuf
