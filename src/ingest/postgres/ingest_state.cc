#include "ingest/postgres/ingest_state.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include "ingest/postgres/source_catalog_json.h"

namespace nyala {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ReplicatedTable, source, target_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(IngestState, generation, copy_generation, source_id,
                                                slot_name, publication_name, tables)

namespace {

/// The state has its own row, because most commits do not change it.
constexpr char kPositionPartition[] = "lsn";
constexpr char kStatePartition[] = "tables";
/// The offset of the state's row.
constexpr int64_t kStateFormatVersion = 1;

/// The text has the position, and the last commit's LSN and microseconds since 1970.
SourcePosition encode_position(Lsn position, const std::optional<CommitMessage>& last_commit) {
  std::string text = format_lsn(position);
  if (last_commit) {
    text += fmt::format(" {} {}", format_lsn(last_commit->end_lsn),
                        last_commit->commit_time.time_since_epoch() / std::chrono::microseconds(1));
  }
  return {static_cast<int64_t>(position.value), std::move(text)};
}

Result<std::optional<CommitMessage>> decode_last_commit(const SourcePosition& stored) {
  const std::vector<std::string_view> fields = absl::StrSplit(stored.state, ' ');
  if (fields.size() <= 1) return std::nullopt;
  int64_t microseconds = 0;
  if (fields.size() != 3 || !absl::SimpleAtoi(fields[2], &microseconds)) {
    return make_error(ErrorCode::kCorruption, "the position in {} is malformed: source_state={:?}",
                      kPositionTableName, stored.state);
  }
  ASSIGN_OR_RETURN(const Lsn end_lsn, parse_lsn(fields[1]));
  return CommitMessage{
      end_lsn, std::chrono::system_clock::time_point(std::chrono::microseconds(microseconds))};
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
  ASSIGN_OR_RETURN(store.last_commit_, decode_last_commit(positions[kPositionPartition]));
  RETURN_IF_ERROR(store.commit_position(
      {static_cast<uint64_t>(positions[kPositionPartition].offset)}, std::move(state)));
  return store;
}

std::optional<CommitMessage> StateStore::find_last_commit(Lsn position) const {
  return staged_commit_ && staged_commit_->end_lsn <= position ? staged_commit_ : last_commit_;
}

Result<void> StateStore::commit_position(Lsn position, std::optional<IngestState> state) {
  const std::optional<CommitMessage> last_commit = find_last_commit(position);
  SourcePositions positions = {{kPositionPartition, encode_position(position, last_commit)}};
  if (state) positions[kStatePartition] = {kStateFormatVersion, nlohmann::json(*state).dump()};
  ASSIGN_OR_RETURN(const SinkResult result, sink_.commit_changes({}, positions));
  if (result.outcome != SinkOutcome::kCommitted) {
    return make_error(result.outcome == SinkOutcome::kRejected ? ErrorCode::kInvalidArgument
                                                               : ErrorCode::kUnavailable,
                      "{}", result.reason);
  }
  position_ = position;
  last_commit_ = last_commit;
  if (state) state_ = *std::move(state);
  return {};
}

Result<void> StateStore::commit_position_in_sql(Lsn position, const SqlCommitter& commit_update) {
  const std::optional<CommitMessage> last_commit = find_last_commit(position);
  RETURN_IF_ERROR(sink_.commit_in_sql(kPositionPartition, encode_position(position, last_commit),
                                      commit_update));
  last_commit_ = last_commit;
  position_ = position;
  return {};
}

}  // namespace nyala
