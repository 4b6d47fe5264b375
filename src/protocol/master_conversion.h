// Conversions between the masters' messages and the types of src/common.
#pragma once

#include "common/data/partition.h"
#include "common/transaction_id.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

inline KeyRange convert_from_message(const pb::RangeBounds& message) {
  return {message.lower(), message.upper()};
}

inline Partition convert_from_message(const pb::Partition& message) {
  return {message.bucket(), convert_from_message(message.range()), {message.subbucket()}};
}

inline PartitionSchema convert_from_message(const pb::PartitionSchema& message) {
  PartitionSchema partition_schema{message.bucket_count(), message.hash_column_count()};
  if (message.has_range_key_index()) partition_schema.range_key_index = message.range_key_index();
  return partition_schema;
}

inline TransactionId convert_from_message(const pb::TransactionId& message) {
  return {{message.coordinator_id()}, message.sequence()};
}

inline pb::TransactionId convert_to_message(const TransactionId& id) {
  pb::TransactionId message;
  message.set_coordinator_id(id.coordinator_id.value);
  message.set_sequence(id.sequence);
  return message;
}

inline pb::RangeBounds convert_to_message(const KeyRange& range) {
  pb::RangeBounds message;
  message.set_lower(range.lower);
  message.set_upper(range.upper);
  return message;
}

inline pb::PartitionSchema convert_to_message(const PartitionSchema& partition_schema) {
  pb::PartitionSchema message;
  message.set_bucket_count(partition_schema.bucket_count);
  message.set_hash_column_count(partition_schema.hash_column_count);
  if (partition_schema.range_key_index) {
    message.set_range_key_index(*partition_schema.range_key_index);
  }
  return message;
}

}  // namespace nyala
