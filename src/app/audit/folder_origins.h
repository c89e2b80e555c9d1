// Where the records of a folder of output came from. A folder stores no numbers and names no files,
// but its manifest gives the numbers, and its inputs then give the files. Calls block.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "records/format/manifest.h"
#include "records/input/input.h"
#include "records/order/mixture.h"

namespace eshuf {

struct FolderOrigin {
  uint64_t number = 0;
  Appearance appearance;  // Without a mixture, all inputs are one source.
  uint64_t record = 0;    // In the sources, end to end.
  std::string file{};     // This and the next are set by FindFiles.
  uint64_t record_in_file = 0;
};

// Whether OriginsAt needs neither inputs nor lists, and takes only seconds.
bool TellsOriginsAtOnce(const Manifest& manifest);

// For the positions from `begin` up to `end`. It computes the key of every record. Only a holdout
// by content needs `inputs`, and reads them whole. Throws as MixedEpoch does.
std::vector<FolderOrigin> OriginsAt(const Manifest& manifest, const pb::Format& format,
                                    const Inputs* inputs, const NumberSets& long_lists,
                                    uint64_t begin, uint64_t end);

// Reads the inputs up to the last of these records. Throws kInvalid unless they have the folder's
// `records` there, of which there is one for each origin.
void FindFiles(const Inputs& inputs, std::span<const std::string> records,
               std::span<FolderOrigin> origins);

}  // namespace eshuf
