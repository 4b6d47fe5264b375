// The mapping from primary keys to tablets: a hash bucket, an optional range, and then a subbucket.
#pragma once

#include <bit>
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

/// The position of a key in the hash space. It does not depend on the tablets that exist.
struct HashPosition {
  uint32_t bucket = 0;
  /// Within the bucket, as a fraction of 2^32.
  uint32_t offset = 0;

  friend auto operator<=>(HashPosition, HashPosition) = default;
};

/// The interval of a bucket's offsets that results from halving the bucket get_depth() times. The
/// 2^D subbuckets of depth D are the buckets of a table with 2^D times the bucket count.
struct Subbucket {
  static constexpr uint32_t kMaxDepth = 20;

  bool is_valid() const { return node < (2U << kMaxDepth) - 1; }
  bool is_whole_bucket() const { return node == 0; }
  uint32_t get_depth() const { return std::bit_width(node + 1) - 1; }
  /// Requires a `half_index` of 0 or 1.
  Subbucket get_half(uint32_t half_index) const { return {2 * node + 1 + half_index}; }
  /// Requires !is_whole_bucket().
  Subbucket get_parent() const { return {(node - 1) / 2}; }
  uint32_t get_first_offset() const {
    return static_cast<uint32_t>(uint64_t{node + 1} << (32 - get_depth()));
  }
  uint32_t get_last_offset() const { return get_first_offset() + (UINT32_MAX >> get_depth()); }
  bool contains_offset(uint32_t offset) const {
    return get_first_offset() <= offset && offset <= get_last_offset();
  }

  /// The index in a binary heap whose root is the whole bucket.
  uint32_t node = 0;

  friend bool operator==(Subbucket, Subbucket) = default;
};

struct PartitionKey {
  HashPosition hash;
  std::string_view range_value;  ///< Refers to the key. Empty without a range column.
};

/// The rows of one tablet.
struct Partition {
  bool contains_key(const PartitionKey& key) const {
    return key.hash.bucket == bucket && subbucket.contains_offset(key.hash.offset) &&
           range.contains_key(key.range_value);
  }

  uint32_t bucket = 0;
  /// Bounds on the key encoding of the range column alone. Unbounded without a range column.
  KeyRange range;
  Subbucket subbucket;

  friend bool operator==(const Partition&, const Partition&) = default;
};

/// Returns the position of a key or key prefix, or nothing if it lacks a hashed column.
std::optional<HashPosition> find_hash_position(const PartitionSchema& partition_schema,
                                               std::span<const Type> key_types,
                                               std::string_view key_prefix);

/// Requires a well-formed, complete key.
PartitionKey get_partition_key(const PartitionSchema& partition_schema,
                               std::span<const Type> key_types, std::string_view key);

}  // namespace nyala
