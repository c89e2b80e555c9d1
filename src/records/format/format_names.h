// Which format the names of files, or --format, stand for.
#pragma once

#include <span>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

// After `fixed:BYTES` or `tokens:TYPE:EOS` in --format.
inline constexpr std::string_view kDropRemainder = ":drop-remainder";

inline constexpr std::string_view kFormatNames =
    "lines, jsonl, csv[:OPTIONS], tsv[:OPTIONS], fixed:BYTES[:drop-remainder], npy, "
    "tokens:TYPE:EOS[:drop-remainder], megatron, parquet, tfrecord or webdataset[:rekey]";

// In lower case, without a dot, and before any suffix of compression or number of a shard.
std::string ExtensionOf(std::string_view path);

bool IsExtensionOfFormat(std::string_view extension);

// Whether its name is that of a file that lies among data without being data, such as a README.
bool IsDocument(const pb::InputFile& file);

// Reads a value of --format. The header is left empty. Throws kInvalid.
pb::Format ParseFormatName(std::string_view name);

// What a value of --format, which may be empty, says of rows that equal a table's header.
pb::InputFile::HeaderRows HeaderRowsIn(std::string_view name);

// `format_name` is --format, or empty. Throws kInvalid, naming a file, if names disagree.
pb::Format ChooseFormat(std::span<const pb::InputFile> files, std::string_view format_name);

}  // namespace eshuf
