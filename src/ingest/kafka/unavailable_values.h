// A repeated deletion without a version leaves a tombstone with the version of the key's last
// update, so the table skips the repeated writes before that update. If the update has unavailable
// values, only those messages have them. This finds them in the partition.
#pragma once

#include "ingest/kafka/kafka_position.h"

namespace nyala {

/// By the index of the message in its batch.
using RecoveredValues = std::map<uint32_t, ColumnValues>;

/// Belongs to the thread of its sink. Its arguments must outlive it.
class UnavailableValueFinder {
 public:
  UnavailableValueFinder(const IngestContext& context, const KafkaProperties& properties,
                         ChangeSink& sink, const DecoderTarget& target,
                         const DecoderOptions& options)
      : context_(context),
        properties_(properties),
        sink_(sink),
        target_(target),
        options_(options) {}

  /// Returns the latest earlier values for each update in `changes` that may meet such a tombstone.
  /// Omits an update if the partition has no complete row since the key's deletion. `positions` has
  /// the traits after `messages`.
  Result<RecoveredValues> find_values(std::span<const KafkaMessage> messages,
                                      const ChangeBuffer& changes, const KafkaPositions& positions);

 private:
  struct Update {
    uint32_t message_index = 0;
    int64_t offset = 0;
    int64_t version = 0;
    ColumnValues values;
  };
  /// Those of one partition that still lack values, by their encoded key.
  using PendingUpdates = std::multimap<std::string, Update>;

  /// Removes the `updates` whose key has neither a tombstone of at least their version, nor a
  /// deletion in `changes`. Searching for those could read the whole partition.
  Result<void> remove_unaffected_updates(const ChangeBuffer& changes, PendingUpdates& updates);
  /// Takes values from the changes of `partition`, from the last to the first. Moves each update
  /// that reaches a complete row to `result`, and removes each that reaches a deletion.
  void collect_values(const TopicPartition& partition, std::span<const KafkaMessage> messages,
                      const ChangeBuffer& changes, PendingUpdates& updates,
                      RecoveredValues& result) const;
  /// Repeats collect_values for the messages before `end_offset`.
  Result<void> search_partition(const TopicPartition& partition, int64_t end_offset,
                                ProducerTraits traits, PendingUpdates& updates,
                                RecoveredValues& result) const;

  const IngestContext& context_;
  const KafkaProperties& properties_;
  ChangeSink& sink_;
  const DecoderTarget& target_;
  const DecoderOptions& options_;
};

}  // namespace nyala
