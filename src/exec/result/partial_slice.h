// A part of an aggregation's state.
#pragma once

#include <string>
#include <vector>

#include "common/data/types.h"

namespace nyala::exec {

/// The groups that have one value of the last group keys.
struct PartialSlice {
  std::vector<Value> key;
  /// In the format of a plan without those keys and without allows_group_pruning.
  std::string partial_result;
};

}  // namespace nyala::exec
