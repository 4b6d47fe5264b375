#include "ingest/postgres/ingest_state.h"

#include "ingest/postgres/source_catalog_json.h"

namespace nyala {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicatedTable, source, target_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(IngestState, generation, copy_generation, source_id, slot_name,
                                   tables)

namespace {

/// The state has its own row, because most commits do not change it.
constexpr char kPositionPartition[] = "lsn";
constexpr char kStatePartition[] = "tables";
/// The offset of the state's row.
constexpr int64_t kStateFormatVersion = 1;

SourcePosition encode_position(Lsn position) {
  return {static_cast<int64_t>(position.value), format_lsn(position)};
}

Result<IngestState> decode_state(const SourcePosition& stored) {
  if (stored.offset != kStateFormatVersion) {
    return make_error(ErrorCode::kUnsupported, "the state in {} has format version {}; expected {}",
                      kPositionTableName, stored.offset, kStateFormatVersion);
  }
  try {
    return nlohmann::json::parse(stored.state).get<IngestState>();
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "the state in {} is malformed: {}",
                      kPositionTableName, exception.what());
  }
}

}  // namespace

Result<StateStore> StateStore::claim_state(ChangeSink& sink) {
  const std::vector<std::string> partitions = {kPositionPartition, kStatePartition};
  sink.discard_staged_changes();
  ASSIGN_OR_RETURN(SourcePositions positions, sink.claim_partitions(partitions));
  IngestState state;
  if (positions.contains(kStatePartition)) {
    ASSIGN_OR_RETURN(state, decode_state(positions[kStatePartition]));
  }
  ++state.generation;
  StateStore store(sink);
  RETURN_IF_ERROR(store.commit_position(
      {static_cast<uint64_t>(positions[kPositionPartition].offset)}, std::move(state)));
  return store;
}

Result<void> StateStore::commit_position(Lsn position, std::optional<IngestState> state) {
  SourcePositions positions = {{kPositionPartition, encode_position(position)}};
  if (state) positions[kStatePartition] = {kStateFormatVersion, nlohmann::json(*state).dump()};
  ASSIGN_OR_RETURN(const SinkResult result, sink_.commit_changes({}, positions));
  if (result.outcome != SinkOutcome::kCommitted) {
    return make_error(result.outcome == SinkOutcome::kRejected ? ErrorCode::kInvalidArgument
                                                               : ErrorCode::kUnavailable,
                      "{}", result.reason);
  }
  position_ = position;
  if (state) state_ = *std::move(state);
  return {};
}

Result<void> StateStore::commit_position_in_sql(Lsn position, const SqlCommitter& commit_update) {
  RETURN_IF_ERROR(
      sink_.commit_in_sql(kPositionPartition, encode_position(position), commit_update));
  position_ = position;
  return {};
}

}  // namespace nyala
