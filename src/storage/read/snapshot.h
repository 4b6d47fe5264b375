// The implementation of TabletSnapshot.
#pragma once

#include <memory>

#include "storage/history/change_filter.h"
#include "storage/store_state.h"
#include "storage/tablet_store.h"

namespace nyala::storage {

class Snapshot final : public TabletSnapshot, public std::enable_shared_from_this<Snapshot> {
 public:
  /// Requires the store's mutex. Until its destruction, which takes that mutex, flushes retain the
  /// history of `timestamp`.
  Snapshot(std::shared_ptr<StoreState> state, std::shared_ptr<RowsetVersion> version,
           Timestamp timestamp, std::optional<ChangeFilter> change_filter = {});
  ~Snapshot() override;

  const Schema& get_schema() const override { return layout->get_schema(); }
  size_t get_row_count_bound() const override { return row_count_bound_; }
  size_t get_block_string_bytes() const override { return state->accounts.max_block_string_bytes; }
  std::unique_ptr<BlockCursor> open_cursor(const RowSelection& selection, size_t part_index,
                                           size_t part_count) const override;
  std::unique_ptr<BlockDirectory> open_directory(const RowSelection& selection) const override;
  Result<std::string> find_chunk_end(std::string_view start_key, size_t row_count) const override;

  /// Returns true if the bounds of a slot cover this snapshot's values. The arguments are
  /// Slot::updated_at and StoreState::flush_time.
  bool is_within_bounds(Timestamp updated_at, Timestamp flush_time) const {
    return timestamp >= std::min(updated_at, flush_time);
  }

  const std::shared_ptr<StoreState> state;
  const std::shared_ptr<const ColumnLayout> layout;
  const std::shared_ptr<RowsetVersion> version;
  const Timestamp timestamp;
  /// If set, scans of key ranges and find_chunk_end skip the blocks that it excludes.
  const std::optional<ChangeFilter> change_filter;

 private:
  size_t row_count_bound_;
};

}  // namespace nyala::storage
