// Preloaded, this makes zstd code the same records in other bytes, as another version may.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stddef.h>

void* ZSTD_createCDict(const void* dictionary, size_t size, int level) {
  void* (*const real)(const void*, size_t, int) = dlsym(RTLD_NEXT, "ZSTD_createCDict");
  return real(dictionary, size, -level);
}
