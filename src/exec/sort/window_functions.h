// Computes window functions over sorted rows.
#pragma once

#include <span>
#include <vector>

#include "common/data/column_batch.h"
#include "exec/pipeline/task_context.h"
#include "exec/query/query_plan.h"
#include "exec/rows/column_array.h"

namespace nyala::exec {

/// One partition of a window. It has at least one row.
struct WindowPartition {
  std::span<const ColumnArray> columns;
  /// The rows of `columns`, in order.
  std::span<const uint32_t> rows;
  /// By position in `rows`: the index of its set of peers, from 0.
  std::span<const uint32_t> peer_groups;
};

/// The frame of the row at a position is from `start` to before `end`. Neither ever decreases.
struct FrameBounds {
  uint32_t start = 0;
  uint32_t end = 0;
};

/// Computes one function of a valid node, which must outlive it, for one partition after another.
class WindowEvaluator {
 public:
  WindowEvaluator(const WindowNode& window, const WindowFunction& function, MemoryCharge& charge)
      : window_(window), function_(function), charge_(charge) {}

  /// Appends one result per row. A sum may be a kNumericOverflow error. Strings are added to
  /// `charge`.
  Result<void> append_results(const WindowPartition& partition, Column& results);

 private:
  /// Does nothing once the memory limit is exceeded.
  void append_value(ValueView value, Column& results);
  void append_ranks(const WindowPartition& partition, Column& results) const;
  void append_leads(const WindowPartition& partition, Column& results);
  void find_frames(const WindowPartition& partition);
  Result<void> append_aggregates(const WindowPartition& partition, Column& results);

  const WindowNode& window_;
  const WindowFunction& function_;
  std::vector<FrameBounds> frames_;
  MemoryCharge& charge_;
  size_t uncharged_bytes_ = 0;
  Result<void> charge_status_;
};

}  // namespace nyala::exec
