#include "ingest/kafka/message_writer.h"

#include <fmt/ranges.h>

#include <future>
#include <ranges>
#include <thread>

#include "common/data/provisional_tombstones.h"
#include "ingest/kafka/late_copies.h"
#include "ingest/kafka/table_history.h"
#include "interchange/backup/backup_manifest.h"
#include "interchange/sql_quoting.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kRefreshTimeout = 5s;
constexpr auto kNoticeInterval = 10s;
constexpr auto kAbortDelay = 50ms;
/// The parts of a batch are decoded in parallel.
constexpr size_t kMaxPartCount = 4;
constexpr size_t kMinPartMessageCount = 2'500;

/// Rejects a table that can take no row, whatever its columns.
Result<void> check_sql_rules(const Table& table) {
  WriteSpec spec;
  for (const ColumnSchema& column : table.schema.columns) spec.assignments.push_back({column.id});
  const Result<void> allowed = reject_affected_writes(table.sql_rules, table.schema, {&spec, 1});
  if (allowed) return {};
  return make_error(allowed.error().code, "table {:?}: {}; --ignore-sql-rules skips it", table.name,
                    allowed.error().message);
}

/// Returns the constant default of the version column, or NULL.
Result<Value> fetch_default_version(ChangeSink& sink, const Table& table) {
  const ColumnId id = table.schema.version_column;
  if (!id) return Value();
  if (!std::ranges::contains(table.sql_rules.default_columns, id))
    return table.schema.find_column(id)->default_value;
  pb::GetTableRequest request;
  request.set_table_id(table.id.value);
  const Result<pb::GetTableResponse> response = sink.retry_operation(
      [&] { return call_master(sink.get_client(), kGetTableMethod, request, kCatalogTimeout); });
  // The next commit notices that the table was replaced.
  if (!response && response.error().code == ErrorCode::kNotFound) return Value();
  RETURN_IF_ERROR(response);
  for (const pb::SqlRules::Default& rule : response->table().sql_rules().defaults()) {
    if (rule.column_id() != id.value || rule.constant().empty()) continue;
    ByteReader reader(rule.constant());
    return read_value(reader);
  }
  return Value();
}

}  // namespace

Result<void> MessageWriter::open_tables() {
  RETURN_IF_ERROR(adopt_table(sink_.open_table(options_.table_name)));
  RETURN_IF_ERROR(sink_.open_or_create_table(make_dead_letter_table_request()));
  return {};
}

Result<void> MessageWriter::adopt_table(Result<TableHandle> table) {
  RETURN_IF_ERROR(table);
  const Table& current = **table;
  target_.ignores_sql_rules = context_.connection.client.ignores_sql_rules;
  if (!target_.ignores_sql_rules) RETURN_IF_ERROR(check_sql_rules(current));
  if (!target_.table || target_.table->id != current.id ||
      target_.table->schema.version != current.schema.version) {
    ASSIGN_OR_RETURN(target_.default_version, fetch_default_version(sink_, current));
  }
  target_.has_provisional_tombstones = sink_.is_feature_enabled(kProvisionalTombstonesFeature);
  target_.table = *std::move(table);
  return {};
}

Result<bool> MessageWriter::try_refresh_table() {
  // Otherwise the decoder skips the values of a new column.
  if (options_.decoder.ignores_unknown_columns) {
    RETURN_IF_ERROR(adopt_table(sink_.open_table(target_.table->name)));
    return true;
  }
  if (!pending_refresh_.expired()) return false;
  const auto response = std::make_shared<std::optional<Result<TableHandle>>>();
  pending_refresh_ = response;
  BlockingClient& client = sink_.get_client();
  client.get_async_client().open_table(
      target_.table->name, [response](Result<TableHandle> table) { *response = std::move(table); });
  const auto deadline = Clock::now() + kRefreshTimeout;
  client.wait_until([&] { return response->has_value() || Clock::now() >= deadline; });
  if (!response->has_value()) return false;
  const Result<TableHandle>& table = **response;
  if (!table && is_transient_error(table.error())) return false;
  RETURN_IF_ERROR(adopt_table(table));
  return true;
}

PositionTarget MessageWriter::get_position_target() const {
  return {target_.table->cluster_id.value, sink_.get_position_table().id.value,
          target_.table->id.value};
}

Result<std::optional<Error>> MessageWriter::find_foreign_position(const KafkaPositions& positions) {
  const PositionTarget current = get_position_target();
  std::optional<TableHistory> history;
  for (const auto& [partition, position] : positions) {
    const PositionTarget& stored = position.target;
    if (stored == current || stored.table_id == 0) continue;
    if (!history) {
      ASSIGN_OR_RETURN(history, TableHistory::fetch_history(sink_));
    }
    const bool is_same_cluster = stored.cluster_id == current.cluster_id;
    if (is_same_cluster && history->is_successor(current.table_id, stored.table_id)) continue;
    // A restored position has the IDs of its backup.
    const bool is_restored =
        !is_same_cluster || !std::ranges::contains(history->list_ids(current.position_table_id),
                                                   stored.position_table_id);
    if (is_restored && history->has_same_backup(current.table_id, current.position_table_id))
      continue;
    return Error{
        ErrorCode::kInvalidArgument,
        fmt::format(
            "table {0:?} or its positions were restored or created again, so it may lack messages "
            "before the position of {1}. To replay the topic, delete the rows of stream {2:?} in "
            "{3}. If the table has the messages before each source_offset, as after a restore of "
            "both from one dump, run: UPDATE {3} SET source_state = jsonb_set(source_state::jsonb, "
            "'{{target,table_id}}', '0') WHERE stream = {4} AND source_state LIKE '{{%';",
            target_.table->name, partition, options_.group, kPositionTableName,
            quote_literal(options_.group))};
  }
  return std::nullopt;
}

MessageWriter::DecodedBatch MessageWriter::decode_messages(std::span<const KafkaMessage> messages,
                                                           const KafkaPositions& positions,
                                                           const BatchCorrections& corrections,
                                                           size_t part_count) const {
  const FailureReasons& rejections = corrections.rejections;
  const auto decode_part = [&](size_t part_index) {
    MessageDecoder decoder(target_, options_.decoder);
    DecodedBatch part{.positions = positions};
    auto entry = part.positions.begin();
    const size_t end_index = messages.size() * (part_index + 1) / part_count;
    for (size_t index = messages.size() * part_index / part_count; index < end_index; ++index) {
      if (rejections.contains(index)) continue;
      const KafkaMessage& message = messages[index];
      if (entry->first.partition != message.get_partition() ||
          entry->first.topic != message.get_topic()) {
        entry = part.positions.find({std::string(message.get_topic()), message.get_partition()});
      }
      MessageCorrection correction;
      if (corrections.values && corrections.values->contains(index))
        correction.earlier_values = &corrections.values->at(index);
      if (corrections.late_copies)
        correction.is_late_copy = corrections.late_copies->contains(index);
      Result<void> decoded =
          decoder.decode_message(message, index, entry->second.traits, part.changes, correction);
      if (!decoded) {
        part.reasons[index] = std::move(decoded.error().message);
      } else if (decoder.has_uncertain_version()) {
        part.uncertain_indexes.insert(index);
      }
    }
    part.defaulted_columns = decoder.list_defaulted_columns();
    return part;
  };
  std::vector<std::future<DecodedBatch>> parts(part_count);
  for (size_t index = 0; index < part_count; ++index)
    parts[index] =
        std::async(index == 0 ? std::launch::deferred : std::launch::async, decode_part, index);
  const auto get_traits = [](const auto& entry) -> const ProducerTraits& {
    return entry.second.traits;
  };
  DecodedBatch batch{.reasons = rejections, .positions = positions};
  for (auto& future : parts) {
    // Each part has assumed that the earlier ones leave the traits unchanged.
    if (!std::ranges::equal(batch.positions, positions, {}, get_traits, get_traits))
      return decode_messages(messages, positions, corrections, /*part_count=*/1);
    DecodedBatch part = future.get();
    batch.changes.append_changes(std::move(part.changes));
    batch.reasons.merge(part.reasons);
    batch.uncertain_indexes.merge(part.uncertain_indexes);
    batch.defaulted_columns.merge(part.defaulted_columns);
    batch.positions = std::move(part.positions);
  }
  return batch;
}

Result<SinkResult> MessageWriter::commit_batch(std::span<const KafkaMessage> messages,
                                               DecodedBatch& batch, bool is_table_current) {
  Result<FailureReasons> outdated =
      find_outdated_deletions(sink_, target_.table, batch.changes, batch.uncertain_indexes);
  if (!outdated && is_table_change(outdated.error().code))
    return SinkResult{.outcome = SinkOutcome::kAborted, .reason = outdated.error().message};
  RETURN_IF_ERROR(outdated);
  batch.reasons.merge(*outdated);
  RETURN_IF_ERROR(add_dead_letters(sink_, options_.group, messages, batch.reasons,
                                   target_.ignores_sql_rules, batch.changes));
  SourcePositions positions;
  for (auto& [partition, position] : batch.positions) {
    position.target = get_position_target();
    positions[format_as(partition)] = encode_kafka_position(position);
  }
  // The tablets reject a definition in which an enum value has a former label.
  const bool may_have_former_labels =
      !is_table_current &&
      std::ranges::any_of(target_.table->sql_rules.column_types,
                          [](const auto& type) { return !type.enum_values.empty(); });
  return sink_.commit_changes(batch.changes, positions,
                              may_have_former_labels ? target_.table : nullptr);
}

Result<void> MessageWriter::add_corrections(std::span<const KafkaMessage> messages,
                                            const DecodedBatch& batch, const SinkResult& rejection,
                                            BatchCorrections& corrections) {
  if (rejection.rejected_row->outcome == RowOutcome::kConflict && !corrections.late_copies) {
    ASSIGN_OR_RETURN(corrections.late_copies,
                     find_late_copies(history_, messages, batch.changes, batch.positions));
    return {};
  }
  if (!corrections.values) {
    ASSIGN_OR_RETURN(corrections.values,
                     find_unavailable_values(history_, messages, batch.changes, batch.positions));
    if (!corrections.values->empty()) return {};
  }
  ASSIGN_OR_RETURN(FailureReasons rejected,
                   find_rejected_messages(sink_, batch.changes, rejection));
  corrections.rejections.merge(rejected);
  return {};
}

Result<SinkResult> MessageWriter::write_messages(std::span<const KafkaMessage> messages,
                                                 KafkaPositions& positions) {
  ASSIGN_OR_RETURN(bool is_table_current, try_refresh_table());
  const size_t part_count =
      std::clamp<size_t>(messages.size() / kMinPartMessageCount, 1, kMaxPartCount);
  BatchCorrections corrections;
  while (true) {
    ASSIGN_OR_RETURN(const std::optional<Error> error, find_foreign_position(positions));
    if (error) {
      std::vector<std::string> names;
      for (const TopicPartition& partition : positions | std::views::keys)
        names.push_back(format_as(partition));
      ASSIGN_OR_RETURN(const bool has_claims, sink_.verify_claims(names));
      if (has_claims) return std::unexpected(*error);
      return SinkResult{.outcome = SinkOutcome::kFenced, .reason = "a position was replaced"};
    }
    DecodedBatch batch = decode_messages(messages, positions, corrections, part_count);
    report_defaulted_columns(batch.defaulted_columns);
    // A message is invalid only under a definition that was read after the message.
    if (!batch.reasons.empty() && !std::exchange(is_table_current, true)) {
      RETURN_IF_ERROR(open_tables());
      corrections = {};
      continue;
    }
    ASSIGN_OR_RETURN(SinkResult result, commit_batch(messages, batch, is_table_current));
    if (result.outcome == SinkOutcome::kRejected) {
      const Result<void> corrected = add_corrections(messages, batch, result, corrections);
      if (!corrected && !is_table_change(corrected.error().code)) RETURN_IF_ERROR(corrected);
    } else if (result.outcome == SinkOutcome::kAborted) {
      if (context_.is_stop_requested())
        return make_error(ErrorCode::kCancelled, "{}", result.reason);
      context_.report_notice(fmt::format("repeating a commit: {}", result.reason));
      std::this_thread::sleep_for(kAbortDelay);
      RETURN_IF_ERROR(open_tables());
      corrections = {};
    } else {
      if (result.outcome == SinkOutcome::kFenced) return result;
      if (!messages.empty()) report_commit(messages, batch.reasons);
      positions = std::move(batch.positions);
      return result;
    }
  }
}

void MessageWriter::report_defaulted_columns(const std::set<std::string>& names) {
  if (std::ranges::includes(reported_columns_, names)) return;
  reported_columns_.insert_range(names);
  context_.report_notice(fmt::format(
      "the fields {} are optional and have a default, which Kafka Connect sends in place of NULL "
      "unless its converter and transformations have replace.null.with.default=false",
      fmt::join(names, ", ")));
}

void MessageWriter::report_commit(std::span<const KafkaMessage> messages,
                                  const FailureReasons& reasons) {
  auto oldest_time = std::chrono::system_clock::now();
  for (const KafkaMessage& message : messages)
    oldest_time = std::min(oldest_time, message.get_time().value_or(oldest_time));
  context_.statistics.record_commit(messages.size(), reasons.size(), oldest_time);
  if (reasons.empty() || Clock::now() < next_notice_time_) return;
  next_notice_time_ = Clock::now() + kNoticeInterval;
  const auto& [index, reason] = *reasons.begin();
  context_.report_notice(fmt::format("wrote {} messages to {}, such as offset {} of {}/{}: {}",
                                     reasons.size(), kDeadLetterTableName,
                                     messages[index].get_offset(), messages[index].get_topic(),
                                     messages[index].get_partition(), reason));
}

}  // namespace nyala
