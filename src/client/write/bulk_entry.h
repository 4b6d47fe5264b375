// The rows of a load that form one write to one tablet.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala::client_internal {

struct BulkEntry {
  /// The output of storage::pack_operations if `uncompressed_bytes` is not 0.
  std::string operations;
  uint32_t uncompressed_bytes = 0;
  /// That of each run.
  std::vector<std::shared_ptr<const WriteSpec>> caller_specs;
  uint32_t row_count = 0;
  /// The memory that it counts for while it is not compressed.
  size_t charged_bytes = 0;
  /// From its first attempt as part of a file on: a result of WritePipeline::reserve_sequence.
  uint64_t sequence = 0;
  /// For these two, see PendingWrite.
  Timestamp first_attempt;
  bool is_ambiguous = false;
  /// If it has been attached, its retry record outlasts every first_attempt up to this one.
  Timestamp max_first_attempt;
};

}  // namespace nyala::client_internal
