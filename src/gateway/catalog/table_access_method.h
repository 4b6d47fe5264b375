// The table access method that marks a relation as a Nyala table. It stores nothing: custom plan
// nodes do all reading and writing, and a path of PostgreSQL that bypasses them gets an error.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

inline constexpr char kAccessMethodName[] = "nyala";

const TableAmRoutine* get_table_access_method();

/// While one exists, PostgreSQL's own scans of Nyala tables return no rows instead of an error.
/// ALTER TABLE needs it to add a NOT NULL column, whose default is known to satisfy the constraint.
class EmptyScanScope {
 public:
  EmptyScanScope();
  ~EmptyScanScope();
  EmptyScanScope(const EmptyScanScope&) = delete;
  EmptyScanScope& operator=(const EmptyScanScope&) = delete;
};

}  // namespace nyala
