// One member of a Kafka consumer group, on librdkafka.
#pragma once

#include <librdkafka/rdkafka.h>

#include <atomic>
#include <chrono>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "ingest/ingest_context.h"

namespace nyala {

template <class Object, void (*kDestroy)(Object*)>
struct KafkaDeleter {
  void operator()(Object* object) const { kDestroy(object); }
};
template <class Object, void (*kDestroy)(Object*)>
using KafkaPointer = std::unique_ptr<Object, KafkaDeleter<Object, kDestroy>>;

using KafkaProperties = std::map<std::string, std::string>;

struct TopicPartition {
  std::string topic;
  int32_t partition = 0;

  friend auto operator<=>(const TopicPartition&, const TopicPartition&) = default;
};

/// Returns TOPIC/PARTITION. The name of a topic has no slash.
std::string format_as(const TopicPartition& partition);

inline constexpr int32_t kNoLeaderEpoch = -1;

/// The offset after a message.
struct PartitionOffset {
  int64_t offset = 0;
  /// That of the message.
  int32_t leader_epoch = kNoLeaderEpoch;
};

struct TopicDescription {
  /// Empty for brokers before Kafka 2.8.
  std::string id;
  int32_t partition_count = 0;
};

/// Returns the error for a partition that lacks its next offset because of `cause`.
std::unexpected<Error> make_lost_offset_error(std::string_view cause);

/// Must not outlive its consumer.
class KafkaMessage {
 public:
  explicit KafkaMessage(rd_kafka_message_t* message) : message_(message) {}

  std::string_view get_topic() const { return rd_kafka_topic_name(message_->rkt); }
  int32_t get_partition() const { return message_->partition; }
  int64_t get_offset() const { return message_->offset; }
  int32_t get_leader_epoch() const { return rd_kafka_message_leader_epoch(message_.get()); }
  std::optional<std::string_view> get_key() const {
    return view_bytes(message_->key, message_->key_len);
  }
  /// Absent for a tombstone.
  std::optional<std::string_view> get_value() const {
    return view_bytes(message_->payload, message_->len);
  }
  size_t get_size_bytes() const { return message_->key_len + message_->len; }
  std::optional<std::chrono::system_clock::time_point> get_time() const;
  /// True if the previous offset may have had a message that Kafka removed before it was read.
  bool is_after_gap() const { return is_after_gap_; }
  void mark_after_gap() { is_after_gap_ = true; }

 private:
  static std::optional<std::string_view> view_bytes(const void* data, size_t size_bytes) {
    if (data == nullptr) return std::nullopt;
    return std::string_view(static_cast<const char*>(data), size_bytes);
  }

  KafkaPointer<rd_kafka_message_t, rd_kafka_message_destroy> message_;
  bool is_after_gap_ = false;
};

/// Both run inside KafkaConsumer::poll_message, and the second also in the destructor.
struct RebalanceListener {
  /// Returns the next offset of each partition.
  std::function<Result<std::vector<int64_t>>(std::span<const TopicPartition>)> assign_partitions;
  std::function<void(std::span<const TopicPartition>)> revoke_partitions;
};

/// Belongs to one thread. Destruction leaves the group.
class KafkaConsumer {
 public:
  /// `properties` override the defaults, and must have group.id. Opens no subscription.
  static Result<std::unique_ptr<KafkaConsumer>> create_consumer(const IngestContext& context,
                                                                KafkaProperties properties,
                                                                RebalanceListener listener);
  ~KafkaConsumer();

  /// These two wait while no broker answers.
  Result<TopicDescription> fetch_topic_description(const std::string& topic);
  Result<int64_t> fetch_earliest_offset(const TopicPartition& partition);
  /// True if a connection was opened or an error was reported since the last call. A topic's name
  /// may then denote another topic.
  bool take_disruption() { return has_disruption_.exchange(false); }
  Result<void> subscribe_to_topics(std::span<const std::string> topics);
  /// Reports transient failures as notices. After an error, the consumer is unusable.
  Result<std::optional<KafkaMessage>> poll_message(std::chrono::milliseconds timeout);
  /// Returns the messages from `start_offset` up to `end_offset`, at or after which the partition
  /// must have one. kNotFound if it lacks `start_offset`. Requires that there is no subscription.
  Result<std::vector<KafkaMessage>> read_messages(const TopicPartition& partition,
                                                  int64_t start_offset, int64_t end_offset);
  /// Returns the offset after the last polled message, or after a later marker of a transaction.
  PartitionOffset get_position(const TopicPartition& partition) const;
  /// Discards the fetched messages, and continues at `position` once the partition's leader has
  /// confirmed that its epoch does not end earlier. Otherwise poll_message fails.
  Result<void> seek_partition(const TopicPartition& partition, PartitionOffset position);
  /// Returns the number of offsets after the last polled message, as of the last fetch.
  uint64_t get_unread_count(const TopicPartition& partition, int64_t start_offset) const;
  /// Copies a position to the group's offsets in the background, for monitoring tools only.
  void publish_offset(const TopicPartition& partition, int64_t offset);

 private:
  KafkaConsumer(const IngestContext& context, RebalanceListener listener)
      : context_(context), listener_(std::move(listener)) {}

  Result<void> handle_rebalance(rd_kafka_resp_err_t event, rd_kafka_topic_partition_list_t* list);
  void handle_client_error(rd_kafka_resp_err_t code, std::string_view reason);
  Result<void> handle_consumer_error(const rd_kafka_message_t& message);

  const IngestContext& context_;
  const RebalanceListener listener_;
  bool is_subscribed_ = false;
  bool is_closing_ = false;
  /// librdkafka's threads set it too.
  std::atomic<bool> has_disruption_ = false;
  /// The first error of a callback.
  Result<void> callback_result_;
  KafkaPointer<rd_kafka_t, rd_kafka_destroy> handle_;
};

}  // namespace nyala
