// What a process checks and records once, before its members join the group.
#pragma once

#include "client/table.h"
#include "ingest/kafka/kafka_consumer.h"
#include "ingest/kafka/kafka_source.h"

namespace nyala {

std::string make_default_group(std::string_view table_name);

/// Records each topic's partition count. A partition that was added since
/// the last call gets offset 0. With `has_default_group`, fails if the table's positions are those
/// of a former name.
Result<void> register_stream(const IngestContext& context, const KafkaOptions& options,
                             const KafkaProperties& properties, bool has_default_group);

}  // namespace nyala
