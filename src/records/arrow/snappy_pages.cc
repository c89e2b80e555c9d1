// Arrow decodes pages through this public call of Snappy, and finds ours first.
#include <snappy.h>

#include "records/codec/snappy.h"

bool snappy::RawUncompress(const char* compressed, size_t compressed_length, char* uncompressed) {
  size_t size = 0;
  return GetUncompressedLength(compressed, compressed_length, &size) &&
         eshuf::SnappyDecode({compressed, compressed_length}, {uncompressed, size});
}
