// `tokens:TYPE:EOS`: a record is a document of token ids, up to and including the id EOS.
#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

// The bytes of a token, or 0 unless the format's records are documents of tokens.
uint64_t TokenBytesOf(const pb::Format& format);

// Where the first `token` ends among tokens of its size, which is 1, 2 or 4. 0 if there is none.
size_t EndOfToken(std::string_view tokens, std::string_view token);

}  // namespace eshuf
