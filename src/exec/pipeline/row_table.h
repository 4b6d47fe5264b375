// Rows in one array per column, for operators that access them in any order.
#pragma once

#include <span>
#include <vector>

#include "exec/pipeline/phase.h"
#include "exec/pipeline/run_cursor.h"

namespace nyala::exec {

/// The concatenation of some slices, which must outlive it because they own its strings.
class RowTable {
 public:
  /// Allocates the arrays. They are valid once every block has been copied.
  static Result<std::unique_ptr<RowTable>> allocate(std::span<const RunSlice> slices,
                                                    std::span<const Type> types,
                                                    TaskContext& context);
  /// Returns a complete table, which keeps `rows` alive. It reads those that are spilled.
  static Result<std::unique_ptr<RowTable>> load_table(const RowsPointer& rows,
                                                      std::span<const Type> types);
  explicit RowTable(TaskContext& context) : charge_(context) {}

  /// Either of these copies every block.
  Phase make_copy_phase();
  void copy_blocks();

  uint32_t get_row_count() const { return first_rows_.back(); }
  const std::vector<ColumnArray>& get_columns() const { return columns_; }
  /// If false, even a batch that repeats one row takes little memory.
  bool has_long_strings() const { return has_long_strings_; }

 private:
  void copy_block(size_t block_index, ScratchArena& arena);

  RowsPointer loaded_rows_;
  std::vector<RunBlock> blocks_;
  /// By block, and then the row count.
  std::vector<uint32_t> first_rows_{0};
  std::vector<ColumnArray> columns_;
  std::atomic<bool> has_long_strings_ = false;
  MemoryCharge charge_;
};

/// What the slices' runs state about one of their columns.
struct ColumnSummary {
  Bounds bounds;  ///< Of the runs in which it has kIntegers.
  bool is_wide = false;
  bool has_nulls = false;
};

ColumnSummary summarize_column(std::span<const RunSlice> slices, size_t index);

}  // namespace nyala::exec
