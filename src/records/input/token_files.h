// Any bytes pass for rows of tokens, so the files of `fixed` are judged together. Calls block.
#pragma once

#include "records/input/input.h"

namespace eshuf {

// Refuses tokens of two widths. Sets the format's `token_bytes`.
void SettleTokenFiles(Inputs& inputs);

}  // namespace eshuf
