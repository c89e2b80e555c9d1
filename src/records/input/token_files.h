// Any bytes pass for rows of tokens, so the files of `fixed` are judged together. Calls block.
#pragma once

#include "records/input/input.h"

namespace eshuf {

// Refuses indexes and notes beside tokens, and containers.
void CheckNamesOfTokenFiles(std::span<const pb::InputFile> files);

// The same, and refuses tokens of two widths. Sets the format's
// `token_bytes`.
void SettleTokenFiles(Inputs& inputs);

}  // namespace eshuf
