#include "ingest/postgres/slotless_snapshot.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

constexpr int kAttemptCount = 5;
constexpr auto kAttemptDelay = std::chrono::milliseconds(200);
constexpr Lsn kMaxLsn{UINT64_MAX};

std::set<uint32_t> list_oids(std::span<const SourceTable> tables) {
  return {std::from_range, tables | std::views::transform(&SourceTable::oid)};
}

}  // namespace

Result<std::optional<SourceSnapshot>> SlotlessSnapshotSource::take_snapshot(
    ReplicationStream& stream, Lsn start_lsn) {
  if (!early_writer_ids_) {
    ASSIGN_OR_RETURN(early_writer_ids_, list_writers(connection_, options_.republished_oids,
                                                     /*includes_waiters=*/true));
  }
  ASSIGN_OR_RETURN(
      const std::vector<uint32_t> writer_ids,
      list_writers(connection_, list_oids(options_.tables), /*includes_waiters=*/false));
  // The last commit of the previous stream may still wait for this.
  stream.confirm_position(start_lsn);
  SnapshotLocator locator(stream, start_lsn, list_oids(options_.tables));
  for (int count = 0; count < kAttemptCount; ++count) {
    Result<std::optional<SourceSnapshot>> snapshot = attempt_snapshot(locator, writer_ids);
    // The holder of a lock may be waiting for the stream, and so would a further attempt.
    if (!snapshot && snapshot.error().code == ErrorCode::kUnavailable) break;
    if (!snapshot || *snapshot) return snapshot;
    std::this_thread::sleep_for(kAttemptDelay);
  }
  ASSIGN_OR_RETURN(const TransactionVisibility visibility, read_visibility(connection_));
  ASSIGN_OR_RETURN(const Lsn end_lsn, flush_log(connection_));
  RETURN_IF_ERROR(locator.read_stream(visibility, end_lsn));
  may_block_commits_ =
      !locator.has_visible_transaction() || !locator.list_invisible_ids(kMaxLsn).empty();
  return std::nullopt;
}

Result<std::optional<SourceSnapshot>> SlotlessSnapshotSource::attempt_snapshot(
    SnapshotLocator& locator, std::span<const uint32_t> writer_ids) {
  ASSIGN_OR_RETURN(SourceSnapshot snapshot, SourceSnapshot::create_locked_snapshot(
                                                source_, options_.tables, options_.connection_count,
                                                options_.has_lock_timeout));
  PostgresConnection& snapshot_connection = snapshot.get_connections().front();
  ASSIGN_OR_RETURN(const TransactionVisibility visibility, read_visibility(snapshot_connection));
  ASSIGN_OR_RETURN(const Lsn end_lsn, flush_log(connection_));
  RETURN_IF_ERROR(locator.read_stream(visibility, end_lsn));
  const std::optional<Lsn> position = locator.find_position();
  const std::vector<uint32_t> streamed_ids = locator.list_invisible_ids(kMaxLsn);
  const auto is_visible = std::bind_front(&TransactionVisibility::is_visible, &visibility);
  const auto is_located = [&](uint32_t id) {
    return is_visible(id) || std::ranges::contains(streamed_ids, id);
  };
  if (!position || !std::ranges::all_of(writer_ids, is_located) ||
      !std::ranges::all_of(*early_writer_ids_, is_visible)) {
    return std::nullopt;
  }
  // The snapshot's catalog must have the DDL of every transaction before the position.
  if (const auto ids = locator.list_invisible_ids(*position); !ids.empty()) {
    ASSIGN_OR_RETURN(const TransactionVisibility later_visibility, read_visibility(connection_));
    ASSIGN_OR_RETURN(const auto later_tables,
                     read_published_tables(connection_, options_.publication_name));
    ASSIGN_OR_RETURN(const auto tables,
                     read_published_tables(snapshot_connection, options_.publication_name));
    if (tables != later_tables ||
        !std::ranges::all_of(ids, [&](uint32_t id) { return later_visibility.is_visible(id); })) {
      return std::nullopt;
    }
  }
  snapshot.set_position(*position);
  return snapshot;
}

}  // namespace nyala
