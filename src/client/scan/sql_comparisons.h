// Gives a scan's comparisons of the columns that are stored as text their meaning in SQL.
#pragma once

#include "client/sql_rules.h"
#include "exec/scan_plan.h"

namespace nyala {

/// Rewrites each comparison of such a column with constants, which are texts of the column's SQL
/// type. Returns kUnsupported if the tablet servers cannot evaluate one as SQL does. Must be
/// applied only once, because it replaces an enum label with its stored text.
Result<ScanPlan> rewrite_sql_comparisons(const SqlRules& rules, const Schema& schema,
                                         ScanPlan plan);

}  // namespace nyala
