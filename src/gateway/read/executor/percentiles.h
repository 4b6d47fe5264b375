// Exact percentile_disc and percentile_cont, by scans that narrow down the value at a rank.
//
// The aggregation itself gives each group's count, minimum and maximum. Every further scan divides
// the remaining range of each group into buckets, and the search continues in the bucket that holds
// the rank. So no scan returns more than a fixed number of buckets per group.
#pragma once

#include "gateway/read/translation/aggregate_translation.h"

namespace nyala {

class RemoteScan;

/// Completes `output` for a call of either function, and adds the aggregates that start the search.
/// Requires C++ mode.
void add_percentile(ScanPlan& plan, ExpressionTranslator& translator, const Aggref& call,
                    const std::optional<Expression>& filter, OutputColumn& output);

/// Appends the values at the ranks of `output` to `groups`, which is the whole result of `plan`.
/// Throws UnsupportedExpression if the gateway must sort the rows. Requires C++ mode.
void find_percentile(RemoteScan& remote, const ScanPlan& plan, OutputColumn& output,
                     ColumnBatch& groups);

/// Interpolates as percentile_cont does. Requires PostgreSQL mode.
Datum interpolate_percentile(const OutputColumn& output, int64_t count, Datum first, Datum second);

}  // namespace nyala
