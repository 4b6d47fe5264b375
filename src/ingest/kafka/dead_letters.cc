#include "ingest/kafka/dead_letters.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/escaping.h>
#include <absl/time/clock.h>

#include <ranges>

#include "common/data/hidden_key.h"
#include "common/data/required_columns.h"

namespace nyala {
namespace {

/// The key, the value and the reason together stay below kMaxRowBytes.
constexpr size_t kMaxPayloadBytes = 8 << 20;
constexpr size_t kMaxReasonBytes = 4 << 10;

using KeySet = absl::flat_hash_set<std::string>;

/// Returns what the group's changes lack to insert a row, if anything.
std::optional<std::string> find_missing_value(const ChangeGroup& group) {
  if (group.requires_existing_rows) return "a value that Debezium marks as unavailable";
  const ColumnSchema* column = find_omitted_required_column(group.table->schema, group.batch.spec);
  if (column == nullptr || group.batch.spec.kind == OperationKind::kDelete) return std::nullopt;
  return fmt::format("its NOT NULL column {:?}", column->name);
}

void append_key(ColumnBatch& keys, const ColumnBatch& rows, size_t row) {
  for (const auto& [key_column, column] : std::views::zip(keys.columns, rows.columns))
    key_column.append_value(column.get_value(row));
  ++keys.row_count;
}

/// Of a row or a tombstone. Each type of a version column is stored as int64_t.
struct KeyVersion {
  int64_t version = INT64_MIN;
  bool has_row = false;
  /// A deletion with a version has left the tombstone.
  bool is_final = false;
};
using KeyVersions = absl::flat_hash_map<std::string, KeyVersion>;

/// Returns an entry for the key of each change whose message is among `message_indexes`.
Result<KeyVersions> fetch_versions(ChangeSink& sink, const TableHandle& table,
                                   const ChangeBuffer& changes,
                                   const std::set<uint32_t>& message_indexes) {
  KeyVersions versions;
  ColumnBatch keys;
  for (const Type type : table->schema.get_key_types()) keys.columns.emplace_back(type);
  for (const ChangeGroup& group : changes.get_groups()) {
    const ColumnBatch& rows = group.batch.rows;
    for (size_t row = 0; row < rows.row_count; ++row) {
      if (message_indexes.contains(group.source_indexes[row]) &&
          versions.try_emplace(encode_key(rows, *table, row)).second) {
        append_key(keys, rows, row);
      }
    }
  }
  std::vector<ColumnId> columns = table->schema.key_columns;
  columns.push_back(table->schema.version_column);
  ASSIGN_OR_RETURN(const ScanResult result, sink.retry_operation([&] {
    return sink.get_client().get_rows(table, keys, columns);
  }));
  for (const ColumnBatch& rows : result.batches) {
    for (size_t row = 0; row < rows.row_count; ++row)
      versions[encode_key(rows, *table, row)] = {rows.columns.back().get_int64(row), true};
  }
  return versions;
}

/// Returns the keys that have no row, among those of the changes that cannot insert.
Result<KeySet> fetch_absent_keys(ChangeSink& sink, const TableHandle& table, auto& groups) {
  KeySet absent_keys;
  ColumnBatch keys;
  for (const Type type : table->schema.get_key_types()) keys.columns.emplace_back(type);
  for (const ChangeGroup& group : groups) {
    if (!find_missing_value(group)) continue;
    const ColumnBatch& rows = group.batch.rows;
    for (size_t row = 0; row < rows.row_count; ++row) {
      if (absent_keys.insert(encode_key(rows, *table, row)).second) append_key(keys, rows, row);
    }
  }
  ASSIGN_OR_RETURN(const ScanResult result, sink.retry_operation([&] {
    return sink.get_client().get_rows(table, keys, table->schema.key_columns);
  }));
  for (const ColumnBatch& rows : result.batches) {
    for (size_t row = 0; row < rows.row_count; ++row)
      absent_keys.erase(encode_key(rows, *table, row));
  }
  return absent_keys;
}

/// Follows the existence of each key through the changes of `table`.
Result<FailureReasons> find_incomplete_inserts(ChangeSink& sink, const ChangeBuffer& changes,
                                               const TableHandle& table) {
  auto groups = std::views::filter(changes.get_groups(),
                                   [&](const ChangeGroup& group) { return group.table == table; });
  const bool is_keyless = has_hidden_key(table->schema);
  ASSIGN_OR_RETURN(KeySet absent_keys,
                   is_keyless ? KeySet() : fetch_absent_keys(sink, table, groups));
  FailureReasons reasons;
  for (const ChangeGroup& group : groups) {
    const WriteSpec& spec = group.batch.spec;
    const std::optional<std::string> missing_value = find_missing_value(group);
    for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
      const std::string key = encode_key(group.batch.rows, *table, row);
      if (spec.kind == OperationKind::kDelete) {
        // A deletion with a version may be outdated.
        if (spec.assignments.empty()) absent_keys.insert(key);
      } else if (!missing_value) {
        absent_keys.erase(key);
      } else if (is_keyless || absent_keys.contains(key)) {
        reasons[group.source_indexes[row]] =
            fmt::format("the row does not exist, and the message lacks {}", *missing_value);
      }
    }
  }
  return reasons;
}

Result<void> add_dead_letter(std::string_view stream_name, std::string_view topic,
                             const KafkaMessage& message, std::string_view reason, RowBuilder& row,
                             ChangeBuffer& changes) {
  reason = reason.substr(0, kMaxReasonBytes);
  std::string text =
      validate_value({TypeKind::kText}, reason) ? std::string(reason) : absl::CHexEscape(reason);
  const auto limit_payload = [&](std::optional<std::string_view> payload) -> ValueView {
    if (!payload) return {};
    if (payload->size() > kMaxPayloadBytes)
      text += fmt::format(" (stored {} of {} bytes)", kMaxPayloadBytes, payload->size());
    return payload->substr(0, kMaxPayloadBytes);
  };
  const ValueView key = limit_payload(message.get_key());
  const ValueView value = limit_payload(message.get_value());
  const auto cells = std::to_array<ValueView>(
      {stream_name, topic, int64_t{message.get_partition()}, message.get_offset(), key, value,
       std::string_view(text), absl::ToUnixMicros(absl::Now())});
  row.start_row(OperationKind::kUpsert);
  for (size_t index = 0; index < cells.size(); ++index)
    RETURN_IF_ERROR(row.set_value(index, cells[index]));
  return changes.add_row(row);
}

/// By a dead letter's topic, partition and offset.
using MessageIndexes = std::map<std::tuple<std::string, int64_t, int64_t>, uint32_t>;

/// Removes and returns the `indexes` whose key is that of a dead letter with another message.
Result<std::vector<uint32_t>> extract_collisions(ChangeSink& sink, const TableHandle& table,
                                                 std::string_view stream_name,
                                                 std::span<const KafkaMessage> messages,
                                                 MessageIndexes& indexes) {
  ColumnBatch keys{indexes.size()};
  for (const Type type : table->schema.get_key_types()) keys.columns.emplace_back(type);
  for (const auto& [topic, partition, offset] : indexes | std::views::keys) {
    const auto values =
        std::to_array<ValueView>({stream_name, std::string_view(topic), partition, offset});
    for (const auto& [column, value] : std::views::zip(keys.columns, values))
      column.append_value(value);
  }
  std::vector<ColumnId> columns;
  for (const char* name :
       {"topic", "partition_id", "message_offset", "message_key", "message_value"})
    columns.push_back(table->schema.find_column(name)->id);
  ASSIGN_OR_RETURN(const ScanResult result, sink.retry_operation([&] {
    return sink.get_client().get_rows(table, keys, columns);
  }));
  std::vector<uint32_t> collisions;
  for (const auto& [row_count, values] : result.batches) {
    for (size_t row = 0; row < row_count; ++row) {
      const auto is_stored = [&](const Column& column, std::optional<std::string_view> payload) {
        return column.get_value(row) ==
               (payload ? ValueView(payload->substr(0, kMaxPayloadBytes)) : ValueView());
      };
      const auto entry = indexes.find({std::string(values[0].get_bytes(row)),
                                       values[1].get_int64(row), values[2].get_int64(row)});
      const KafkaMessage& message = messages[entry->second];
      if (is_stored(values[3], message.get_key()) && is_stored(values[4], message.get_value()))
        continue;
      collisions.push_back(entry->second);
      indexes.erase(entry);
    }
  }
  return collisions;
}

}  // namespace

CreateTable make_dead_letter_table_request() {
  return {.name = kDeadLetterTableName,
          .schema = {.columns = {{{1}, "stream", {TypeKind::kText}, false},
                                 {{2}, "topic", {TypeKind::kText}, false},
                                 {{3}, "partition_id", {TypeKind::kInt32}, false},
                                 {{4}, "message_offset", {TypeKind::kInt64}, false},
                                 {{5}, "message_key", {TypeKind::kBinary}},
                                 {{6}, "message_value", {TypeKind::kBinary}},
                                 {{7}, "reason", {TypeKind::kText}, false},
                                 {{8}, "failed_at", {TypeKind::kTimestampTz}, false}},
                     .key_columns = {{1}, {2}, {3}, {4}}}};
}

Result<void> add_dead_letters(ChangeSink& sink, std::string_view stream_name,
                              std::span<const KafkaMessage> messages, const FailureReasons& reasons,
                              bool ignores_sql_rules, ChangeBuffer& changes) {
  if (reasons.empty()) return {};
  ASSIGN_OR_RETURN(const TableHandle table,
                   sink.open_or_create_table(make_dead_letter_table_request()));
  RowBuilder row(table, ignores_sql_rules);
  std::vector<uint32_t> pending_indexes(std::from_range, reasons | std::views::keys);
  for (size_t number = 1; !pending_indexes.empty(); ++number) {
    const std::string suffix = number == 1 ? "" : fmt::format("#{}", number);
    MessageIndexes indexes;
    for (const uint32_t index : pending_indexes) {
      const KafkaMessage& message = messages[index];
      indexes[{std::string(message.get_topic()) + suffix, message.get_partition(),
               message.get_offset()}] = index;
    }
    ASSIGN_OR_RETURN(pending_indexes,
                     extract_collisions(sink, table, stream_name, messages, indexes));
    for (const auto& [key, index] : indexes) {
      RETURN_IF_ERROR(add_dead_letter(stream_name, std::get<0>(key), messages[index],
                                      reasons.at(index), row, changes));
    }
  }
  return {};
}

Result<FailureReasons> find_outdated_deletions(ChangeSink& sink, const TableHandle& table,
                                               const ChangeBuffer& changes,
                                               const std::set<uint32_t>& deletion_indexes) {
  if (deletion_indexes.empty()) return FailureReasons();
  ASSIGN_OR_RETURN(KeyVersions versions, fetch_versions(sink, table, changes, deletion_indexes));
  const Schema& schema = table->schema;
  const ColumnSchema& column = *schema.find_column(schema.version_column);
  FailureReasons reasons;
  for (const ChangeGroup& group : changes.get_groups()) {
    const auto& [spec, rows] = group.batch;
    const bool is_deletion = spec.kind == OperationKind::kDelete;
    for (size_t row = 0; row < rows.row_count; ++row) {
      const auto entry = versions.find(encode_key(rows, *table, row));
      if (entry == versions.end()) continue;
      KeyVersion& stored = entry->second;
      const int64_t version = group.find_version(row).value_or(stored.version);
      const bool wins_tie = is_deletion || (spec.replaces_equal_tombstone &&
                                            !(spec.uses_provisional_tombstones && stored.is_final));
      if (version > stored.version || (version == stored.version && wins_tie)) {
        stored = {version, !is_deletion,
                  is_deletion && (group.find_version(row) || stored.is_final)};
      } else if (stored.has_row && deletion_indexes.contains(group.source_indexes[row])) {
        reasons[group.source_indexes[row]] = fmt::format(
            "the row has a higher version than the deletion, which is either outdated or has the "
            "source's default in place of its version. In that case, give column {:?} the same "
            "default, or the source REPLICA IDENTITY FULL",
            column.name);
      }
    }
  }
  return reasons;
}

Result<FailureReasons> find_rejected_messages(ChangeSink& sink, const ChangeBuffer& changes,
                                              const SinkResult& rejection) {
  const RejectedRow& rejected_row = *rejection.rejected_row;
  const ChangeGroup& group = changes.get_groups()[rejected_row.batch_index];
  if (group.table->name == kDeadLetterTableName)
    return make_error(ErrorCode::kInvalidArgument, "{}", rejection.reason);
  FailureReasons reasons;
  if (rejected_row.outcome != RowOutcome::kRowTooLarge && find_missing_value(group)) {
    ASSIGN_OR_RETURN(reasons, find_incomplete_inserts(sink, changes, group.table));
  }
  for (size_t row = 0; row < group.batch.rows.row_count; ++row) {
    if (encode_key(group.batch.rows, *group.table, row) != rejected_row.key) continue;
    reasons.emplace(group.source_indexes[row], rejection.reason);
    break;
  }
  if (reasons.empty()) return make_error(ErrorCode::kInternal, "{}", rejection.reason);
  return reasons;
}

}  // namespace nyala
