#include "exec/view/margin_rows.h"

#include <algorithm>

#include "exec/result/row_sorting.h"
#include "exec/view/view_plan.h"

namespace nyala::exec {
namespace {

/// A load that exceeds its limit is assumed to have this multiple of it.
constexpr uint64_t kExcessFactor = 4;

}  // namespace

ScanPlan MarginRequest::make_plan(std::span<const Expression> columns) const {
  ScanPlan plan{.projections = {columns.begin(), columns.end()}, .limit = max_row_count};
  restrict_to_values(plan, column, values);
  return plan;
}

MarginRows::MarginRows(const MarginRequest& request)
    : values(request.values), row_count(kExcessFactor * request.max_row_count) {}

MarginRows::MarginRows(const MarginRequest& request, std::span<const Expression> columns,
                       const ColumnBatch& rows)
    : is_complete(true), values(request.values) {
  std::vector<ColumnId> column_ids;
  std::vector<Type> types;
  for (const Expression& column : columns) {
    column_ids.push_back(column.column);
    types.push_back(column.type);
  }
  const SortKey key{static_cast<uint32_t>(std::ranges::find(column_ids, request.column.column) -
                                          column_ids.begin())};
  const std::vector<uint32_t> order = find_first_rows(rows, {&key, 1}, rows.row_count);
  row_count = order.size();
  for (size_t first = 0; first < order.size(); first += kMaxBlockRows) {
    ColumnBatch batch = make_empty_batch(types);
    append_rows(rows,
                std::span(order).subspan(first, std::min(kMaxBlockRows, order.size() - first)),
                batch);
    size_bytes += blocks.emplace_back(column_ids, std::move(batch)).get_size_bytes();
  }
}

}  // namespace nyala::exec
