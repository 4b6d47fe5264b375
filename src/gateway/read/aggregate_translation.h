// Translates group keys and aggregate calls, and computes their SQL values from a scan's result.
#pragma once

#include <optional>

#include "common/column_batch.h"
#include "gateway/read/expression_translator.h"

namespace nyala {

enum class AggregateFunction : uint8_t { kCount, kSum, kAverage, kMin, kMax, kOther };

/// bool_and is kMin and bool_or is kMax. Requires PostgreSQL mode.
AggregateFunction classify_aggregate(const Aggref& call);

/// How one SQL value is computed from the columns of a scan's result.
struct OutputColumn {
  /// kOther for a group key.
  AggregateFunction function = AggregateFunction::kOther;
  Oid type = InvalidOid;
  /// The value itself, or the sum of an average.
  uint32_t value_index = 0;
  /// The divisor of an average.
  std::optional<uint32_t> count_index;
  /// The whole days among the microseconds of a sum of intervals.
  std::optional<uint32_t> day_count_index;
  /// The display scale of a sum of numerics, if it varies.
  std::optional<uint32_t> display_scale_index;
};

/// These add the needed outputs to `plan`, unless it has them. They require C++ mode, and that all
/// keys are added before the first aggregate.
OutputColumn add_group_key(ScanPlan& plan, ExpressionTranslator& translator, const Node* key);
OutputColumn add_aggregate(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call);

/// Allocates in the current memory context. Requires PostgreSQL mode.
NullableDatum make_output_datum(const OutputColumn& output, const ColumnBatch& batch, size_t row);

}  // namespace nyala
