#include "workload/sql_writes.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <bit>

namespace nyala::workload {
namespace {

constexpr int64_t kPostgresEpochMicroseconds = 946'684'800 * kMicrosecondsPerSecond;

/// How a column travels: its array's element type, and that type's size (0 for text).
struct WireType {
  std::string_view name;
  int32_t oid;
  int32_t size;
};

WireType get_wire_type(Type type) {
  switch (type.kind) {
    case TypeKind::kBoolean:
      return {"boolean", 16, 1};
    case TypeKind::kInt16:
      return {"smallint", 21, 2};
    case TypeKind::kInt32:
      return {"integer", 23, 4};
    case TypeKind::kFloat64:
      return {"float8", 701, 8};
    case TypeKind::kText:
      return {"text", 25, 0};
    case TypeKind::kTimestampTz:
      return {"timestamptz", 1184, 8};
    default:
      return {"bigint", 20, 8};
  }
}

std::string encode_array(const Column& column) {
  const Type type = column.get_type();
  const WireType wire_type = get_wire_type(type);
  std::string array;
  ByteWriter writer(array);
  const auto write_int32 = [&](size_t value) {
    writer.write_fixed(std::byteswap(static_cast<uint32_t>(value)));
  };
  // Dimensions, NULL flag, element type, length and lower bound.
  for (const size_t field :
       {1UL, size_t{column.has_nulls()}, size_t(wire_type.oid), column.get_row_count(), 1UL}) {
    write_int32(field);
  }
  for (size_t row = 0; row < column.get_row_count(); ++row) {
    if (column.is_null(row)) {
      write_int32(-1);
    } else if (type.kind == TypeKind::kText) {
      write_int32(column.get_bytes(row).size());
      writer.write_raw(column.get_bytes(row));
    } else {
      int64_t bits = type.kind == TypeKind::kFloat64
                         ? std::bit_cast<int64_t>(column.get_double(row))
                         : column.get_int64(row);
      if (type.kind == TypeKind::kTimestampTz) bits -= kPostgresEpochMicroseconds;
      bits = std::byteswap(bits);
      write_int32(wire_type.size);
      writer.write_raw(
          {reinterpret_cast<const char*>(&bits + 1) - wire_type.size, size_t(wire_type.size)});
    }
  }
  return array;
}

std::string make_statement(const Dataset& dataset, EventKind kind) {
  if (kind == EventKind::kDelete)
    return "DELETE FROM shipments WHERE shipment_id = ANY($1::bigint[])";
  std::vector<std::string_view> names;
  std::vector<std::string> values;
  std::vector<std::string> assignments;
  for (const size_t index : get_written_columns(dataset, kind)) {
    const ColumnDefinition& column = get_shipment_columns()[index];
    names.push_back(column.name);
    values.push_back(fmt::format("unnest(${}::{}[]){}", names.size(),
                                 get_wire_type(column.type).name,
                                 column.type.kind == TypeKind::kDecimal ? " * 0.01" : ""));
    if (index != 0) assignments.push_back(fmt::format("{0} = excluded.{0}", column.name));
  }
  return fmt::format(
      "INSERT INTO shipments ({}) SELECT {} ON CONFLICT (shipment_id) DO UPDATE SET {}{}",
      fmt::join(names, ", "), fmt::join(values, ", "), fmt::join(assignments, ", "),
      kind == EventKind::kTelemetry ? " WHERE excluded.event_seq > shipments.event_seq" : "");
}

/// A statement may change a row only once. The events of one kind write the same columns, so the
/// one with the greatest version has the effect of them all.
std::vector<Event> merge_repeated_keys(std::span<const Event> events) {
  std::vector<Event> merged;
  absl::flat_hash_map<std::pair<EventKind, uint32_t>, size_t> indexes;
  for (const Event& event : events) {
    const auto [entry, is_new] =
        indexes.try_emplace({event.kind, event.shipment_id}, merged.size());
    if (is_new) {
      merged.push_back(event);
    } else if (event.version > merged[entry->second].version) {
      merged[entry->second] = event;
    }
  }
  return merged;
}

}  // namespace

std::vector<SqlWrite> make_sql_writes(const Dataset& dataset, const Schema& schema,
                                      std::span<const Event> events) {
  const std::vector<Event> merged_events = merge_repeated_keys(events);
  events = merged_events;
  std::vector<SqlWrite> statements;
  for (const WriteBatch& batch : make_write_batches(dataset, schema, events)) {
    SqlWrite& statement = statements.emplace_back(make_statement(dataset, events.front().kind));
    for (const Column& column : batch.rows.columns)
      statement.parameters.push_back(encode_array(column));
    events = events.subspan(batch.rows.row_count);
  }
  return statements;
}

Result<Timestamp> execute_sql_writes(SqlConnection& connection,
                                     std::span<const SqlWrite> statements, bool is_one_batch) {
  std::vector<BoundStatement> bound_statements;
  for (const SqlWrite& statement : statements)
    bound_statements.push_back({statement.sql, statement.parameters});
  Timestamp commit_timestamp;
  const size_t batch_size = is_one_batch ? statements.size() : 1;
  for (size_t index = 0; index < statements.size(); index += batch_size) {
    ASSIGN_OR_RETURN(const auto result, connection.execute_batch(
                                            std::span(bound_statements).subspan(index, batch_size),
                                            ParameterFormat::kBinary, TimestampKind::kCommit));
    commit_timestamp = std::max(commit_timestamp, result.timestamp);
  }
  return commit_timestamp;
}

Result<uint64_t> read_conflict_count(SqlConnection& connection) {
  ASSIGN_OR_RETURN(
      const SqlResult result,
      connection.execute_statement("SELECT current_setting('nyala.conflict_count')::bigint"));
  return std::get<int64_t>(result.parse_rows().front().front());
}

}  // namespace nyala::workload
