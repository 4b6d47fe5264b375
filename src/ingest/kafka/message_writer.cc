#include "ingest/kafka/message_writer.h"

#include <thread>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// For this long after ADD COLUMN, --ignore-unknown-columns may still ignore the column.
constexpr auto kRefreshInterval = 1s;
constexpr auto kNoticeInterval = 10s;
constexpr auto kAbortDelay = 50ms;

/// Returns whatever decides if a message is valid.
auto get_definition(const Table& table) {
  std::string rules;
  ByteWriter writer(rules);
  write_sql_rules(writer, table.sql_rules);
  return std::tuple(table.id, table.schema.version, list_table_ranges(table), rules);
}

/// Rejects a table that can take no row, whatever its columns.
Result<void> check_sql_rules(const Table& table) {
  WriteSpec spec;
  for (const ColumnSchema& column : table.schema.columns) spec.assignments.push_back({column.id});
  const Result<void> allowed = reject_affected_writes(table.sql_rules, table.schema, {&spec, 1});
  if (allowed) return {};
  return make_error(allowed.error().code, "table {:?}: {}; --ignore-sql-rules skips it", table.name,
                    allowed.error().message);
}

}  // namespace

Result<void> MessageWriter::open_tables() {
  RETURN_IF_ERROR(refresh_table());
  ASSIGN_OR_RETURN(TableHandle table, sink_.open_or_create_table(make_dead_letter_table_request()));
  dead_letter_row_.emplace(std::move(table), context_.connection.client.ignores_sql_rules);
  return {};
}

Result<bool> MessageWriter::refresh_table() {
  next_refresh_time_ = Clock::now() + kRefreshInterval;
  ASSIGN_OR_RETURN(TableHandle table, sink_.open_table(options_.table_name));
  const bool ignores_sql_rules = context_.connection.client.ignores_sql_rules;
  if (!ignores_sql_rules) RETURN_IF_ERROR(check_sql_rules(*table));
  const bool has_changed =
      !decoder_ || get_definition(*table) != get_definition(*decoder_->get_table());
  decoder_.emplace(std::move(table), options_.decoder, ignores_sql_rules);
  return has_changed;
}

ChangeBuffer MessageWriter::decode_messages(std::span<const KafkaMessage> messages,
                                            FailureReasons& reasons) {
  ChangeBuffer changes;
  for (uint32_t index = 0; index < messages.size(); ++index) {
    if (reasons.contains(index)) continue;
    const KafkaMessage& message = messages[index];
    Result<void> decoded =
        decoder_->decode_message(message.get_key(), message.get_value(), index, changes);
    if (!decoded) reasons[index] = std::move(decoded.error().message);
  }
  return changes;
}

Result<SinkResult> MessageWriter::write_messages(std::span<const KafkaMessage> messages,
                                                 const SourcePositions& positions) {
  FailureReasons rejections;
  while (true) {
    FailureReasons reasons = rejections;
    ChangeBuffer changes = decode_messages(messages, reasons);
    // A message is invalid only under a definition that was read after the message.
    if ((decoder_->take_ignored_member_flag() && Clock::now() >= next_refresh_time_) ||
        !reasons.empty()) {
      ASSIGN_OR_RETURN(const bool has_changed, refresh_table());
      if (has_changed) {
        rejections.clear();
        continue;
      }
    }
    for (const auto& [index, reason] : reasons) {
      RETURN_IF_ERROR(
          add_dead_letter(options_.group, messages[index], reason, *dead_letter_row_, changes));
    }
    ASSIGN_OR_RETURN(SinkResult result, sink_.commit_changes(changes, positions));
    if (result.outcome == SinkOutcome::kRejected) {
      ASSIGN_OR_RETURN(FailureReasons rejected, find_rejected_messages(sink_, changes, result));
      rejections.merge(rejected);
    } else if (result.outcome == SinkOutcome::kAborted) {
      if (context_.is_stop_requested())
        return make_error(ErrorCode::kCancelled, "{}", result.reason);
      context_.report_notice(fmt::format("repeating a commit: {}", result.reason));
      std::this_thread::sleep_for(kAbortDelay);
      RETURN_IF_ERROR(open_tables());
      rejections.clear();
    } else {
      if (result.outcome == SinkOutcome::kCommitted) report_commit(messages, reasons);
      return result;
    }
  }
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
