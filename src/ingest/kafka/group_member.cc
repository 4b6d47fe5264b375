#include "ingest/kafka/group_member.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>

#include <ranges>

#include "ingest/kafka/message_writer.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kMaxBatchMessageCount = 20'000;
constexpr size_t kMaxBatchBytes = 16 << 20;
constexpr auto kMaxPollTime = 100ms;
constexpr auto kIdleCheckInterval = 1s;

Result<void> check_topic_id(std::string_view name, std::string_view stored_id,
                            std::string_view id) {
  if (stored_id.empty() || id.empty() || stored_id == id) return {};
  return make_error(ErrorCode::kConflict,
                    "the position of {} belongs to another topic of that name: stored_id={} "
                    "topic_id={}. To read this one from its start, delete its rows in {}",
                    name, stored_id, id, kPositionTableName);
}

/// One membership in the group.
class GroupMember {
 public:
  GroupMember(const IngestContext& context, const KafkaOptions& options, ChangeSink& sink,
              MessageWriter& writer)
      : context_(context), options_(options), sink_(sink), writer_(writer) {}

  ~GroupMember() {
    messages_.clear();
    consumer_.reset();
  }

  /// Returns after a stop request, or once another consumer has claimed one of the partitions.
  Result<void> consume_topics(const KafkaProperties& properties) {
    ASSIGN_OR_RETURN(consumer_, KafkaConsumer::create_consumer(
                                    context_, properties,
                                    {std::bind_front(&GroupMember::assign_partitions, this),
                                     std::bind_front(&GroupMember::revoke_partitions, this)}));
    for (const std::string& topic : options_.topics) {
      ASSIGN_OR_RETURN(const TopicDescription description,
                       consumer_->fetch_topic_description(topic));
      topics_[topic].id = description.id;
    }
    RETURN_IF_ERROR(consumer_->subscribe_to_topics(options_.topics));
    while (!context_.is_stop_requested() && !is_fenced_) {
      RETURN_IF_ERROR(poll_batch());
      report_lag();
      if (!is_fenced_) RETURN_IF_ERROR(commit_batch());
    }
    return {};
  }

 private:
  struct PartitionState {
    /// After the polled messages. Its target and traits are those of the last commit.
    KafkaPosition position;
    uint64_t uncommitted_count = 0;
    /// Until then, the consumer's position may be that of an earlier assignment.
    bool has_received_message = false;
    bool has_requested_validation = false;
  };
  struct TopicState {
    std::string id;
    /// The assigned ones.
    absl::flat_hash_map<int32_t, PartitionState> partitions;
  };

  Result<std::vector<int64_t>> assign_partitions(std::span<const TopicPartition> partitions) {
    std::vector<std::string> names;
    for (const TopicPartition& partition : partitions) names.push_back(format_as(partition));
    ASSIGN_OR_RETURN(const SourcePositions stored_positions, sink_.claim_partitions(names));
    std::vector<int64_t> offsets;
    KafkaPositions positions;
    for (const auto& [partition, name] : std::views::zip(partitions, names)) {
      TopicState& topic = topics_.at(partition.topic);
      KafkaPosition& position = positions[partition];
      if (stored_positions.contains(name)) {
        ASSIGN_OR_RETURN(position, decode_kafka_position(stored_positions.at(name)));
      } else {
        ASSIGN_OR_RETURN(position.next.offset, consumer_->fetch_earliest_offset(partition));
        position.is_at_log_start = true;
      }
      RETURN_IF_ERROR(check_topic_id(name, position.topic_id, topic.id));
      if (!topic.id.empty()) position.topic_id = topic.id;
      topic.partitions[partition.partition] = {position};
      offsets.push_back(position.next.offset);
    }
    // Without a position, the expiry of a partition's first messages could not be detected.
    if (!positions.empty()) RETURN_IF_ERROR(commit_messages({}, positions));
    has_new_assignment_ = true;
    if (!names.empty()) context_.report_notice(fmt::format("reading {}", fmt::join(names, ", ")));
    return offsets;
  }

  void revoke_partitions(std::span<const TopicPartition> partitions) {
    for (const TopicPartition& partition : partitions) {
      topics_.at(partition.topic).partitions.erase(partition.partition);
      if (!context_.is_stop_requested())
        context_.statistics.set_lag(format_as(partition), std::nullopt);
    }
    std::erase_if(messages_,
                  [&](const KafkaMessage& message) { return find_partition(message) == nullptr; });
  }

  PartitionState* find_partition(const KafkaMessage& message) {
    auto& partitions = topics_.at(message.get_topic()).partitions;
    const auto entry = partitions.find(message.get_partition());
    return entry == partitions.end() ? nullptr : &entry->second;
  }

  void visit_partitions(const auto& visit) {
    for (auto& [topic, topic_state] : topics_) {
      for (auto& [partition, state] : topic_state.partitions)
        visit(TopicPartition{topic, partition}, state);
    }
  }

  /// Returns false if `message` will be polled again, once the partition's leader has confirmed
  /// that no election has truncated the log before the position. librdkafka checks that at each
  /// change of the leader, but not for the offset of an assignment.
  Result<bool> validate_leader_epoch(const KafkaMessage& message, PartitionState& state) {
    const PartitionOffset position = state.position.next;
    const int32_t epoch = message.get_leader_epoch();
    if (state.has_received_message || position.leader_epoch == kNoLeaderEpoch ||
        epoch == kNoLeaderEpoch || epoch == position.leader_epoch) {
      return true;
    }
    const TopicPartition partition{std::string(message.get_topic()), message.get_partition()};
    if (epoch < position.leader_epoch) {
      return make_lost_offset_error(
          fmt::format("the log of {} was truncated: offset={} leader_epoch={} stored_epoch={}",
                      partition, message.get_offset(), epoch, position.leader_epoch));
    }
    if (std::exchange(state.has_requested_validation, true)) return true;
    if (const Result<void> sought = consumer_->seek_partition(partition, position); !sought)
      mark_fenced(sought.error().message);
    return false;
  }

  /// Returns when the batch is full, or when it is due and has every message that has arrived.
  Result<void> poll_batch() {
    size_t size_bytes = 0;
    BlockingClient& client = sink_.get_client();
    std::chrono::milliseconds timeout = client.has_undelivered_commits() ? 0ms : kMaxPollTime;
    while (messages_.size() < kMaxBatchMessageCount && size_bytes < kMaxBatchBytes) {
      ASSIGN_OR_RETURN(std::optional<KafkaMessage> message,
                       consumer_->poll_message(std::exchange(timeout, 0ms)));
      if (!message) {
        client.deliver_commits();
        timeout = std::min(kMaxPollTime, std::chrono::ceil<std::chrono::milliseconds>(
                                             next_commit_time_ - Clock::now()));
        if (timeout <= 0ms || context_.is_stop_requested()) break;
        continue;
      }
      PartitionState* partition = find_partition(*message);
      if (partition == nullptr) continue;
      KafkaPosition& position = partition->position;
      if (message->get_offset() < position.next.offset) continue;
      ASSIGN_OR_RETURN(const bool is_validated, validate_leader_epoch(*message, *partition));
      if (is_fenced_) break;
      if (!is_validated) continue;
      if (std::exchange(position.is_at_log_start, false) ||
          message->get_offset() > position.next.offset)
        message->mark_after_gap();
      position.next = {message->get_offset() + 1, message->get_leader_epoch()};
      partition->has_received_message = true;
      ++partition->uncommitted_count;
      size_bytes += message->get_size_bytes();
      messages_.push_back(*std::move(message));
    }
    is_batch_full_ = messages_.size() >= kMaxBatchMessageCount || size_bytes >= kMaxBatchBytes;
    return {};
  }

  Result<void> commit_messages(std::span<const KafkaMessage> messages, KafkaPositions& positions) {
    sink_.set_has_backlog(std::exchange(is_batch_full_, false));
    const absl::Cleanup end_backlog = [this] { sink_.set_has_backlog(false); };
    ASSIGN_OR_RETURN(const SinkResult result, writer_.write_messages(messages, positions));
    next_idle_check_time_ = Clock::now() + kIdleCheckInterval;
    if (result.outcome == SinkOutcome::kFenced) mark_fenced(result.reason);
    for (const auto& [partition, position] : positions)
      topics_.at(partition.topic).partitions.at(partition.partition).position = position;
    return {};
  }

  void mark_fenced(const std::string& reason) {
    is_fenced_ = true;
    context_.report_notice(reason + "; joining the group again");
  }

  /// Notices a deleted position without a commit.
  Result<void> check_idle_claims() {
    if (Clock::now() < next_idle_check_time_) return {};
    std::vector<std::string> names;
    visit_partitions([&](const TopicPartition& partition, const PartitionState&) {
      names.push_back(format_as(partition));
    });
    ASSIGN_OR_RETURN(const bool has_claims, sink_.verify_claims(names));
    next_idle_check_time_ = Clock::now() + kIdleCheckInterval;
    if (!has_claims) mark_fenced("a position was deleted, or claimed by another consumer");
    return {};
  }

  /// Fails if the polled messages may be those of a topic that was created again.
  Result<void> check_topic_ids() {
    const bool has_disruption = consumer_->take_disruption();
    if (!std::exchange(has_new_assignment_, false) && !has_disruption) return {};
    for (const auto& [name, topic] : topics_) {
      ASSIGN_OR_RETURN(const TopicDescription description,
                       consumer_->fetch_topic_description(name));
      RETURN_IF_ERROR(check_topic_id(name, topic.id, description.id));
    }
    return {};
  }

  Result<void> commit_batch() {
    KafkaPositions positions;
    visit_partitions([&](const TopicPartition& partition, PartitionState& state) {
      if (!state.has_received_message) return;
      // The expiry of a transaction's marker must not count as a loss of messages.
      const PartitionOffset next = consumer_->get_position(partition);
      const bool has_marker = next.offset > state.position.next.offset;
      if (has_marker) state.position.next = next;
      if (has_marker || state.uncommitted_count != 0) positions[partition] = state.position;
    });
    if (positions.empty()) return check_idle_claims();
    RETURN_IF_ERROR(check_topic_ids());
    next_commit_time_ = Clock::now() + options_.commit_interval;
    RETURN_IF_ERROR(commit_messages(messages_, positions));
    messages_.clear();
    if (is_fenced_) return {};
    visit_partitions([&](const TopicPartition& partition, PartitionState& state) {
      state.uncommitted_count = 0;
      if (positions.contains(partition))
        consumer_->publish_offset(partition, state.position.next.offset);
    });
    report_lag();
    return {};
  }

  void report_lag() {
    visit_partitions([&](const TopicPartition& partition, const PartitionState& state) {
      context_.statistics.set_lag(
          format_as(partition),
          state.uncommitted_count +
              consumer_->get_unread_count(partition, state.position.next.offset));
    });
  }

  const IngestContext& context_;
  const KafkaOptions& options_;
  ChangeSink& sink_;
  MessageWriter& writer_;
  std::unique_ptr<KafkaConsumer> consumer_;
  absl::flat_hash_map<std::string, TopicState> topics_;
  /// Every polled message of the assigned partitions that is not committed.
  std::vector<KafkaMessage> messages_;
  Clock::time_point next_commit_time_;
  Clock::time_point next_idle_check_time_;
  bool has_new_assignment_ = false;
  bool is_batch_full_ = false;
  bool is_fenced_ = false;
};

}  // namespace

Result<void> run_group_member(const IngestContext& context, const KafkaOptions& options,
                              const KafkaProperties& properties, bool has_default_group) {
  ASSIGN_OR_RETURN(const auto sink, ChangeSink::create_sink(context, options.group));
  MessageWriter writer(context, options, properties, *sink);
  RETURN_IF_ERROR(writer.open_tables());
  while (!context.is_stop_requested()) {
    KafkaProperties group_properties = properties;
    std::string& group_id = group_properties["group.id"];
    // Each cluster needs all partitions, and a group divides them among its members.
    if (has_default_group)
      group_id += fmt::format(".{:016x}", sink->get_position_table().cluster_id.value);
    context.report_notice(fmt::format("joining group {:?}", group_id));
    RETURN_IF_ERROR(GroupMember(context, options, *sink, writer).consume_topics(group_properties));
  }
  return {};
}

}  // namespace nyala
