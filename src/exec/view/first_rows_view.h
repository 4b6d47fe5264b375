// ORDER BY with LIMIT, for the values of the slicing columns that scans have asked for.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>
#include <string>
#include <vector>

#include "exec/scan_executor.h"
#include "exec/view/first_rows.h"
#include "exec/view/view.h"

namespace nyala::exec {

/// Each *slice* is loaded by its first scan, within that scan's bounds, and then serves the scans
/// with the same or narrower bounds. The least recently used slices make room for others.
class FirstRowsView final : public View {
 public:
  FirstRowsView(const ViewPlan& plan, const ViewOptions& options);

  static std::string encode_slice_key(const ViewPlan& plan);

  Result<void> apply_steps(std::span<const ChangeStep* const> steps) override;
  Result<ViewAnswer> answer_scan(const ViewPlan& plan) override;
  Result<void> finish_load(uint64_t load_id, Result<ColumnBatch> rows) override;
  size_t get_size_bytes() const override { return size_bytes_; }

 private:
  struct Slice {
    std::string key;
    /// By bound.
    std::vector<Bounds> accepted_values;
    /// The rows of a load.
    uint64_t depth = 0;
    /// Nothing during the load.
    std::optional<FirstRows> rows;
    uint64_t load_id = 0;
    /// The changes since the start of the load.
    ColumnBatch added_rows;
    ColumnBatch removed_rows;
    size_t size_bytes = 0;
  };
  using SliceList = std::list<Slice>;

  Result<void> apply_row(Slice& slice, const ColumnBatch& source, uint32_t row, RowSign sign);
  bool is_accepted(const ColumnBatch& source, uint32_t row,
                   std::span<const Bounds> accepted_values) const;
  /// Returns nothing if the slice has too few rows.
  std::optional<ColumnBatch> read_slice(const Slice& slice,
                                        std::span<const Bounds> accepted_values) const;
  void load_slice(Slice& slice, const ViewPlan& plan, std::vector<Bounds> accepted_values);
  void account_slice(Slice& slice);
  void remove_slice(SliceList::iterator slice);
  void evict_slices();

  const size_t memory_limit_bytes_;
  /// Its outputs are the scan's, the slicing columns and the bounds' columns.
  const std::shared_ptr<const CompiledPlan> state_plan_;
  const std::vector<Type> types_;
  const std::vector<SortKey> sort_keys_;
  const uint64_t limit_;
  const size_t first_slice_index_;
  const size_t first_bound_index_;
  ScanExecutor executor_;
  /// From the least to the most recently used.
  SliceList slices_;
  absl::flat_hash_map<std::string_view, SliceList::iterator> slices_by_key_;
  /// A slice whose load is absent here has been evicted.
  absl::flat_hash_map<uint64_t, SliceList::iterator> slices_by_load_id_;
  size_t size_bytes_ = 0;
};

}  // namespace nyala::exec
