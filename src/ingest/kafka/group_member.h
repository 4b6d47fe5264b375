// One thread of `nyala ingest kafka`. The group only distributes the partitions. The sink's claims
// decide who may commit, so a member that has lost its partitions without knowing it does no harm.
#pragma once

#include "ingest/kafka/kafka_consumer.h"
#include "ingest/kafka/kafka_source.h"

namespace nyala {

/// Runs until a stop request or a permanent error.
Result<void> run_group_member(const IngestContext& context, const KafkaOptions& options,
                              const KafkaProperties& properties, bool has_default_group);

}  // namespace nyala
