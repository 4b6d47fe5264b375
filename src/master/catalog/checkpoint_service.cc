#include "master/catalog/checkpoint_service.h"

#include <algorithm>
#include <ranges>

#include "protocol/ddl_payload.h"

namespace nyala {
namespace {

/// As many as a gateway's AppliedCommits holds.
constexpr int kCommitTimestampCount = 256;

/// Counts each native change as a statement, and each entry as at least one.
uint64_t count_replayed_statements(const pb::DdlEntry& entry) {
  auto count = std::max<uint64_t>(
      {1, count_statements(entry.sql_payload()), static_cast<uint64_t>(entry.changes_size())});
  for (const pb::DdlEntry& restored_entry : entry.restored_entries())
    count += count_replayed_statements(restored_entry);
  return count;
}

}  // namespace

CheckpointService::CheckpointService(LeaderGate& gate, CatalogReplica& replica)
    : replica_(replica) {
  using enum Admission;
  gate.register_handler(kSaveCheckpointMethod, kLeader, *this, &CheckpointService::save_checkpoint);
  gate.register_handler(kReadCheckpointMethod, kConfirmedLeader, *this,
                        &CheckpointService::read_checkpoint);
  gate.register_handler(kCheckDdlBacklogMethod, kLeader, *this,
                        &CheckpointService::check_ddl_backlog);
}

void CheckpointService::save_checkpoint(const pb::CatalogCheckpoint& checkpoint,
                                        Reply<pb::SaveCheckpointResponse> reply) {
  if (checkpoint.contents().size() > kMaxCheckpointBytes) {
    return reply(make_error(ErrorCode::kLimitExceeded,
                            "the checkpoint has {} bytes; the limit is {}",
                            checkpoint.contents().size(), kMaxCheckpointBytes));
  }
  pb::CatalogEntry entry;
  *entry.mutable_save_checkpoint() = checkpoint;
  replica_.propose_entry(entry, [reply](const Result<void>& applied) {
    reply(applied.transform([] { return pb::SaveCheckpointResponse(); }));
  });
}

void CheckpointService::read_checkpoint(const pb::ReadCheckpointRequest& request,
                                        Reply<pb::ReadCheckpointResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  pb::ReadCheckpointResponse response;
  if (const auto* checkpoint = catalog.get_checkpoints().find_checkpoint(request.baseline_id()))
    *response.mutable_checkpoint() = *checkpoint;
  for (uint64_t position = response.checkpoint().position();
       position > 0 && response.commit_timestamps_size() < kCommitTimestampCount; --position) {
    if (const uint64_t timestamp = catalog.get_ddl_log()[position - 1].commit_timestamp())
      response.add_commit_timestamps(timestamp);
  }
  std::ranges::reverse(*response.mutable_commit_timestamps());
  reply(response);
}

void CheckpointService::check_ddl_backlog(const pb::CheckDdlBacklogRequest& request,
                                          Reply<pb::CheckDdlBacklogResponse> reply) {
  const Catalog& catalog = replica_.get_catalog();
  const auto* checkpoint = catalog.get_checkpoints().find_checkpoint(request.baseline_id());
  uint64_t statement_count = 0;
  for (uint64_t index = checkpoint == nullptr ? 0 : checkpoint->position();
       index < catalog.get_version() && statement_count <= request.max_statement_count(); ++index) {
    statement_count += count_replayed_statements(catalog.get_ddl_log()[index]);
  }
  pb::CheckDdlBacklogResponse response;
  response.set_is_exceeded(statement_count > request.max_statement_count());
  reply(response);
}

}  // namespace nyala
