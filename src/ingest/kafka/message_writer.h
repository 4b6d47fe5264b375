// Commits a batch of messages: each becomes a change of the table or a dead letter.
#pragma once

#include "ingest/kafka/dead_letters.h"
#include "ingest/kafka/kafka_source.h"

namespace nyala {

/// Follows the changes of the table's definition. It belongs to the thread of its sink, and its
/// arguments must outlive it.
class MessageWriter {
 public:
  MessageWriter(const IngestContext& context, const KafkaOptions& options, ChangeSink& sink)
      : context_(context), options_(options), sink_(sink) {}

  /// Must precede write_messages.
  Result<void> open_tables();
  /// The outcome is kCommitted or kFenced.
  Result<SinkResult> write_messages(std::span<const KafkaMessage> messages,
                                    const SourcePositions& positions);

 private:
  Result<void> adopt_table(Result<TableHandle> table);
  /// Skips the messages in `reasons`, and adds the invalid ones to it.
  ChangeBuffer decode_messages(std::span<const KafkaMessage> messages,
                               FailureReasons& reasons) const;
  void report_commit(std::span<const KafkaMessage> messages, const FailureReasons& reasons);

  const IngestContext& context_;
  const KafkaOptions& options_;
  ChangeSink& sink_;
  TableHandle table_;
  std::optional<RowBuilder> dead_letter_row_;
  std::chrono::steady_clock::time_point next_notice_time_;
};

}  // namespace nyala
