// Lets a scan with parameters see the values that they will probably have next. These are only
// hints: a wrong or missing one costs time, and changes no result.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "gateway/postgres.h"

namespace nyala {

/// Announces, while it exists, the rows that a plan node has buffered. Requires C++ mode.
class BufferedRowSource {
 public:
  /// Reads a column of a buffered row. Row 0 follows the current one.
  using ValueReader = std::function<NullableDatum(size_t row, AttrNumber attribute)>;

  /// `parameters` are the NestLoopParams that are set from the node's rows.
  BufferedRowSource(EState* statement, const List* parameters, std::function<size_t()> count_rows,
                    ValueReader read_value);
  ~BufferedRowSource();
  BufferedRowSource(const BufferedRowSource&) = delete;
  BufferedRowSource& operator=(const BufferedRowSource&) = delete;

 private:
  friend bool visit_buffered_rows(EState*, const Bitmapset*, absl::FunctionRef<void()>);

  EState* statement_;
  const List* parameters_;
  std::function<size_t()> count_rows_;
  ValueReader read_value_;
};

/// Finds the source of one of `parameters`, and calls `visit` for its rows, with the source's
/// parameters set to each row's values. Returns false if there are none. Requires C++ mode.
bool visit_buffered_rows(EState* statement, const Bitmapset* parameters,
                         absl::FunctionRef<void()> visit);

/// Returns a NestLoopParam for each column of the relation `relation_index` that the outputs or
/// conditions of `plan` pass to a subquery. Requires PostgreSQL mode.
List* list_subquery_parameters(const Plan& plan, int relation_index);

/// True if one of the NestLoopParams `assignments` sets one of `parameters`.
bool sets_parameter(const List* assignments, const Bitmapset* parameters);

}  // namespace nyala
