#include "client/shared/scan_protocol.h"

#include "protocol/field_codec.h"

namespace nyala {

void visit_fields(auto& codec, MessageOf<ScanTiming> auto& value) {
  codec.code_fields(value.snapshot_choice, value.last_server, value.retry_delay,
                    value.snapshot_wait, value.queue_wait, value.scan_time, value.network_time);
}
void visit_fields(auto& codec, MessageOf<ScanMetadata> auto& value) {
  codec.code_fields(value.announced_key_bits, value.catalog_commit_time, value.cpu_time);
}

namespace client_internal {

constexpr ForwardedScanStatus get_last_value(ForwardedScanStatus) {
  return ForwardedScanStatus::kDeclined;
}

void visit_fields(auto& codec, MessageOf<EncodedTable> auto& value) {
  codec.code_fields(value.encoded, value.lost_names, value.former_column_names,
                    value.enum_rename_time);
}
void visit_fields(auto& codec, MessageOf<ForwardedScanRequest> auto& value) {
  codec.code_fields(value.table_id, value.table_version.schema_version,
                    value.table_version.earliest_snapshot, value.table, value.plan, value.snapshot,
                    value.issued, value.max_staleness, value.min_timestamp, value.prefers_followers,
                    value.timeout, value.may_reject, value.generation);
}
void visit_fields(auto& codec, MessageOf<ForwardedScanResponse> auto& value) {
  codec.code_fields(value.status, value.table, value.error, value.rows, value.timestamp,
                    value.timing, value.metadata, value.server_clock, value.generation,
                    value.is_confirmed);
}

EncodedTable EncodedTable::encode_fields(const Table& table) {
  return {encode_table(table), table.lost_names, table.former_column_names, table.enum_rename_time};
}

Result<TableHandle> EncodedTable::decode_fields() const {
  ASSIGN_OR_RETURN(const TableHandle decoded, decode_table(encoded));
  const auto table = std::make_shared<Table>(*decoded);
  table->lost_names = lost_names;
  table->former_column_names = former_column_names;
  table->enum_rename_time = enum_rename_time;
  return table;
}

}  // namespace client_internal

NYALA_INSTANTIATE_MESSAGE(client_internal::ForwardedScanRequest);
NYALA_INSTANTIATE_MESSAGE(client_internal::ForwardedScanResponse);

}  // namespace nyala
