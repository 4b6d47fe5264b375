// The catalog's records of a table's change consumers. They are dropped with the table.
#pragma once

#include "common/result.h"
#include "master/catalog/catalog.pb.h"
#include "protocol/change_consumer.pb.h"

namespace nyala {

/// Applies `request` to the consumers of its table. Errors: kInvalidArgument, kLimitExceeded.
Result<void> update_consumer(pb::ConsumerList& list, const pb::UpdateConsumerRequest& request);

/// The mark only makes a client fail, so masters that do not set it may share a cluster with those
/// that do.
void invalidate_consumers(pb::TableRecord& table);

}  // namespace nyala
