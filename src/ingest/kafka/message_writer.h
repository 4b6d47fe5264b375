// Commits a batch of messages: each becomes a change of the table or a dead letter.
#pragma once

#include "ingest/kafka/dead_letters.h"
#include "ingest/kafka/kafka_position.h"
#include "ingest/kafka/kafka_source.h"
#include "ingest/kafka/unavailable_values.h"

namespace nyala {

/// Follows the changes of the table's definition. It belongs to the thread of its sink, and its
/// arguments must outlive it.
class MessageWriter {
 public:
  MessageWriter(const IngestContext& context, const KafkaOptions& options,
                const KafkaProperties& properties, ChangeSink& sink)
      : context_(context),
        options_(options),
        sink_(sink),
        history_(context, properties, sink, target_, options.decoder) {}

  /// Must precede write_messages.
  Result<void> open_tables();
  /// The outcome is kCommitted or kFenced. `positions` must have the partition of each message, and
  /// gets the committed targets and traits.
  Result<SinkResult> write_messages(std::span<const KafkaMessage> messages,
                                    KafkaPositions& positions);

 private:
  struct DecodedBatch {
    ChangeBuffer changes;
    FailureReasons reasons;
    /// See MessageDecoder::has_uncertain_version.
    std::set<uint32_t> uncertain_indexes;
    /// See MessageDecoder::list_defaulted_columns.
    std::set<std::string> defaulted_columns;
    /// With the traits after the messages.
    KafkaPositions positions;
  };

  /// What the rejected commits of a batch have shown, under one definition of the table.
  struct BatchCorrections {
    FailureReasons rejections;
    /// Absent before the first rejection.
    std::optional<RecoveredValues> values;
    /// Absent before the first rejection by a provisional tombstone.
    std::optional<std::set<uint32_t>> late_copies;
  };

  Result<void> adopt_table(Result<TableHandle> table);
  /// Returns false if the masters do not answer in time, and the former definition is safe to use.
  Result<bool> try_refresh_table();
  /// Returns nothing if the table continues each of `positions`, or else the error to end with.
  Result<std::optional<Error>> find_foreign_position(const KafkaPositions& positions);
  PositionTarget get_position_target() const;
  /// Decodes `part_count` parts in parallel, without the rejected messages.
  DecodedBatch decode_messages(std::span<const KafkaMessage> messages,
                               const KafkaPositions& positions, const BatchCorrections& corrections,
                               size_t part_count) const;
  /// Adds the dead letters and the positions to `batch`, and commits it.
  Result<SinkResult> commit_batch(std::span<const KafkaMessage> messages, DecodedBatch& batch,
                                  bool is_table_current);
  Result<void> add_corrections(std::span<const KafkaMessage> messages, const DecodedBatch& batch,
                               const SinkResult& rejection, BatchCorrections& corrections);
  void report_commit(std::span<const KafkaMessage> messages, const FailureReasons& reasons);
  void report_defaulted_columns(const std::set<std::string>& names);

  const IngestContext& context_;
  const KafkaOptions& options_;
  ChangeSink& sink_;
  DecoderTarget target_;
  ChangeHistory history_;
  /// Its callback owns it, so it expires when the request has finished.
  std::weak_ptr<void> pending_refresh_;
  std::chrono::steady_clock::time_point next_notice_time_;
  std::set<std::string> reported_columns_;
};

}  // namespace nyala
