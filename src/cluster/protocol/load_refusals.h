// Tells a disk that is full from one whose free space is kept for rebuilds. Both refuse a load's
// block with kExhausted, but only a full rack may go without its copy.
#pragma once

#include <string_view>

#include "runtime/base/error.h"

namespace eshuf {

inline constexpr std::string_view kRoomIsKept = "Remove epochs, or add workers";

inline bool IsRoomKept(const Error& refusal) {
  return refusal.kind() == ErrorKind::kExhausted &&
         std::string_view(refusal.what()).find(kRoomIsKept) != std::string_view::npos;
}

}  // namespace eshuf
