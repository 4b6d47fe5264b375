// The equalities of a filter that secondary indexes can serve.
#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>

#include "common/data/expression.h"
#include "common/data/schema.h"
#include "exec/block_directory.h"

namespace nyala::exec {

/// Values that SQL calls equal have one hash, which for the sake of char(n) ignores trailing
/// spaces. It is part of the file format. Requires that `value` is not NULL.
uint32_t hash_indexed_value(const ValueView& value);

/// A condition that every row which passes a filter satisfies: a conjunction of disjunctions of
/// equalities between indexed columns and constants.
class IndexFilter {
 public:
  struct Term {
    ColumnId column;
    /// Sorted and distinct.
    absl::InlinedVector<uint32_t, 4> hashes;
  };

  IndexFilter() = default;
  /// Uses kEqual, kIn, kAnd and kOr. Requires a valid `filter`.
  IndexFilter(const std::optional<Expression>& filter,
              absl::FunctionRef<bool(ColumnId)> is_indexed);

  /// True if no index serves the filter.
  bool is_empty() const { return clauses_.empty(); }
  /// Returns a superset of the rowset's blocks that have a matching row. It skips
  /// `ignored_term`, which is null or from find_narrowest_term. May read files.
  BlockSet find_blocks(const BlockDirectory& directory, uint32_t rowset_index,
                       const Term* ignored_term) const;
  /// Returns the term with the fewest values among those that every matching row satisfies, or
  /// null.
  const Term* find_narrowest_term() const;

 private:
  /// A disjunction, with at most one term per column.
  using Clause = absl::InlinedVector<Term, 1>;
  using ClauseList = absl::InlinedVector<Clause, 1>;

  static ClauseList derive_clauses(const Expression& filter,
                                   absl::FunctionRef<bool(ColumnId)> is_indexed);
  static void unite_clauses(Clause& target, const Clause& source);

  ClauseList clauses_;
};

/// True if an index of `schema` serves `filter`, which must be valid.
bool has_index_filter(const std::optional<Expression>& filter, const Schema& schema);

}  // namespace nyala::exec
