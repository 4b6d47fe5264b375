#include "ingest/kafka/kafka_position.h"

#include <nlohmann/json.hpp>

namespace nyala {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PartitionOffset, offset, leader_epoch)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PositionTarget, cluster_id, position_table_id, table_id)

/// Requires one of ProducerTraits::key_encodings, which has either a scale or a unit.
void to_json(nlohmann::json& json, const FieldEncoding& encoding) {
  if (encoding.scale) json["scale"] = *encoding.scale;
  if (encoding.time_unit) json["unit_nanoseconds"] = *encoding.time_unit;
}

void from_json(const nlohmann::json& json, FieldEncoding& encoding) {
  encoding = {.is_base64_decimal = json.contains("scale"), .is_from_schema = true};
  if (json.contains("scale")) encoding.scale = json["scale"].get<int>();
  if (json.contains("unit_nanoseconds"))
    encoding.time_unit = json["unit_nanoseconds"].get<TimeUnit>();
}

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ProducerTraits, omits_deletion_versions, key_encodings)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(KafkaPosition, next, topic_id, is_at_log_start, target, traits)

SourcePosition encode_kafka_position(const KafkaPosition& position) {
  return {position.next.offset, nlohmann::json(position).dump()};
}

Result<KafkaPosition> decode_kafka_position(const SourcePosition& stored) try {
  if (!stored.state.starts_with('{')) return KafkaPosition{{stored.offset}, stored.state};
  auto position = nlohmann::json::parse(stored.state).get<KafkaPosition>();
  if (position.next.offset != stored.offset) position.next = {stored.offset};
  return position;
} catch (const nlohmann::json::exception& exception) {
  return make_error(ErrorCode::kCorruption, "source_state in {} is malformed: {}",
                    kPositionTableName, exception.what());
}

}  // namespace nyala
