// Translates group keys and aggregate calls, and computes their SQL values from a scan's result.
#pragma once

#include <optional>

#include "common/data/column_batch.h"
#include "gateway/read/executor/variance.h"
#include "gateway/read/scan_description.h"
#include "gateway/read/translation/expression_translator.h"

namespace nyala {

enum class AggregateFunction : uint8_t {
  kCount,
  kSum,
  kAverage,
  kMin,
  kMax,
  kVariance,
  kPercentile,
  kOther
};

/// bool_and is kMin, bool_or is kMax, and stddev is kVariance. Requires PostgreSQL mode.
AggregateFunction classify_aggregate(const Aggref& call);

struct Percentile {
  double fraction = 0;
  bool is_continuous = false;
  bool is_descending = false;
  /// OutputColumn::value_index and this are the minimum and the maximum before find_percentile, and
  /// then the two values to interpolate.
  uint32_t second_index = 0;
};

/// How one SQL value is computed from the columns of a scan's result.
struct OutputColumn {
  /// kOther for a group key.
  AggregateFunction function = AggregateFunction::kOther;
  Oid type = InvalidOid;
  /// The scan returns the stored text of `type`. In a minimum or maximum, it follows a sort key.
  bool is_stored_text = false;
  /// The value itself, or the sum or the squared deviation from which it is computed.
  uint32_t value_index = 0;
  /// The divisor of an average or a variance.
  std::optional<uint32_t> count_index;
  /// The whole days among the microseconds of a sum of intervals.
  std::optional<uint32_t> day_count_index;
  /// The display scale of a sum of numerics, if it varies.
  std::optional<uint32_t> display_scale_index;
  /// For an exact variance.
  std::optional<uint32_t> sum_of_squares_index;
  VarianceKind variance_kind;
  Percentile percentile;
};

/// Returns the output index of `aggregate`, which is added unless the plan has it.
uint32_t add_plan_aggregate(ScanPlan& plan, Aggregate aggregate);

/// These add the needed outputs to `plan`, unless it has them. They require C++ mode, and that all
/// keys are added before the first aggregate. With `is_regrouped`, equal values with different
/// texts, such as 1.0 and 1.00, form different groups.
OutputColumn add_group_key(ScanPlan& plan, ExpressionTranslator& translator, const Node* key,
                           bool is_regrouped);
OutputColumn add_aggregate(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call);

/// Adds the group keys and the aggregates of `description`, and returns their outputs.
std::vector<OutputColumn> add_groups(ScanPlan& plan, ExpressionTranslator& translator,
                                     const ScanDescription& description);
/// Returns the SQL value of `output` as an expression over columns of the given types, if it has
/// one. Requires C++ mode.
std::optional<Operand> translate_output(const OutputColumn& output, std::span<const Type> types);
/// Returns the ScanPlan::group_filter for the arguments and the result of add_groups. Requires C++
/// mode.
Expression translate_group_filter(const ScanPlan& plan, ExpressionTranslator translator,
                                  const ScanDescription& description,
                                  std::span<const OutputColumn> outputs);

/// Allocates in the current memory context. Requires PostgreSQL mode.
NullableDatum make_output_datum(const OutputColumn& output, const ColumnBatch& batch, size_t row);

}  // namespace nyala
