#include "interchange/backup/backup_parts.h"

#include <arrow/type.h>
#include <arrow/util/key_value_metadata.h>

#include <random>
#include <ranges>

#include "client/tombstones.h"
#include "client/write/row_selection.h"
#include "common/data/hidden_key.h"
#include "interchange/arrow/arrow_conversion.h"
#include "interchange/export/batch_writer.h"

namespace nyala {
namespace {

pb::BackupProgress::Position convert_position(TabletPosition position) {
  pb::BackupProgress::Position message;
  message.set_origin_id(position.origin_id.value);
  message.set_first_offset(position.first_offset);
  return message;
}

TabletPosition convert_position(const pb::BackupProgress::Position& message) {
  return {{message.origin_id()}, message.first_offset()};
}

/// The fields have their columns' IDs, by which a restore finds them after a rename.
std::shared_ptr<arrow::Schema> make_object_fields(const Schema& schema,
                                                  std::span<const ColumnId> columns) {
  arrow::FieldVector fields;
  for (const ColumnId id : columns) {
    fields.push_back(
        make_arrow_schema(schema, {&id, 1})
            ->field(0)
            ->WithMetadata(arrow::key_value_metadata({kColumnIdKey}, {std::to_string(id.value)})));
  }
  return arrow::schema(std::move(fields));
}

/// A scan adds them for a table without a primary key, whose hidden key a backup has instead.
ColumnBatch remove_replaced_rows(const ColumnBatch& changes) {
  std::vector<uint32_t> rows;
  for (uint32_t row = 0; row < changes.row_count; ++row) {
    if (changes.columns.back().get_bytes(row) != kReplacedChange) rows.push_back(row);
  }
  return select_rows(changes, rows);
}

struct ObjectScan {
  pb::BackupObject object;
  std::vector<ColumnId> columns;
  ScanOptions options;
  bool may_be_empty = false;
};

Result<std::optional<pb::BackupObject>> save_object(BlockingClient& client,
                                                    const BackupStore& store,
                                                    const TableHandle& table, const Schema& schema,
                                                    ObjectScan scan) {
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(schema, scan.columns));
  const auto scanner = client.open_scanner(table, std::move(plan), scan.options);
  ASSIGN_OR_RETURN(std::optional<ColumnBatch> batch, client.read_batch(*scanner));
  if (!batch && !scan.may_be_empty) return std::nullopt;
  const pb::BackupObject::Kind kind = scan.object.kind();
  if (kind == pb::BackupObject::CHANGES) scan.columns.push_back(kChangeColumnId);
  ASSIGN_OR_RETURN(ObjectOutput output, store.create_object(std::move(scan.object)));
  ASSIGN_OR_RETURN(
      const auto writer,
      create_parquet_writer(make_object_fields(add_change_column(schema), scan.columns),
                            output.get_stream()));
  uint64_t row_count = 0;
  while (batch) {
    if (kind == pb::BackupObject::TOMBSTONES) batch->columns.pop_back();
    if (kind == pb::BackupObject::CHANGES && has_hidden_key(schema))
      batch = remove_replaced_rows(*batch);
    row_count += batch->row_count;
    RETURN_IF_ERROR(writer->write_batch(*std::move(batch)));
    ASSIGN_OR_RETURN(batch, client.read_batch(*scanner));
  }
  RETURN_IF_ERROR(writer->finish_file());
  ASSIGN_OR_RETURN(pb::BackupObject object, output.publish_object());
  object.set_row_count(row_count);
  return object;
}

}  // namespace

std::vector<BackupPart> divide_table(const Table& table, const PartPlan& plan) {
  std::map<TabletPosition, std::optional<Timestamp>> since_by_position;
  for (const TabletRoute& tablet : table.tablets) {
    const bool is_new =
        plan.since && !std::ranges::contains(plan.continued_ranges, tablet.partition.range);
    since_by_position[{tablet.origin_id, tablet.partition.subbucket.get_first_offset()}] =
        is_new ? Timestamp() : plan.since;
  }
  if (since_by_position.empty()) since_by_position[{}] = plan.since;
  const size_t max_tablet_count =
      (since_by_position.size() + plan.part_count - 1) / plan.part_count;
  std::vector<BackupPart> parts;
  size_t tablet_count = 0;
  for (const auto& [position, since] : since_by_position) {
    if (!parts.empty() && ++tablet_count < max_tablet_count &&
        parts.back().since() == since.value_or(Timestamp()).value) {
      continue;
    }
    tablet_count = 0;
    BackupPart part;
    part.set_table_index(plan.table_index);
    part.set_number(parts.size() + 1);
    if (since) part.set_since(since->value);
    if (!parts.empty())
      *part.mutable_first_tablet() = *parts.back().mutable_end_tablet() =
          convert_position(position);
    *part.mutable_end_tablet() = convert_position(ScanOptions().end_tablet);
    parts.push_back(std::move(part));
  }
  if (parts.size() == 1) parts[0].clear_number();
  return parts;
}

pb::BackupObject name_object(const PointDirectory& directory, pb::BackupObject::Kind kind,
                             const BackupPart& part, Timestamp snapshot) {
  static const std::map<pb::BackupObject::Kind, std::string_view> kStems = {
      {pb::BackupObject::BASE, "table"},
      {pb::BackupObject::CHANGES, "changes"},
      {pb::BackupObject::TOMBSTONES, "tombstones"},
      {pb::BackupObject::CHAIN, "chain"},
      {pb::BackupObject::DDL_LOG, "ddl-log"}};
  const bool is_parquet = kind <= pb::BackupObject::TOMBSTONES;
  std::string name = fmt::format("{}{}", directory.prefix, kStems.at(kind));
  if (kind != pb::BackupObject::DDL_LOG) name += fmt::format("-{}", part.table_index() + 1);
  if (part.number() != 0)
    name += fmt::format("{}-{}", directory.is_top() ? ".parquet/part" : "", part.number());
  // Two processes may save the same part, with different bytes.
  if (!directory.is_top()) name += fmt::format("-{:08x}", std::random_device()());
  pb::BackupObject object;
  object.set_name(is_parquet ? name + ".parquet" : name);
  object.set_kind(kind);
  object.set_timestamp(snapshot.value);
  return object;
}

Result<SavedPart> save_part(BlockingClient& client, const BackupStore& store,
                            const PointDirectory& directory, const pb::BackupManifest& manifest,
                            const TableHandle& table, const Snapshot& snapshot,
                            const BackupPart& part) {
  const int table_index = static_cast<int>(part.table_index());
  ASSIGN_OR_RETURN(const Schema schema,
                   decode_schema(manifest.tables(table_index).definition().schema()));
  const auto describe_scan = [&](pb::BackupObject::Kind kind) {
    return ObjectScan{.object = name_object(directory, kind, part, snapshot.timestamp),
                      .options = {.snapshot = snapshot,
                                  .first_tablet = convert_position(part.first_tablet()),
                                  .end_tablet = convert_position(part.end_tablet()),
                                  .is_snapshot_leased = true,
                                  .ignores_removed_ranges = true},
                      .may_be_empty = !part.has_since()};
  };
  std::vector<ObjectScan> scans = {
      describe_scan(part.has_since() ? pb::BackupObject::CHANGES : pb::BackupObject::BASE)};
  SavedPart saved;
  for (const ColumnSchema& column : schema.columns) {
    if (table->schema.find_column(column.id) == nullptr) {
      saved.is_exact = false;
      continue;
    }
    // Release 0.6.0 would reject the hidden key.
    if (manifest.has_identity() || !is_hidden_column(column.id))
      scans[0].columns.push_back(column.id);
  }
  if (part.has_since()) scans[0].options.changes = ChangeSelection{.since = {part.since()}};
  if (schema.version_column) {
    ObjectScan& scan = scans.emplace_back(describe_scan(pb::BackupObject::TOMBSTONES));
    scan.columns = list_tombstone_columns(schema);
    scan.options.changes = ChangeSelection{.since = {part.since()}, .selects_tombstones = true};
  }
  for (ObjectScan& scan : scans) {
    ASSIGN_OR_RETURN(auto object, save_object(client, store, table, schema, std::move(scan)));
    if (object) saved.objects.push_back(*std::move(object));
  }
  // The scans have used no newer routes than these.
  saved.is_exact &=
      client.get_async_client().get_newest_table(table)->earliest_snapshot <= snapshot.timestamp;
  return saved;
}

}  // namespace nyala
