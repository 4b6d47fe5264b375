#include "ingest/kafka/message_writer.h"

#include <future>
#include <thread>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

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

}  // namespace

Result<void> MessageWriter::open_tables() {
  RETURN_IF_ERROR(adopt_table(sink_.open_table(options_.table_name)));
  ASSIGN_OR_RETURN(TableHandle table, sink_.open_or_create_table(make_dead_letter_table_request()));
  dead_letter_row_.emplace(std::move(table), context_.connection.client.ignores_sql_rules);
  return {};
}

Result<void> MessageWriter::adopt_table(Result<TableHandle> table) {
  RETURN_IF_ERROR(table);
  const bool ignores_sql_rules = context_.connection.client.ignores_sql_rules;
  if (!ignores_sql_rules) RETURN_IF_ERROR(check_sql_rules(**table));
  table_ = *std::move(table);
  return {};
}

ChangeBuffer MessageWriter::decode_messages(std::span<const KafkaMessage> messages,
                                            FailureReasons& reasons) const {
  const FailureReasons skipped = reasons;
  const size_t part_count =
      std::clamp<size_t>(messages.size() / kMinPartMessageCount, 1, kMaxPartCount);
  using DecodedPart = std::pair<ChangeBuffer, FailureReasons>;
  const auto decode_part = [&](size_t part_index) {
    MessageDecoder decoder(table_, options_.decoder, context_.connection.client.ignores_sql_rules);
    DecodedPart part;
    const size_t end_index = messages.size() * (part_index + 1) / part_count;
    for (size_t index = messages.size() * part_index / part_count; index < end_index; ++index) {
      if (skipped.contains(index)) continue;
      const KafkaMessage& message = messages[index];
      Result<void> decoded = decoder.decode_message(message, index, part.first);
      if (!decoded) part.second[index] = std::move(decoded.error().message);
    }
    return part;
  };
  std::vector<std::future<DecodedPart>> parts(part_count);
  for (size_t index = 0; index < part_count; ++index)
    parts[index] =
        std::async(index == 0 ? std::launch::deferred : std::launch::async, decode_part, index);
  ChangeBuffer changes;
  for (auto& part : parts) {
    auto [part_changes, part_reasons] = part.get();
    changes.append_changes(std::move(part_changes));
    reasons.merge(part_reasons);
  }
  return changes;
}

Result<SinkResult> MessageWriter::write_messages(std::span<const KafkaMessage> messages,
                                                 const SourcePositions& positions) {
  // Tablets accept the writes of an older definition, in which a name may denote another column.
  RETURN_IF_ERROR(adopt_table(sink_.open_table(table_->name)));
  FailureReasons rejections;
  while (true) {
    FailureReasons reasons = rejections;
    ChangeBuffer changes = decode_messages(messages, reasons);
    RETURN_IF_ERROR(
        add_dead_letters(sink_, options_.group, messages, reasons, *dead_letter_row_, changes));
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
