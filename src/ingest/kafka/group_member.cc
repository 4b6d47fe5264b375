#include "ingest/kafka/group_member.h"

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
      ASSIGN_OR_RETURN(topics_[topic].id, consumer_->fetch_topic_id(topic));
    }
    RETURN_IF_ERROR(consumer_->subscribe_to_topics(options_.topics));
    while (!context_.is_stop_requested() && !is_fenced_) {
      RETURN_IF_ERROR(poll_batch());
      report_lag();
      RETURN_IF_ERROR(commit_batch());
    }
    return {};
  }

 private:
  struct PartitionState {
    /// RD_KAFKA_OFFSET_BEGINNING before the first message.
    int64_t next_offset = 0;
    uint64_t uncommitted_count = 0;
    /// Until then, the consumer's position may be that of an earlier assignment.
    bool has_received_message = false;
  };
  struct TopicState {
    std::string id;
    /// The assigned ones.
    absl::flat_hash_map<int32_t, PartitionState> partitions;
  };

  Result<std::vector<int64_t>> assign_partitions(std::span<const TopicPartition> partitions) {
    std::vector<std::string> names;
    for (const TopicPartition& partition : partitions) names.push_back(format_as(partition));
    ASSIGN_OR_RETURN(SourcePositions positions, sink_.claim_partitions(names));
    std::vector<int64_t> offsets;
    for (const auto& [partition, name] : std::views::zip(partitions, names)) {
      const auto& [offset, topic_id] =
          positions.try_emplace(name, RD_KAFKA_OFFSET_BEGINNING).first->second;
      TopicState& topic = topics_.at(partition.topic);
      if (!topic_id.empty() && !topic.id.empty() && topic_id != topic.id) {
        return make_error(ErrorCode::kConflict,
                          "the position of {} belongs to another topic of that name: stored_id={} "
                          "topic_id={}. To read this one from its start, delete its rows in {}",
                          name, topic_id, topic.id, kPositionTableName);
      }
      topic.partitions[partition.partition] = {offset};
      offsets.push_back(offset);
    }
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

  /// Returns when the batch is full, or when it is due and has every message that has arrived.
  Result<void> poll_batch() {
    size_t size_bytes = 0;
    std::chrono::milliseconds timeout = kMaxPollTime;
    while (messages_.size() < kMaxBatchMessageCount && size_bytes < kMaxBatchBytes) {
      ASSIGN_OR_RETURN(std::optional<KafkaMessage> message,
                       consumer_->poll_message(std::exchange(timeout, 0ms)));
      if (!message) {
        timeout = std::min(kMaxPollTime, std::chrono::ceil<std::chrono::milliseconds>(
                                             next_commit_time_ - Clock::now()));
        if (timeout <= 0ms || context_.is_stop_requested()) break;
        continue;
      }
      PartitionState* partition = find_partition(*message);
      if (partition == nullptr || message->get_offset() < partition->next_offset) continue;
      if (message->get_offset() > partition->next_offset) message->mark_after_gap();
      partition->next_offset = message->get_offset() + 1;
      partition->has_received_message = true;
      ++partition->uncommitted_count;
      size_bytes += message->get_size_bytes();
      messages_.push_back(*std::move(message));
    }
    return {};
  }

  Result<void> commit_batch() {
    SourcePositions positions;
    visit_partitions([&](const TopicPartition& partition, PartitionState& state) {
      if (!state.has_received_message) return;
      // The expiry of a transaction's marker must not count as a loss of messages.
      const int64_t offset = std::max(state.next_offset, consumer_->get_position(partition));
      if (std::exchange(state.next_offset, offset) != offset || state.uncommitted_count != 0)
        positions[format_as(partition)] = {offset, topics_.at(partition.topic).id};
    });
    if (positions.empty()) return {};
    next_commit_time_ = Clock::now() + options_.commit_interval;
    ASSIGN_OR_RETURN(const SinkResult result, writer_.write_messages(messages_, positions));
    messages_.clear();
    is_fenced_ = result.outcome == SinkOutcome::kFenced;
    if (is_fenced_) {
      context_.report_notice(result.reason + "; joining the group again");
      return {};
    }
    visit_partitions([&](const TopicPartition& partition, PartitionState& state) {
      state.uncommitted_count = 0;
      if (positions.contains(format_as(partition)))
        consumer_->publish_offset(partition, state.next_offset);
    });
    report_lag();
    return {};
  }

  void report_lag() {
    visit_partitions([&](const TopicPartition& partition, const PartitionState& state) {
      context_.statistics.set_lag(
          format_as(partition),
          state.uncommitted_count + consumer_->get_unread_count(partition, state.next_offset));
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
  bool is_fenced_ = false;
};

}  // namespace

Result<void> run_group_member(const IngestContext& context, const KafkaOptions& options,
                              const KafkaProperties& properties) {
  ASSIGN_OR_RETURN(const auto sink, ChangeSink::create_sink(context, options.group));
  MessageWriter writer(context, options, *sink);
  RETURN_IF_ERROR(writer.open_tables());
  while (!context.is_stop_requested())
    RETURN_IF_ERROR(GroupMember(context, options, *sink, writer).consume_topics(properties));
  return {};
}

}  // namespace nyala
