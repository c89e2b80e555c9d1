#ifdef __x86_64__
#include <immintrin.h>

// With these, xxhash.h also has its steps for AVX2.
#define XXH_X86DISPATCH
#define XXH_DISPATCH_AVX2 1
#define XXH_TARGET_AVX2 __attribute__((target("avx2")))
#endif

#include "records/order/digest.h"

namespace eshuf {
namespace {

#ifdef __x86_64__
[[gnu::target("avx2"), gnu::flatten]] uint64_t HashWithAvx2(std::string_view record) {
  return XXH3_hashLong_64b_internal(record.data(), record.size(), XXH3_kSecret, sizeof XXH3_kSecret,
                                    XXH3_accumulate_512_avx2, XXH3_scrambleAcc_avx2);
}
#endif

}  // namespace

uint64_t HashOfLongRecord(std::string_view record) {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return HashWithAvx2(record);
#endif
  return XXH3_64bits(record.data(), record.size());
}

}  // namespace eshuf
