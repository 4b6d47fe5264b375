#include "storage/history/key_history.h"

#include "storage/index/key_lookup.h"
#include "storage/read/block_reader.h"

namespace nyala::storage {
namespace {

/// Returns the rowsets that may have received a write between `timestamp` and `snapshot`.
Result<RowsetList> list_rowsets_since(const Snapshot& snapshot, Timestamp timestamp) {
  const StoreState& state = *snapshot.state;
  const StoreLock lock(state.mutex);
  if (timestamp < state.servable.horizon) {
    return make_error(ErrorCode::kConflict,
                      "the history of the keys is older than the table's history_window: "
                      "absent_since={} horizon={}",
                      timestamp, state.servable.horizon);
  }
  RowsetList rowsets = state.get_all_rowsets();
  std::erase_if(rowsets, [&](const auto& rowset) {
    return rowset->retired_at <= timestamp || rowset->created_at > snapshot.timestamp;
  });
  return rowsets;
}

/// Returns when the row of `rowset` with `key`, deleted or not, was last inserted, or 0.
/// With `checks_all_writes`, an update or a lock counts too.
Result<Timestamp> read_write_time(const Snapshot& snapshot, Rowset& rowset, const HashedKey& key,
                                  bool checks_all_writes) {
  StoreState& state = *snapshot.state;
  const ColumnLayout& layout = *snapshot.layout;
  StoreLock lock(state.mutex);
  if (key.key < rowset.min_key || key.key > rowset.max_key) return Timestamp();
  std::vector<KeySegment> segments;
  RowsetPins pins;
  RETURN_IF_ERROR(load_rowset(state, lock, rowset, pins));
  rowset.collect_segments(key.key, segments);
  ASSIGN_OR_RETURN(const RowLocation location,
                   find_row(state, lock, layout, segments, key, LoadMode::kMayBlock));
  if (!location) return Timestamp();
  BlockReader reader(state, layout, snapshot.timestamp);
  ASSIGN_OR_RETURN(const size_t row_count, reader.open_block(lock, *location.block));
  lock.unlock();
  if (location.row >= row_count) return Timestamp();
  Timestamp write_time;
  for (const ColumnInfo* column : {&layout.get_insertion_column(), &layout.get_last_write_column(),
                                   &layout.get_last_lock_column()}) {
    ASSIGN_OR_RETURN(const Page page, reader.read_page(*column));
    write_time = std::max(write_time, convert_to_timestamp(page.get_value(location.row)));
    if (!checks_all_writes) break;
  }
  return write_time;
}

}  // namespace

Result<void> check_absent_keys(const Snapshot& snapshot, std::span<const std::string> keys,
                               Timestamp absent_since, bool checks_all_writes) {
  // A merge omits deleted rows, but its inputs stay for the history window.
  ASSIGN_OR_RETURN(const RowsetList rowsets, list_rowsets_since(snapshot, absent_since));
  for (const std::string& key : keys) {
    const HashedKey hashed_key(key);
    for (const std::shared_ptr<Rowset>& rowset : rowsets) {
      ASSIGN_OR_RETURN(const Timestamp write_time,
                       read_write_time(snapshot, *rowset, hashed_key, checks_all_writes));
      if (write_time <= absent_since) continue;
      return make_error(ErrorCode::kConflict,
                        "a row with one of the keys was written: absent_since={} write_time={}",
                        absent_since, write_time);
    }
    // The lock of an absent row leaves no row. A use after the snapshot may have replaced it.
    const StoreLock lock(snapshot.state->mutex);
    if (snapshot.state->deleted_rows.was_inserted_after(hashed_key.hash, absent_since)) {
      return make_error(ErrorCode::kConflict, "one of the keys was locked: absent_since={}",
                        absent_since);
    }
  }
  return {};
}

}  // namespace nyala::storage
