// The catalog operations that need no protobuf. master_call.h gives access to all the others.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "client/table.h"

namespace nyala {

/// A zero selects the master's default.
struct CreateTable {
  std::string name;
  Schema schema;
  PartitionSchema partition_schema{.bucket_count = 0, .hash_column_count = 0};
  /// Disjoint. Requires a range column.
  std::vector<KeyRange> ranges;
  Duration history_window{};
  uint32_t replication_factor = 0;
};

struct TableSummary {
  TableId id;
  std::string name;
  /// Estimates, a few seconds old.
  uint64_t row_count = 0;
  uint64_t disk_bytes = 0;
};

}  // namespace nyala
