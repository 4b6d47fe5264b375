// SIMD loops that turn scaled elements into the values that scan kernels read.
#pragma once

#include <cstddef>
#include <cstdint>

#include "storage/numeric_frame.h"

namespace nyala::storage {

// Both require frame.width <= 4, and may access a vector past the end of each array.

void expand_integers(const void* elements, IntegerFrame frame, size_t count, uint64_t* output);
/// Requires frame.multiplier == 1.
void expand_doubles(const void* elements, IntegerFrame frame, double divisor, size_t count,
                    double* output);

}  // namespace nyala::storage
