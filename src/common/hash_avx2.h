// hash_bytes for processors with AVX2.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nyala {

/// Defined only on x86-64.
uint64_t hash_bytes_avx2(const char* data, size_t size, uint64_t seed);

}  // namespace nyala
