// Turns the rows of a joined input into a filter and lookups for the tablet servers.
#pragma once

#include "gateway/read/expression_translator.h"
#include "gateway/read/scan_description.h"

namespace nyala {

/// Reads `input`, which is join `join_index` of `description`, adds its columns to `translator`,
/// and returns the condition that the join puts on the scanned rows. Throws UnsupportedExpression
/// if the input is too large or would duplicate rows. Requires C++ mode.
Expression translate_joined_input(const ScanDescription& description, int join_index,
                                  PlanState& input, ExpressionTranslator& translator);

}  // namespace nyala
