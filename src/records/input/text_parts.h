// What only several files of text show together, where their names chose the format. Calls block.
#pragma once

#include "records/input/input.h"

namespace eshuf {

// Refuses text that `split` has cut within its lines, and `.tsv` files that begin with the same
// row. Marks the parts of a table that others answer for.
void CompareTextParts(Inputs& inputs);

}  // namespace eshuf
