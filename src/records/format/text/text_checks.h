// Recognising, from its start, a file that is not the text that it is taken for.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "runtime/base/bytes.h"

namespace eshuf {

// How much of a text file's start is looked at. It is fixed, so that all readers decide alike.
inline constexpr size_t kSampleBytes = 64 * kKiB;

// Judges by control characters alone, so text in any script and any 8-bit encoding passes.
bool LooksBinary(std::string_view sample, bool named_as_text = false);

// Why this is no text of any format. Only magic bytes count, unless the format was `guessed`.
std::optional<std::string_view> WhyNotText(std::string_view sample, bool guessed);

// The refusal of a text that begins with a line end other than LF or CRLF.
std::optional<std::string> ForeignLineEndAtStart(std::string_view text);

// The same for a text of one line by its LFs, with more than `tolerated` such line ends in it.
std::optional<std::string> ForeignLineEnds(std::string_view text, size_t tolerated = 0);

bool EndsWithForeignLineEnd(std::string_view text);

}  // namespace eshuf
