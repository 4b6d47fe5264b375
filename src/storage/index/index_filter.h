// The equalities of a filter that secondary indexes can serve.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "common/expression.h"
#include "common/schema.h"

namespace nyala {

/// Values that SQL calls equal have one hash, which for the sake of char(n) ignores trailing
/// spaces. It is saved, so it is part of the file format. Requires that `value` is not NULL.
uint32_t hash_indexed_value(const ValueView& value);

/// Says that a column has one of some values.
struct IndexTerm {
  ColumnId column;
  /// Sorted and distinct.
  std::vector<uint32_t> hashes;
};

/// Every row that passes the filter satisfies at least one term of each clause.
struct IndexFilter {
  std::vector<std::vector<IndexTerm>> clauses;
};

/// Uses kEqual and kIn of indexed columns with constants, kAnd and kOr. Requires a filter that is
/// valid for `schema`.
IndexFilter derive_index_filter(const std::optional<Expression>& filter, const Schema& schema);

}  // namespace nyala
