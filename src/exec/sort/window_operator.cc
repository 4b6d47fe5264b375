#include "exec/sort/window_operator.h"

#include <numeric>

#include "exec/pipeline/partition_source.h"
#include "exec/pipeline/row_table.h"
#include "exec/query/query_validation.h"
#include "exec/sort/row_order.h"
#include "exec/sort/sort_operator.h"
#include "exec/sort/window_functions.h"

namespace nyala::exec {
namespace {

/// Returns the order of the rows within a partition.
std::vector<SortKey> list_sort_keys(const WindowNode& window) {
  std::vector<SortKey> keys = window.order_keys;
  keys.append_range(window.tie_keys);
  return keys;
}

class WindowCursor final : public OperandCursor {
 public:
  WindowCursor(PartitionQueue& queue, const WindowNode& window, std::span<const Type> input_types,
               TaskContext& context)
      : queue_(queue),
        window_(window),
        input_types_(input_types),

        charge_(context) {}

 private:
  Result<size_t> produce_block() override {
    first_position_ = end_position_;
    if (first_position_ < rows_.size()) {
      end_position_ = std::min(first_position_ + kMaxBlockRows, rows_.size());
      return end_position_ - first_position_;
    }
    const RowsPointer range = queue_.claim_range();
    if (range == nullptr) return 0;
    table_.reset();
    ASSIGN_OR_RETURN(table_, RowTable::load_table(range, input_types_));
    end_position_ = 0;
    RETURN_IF_ERROR(evaluate_functions());
    return show_no_rows();
  }

  Result<Operand> read_output(size_t index) override {
    if (index >= input_types_.size()) {
      return read_column_rows(results_.columns[index - input_types_.size()], first_position_,
                              get_block_row_count(), get_arena());
    }
    return table_->get_columns()[index].gather_rows(
        std::span(rows_).subspan(first_position_, get_block_row_count()), get_arena());
  }

  Result<void> evaluate_functions() {
    const size_t row_count = table_->get_row_count();
    RETURN_IF_ERROR(charge_.set_bytes(
        row_count * (RowOrder::kSortBytesPerRow + window_.functions.size() * sizeof(Int128))));
    std::vector<SortKey> keys;
    for (const uint32_t index : window_.partition_indexes) keys.push_back({index});
    const size_t peer_key_count = keys.size() + window_.order_keys.size();
    keys.append_range(list_sort_keys(window_));
    RowOrder order(table_->get_columns(), keys);
    order.skip_common_prefixes(row_count);
    rows_.resize(row_count);
    std::iota(rows_.begin(), rows_.end(), 0);
    order.sort_rows(rows_);

    std::vector<WindowEvaluator> evaluators;
    results_ = {};
    for (const WindowFunction& function : window_.functions) {
      evaluators.emplace_back(window_, function, charge_);
      results_.columns.emplace_back(get_window_type(function, input_types_))
          .reserve_rows(row_count);
    }
    std::vector<uint32_t> peer_groups;
    for (size_t first = 0; first < row_count; first += peer_groups.size()) {
      peer_groups.assign(1, 0);
      for (size_t position = first + 1; position < row_count; ++position) {
        const size_t key_index = order.find_different_key(rows_[position - 1], rows_[position]);
        if (key_index < window_.partition_indexes.size()) break;
        peer_groups.push_back(peer_groups.back() + (key_index < peer_key_count ? 1 : 0));
      }
      const WindowPartition partition{
          table_->get_columns(), std::span(rows_).subspan(first, peer_groups.size()), peer_groups};
      for (size_t index = 0; index < evaluators.size(); ++index) {
        RETURN_IF_ERROR(evaluators[index].append_results(partition, results_.columns[index]));
      }
    }
    return charge_.set_bytes(row_count * sizeof(uint32_t) + get_size_bytes(results_));
  }

  PartitionQueue& queue_;
  const WindowNode& window_;
  const std::span<const Type> input_types_;
  MemoryCharge charge_;

  /// The current range of the queue. The results are in the order of rows_.
  std::unique_ptr<RowTable> table_;
  std::vector<uint32_t> rows_;
  ColumnBatch results_;
  size_t first_position_ = 0;
  size_t end_position_ = 0;
};

}  // namespace

Phases add_window_functions(Stream& stream, const WindowNode& window, TaskContext& context) {
  if (!is_ready_for_keys(stream, window.partition_indexes, context)) {
    YIELD_ALL(stream.store_rows(context, window.partition_indexes));
  }
  const SortNode sort{list_sort_keys(window)};
  if (window.partition_indexes.empty() && !sort.keys.empty() &&
      context.options.max_worker_count > 1 &&
      stream.get_stored_rows()->get_row_count() >
          choose_range_row_count(*stream.get_stored_rows())) {
    // One worker evaluates all rows, but it then finds them in order.
    YIELD_ALL(sort_stream(stream, sort, context));
  }
  const auto queue =
      std::make_shared<PartitionQueue>(stream.get_stored_rows(), window.partition_indexes);
  const std::vector<Type> input_types = stream.get_types();
  std::vector<Type> types = input_types;
  for (const WindowFunction& function : window.functions) {
    types.push_back(get_window_type(function, input_types));
  }
  stream = Stream(std::move(types));
  stream.add_pipeline({queue->get_range_count(), [queue, &window, input_types, &context] {
                         return std::make_unique<WindowCursor>(*queue, window, input_types,
                                                               context);
                       }});
}

}  // namespace nyala::exec
