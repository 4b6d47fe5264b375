#include "storage/history/change_snapshot.h"

#include <absl/container/flat_hash_set.h>

#include "storage/history/change_cursor.h"

namespace nyala::storage {
namespace {

class ChangeSnapshot final : public TabletSnapshot {
 public:
  explicit ChangeSnapshot(std::shared_ptr<const ChangeSources> sources)
      : sources_(std::move(sources)) {}

  const Schema& get_schema() const override { return sources_->later->get_schema(); }
  size_t get_block_string_bytes() const override {
    return sources_->later->get_block_string_bytes();
  }
  size_t get_row_count_bound() const override {
    size_t row_count = 0;
    for (const ChangeSource& source : sources_->list)
      row_count += source.rows->get_row_count_bound();
    return row_count;
  }

  std::unique_ptr<BlockCursor> open_cursor(const RowSelection& selection, size_t part_index,
                                           size_t part_count) const override {
    return open_change_cursor(sources_, selection, part_index, part_count);
  }
  std::unique_ptr<BlockDirectory> open_directory(const RowSelection&) const override {
    fail_check("a change snapshot has no block directory");
  }

  Result<std::string> find_chunk_end(std::string_view start_key, size_t row_count) const override {
    std::string least_end;
    for (const ChangeSource& source : sources_->list) {
      ASSIGN_OR_RETURN(std::string end, source.rows->find_chunk_end(start_key, row_count));
      if (!end.empty() && (least_end.empty() || end < least_end)) least_end = std::move(end);
    }
    return least_end;
  }

 private:
  const std::shared_ptr<const ChangeSources> sources_;
};

/// Adds the blocks of `rowsets` that pass `filter`, at the timestamp of `snapshot`. Requires the
/// store's mutex.
void add_source(ChangeSources& sources, ChangeSource::Kind kind, const Snapshot& snapshot,
                RowsetList rowsets, std::optional<ChangeFilter> filter) {
  std::erase_if(rowsets, [&](const std::shared_ptr<Rowset>& rowset) {
    return filter && !filter->selects_rowset(*rowset, *sources.later->layout);
  });
  if (rowsets.empty()) return;
  Rowset* tail = snapshot.version->get_tail();
  if (!std::ranges::contains(rowsets, tail, &std::shared_ptr<Rowset>::get)) tail = nullptr;
  sources.list.push_back(
      {kind, std::make_shared<Snapshot>(snapshot.state,
                                        std::make_shared<RowsetVersion>(std::move(rowsets), tail),
                                        snapshot.timestamp, filter)});
}

void add_earlier_sources(ChangeSources& sources, const StoreState& state, const Snapshot& earlier)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  const RowsetList& later_rowsets = sources.later->version->get_rowsets();
  const absl::flat_hash_set<std::shared_ptr<Rowset>> remaining(later_rowsets.begin(),
                                                               later_rowsets.end());
  RowsetList kept;
  RowsetList merged;
  for (const std::shared_ptr<Rowset>& rowset : earlier.version->get_rowsets()) {
    (remaining.contains(rowset) ? kept : merged).push_back(rowset);
  }
  ChangeFilter filter{.deleted_after = earlier.timestamp};
  Timestamp last_removal_time = state.last_deletion_time;
  if (sources.selection.includes_replaced_rows) {
    filter.written_after = sources.selection.since;
    last_removal_time = std::max(last_removal_time, state.last_write_time);
  }
  if (last_removal_time <= earlier.timestamp) return;
  add_source(sources, ChangeSource::Kind::kKeptRows, earlier, std::move(kept), filter);
  add_source(sources, ChangeSource::Kind::kMergedRows, earlier, std::move(merged), std::nullopt);
}

}  // namespace

std::shared_ptr<const TabletSnapshot> create_change_snapshot(const ChangeSelection& selection,
                                                             Timestamp until,
                                                             const Snapshot* earlier,
                                                             const Snapshot& later) {
  const auto sources = std::make_shared<ChangeSources>(selection);
  const StoreState& state = *later.state;
  // One hold of the mutex gives all snapshots of `sources` the same layout.
  const StoreLock lock(state.mutex);
  sources->later = std::make_shared<Snapshot>(later.state, later.version, later.timestamp);
  std::optional<ChangeFilter> filter;
  if (selection.selects_tombstones) {
    // After a later reinsertion, the bounds of the deletion flags may omit a tombstone.
    sources->tombstone_time = state.get_tombstone_time(until);
    filter =
        ChangeFilter{.deleted_after = later.timestamp, .expires_after = sources->tombstone_time};
    add_source(*sources, ChangeSource::Kind::kTombstones, later, later.version->get_rowsets(),
               filter);
    return std::make_shared<ChangeSnapshot>(sources);
  }
  if (earlier != nullptr) filter = ChangeFilter{.written_after = selection.since};
  add_source(*sources, ChangeSource::Kind::kLaterRows, later, later.version->get_rowsets(), filter);
  if (earlier != nullptr) add_earlier_sources(*sources, state, *earlier);
  return std::make_shared<ChangeSnapshot>(sources);
}

}  // namespace nyala::storage
