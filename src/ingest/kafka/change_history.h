// What the table and the earlier messages of a partition say about the keys of a batch.
#pragma once

#include <absl/functional/function_ref.h>

#include <set>

#include "ingest/kafka/kafka_position.h"

namespace nyala {

TopicPartition get_topic_partition(const KafkaMessage& message);

/// Belongs to the thread of its sink. Its arguments must outlive it.
class ChangeHistory {
 public:
  /// Receives consecutive messages and their changes. Returns false to end the search.
  using Visitor = absl::FunctionRef<bool(std::span<const KafkaMessage>, const ChangeBuffer&)>;
  /// By the encoded key.
  using KeyVersions = std::map<std::string, int64_t>;

  ChangeHistory(const IngestContext& context, const KafkaProperties& properties, ChangeSink& sink,
                const DecoderTarget& target, const DecoderOptions& options)
      : context_(context),
        properties_(properties),
        sink_(sink),
        target_(target),
        options_(options) {}

  const TableHandle& get_table() const { return target_.table; }

  /// These two require a version column.
  Result<KeyVersions> fetch_row_versions(const std::set<std::string>& keys) const;
  Result<KeyVersions> fetch_tombstone_versions(const std::set<std::string>& keys) const;

  /// Visits the messages before `end_offset` in runs, from the last run to the first that Kafka
  /// still has.
  Result<void> search_partition(const TopicPartition& partition, int64_t end_offset,
                                ProducerTraits traits, Visitor visit) const;

 private:
  Result<KeyVersions> fetch_versions(const std::set<std::string>& keys,
                                     const ScanOptions& options) const;

  const IngestContext& context_;
  const KafkaProperties& properties_;
  ChangeSink& sink_;
  const DecoderTarget& target_;
  const DecoderOptions& options_;
};

}  // namespace nyala
