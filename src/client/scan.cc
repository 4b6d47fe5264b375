#include "client/scan.h"

#include <algorithm>

#include "common/data/hidden_key.h"
#include "exec/expression_builder.h"
#include "exec/plan/key_selection.h"
#include "exec/plan/plan_codec.h"
#include "exec/plan/plan_validation.h"

namespace nyala {
namespace {

constexpr uint64_t kScanPartFormatVersion = 4;

Result<std::vector<TabletPosition>> select_tablet_positions(const Table& table,
                                                            const ScanPlan& plan,
                                                            const Snapshot& snapshot) {
  const PartitionPruner pruner(plan, table.schema, table.partition_schema);
  std::vector<TabletPosition> positions;
  for (const TabletRoute& tablet : table.tablets) {
    if (!pruner.can_match_partition(tablet.partition)) continue;
    if (snapshot.is_later_tablet(table.id, tablet.origin_id)) continue;
    if (snapshot.confirmed_tablets &&
        !std::ranges::binary_search(*snapshot.confirmed_tablets, tablet.origin_id)) {
      return make_error(ErrorCode::kSnapshotNotConfirmed,
                        "split_scan: the snapshot does not cover tablet {}", tablet.id);
    }
    positions.push_back({tablet.origin_id, tablet.partition.subbucket.get_first_offset()});
  }
  std::ranges::sort(positions);
  return positions;
}

void write_confirmed_tablets(ByteWriter& writer, const Snapshot& snapshot) {
  writer.write_varint(snapshot.confirmed_tablets != nullptr);
  if (!snapshot.confirmed_tablets) return;
  writer.write_varint(snapshot.confirmed_tablets->size());
  for (const TabletId id : *snapshot.confirmed_tablets) writer.write_varint(id.value);
  writer.write_varint(snapshot.last_tablet_ids ? snapshot.last_tablet_ids->size() : 0);
  if (!snapshot.last_tablet_ids) return;
  for (const auto& [table_id, tablet_id] : *snapshot.last_tablet_ids) {
    writer.write_varint(table_id.value);
    writer.write_varint(tablet_id.value);
  }
}

void read_confirmed_tablets(ByteReader& reader, Snapshot& snapshot) {
  if (reader.read_varint() == 0) return;
  auto ids = std::make_shared<std::vector<TabletId>>(reader.read_count());
  for (TabletId& id : *ids) id = {reader.read_varint()};
  std::ranges::sort(*ids);
  snapshot.confirmed_tablets = std::move(ids);
  auto last_ids = std::make_shared<std::map<TableId, TabletId>>();
  for (size_t count = reader.read_count(); count > 0; --count) {
    const TableId table_id{reader.read_varint()};
    (*last_ids)[table_id] = {reader.read_varint()};
  }
  snapshot.last_tablet_ids = std::move(last_ids);
}

}  // namespace

bool Snapshot::is_later_tablet(TableId table_id, TabletId origin_id) const {
  if (!last_tablet_ids) return false;
  const auto entry = last_tablet_ids->find(table_id);
  return entry != last_tablet_ids->end() && origin_id > entry->second;
}

// The parts' intervals cover every position, even that of a range which `table` is too old to
// have.
Result<std::vector<std::string>> split_scan(const Table& table, const ScanPlan& plan,
                                            const Snapshot& snapshot, size_t part_count) {
  RETURN_IF_ERROR(validate_scan_plan(plan, table.schema));
  if (plan.is_aggregation || plan.limit) {
    return make_error(ErrorCode::kUnsupported, "split_scan: the plan aggregates or has a limit");
  }
  ASSIGN_OR_RETURN(const std::vector<TabletPosition> positions,
                   select_tablet_positions(table, plan, snapshot));
  std::string prefix;
  ByteWriter prefix_writer(prefix);
  prefix_writer.write_varint(kScanPartFormatVersion);
  prefix_writer.write_string(encode_table(table));
  prefix_writer.write_string(encode_scan_plan(plan));
  prefix_writer.write_fixed(snapshot.timestamp.value);
  write_confirmed_tablets(prefix_writer, snapshot);

  part_count = std::max<size_t>(std::min(part_count, positions.size()), 1);
  const auto get_boundary = [&](size_t part_index) {
    if (part_index == 0) return ScanOptions().first_tablet;
    return part_index == part_count ? ScanOptions().end_tablet
                                    : positions[positions.size() * part_index / part_count];
  };
  std::vector<std::string> parts(part_count, prefix);
  for (size_t index = 0; index < part_count; ++index) {
    ByteWriter writer(parts[index]);
    for (const TabletPosition boundary : {get_boundary(index), get_boundary(index + 1)}) {
      writer.write_varint(boundary.origin_id.value);
      writer.write_fixed(boundary.first_offset);
    }
  }
  return parts;
}

Result<ScanPart> decode_scan_part(std::string_view encoded) {
  ByteReader reader(encoded);
  if (const uint64_t version = reader.read_varint(); version != kScanPartFormatVersion) {
    return make_error(ErrorCode::kUnsupported,
                      "decode_scan_part: format version: expected={} actual={}",
                      kScanPartFormatVersion, version);
  }
  ScanPart part;
  ASSIGN_OR_RETURN(part.table, decode_table(reader.read_string()));
  ASSIGN_OR_RETURN(part.plan, decode_scan_plan(reader.read_string()));
  part.options.snapshot = Snapshot{{reader.read_fixed<uint64_t>()}};
  read_confirmed_tablets(reader, *part.options.snapshot);
  part.options.first_tablet = {{reader.read_varint()}, reader.read_fixed<uint32_t>()};
  part.options.end_tablet = {{reader.read_varint()}, reader.read_fixed<uint32_t>()};
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kCorruption, "decode_scan_part: malformed input: size={}",
                      encoded.size());
  }
  return part;
}

Result<ScanPlan> make_projection_plan(const Schema& schema, std::span<const ColumnId> columns) {
  ScanPlan plan;
  if (columns.empty()) {
    for (const ColumnSchema& column : schema.columns) {
      if (!is_hidden_column(column.id)) plan.projections.push_back(make_column_reference(column));
    }
  }
  for (const ColumnId id : columns) {
    const ColumnSchema* column = schema.find_column(id);
    if (column == nullptr) {
      return make_error(ErrorCode::kNotFound, "the table has no such column: column_id={}", id);
    }
    plan.projections.push_back(make_column_reference(*column));
  }
  return plan;
}

}  // namespace nyala
