// RETURNING of an autocommit statement that writes one row without reading it. The tablet returns
// the row with the commit, so only results whose output cannot fail qualify.
// See journal/design/hot-counters.md.
#pragma once

#include <span>
#include <vector>

#include "common/data/schema.h"
#include "gateway/postgres.h"

struct PortalData;

namespace nyala {

class ReturnedRow {
 public:
  explicit ReturnedRow(size_t attempt_count = 0) : attempt_count_(attempt_count) {}

  /// True in the first attempt of a statement, unless the session or the cluster rules it out. A
  /// later attempt reads the row, which may be too large to return. Requires C++ mode.
  bool is_available() const;
  /// `returning` has a TargetEntry with a Var for each result column. Requires C++ mode.
  void request_columns(const Schema& schema, const List* returning);
  /// Distinct. Empty unless the attempt has requested them.
  std::span<const ColumnId> get_columns() const { return columns_; }
  /// Takes the result of CommitResult::returned_values.
  void set_values(std::vector<Value> values) { values_ = std::move(values); }
  /// Adds the row, if the commit has returned one, to the results of `portal`. Requires PostgreSQL
  /// mode.
  void store_result(PortalData* portal) const;

  /// These two raise no error.
  void begin_attempt();
  void end_attempts();

 private:
  struct ResultColumn {
    /// Into columns_ and values_.
    size_t index = 0;
    Type type;
  };

  size_t attempt_count_ = 0;
  std::vector<ColumnId> columns_;
  std::vector<ResultColumn> result_columns_;
  std::vector<Value> values_;
};

}  // namespace nyala
