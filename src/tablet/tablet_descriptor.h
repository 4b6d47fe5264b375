// What a replica knows about its table.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/partition.h"
#include "common/data/schema.h"

namespace nyala {

/// Only `schema` and `history_window` change, together with Schema::version. The table IDs do too
/// when recovered masters adopt the tablet.
struct TabletDescriptor {
  TableId table_id;
  /// See pb::TableDefinition. Unless it is 0, the encoding has format version 5.
  TableId original_table_id;
  /// With original_table_id: the serialized select_column_types of the table's pb::SqlRules.
  std::string column_types;
  /// A TabletState shares it with its store, and so with the table's other tablets.
  std::shared_ptr<const Schema> schema;
  PartitionSchema partition_schema;
  Partition partition;
  Duration history_window{};
  /// A client with an earlier schema version has not seen the table's SQL rules, and cannot write.
  uint32_t min_write_version = 0;
  /// The same bound for the version under which a leader validated a logged write. Zero before
  /// format version 3, so that the entries which follow such a descriptor replay as they first did.
  uint32_t min_logged_version = 0;
  /// schema->get_key_types(). Not encoded.
  std::vector<Type> key_types;

  /// Requires a well-formed, complete key.
  bool contains_key(std::string_view key) const;
};

std::string encode_descriptor(const TabletDescriptor& descriptor);
/// Decodes and validates. Errors: kCorruption, kUnsupported and those of decode_schema.
Result<TabletDescriptor> decode_descriptor(std::string_view encoded);

/// Checks untrusted operations as validate_operations does, and that the tablet contains each key.
/// Returns the row count.
Result<size_t> validate_tablet_operations(const TabletDescriptor& descriptor,
                                          std::string_view operations);

}  // namespace nyala
