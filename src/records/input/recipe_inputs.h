// A recipe's format and files.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "records/input/input.h"
#include "records/order/recipe.h"

namespace eshuf {

// `format` is that of all sources together.
void NoteFormat(const pb::Format& format, pb::InputFile::HeaderRows header_rows, Recipe& recipe);

// Throws kInvalid if the same records would make other shards in this format.
void RequireFormat(const pb::Format& format, const Recipe& recipe);

// As ListSources. Without `paths` it lists the recipe's own files, and without a format or columns
// it takes the recipe's too.
Inputs ListForRecipe(const Recipe& recipe, std::span<const std::string> paths,
                     std::string_view format_name, ListingOptions options);

// For files that digests will judge: no sign of damage is looked for in them.
void AcceptAsTheyAre(Inputs& inputs);

}  // namespace eshuf
