// Implements ScanPlan::block_sampling_factor.
#pragma once

#include <memory>

#include "exec/block_directory.h"

namespace nyala::exec {

/// Returns a directory with one random block of every `factor` consecutive ones, so that each has
/// the probability 1 / factor. Reads no file. Returns `directory` if it is null or `factor` is 1.
std::unique_ptr<BlockDirectory> sample_blocks(std::unique_ptr<BlockDirectory> directory,
                                              uint32_t factor, uint64_t seed);

}  // namespace nyala::exec
