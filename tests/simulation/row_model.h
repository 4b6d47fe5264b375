// The semantics of write operations on one row, written independently of the storage engine.
#pragma once

#include <map>
#include <string>

#include "simulation/history.h"

namespace nyala::simulation {

struct RowState {
  bool exists = false;
  /// A column that is absent has its default.
  std::map<ColumnId, Value> values;
  Timestamp last_write;

  friend bool operator==(const RowState&, const RowState&) = default;
};

/// Requires that guards and increments use NOT NULL bigint columns that default to 0.
RowOutcome apply_write(RowState& row, const WriteRecord& write, Timestamp timestamp);

int64_t get_integer(const RowState& row, ColumnId column);
/// True if `row` exists and passes the filter of `read`.
bool is_selected(const RowState& row, const ReadRecord& read);
std::vector<Value> project_row(const RowState& row, const ReadRecord& read);

std::string describe_value(const Value& value);
std::string describe_row(const RowState& row);
std::string describe_write(const WriteRecord& write);

}  // namespace nyala::simulation
