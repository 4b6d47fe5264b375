#include "common/data/partition.h"

#include "common/check.h"

namespace nyala {

std::optional<HashPosition> find_hash_position(const PartitionSchema& partition_schema,
                                               std::span<const Type> key_types,
                                               std::string_view key_prefix) {
  std::string_view suffix = key_prefix;
  for (const Type type : key_types.first(partition_schema.hash_column_count)) {
    if (split_key_column(suffix, get_physical_type(type)).empty()) return std::nullopt;
  }
  key_prefix.remove_suffix(suffix.size());
  const uint64_t scaled = (hash_bytes(key_prefix) >> 32) * partition_schema.bucket_count;
  return HashPosition{static_cast<uint32_t>(scaled >> 32), static_cast<uint32_t>(scaled)};
}

PartitionKey get_partition_key(const PartitionSchema& partition_schema,
                               std::span<const Type> key_types, std::string_view key) {
  const std::optional<HashPosition> hash = find_hash_position(partition_schema, key_types, key);
  NYALA_CHECK(hash.has_value(), "key_size={}", key.size());
  PartitionKey partition_key{.hash = *hash};
  if (partition_schema.range_key_index) {
    for (const Type type : key_types.first(*partition_schema.range_key_index + 1)) {
      partition_key.range_value = split_key_column(key, get_physical_type(type));
    }
  }
  return partition_key;
}

}  // namespace nyala
