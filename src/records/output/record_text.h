// Records as text for people. The text may hold any bytes that the record does.
#pragma once

#include <string>
#include <string_view>

#include "records/format/format.pb.h"

namespace eshuf {

// Text and numbers are whole. Of other bytes, only the start is given.
std::string RecordAsText(const pb::Format& format, std::string_view record);

// The row of a table's names. Empty for other formats.
std::string HeaderAsText(const pb::Format& format);

}  // namespace eshuf
