// Arrow's shared libraries call these in the place of their own, which are slower and give the
// same.
#include <arrow/util/crc32.h>
#include <snappy.h>

#include "records/codec/snappy.h"
#include "runtime/base/checksum.h"

uint32_t arrow::internal::crc32(uint32_t prev, const void* data, size_t length) {
  return eshuf::Crc32({static_cast<const char*>(data), length}, prev);
}

bool snappy::RawUncompress(const char* compressed, size_t compressed_length, char* uncompressed) {
  size_t size = 0;
  return GetUncompressedLength(compressed, compressed_length, &size) &&
         eshuf::SnappyDecode({compressed, compressed_length}, {uncompressed, size});
}
