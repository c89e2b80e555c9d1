// Takes the place of Arrow's CRC of pages, which looks up tables where ours multiplies.
#include <arrow/util/crc32.h>

#include "runtime/base/checksum.h"

uint32_t arrow::internal::crc32(uint32_t prev, const void* data, size_t length) {
  return eshuf::Crc32({static_cast<const char*>(data), length}, prev);
}
