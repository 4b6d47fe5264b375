#include "common/hash_avx2.h"

#ifdef __x86_64__
// The build compiles only this file with AVX2. It must not instantiate an inline function with
// external linkage, because the linker could choose that copy for the whole program.
#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nyala {

uint64_t hash_bytes_avx2(const char* data, size_t size, uint64_t seed) {
  return XXH3_64bits_withSeed(data, size, seed);
}

}  // namespace nyala
#endif
