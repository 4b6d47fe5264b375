// The mapping from primary keys to tablets: a hash bucket, then an optional range.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "common/data/key_encoding.h"
#include "common/data/types.h"

namespace nyala {

/// Never changes after the table is created.
struct PartitionSchema {
  uint32_t bucket_count = 1;
  /// The number of leading key columns that are hashed; at least 1.
  uint32_t hash_column_count = 1;
  /// The position of the range column within the primary key.
  std::optional<uint32_t> range_key_index;

  friend bool operator==(const PartitionSchema&, const PartitionSchema&) = default;
};

/// The rows of one tablet.
struct Partition {
  uint32_t bucket = 0;
  /// Bounds on the key encoding of the range column alone. Unbounded without a range column.
  KeyRange range;

  friend bool operator==(const Partition&, const Partition&) = default;
};

struct PartitionKey {
  uint32_t bucket = 0;
  std::string_view range_value;  ///< Refers to the key. Empty without a range column.
};

/// Returns the bucket of a key or key prefix, or nothing if it lacks a hashed column.
std::optional<uint32_t> find_bucket(const PartitionSchema& partition_schema,
                                    std::span<const Type> key_types, std::string_view key_prefix);

/// Requires a well-formed, complete key.
PartitionKey get_partition_key(const PartitionSchema& partition_schema,
                               std::span<const Type> key_types, std::string_view key);

}  // namespace nyala
