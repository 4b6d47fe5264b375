// Turns the rows of joined inputs into filters and lookups for the tablet servers.
#pragma once

#include <vector>

#include "gateway/read/scan_description.h"
#include "gateway/read/translation/expression_translator.h"

namespace nyala {

struct TranslatedJoins {
  /// The conditions that the joins put on the scanned rows.
  std::vector<Expression> filters;
  /// For ScanPlan::copy_count: the most rows that the joins can make of one.
  uint32_t copy_count = 1;
};

/// Reads the joined inputs, which are the first children of `node`, and adds their columns to
/// `translator`. Throws UnsupportedExpression if an input is too large, or if the joins need more
/// than max_copy_count copies. Requires C++ mode.
TranslatedJoins translate_joined_inputs(const CustomScanState& node,
                                        const ScanDescription& description,
                                        ExpressionTranslator& translator, uint32_t max_copy_count);

}  // namespace nyala
