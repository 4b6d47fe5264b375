// One load of the rows near a moving bound, which the views of a feed share.
#pragma once

#include <span>
#include <vector>

#include "exec/scan_plan.h"
#include "exec/view/row_block.h"

namespace nyala::exec {

struct MarginRequest {
  /// Returns a scan of the kColumn `columns`, which include `column`. Its limit is max_row_count.
  ScanPlan make_plan(std::span<const Expression> columns) const;

  /// A kColumn expression of a kInt64 column.
  Expression column;
  Bounds values;
  /// The one of `values` that adjoins the requesting margin.
  int64_t first_value = 0;
  bool is_rising = false;
  uint64_t max_row_count = 0;
};

/// The result of a MarginRequest. Immutable.
struct MarginRows {
  /// For a load with more than max_row_count rows.
  explicit MarginRows(const MarginRequest& request);
  /// `rows` have `columns`.
  MarginRows(const MarginRequest& request, std::span<const Expression> columns,
             const ColumnBatch& rows);

  /// Sorted by the bound's column, so that a move skips most of them.
  std::vector<RowBlock> blocks;
  bool is_complete = false;
  Bounds values;
  /// An estimate unless is_complete.
  uint64_t row_count = 0;
  size_t size_bytes = 0;
};

}  // namespace nyala::exec
