#include "master/catalog/change_consumers.h"

#include <algorithm>

#include "common/lease_limits.h"

namespace nyala {
namespace {

constexpr size_t kMaxConsumerNameBytes = 63;

Result<void> validate_consumer(const pb::ChangeConsumer& consumer) {
  const std::string& name = consumer.name();
  if (name.empty() || name.size() > kMaxConsumerNameBytes || name.contains('\0')) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the name of a consumer must have 1 to {} bytes and no NUL: name_bytes={}",
                      kMaxConsumerNameBytes, name.size());
  }
  constexpr uint64_t kMaxRetentionMs = kMaxConsumerRetention / std::chrono::milliseconds(1);
  if (consumer.retention_ms() < 1000 || consumer.retention_ms() > kMaxRetentionMs) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the retention of a consumer must be from 1 s to {} days: retention_ms={}",
                      kMaxConsumerRetention.count(), static_cast<int64_t>(consumer.retention_ms()));
  }
  return {};
}

}  // namespace

Result<void> update_consumer(pb::ConsumerList& list, const pb::UpdateConsumerRequest& request,
                             bool keeps_invalidation) {
  const pb::ChangeConsumer& consumer = request.consumer();
  auto& consumers = *list.mutable_consumers();
  const auto stored = std::ranges::find(consumers, consumer.name(), &pb::ChangeConsumer::name);
  const bool exists = stored != consumers.end();
  if ((exists ? stored->revision() : 0) != request.expected_revision()) return {};
  if (consumer.revision() == 0) {
    if (exists) consumers.erase(stored);
    return {};
  }
  RETURN_IF_ERROR(validate_consumer(consumer));
  if (exists) {
    const bool stays_invalidated = keeps_invalidation && stored->is_invalidated();
    *stored = consumer;
    if (stays_invalidated) stored->set_is_invalidated(true);
    return {};
  }
  if (std::cmp_greater_equal(consumers.size(), kMaxConsumerCount)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the table has reached its consumer limit: max_consumer_count={}",
                      kMaxConsumerCount);
  }
  *consumers.Add() = consumer;
  std::ranges::sort(consumers, {}, &pb::ChangeConsumer::name);
  return {};
}

void invalidate_consumers(pb::TableRecord& table) {
  if (!table.has_consumers()) return;
  for (pb::ChangeConsumer& consumer : *table.mutable_consumers()->mutable_consumers()) {
    consumer.set_is_invalidated(true);
  }
}

}  // namespace nyala
