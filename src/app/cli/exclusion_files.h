// The files of --exclude. All calls throw kInvalid, naming the file.
#pragma once

#include <span>
#include <string>

#include "records/input/input.h"
#include "records/order/number_set.h"

namespace eshuf {

// A file's text, which is UTF-16 if it has that byte order mark.
std::string AsUtf8(const std::string& file);

// By the sources' names. A path may be a folder or a glob. No list may be among `inputs`.
NumberSets ReadExclusions(std::span<const std::string> paths, const Inputs& inputs = {});

// Where the links of a local path lead, as far as it exists. Any other path stays as it is.
std::string RealPathOf(const std::string& path);

// Throws if the input reads as a list. This is for those that directly follow `--exclude FILE`,
// where a shell puts the rest of a glob.
void RefuseIfList(const std::string& input);

// Throws if an input file begins like a list of the records of `sources`. As data, it would
// exclude nothing and shift the numbers of the records after it.
void RefuseListsAmong(const Inputs& inputs, std::span<const std::string> sources);

}  // namespace eshuf
