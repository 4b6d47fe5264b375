// Keeps a scan below DISTINCT ON or a limited ranking function from returning most of the rows that
// cannot be among the first N of their group.
//
// A first scan finds the best value of the first sort key in several disjoint parts of each group.
// The N-th best of those is a threshold that N distinct values reach, so the second scan omits the
// rows beyond it. PostgreSQL's own nodes remain above the scan.
#pragma once

#include "gateway/read/scan_description.h"
#include "gateway/read/translation/expression_translator.h"

namespace nyala {

class RemoteScan;

/// `input` is the input of the query's window or DISTINCT stage, and `output` its result. These
/// require PostgreSQL mode.
void push_rank_limit(PlannerInfo* root, RelOptInfo* input, RelOptInfo* output);
void push_distinct_on(PlannerInfo* root, RelOptInfo* input);

/// Runs the first scan and adds the threshold to `plan`, which has all of the scan's filters.
/// Returns false, and changes nothing, if that is not possible. Requires C++ mode.
bool add_group_thresholds(RemoteScan& remote, ExpressionTranslator& translator,
                          const ScanDescription& description, ScanPlan& plan);

}  // namespace nyala
