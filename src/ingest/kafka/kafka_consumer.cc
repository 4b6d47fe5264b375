#include "ingest/kafka/kafka_consumer.h"

#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <thread>

#include "ingest/change_sink.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using PartitionList =
    KafkaPointer<rd_kafka_topic_partition_list_t, rd_kafka_topic_partition_list_destroy>;
using Queue = KafkaPointer<rd_kafka_queue_t, rd_kafka_queue_destroy>;
using Event = KafkaPointer<rd_kafka_event_t, rd_kafka_event_destroy>;
using ErrorText = std::array<char, 512>;

constexpr int kMetadataTimeoutMilliseconds = 3'000;
constexpr auto kMetadataRetryDelay = 100ms;

/// With other values, librdkafka would skip messages or publish offsets that are not committed.
const KafkaProperties kFixedProperties = {{"auto.offset.reset", "error"},
                                          {"enable.auto.offset.store", "false"},
                                          {"enable.partition.eof", "false"}};

Result<void> add_default_properties(KafkaProperties& properties) {
  for (const auto& [name, value] : kFixedProperties) {
    if (properties.contains("topic." + name) || !properties.emplace(name, value).second)
      return make_error(ErrorCode::kInvalidArgument, "Kafka property {} cannot be set", name);
  }
  properties.insert({{"client.id", "nyala"},
                     {"check.crcs", "true"},
                     {"log_level", "4"},
                     {"fetch.queue.backoff.ms", "10"},
                     {"socket.keepalive.enable", "true"}});
  // With the newer group protocol, the broker sets the timeout.
  if (!properties.contains("group.protocol")) properties.emplace("session.timeout.ms", "10000");
  // The directory that is compiled into OpenSSL exists only on the build machine.
  if (!properties.contains("ssl.ca.pem")) properties.emplace("ssl.ca.location", "probe");
  return {};
}

Result<void> convert_code(rd_kafka_resp_err_t code) {
  if (code == RD_KAFKA_RESP_ERR_NO_ERROR) return {};
  return make_error(ErrorCode::kIoError, "Kafka: {}", rd_kafka_err2str(code));
}

Result<void> consume_error(rd_kafka_error_t* error) {
  const KafkaPointer<rd_kafka_error_t, rd_kafka_error_destroy> owner(error);
  return convert_code(rd_kafka_error_code(error));
}

PartitionList make_partition_list(const TopicPartition& partition) {
  PartitionList list(rd_kafka_topic_partition_list_new(1));
  rd_kafka_topic_partition_list_add(list.get(), partition.topic.c_str(), partition.partition);
  return list;
}

/// Returns the result of DescribeTopics, or null if no broker has answered.
Event describe_topic(rd_kafka_t* handle, const char* topic, size_t attempt_index) {
  const rd_kafka_metadata_t* metadata = nullptr;
  if (rd_kafka_metadata(handle, 0, nullptr, &metadata, kMetadataTimeoutMilliseconds) !=
      RD_KAFKA_RESP_ERR_NO_ERROR)
    return nullptr;
  const KafkaPointer<const rd_kafka_metadata_t, rd_kafka_metadata_destroy> owner(metadata);
  if (metadata->broker_cnt == 0) return nullptr;
  const KafkaPointer<rd_kafka_AdminOptions_t, rd_kafka_AdminOptions_destroy> options(
      rd_kafka_AdminOptions_new(handle, RD_KAFKA_ADMIN_OP_DESCRIBETOPICS));
  ErrorText error{};
  // Any broker can answer, but the default is the controller, which a cluster may lack.
  rd_kafka_AdminOptions_set_broker(options.get(),
                                   metadata->brokers[attempt_index % metadata->broker_cnt].id,
                                   error.data(), error.size());
  rd_kafka_AdminOptions_set_request_timeout(options.get(), kMetadataTimeoutMilliseconds,
                                            error.data(), error.size());
  const KafkaPointer<rd_kafka_TopicCollection_t, rd_kafka_TopicCollection_destroy> topics(
      rd_kafka_TopicCollection_of_topic_names(&topic, 1));
  const Queue queue(rd_kafka_queue_new(handle));
  rd_kafka_DescribeTopics(handle, topics.get(), options.get(), queue.get());
  return Event(rd_kafka_queue_poll(queue.get(), 2 * kMetadataTimeoutMilliseconds));
}

/// Returns nothing after a transient failure.
Result<std::optional<TopicDescription>> read_topic_description(rd_kafka_event_t* event,
                                                               std::string_view topic) {
  if (event == nullptr || rd_kafka_event_error(event) != RD_KAFKA_RESP_ERR_NO_ERROR)
    return std::nullopt;
  size_t count = 0;
  const auto** descriptions =
      rd_kafka_DescribeTopics_result_topics(rd_kafka_event_DescribeTopics_result(event), &count);
  if (count != 1) return std::nullopt;
  switch (const auto code = rd_kafka_error_code(rd_kafka_TopicDescription_error(*descriptions))) {
    case RD_KAFKA_RESP_ERR_NO_ERROR:
      break;
    case RD_KAFKA_RESP_ERR_UNKNOWN_TOPIC_OR_PART:
    case RD_KAFKA_RESP_ERR_TOPIC_EXCEPTION:
    case RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED:
      return make_error(ErrorCode::kNotFound, "cannot read topic {:?}: {}", topic,
                        rd_kafka_err2str(code));
    default:
      return std::nullopt;
  }
  const rd_kafka_Uuid_t* id = rd_kafka_TopicDescription_topic_id(*descriptions);
  const bool is_zero =
      rd_kafka_Uuid_most_significant_bits(id) == 0 && rd_kafka_Uuid_least_significant_bits(id) == 0;
  size_t partition_count = 0;
  rd_kafka_TopicDescription_partitions(*descriptions, &partition_count);
  return TopicDescription{is_zero ? "" : rd_kafka_Uuid_base64str(id),
                          static_cast<int32_t>(partition_count)};
}

}  // namespace

std::string format_as(const TopicPartition& partition) {
  return fmt::format("{}/{}", partition.topic, partition.partition);
}

std::unexpected<Error> make_lost_offset_error(std::string_view cause) {
  return make_error(ErrorCode::kNotFound,
                    "{}. The partition lacks the next offset, so messages may be lost. To continue "
                    "at its earliest message, delete its row in {}",
                    cause, kPositionTableName);
}

std::optional<std::chrono::system_clock::time_point> KafkaMessage::get_time() const {
  using Clock = std::chrono::system_clock;
  const std::chrono::milliseconds time(rd_kafka_message_timestamp(message_.get(), nullptr));
  if (time <= 0ms || time >= std::chrono::floor<std::chrono::milliseconds>(Clock::duration::max()))
    return std::nullopt;
  return Clock::time_point(time);
}

Result<std::unique_ptr<KafkaConsumer>> KafkaConsumer::create_consumer(const IngestContext& context,
                                                                      KafkaProperties properties,
                                                                      RebalanceListener listener) {
  RETURN_IF_ERROR(add_default_properties(properties));
  std::unique_ptr<KafkaConsumer> consumer(new KafkaConsumer(context, std::move(listener)));
  KafkaPointer<rd_kafka_conf_t, rd_kafka_conf_destroy> configuration(rd_kafka_conf_new());
  ErrorText error{};
  for (const auto& [name, value] : properties) {
    if (rd_kafka_conf_set(configuration.get(), name.c_str(), value.c_str(), error.data(),
                          error.size()) != RD_KAFKA_CONF_OK) {
      return make_error(ErrorCode::kInvalidArgument, "Kafka property {}: {}", name, error.data());
    }
  }
  rd_kafka_conf_set_opaque(configuration.get(), consumer.get());
  rd_kafka_conf_set_log_cb(configuration.get(), [](const rd_kafka_t* handle, int,
                                                   const char* facility, const char* text) {
    // The error callback receives a broker's failure too, and no position is read from Kafka.
    if (std::string_view(facility) == "FAIL" || std::string_view(facility) == "COMMITFAIL") return;
    static_cast<KafkaConsumer*>(rd_kafka_opaque(handle))
        ->context_.report_notice(fmt::format("Kafka: {}", text));
  });
  rd_kafka_conf_set_connect_cb(
      configuration.get(),
      [](int socket, const sockaddr* address, int address_size, const char*, void* opaque) {
        static_cast<KafkaConsumer*>(opaque)->has_disruption_ = true;
        return ::connect(socket, address, address_size) == 0 || errno == EINPROGRESS ? 0 : errno;
      });
  rd_kafka_conf_set_error_cb(configuration.get(),
                             [](rd_kafka_t*, int code, const char* reason, void* opaque) {
                               static_cast<KafkaConsumer*>(opaque)->handle_client_error(
                                   static_cast<rd_kafka_resp_err_t>(code), reason);
                             });
  rd_kafka_conf_set_rebalance_cb(configuration.get(),
                                 [](rd_kafka_t*, rd_kafka_resp_err_t event,
                                    rd_kafka_topic_partition_list_t* list, void* opaque) {
                                   auto& self = *static_cast<KafkaConsumer*>(opaque);
                                   Result<void> result = self.handle_rebalance(event, list);
                                   if (self.callback_result_)
                                     self.callback_result_ = std::move(result);
                                 });
  consumer->handle_.reset(
      rd_kafka_new(RD_KAFKA_CONSUMER, configuration.get(), error.data(), error.size()));
  if (!consumer->handle_) return make_error(ErrorCode::kInvalidArgument, "Kafka: {}", error.data());
  std::ignore = configuration.release();
  return consumer;
}

KafkaConsumer::~KafkaConsumer() {
  is_closing_ = true;
  if (handle_) rd_kafka_consumer_close(handle_.get());
}

Result<TopicDescription> KafkaConsumer::fetch_topic_description(const std::string& topic) {
  for (size_t attempt_index = 0; !context_.is_stop_requested(); ++attempt_index) {
    const Event event = describe_topic(handle_.get(), topic.c_str(), attempt_index);
    const auto description = read_topic_description(event.get(), topic);
    if (description && *description) return **description;
    // Once the topic was found, its absence may be that of one restarting broker's metadata.
    if (!is_subscribed_) {
      RETURN_IF_ERROR(description);
      rd_kafka_poll(handle_.get(), 0);
    }
    RETURN_IF_ERROR(callback_result_);
    if (attempt_index % 10 == 0)
      context_.report_notice(fmt::format("waiting for the metadata of topic {:?}", topic));
    std::this_thread::sleep_for(kMetadataRetryDelay);
  }
  return make_error(ErrorCode::kCancelled, "stopped while waiting for topic {:?}", topic);
}

Result<int64_t> KafkaConsumer::fetch_earliest_offset(const TopicPartition& partition) {
  while (!context_.is_stop_requested()) {
    int64_t low_offset = 0;
    int64_t high_offset = 0;
    const Result<void> result = convert_code(rd_kafka_query_watermark_offsets(
        handle_.get(), partition.topic.c_str(), partition.partition, &low_offset, &high_offset,
        kMetadataTimeoutMilliseconds));
    if (result) return low_offset;
    context_.report_notice(fmt::format("waiting for the earliest offset of {}: {}", partition,
                                       result.error().message));
    std::this_thread::sleep_for(kMetadataRetryDelay);
  }
  return make_error(ErrorCode::kCancelled, "stopped while waiting for partition {}", partition);
}

Result<void> KafkaConsumer::subscribe_to_topics(std::span<const std::string> topics) {
  const PartitionList list(rd_kafka_topic_partition_list_new(0));
  for (const std::string& topic : topics)
    rd_kafka_topic_partition_list_add(list.get(), topic.c_str(), RD_KAFKA_PARTITION_UA);
  RETURN_IF_ERROR(convert_code(rd_kafka_poll_set_consumer(handle_.get())));
  is_subscribed_ = true;
  return convert_code(rd_kafka_subscribe(handle_.get(), list.get()));
}

Result<void> KafkaConsumer::handle_rebalance(rd_kafka_resp_err_t event,
                                             rd_kafka_topic_partition_list_t* list) {
  rd_kafka_t* handle = handle_.get();
  const bool is_incremental =
      std::string_view(rd_kafka_rebalance_protocol(handle)) == "COOPERATIVE";
  std::vector<TopicPartition> partitions;
  for (const auto& element : std::span(list->elems, list->cnt))
    partitions.emplace_back(element.topic, element.partition);
  if (event != RD_KAFKA_RESP_ERR__ASSIGN_PARTITIONS) {
    listener_.revoke_partitions(partitions);
    return is_incremental ? consume_error(rd_kafka_incremental_unassign(handle, list))
                          : convert_code(rd_kafka_assign(handle, nullptr));
  }
  Result<std::vector<int64_t>> offsets;
  if (!is_closing_) offsets = listener_.assign_partitions(partitions);
  // librdkafka waits for an assignment after a failure too, so that one is empty.
  const PartitionList assignment(rd_kafka_topic_partition_list_new(list->cnt));
  for (size_t index = 0; offsets && index < offsets->size(); ++index) {
    rd_kafka_topic_partition_list_add(assignment.get(), partitions[index].topic.c_str(),
                                      partitions[index].partition)
        ->offset = (*offsets)[index];
  }
  RETURN_IF_ERROR(is_incremental
                      ? consume_error(rd_kafka_incremental_assign(handle, assignment.get()))
                      : convert_code(rd_kafka_assign(handle, assignment.get())));
  return offsets.transform([](const auto&) {});
}

void KafkaConsumer::handle_client_error(rd_kafka_resp_err_t code, std::string_view reason) {
  // Once the credentials have worked, their rejection may be that of one restarting broker.
  const bool is_misconfigured = !is_subscribed_ && (code == RD_KAFKA_RESP_ERR__AUTHENTICATION ||
                                                    code == RD_KAFKA_RESP_ERR__SSL);
  if (code != RD_KAFKA_RESP_ERR__FATAL && !is_misconfigured) {
    if (code != RD_KAFKA_RESP_ERR__ALL_BROKERS_DOWN)
      context_.report_notice(fmt::format("Kafka: {}", reason));
  } else if (callback_result_) {
    callback_result_ = make_error(
        is_misconfigured ? ErrorCode::kPermissionDenied : ErrorCode::kIoError, "Kafka: {}", reason);
  }
}

Result<void> KafkaConsumer::handle_consumer_error(const rd_kafka_message_t& message) {
  std::string text = fmt::format("Kafka: {}", rd_kafka_message_errstr(&message));
  if (message.rkt != nullptr) {
    text += fmt::format(" (partition={}/{} offset={})", rd_kafka_topic_name(message.rkt),
                        message.partition, message.offset);
  }
  switch (message.err) {
    case RD_KAFKA_RESP_ERR__AUTO_OFFSET_RESET:
      return make_lost_offset_error(text);
    case RD_KAFKA_RESP_ERR_TOPIC_AUTHORIZATION_FAILED:
    case RD_KAFKA_RESP_ERR_GROUP_AUTHORIZATION_FAILED:
      return make_error(ErrorCode::kPermissionDenied, "{}", text);
    case RD_KAFKA_RESP_ERR__FATAL:
    // After each of these, librdkafka skips a batch of messages.
    case RD_KAFKA_RESP_ERR__BAD_MSG:
    case RD_KAFKA_RESP_ERR__BAD_COMPRESSION:
    case RD_KAFKA_RESP_ERR__NOT_IMPLEMENTED:
      return make_error(ErrorCode::kIoError, "{}", text);
    default:
      has_disruption_ = true;
      context_.report_notice(text);
      return {};
  }
}

Result<std::optional<KafkaMessage>> KafkaConsumer::poll_message(std::chrono::milliseconds timeout) {
  rd_kafka_message_t* polled =
      rd_kafka_consumer_poll(handle_.get(), static_cast<int>(timeout.count()));
  KafkaMessage message(polled);
  RETURN_IF_ERROR(callback_result_);
  if (polled == nullptr) return std::nullopt;
  if (polled->err == RD_KAFKA_RESP_ERR_NO_ERROR) return message;
  RETURN_IF_ERROR(handle_consumer_error(*polled));
  return std::nullopt;
}

Result<std::vector<KafkaMessage>> KafkaConsumer::read_messages(const TopicPartition& partition,
                                                               int64_t start_offset,
                                                               int64_t end_offset) {
  const PartitionList list = make_partition_list(partition);
  list->elems->offset = start_offset;
  RETURN_IF_ERROR(convert_code(rd_kafka_poll_set_consumer(handle_.get())));
  RETURN_IF_ERROR(convert_code(rd_kafka_assign(handle_.get(), list.get())));
  std::vector<KafkaMessage> messages;
  while (!context_.is_stop_requested()) {
    ASSIGN_OR_RETURN(std::optional<KafkaMessage> message, poll_message(kMetadataRetryDelay));
    if (!message) continue;
    if (message->get_offset() >= end_offset) {
      RETURN_IF_ERROR(convert_code(rd_kafka_assign(handle_.get(), nullptr)));
      return messages;
    }
    messages.push_back(*std::move(message));
  }
  return make_error(ErrorCode::kCancelled, "stopped while reading partition {}", partition);
}

PartitionOffset KafkaConsumer::get_position(const TopicPartition& partition) const {
  const PartitionList list = make_partition_list(partition);
  rd_kafka_position(handle_.get(), list.get());
  return {list->elems->offset, rd_kafka_topic_partition_get_leader_epoch(list->elems)};
}

Result<void> KafkaConsumer::seek_partition(const TopicPartition& partition,
                                           PartitionOffset position) {
  const PartitionList list = make_partition_list(partition);
  list->elems->offset = position.offset;
  rd_kafka_topic_partition_set_leader_epoch(list->elems, position.leader_epoch);
  RETURN_IF_ERROR(consume_error(
      rd_kafka_seek_partitions(handle_.get(), list.get(), kMetadataTimeoutMilliseconds)));
  return convert_code(list->elems->err);
}

uint64_t KafkaConsumer::get_unread_count(const TopicPartition& partition,
                                         int64_t start_offset) const {
  int64_t low_offset = 0;
  int64_t high_offset = 0;
  rd_kafka_get_watermark_offsets(handle_.get(), partition.topic.c_str(), partition.partition,
                                 &low_offset, &high_offset);
  const int64_t next_offset =
      std::max({int64_t{0}, low_offset, start_offset, get_position(partition).offset});
  return std::max(high_offset, next_offset) - next_offset;
}

void KafkaConsumer::publish_offset(const TopicPartition& partition, int64_t offset) {
  const PartitionList list = make_partition_list(partition);
  list->elems->offset = offset;
  rd_kafka_offsets_store(handle_.get(), list.get());
}

}  // namespace nyala
