#include "tablet/tablet_descriptor.h"

#include "common/data/row_operation.h"

namespace nyala {
namespace {

constexpr uint8_t kFormatVersion = 5;
/// Release 0.5.0 can read it.
constexpr uint8_t kFormatVersionWithoutOriginalTable = 4;

bool has_valid_partition(const TabletDescriptor& descriptor) {
  const PartitionSchema& partition_schema = descriptor.partition_schema;
  const size_t key_column_count = descriptor.key_types.size();
  return descriptor.partition.bucket < partition_schema.bucket_count &&
         descriptor.partition.subbucket.is_valid() && partition_schema.hash_column_count >= 1 &&
         partition_schema.hash_column_count <= key_column_count &&
         partition_schema.range_key_index.value_or(0) < key_column_count;
}

}  // namespace

bool TabletDescriptor::contains_key(std::string_view key) const {
  return partition.contains_key(get_partition_key(partition_schema, key_types, key));
}

std::string encode_descriptor(const TabletDescriptor& descriptor) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed(descriptor.original_table_id ? kFormatVersion
                                                  : kFormatVersionWithoutOriginalTable);
  writer.write_fixed(descriptor.table_id);
  writer.write_string(encode_schema(*descriptor.schema));
  writer.write_fixed(descriptor.partition_schema.bucket_count);
  writer.write_fixed(descriptor.partition_schema.hash_column_count);
  const std::optional<uint32_t> range_key_index = descriptor.partition_schema.range_key_index;
  writer.write_fixed<uint32_t>(range_key_index ? *range_key_index + 1 : 0);
  writer.write_fixed(descriptor.partition.bucket);
  writer.write_string(descriptor.partition.range.lower);
  writer.write_string(descriptor.partition.range.upper);
  writer.write_fixed(descriptor.history_window.count());
  writer.write_fixed(descriptor.min_write_version);
  writer.write_fixed(descriptor.min_logged_version);
  writer.write_fixed(descriptor.partition.subbucket.node);
  if (descriptor.original_table_id) {
    writer.write_fixed(descriptor.original_table_id);
    writer.write_string(descriptor.column_types);
  }
  return encoded;
}

Result<TabletDescriptor> decode_descriptor(std::string_view encoded) {
  ByteReader reader(encoded);
  const auto version = reader.read_fixed<uint8_t>();
  if (version > kFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "decode_descriptor: format_version={} supported={}",
                      version, kFormatVersion);
  }
  TabletDescriptor descriptor;
  descriptor.table_id = reader.read_fixed<TableId>();
  ASSIGN_OR_RETURN(Schema schema, decode_schema(reader.read_string()));
  descriptor.schema = std::make_shared<const Schema>(std::move(schema));
  descriptor.key_types = descriptor.schema->get_key_types();
  descriptor.partition_schema.bucket_count = reader.read_fixed<uint32_t>();
  descriptor.partition_schema.hash_column_count = reader.read_fixed<uint32_t>();
  if (const auto range_key_number = reader.read_fixed<uint32_t>(); range_key_number != 0) {
    descriptor.partition_schema.range_key_index = range_key_number - 1;
  }
  descriptor.partition.bucket = reader.read_fixed<uint32_t>();
  descriptor.partition.range.lower = reader.read_string();
  descriptor.partition.range.upper = reader.read_string();
  descriptor.history_window = Duration(reader.read_fixed<Duration::rep>());
  if (version >= 2) descriptor.min_write_version = reader.read_fixed<uint32_t>();
  if (version >= 3) descriptor.min_logged_version = reader.read_fixed<uint32_t>();
  if (version >= 4) descriptor.partition.subbucket.node = reader.read_fixed<uint32_t>();
  if (version >= 5) {
    descriptor.original_table_id = reader.read_fixed<TableId>();
    descriptor.column_types = reader.read_string();
  }
  if (reader.has_failed() || !reader.is_at_end() || !has_valid_partition(descriptor) ||
      descriptor.history_window < Duration::zero()) {
    return make_error(ErrorCode::kCorruption, "decode_descriptor: malformed descriptor: size={}",
                      encoded.size());
  }
  return descriptor;
}

Result<size_t> validate_tablet_operations(const TabletDescriptor& descriptor,
                                          std::string_view operations) {
  const auto validate_key = [&](std::string_view key) -> Result<void> {
    if (descriptor.contains_key(key)) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "a key is outside the tablet's partition: table_id={} bucket={}",
                      descriptor.table_id, descriptor.partition.bucket);
  };
  return validate_operations(*descriptor.schema, operations, validate_key);
}

}  // namespace nyala
