// The rows of a plan node, before they are computed.
#pragma once

#include <functional>
#include <limits>
#include <memory>
#include <optional>
#include <vector>

#include "exec/pipeline/batch_reader.h"
#include "exec/pipeline/phase.h"
#include "exec/pipeline/stored_rows.h"

namespace nyala::exec {

inline constexpr uint64_t kNoRowLimit = std::numeric_limits<uint64_t>::max();

/// A chain of cursors over one source, which becomes one phase.
struct Pipeline {
  size_t max_worker_count = 1;
  /// Thread-safe. Each worker has a chain of its own, and their sources share the rows. The
  /// function outlives its cursors.
  std::function<CursorPointer()> open_cursor;
  /// Applies to the cursors' rows. The next operator evaluates it, with its own expressions.
  std::optional<Selection> selection;
  /// If set, it runs before the first cursor is opened, and after the earlier pipelines have ended.
  std::function<Phases()> prepare_source;
};

/// It is consumed once. Its pipelines then run one after another.
class Stream {
 public:
  Stream() = default;
  explicit Stream(std::vector<Type> types) : types_(std::move(types)) {}
  Stream(std::vector<Type> types, RowsPointer rows)
      : types_(std::move(types)), stored_rows_(std::move(rows)) {}

  const std::vector<Type>& get_types() const { return types_; }
  /// Not null if the stream is just these rows.
  const RowsPointer& get_stored_rows() const { return stored_rows_; }

  void add_pipeline(Pipeline pipeline);
  /// Sets Pipeline::prepare_source of the first pipeline, if there is one.
  void set_preparation(std::function<Phases()> prepare_source) {
    if (!get_pipelines().empty()) pipelines_.front().prepare_source = std::move(prepare_source);
  }
  /// Requires the same types.
  void append_stream(Stream other);
  /// Requires a valid plan without aggregation, sort keys and limit.
  void add_selection(std::shared_ptr<const CompiledPlan> plan, TaskContext& context);
  void add_counter(RowCounter& counter);

  /// These replace the rows by those of an operator, which is created once per worker.
  void add_cursor_operator(std::vector<Type> types, TaskContext& context,
                           const std::function<CursorPointer(CursorPointer input)>& make_operator);
  void add_reader_operator(
      std::vector<Type> types,
      const std::function<CursorPointer(CursorPointer input, Selection)>& make_operator);

  /// Adds the rows to `target`, partitioned by its keys. It may stop after min_row_count rows.
  Phases write_rows(StoredRows& target, TaskContext& context, uint64_t min_row_count = kNoRowLimit);
  /// Makes the stream stored rows, unless it is already. They are partitioned by these keys, if
  /// there are any.
  Phases store_rows(TaskContext& context, std::vector<uint32_t> partition_key_indexes = {},
                    uint64_t min_row_count = kNoRowLimit);

 private:
  /// Converts stored_rows_ to a pipeline.
  std::vector<Pipeline>& get_pipelines();
  Selection take_selection(Pipeline& pipeline) const;

  std::vector<Type> types_;
  RowsPointer stored_rows_;
  std::vector<Pipeline> pipelines_;
};

}  // namespace nyala::exec
