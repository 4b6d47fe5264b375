// Turns the rows of joined inputs into filters and lookups for the tablet servers.
#pragma once

#include <vector>

#include "gateway/read/expression_translator.h"
#include "gateway/read/scan_description.h"

namespace nyala {

/// Reads the joined inputs, which are the first children of `node`, adds their columns to
/// `translator`, and returns the conditions that the joins put on the scanned rows. Throws
/// UnsupportedExpression if an input is too large or would duplicate rows. Requires C++ mode.
std::vector<Expression> translate_joined_inputs(const CustomScanState& node,
                                                const ScanDescription& description,
                                                ExpressionTranslator& translator);

}  // namespace nyala
