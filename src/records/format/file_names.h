// What the name of a file tells.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "records/format/format.pb.h"

namespace eshuf {

inline const std::string& GivenPath(const pb::InputFile& file) {
  return file.given_path().empty() ? file.path() : file.given_path();
}

std::string_view LastComponent(std::string_view path);

// With its last slash. That of a folder is the one above it, and that of the topmost is empty.
std::string_view FolderOf(std::string_view path);

// The name of a folder whose path ends with a slash.
std::string_view FolderName(std::string_view folder);

// Of ASCII letters. Names are compared by the hundred thousand, and a locale would be slow.
constexpr char LowerCase(char byte) {
  return byte >= 'A' && byte <= 'Z' ? static_cast<char>(byte - 'A' + 'a') : byte;
}
std::string LowerCase(std::string_view text);

// Whether Hugging Face's `datasets` takes this word for a split's name, as it does `train` or
// `dev`.
bool IsSplitName(std::string_view name);

// A file's name in lower case, without its folder and without a suffix such as ".gz".
std::string DecodedName(std::string_view path);

// TensorFlow Datasets and Beam put a file's number after its extension:
// `x.tfrecord-00000-of-00002`.
std::string_view WithoutShardNumber(std::string_view name);

// img2dataset writes `N.parquet` and `N_stats.json` about the samples of `N.tar` or `N.tfrecord`.
// Energon writes `N.tar.idx`. For a path of such a form, the paths of the files that it may
// describe.
std::vector<std::string> DescribedFiles(std::string_view path);

// Whether this is a name under which a well-known tool describes the data in its folder.
bool IsMetadataName(std::string_view path);

// Whether Hadoop, Spark or eshuf keeps this file beside a job's output: a marker, an index, a log
// of its commit, or what an attempt has written.
bool IsJobLeftover(std::string_view path);

}  // namespace eshuf
