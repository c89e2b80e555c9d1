// The files of a command are one set, or the same records would most likely be read twice. Only
// the list of files counts, since nothing tells a shell's glob from names that were typed.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

enum class Sets : uint8_t {
  kOne,
  kOneForEachInput,  // The sources of a mixture, which have a weight or a repeat each.
  kSeveral,          // --several-sets.
};

// The same for `d/a` and `./d/a`.
std::string FullPath(std::string_view path);

// Throws kInvalid, naming two sets, if `files` have more than `allowed`. Each file's source is its
// place in `paths`. An input that is given again, in the same spelling, is a repeat and no second
// set. The call blocks.
void RequireSets(Sets allowed, std::span<const std::string> paths,
                 std::span<const pb::InputFile> files);

}  // namespace eshuf
