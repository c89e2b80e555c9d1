// The hidden file that tells Hugging Face's `datasets` which files of an output hold its records.
#pragma once

#include <string>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"

namespace eshuf {

// Tells outputs apart: a hash of the manifest, and of a Parquet schema, which that does not cover.
std::string OutputId(const pb::Format& format, const Manifest& manifest);

// `datasets` guesses types from the first rows, and then drops or changes values of later ones. So
// for shards that carry no types, the card makes it fail unless the caller names `data_files`.
std::string DatasetCardYaml(const pb::Format& format, const Manifest& manifest);

}  // namespace eshuf
