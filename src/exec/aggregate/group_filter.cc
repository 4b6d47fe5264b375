#include "exec/aggregate/group_filter.h"

#include "exec/expression/batch_evaluator.h"
#include "exec/plan/plan_validation.h"
#include "exec/value_cursor.h"

namespace nyala::exec {

GroupFilter::GroupFilter(const Expression& filter) : plan_(ScanPlan{.filter = filter}) {
  for (const ColumnId column : get_referenced_columns(plan_.source)) {
    output_indexes_.push_back(column.value - 1);
  }
}

Result<std::vector<uint32_t>> GroupFilter::find_passing_rows(const ColumnBatch& outputs) const {
  ValueCursor cursor(
      outputs.row_count,
      [&](ColumnId column) { return outputs.columns[column.value - 1].get_type(); },
      [&](ColumnId column, size_t row) {
        return outputs.columns[column.value - 1].get_value(row);
      });
  BatchEvaluator evaluator(plan_, std::numeric_limits<size_t>::max());
  std::vector<uint32_t> passing_rows;
  for (size_t first_row = 0; first_row < outputs.row_count; first_row += kMaxBlockRows) {
    ASSIGN_OR_RETURN(const size_t row_count, cursor.advance_block());
    RETURN_IF_ERROR(evaluator.start_block(cursor, row_count));
    for (const NodeIndex conjunct : plan_.conjuncts) {
      if (evaluator.get_selected_count() == 0) break;
      ASSIGN_OR_RETURN(const RowSet true_rows,
                       evaluator.find_true_rows(conjunct, evaluator.get_selected_rows()));
      evaluator.select_rows(true_rows);
    }
    evaluator.get_selected_rows().for_each_row(
        [&](size_t row) { passing_rows.push_back(first_row + row); });
  }
  return passing_rows;
}

}  // namespace nyala::exec
