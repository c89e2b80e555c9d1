// The hidden file that tells Hugging Face's `datasets` which files of an output hold its records.
#pragma once

#include <string>
#include <string_view>

#include "records/format/format.pb.h"
#include "records/format/manifest.h"

namespace eshuf {

// Tells outputs apart: a hash of the manifest, and of a Parquet schema, which that does not cover.
std::string OutputId(const pb::Format& format, const Manifest& manifest);

// `datasets` guesses types from the first rows, and then drops or changes values of later ones. It
// also ends a line at a lone CR. So the card makes it fail on shards that carry no types, and if
// any shard has a `lone_cr`.
std::string DatasetCardYaml(const pb::Format& format, const Manifest& manifest,
                            bool lone_cr = false);

// Follows the bytes of a .txt shard, for a CR that no LF follows. Other shards have none.
class LoneCrFinder {
 public:
  explicit LoneCrFinder(const pb::Format& format) : seeks_(format.extension() == "txt") {}

  void Add(std::string_view bytes);
  [[nodiscard]] bool found() const { return found_; }

 private:
  bool seeks_;
  bool after_cr_ = false;
  bool found_ = false;
};

}  // namespace eshuf
