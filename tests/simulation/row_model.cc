#include "simulation/row_model.h"

#include <algorithm>
#include <array>

namespace nyala::simulation {
namespace {

bool satisfies_guards(const RowState& row, const WriteRecord& write) {
  for (size_t index = 0; index < write.values.size(); ++index) {
    const Assignment& assignment = write.spec->assignments[index];
    if (assignment.guard == VersionGuard::kNone) continue;
    const int64_t proposed = std::get<int64_t>(write.values[index]);
    const int64_t stored = get_integer(row, assignment.column);
    if (proposed < stored || (proposed == stored && assignment.guard == VersionGuard::kGreater)) {
      return false;
    }
  }
  return true;
}

RowOutcome insert_row(RowState& row, const WriteRecord& write, Timestamp timestamp) {
  row = {.exists = true, .last_write = timestamp};
  for (size_t index = 0; index < write.values.size(); ++index) {
    const Assignment& assignment = write.spec->assignments[index];
    if (assignment.sets_on_insert) row.values[assignment.column] = write.values[index];
  }
  return RowOutcome::kInserted;
}

RowOutcome update_row(RowState& row, const WriteRecord& write, Timestamp timestamp) {
  for (size_t index = 0; index < write.values.size(); ++index) {
    const Assignment& assignment = write.spec->assignments[index];
    if (assignment.update_action == UpdateAction::kSet) {
      row.values[assignment.column] = write.values[index];
    } else if (assignment.update_action == UpdateAction::kIncrement) {
      row.values[assignment.column] =
          get_integer(row, assignment.column) + std::get<int64_t>(write.values[index]);
    }
  }
  row.last_write = timestamp;
  return RowOutcome::kUpdated;
}

}  // namespace

RowOutcome apply_write(RowState& row, const WriteRecord& write, Timestamp timestamp) {
  const WriteSpec& spec = *write.spec;
  if (!row.exists) {
    const bool inserts = spec.kind == OperationKind::kInsert || spec.kind == OperationKind::kUpsert;
    return inserts ? insert_row(row, write, timestamp) : RowOutcome::kNotFound;
  }
  if (spec.kind == OperationKind::kInsert) return RowOutcome::kDuplicateKey;
  if (spec.unchanged_since && row.last_write > spec.unchanged_since) return RowOutcome::kConflict;
  if (!satisfies_guards(row, write)) return RowOutcome::kSkipped;
  if (spec.kind != OperationKind::kDelete) return update_row(row, write, timestamp);
  row = {};
  return RowOutcome::kDeleted;
}

int64_t get_integer(const RowState& row, ColumnId column) {
  const auto found = row.values.find(column);
  return found == row.values.end() ? 0 : std::get<int64_t>(found->second);
}

bool is_selected(const RowState& row, const ReadRecord& read) {
  if (!row.exists) return false;
  const int64_t counter = get_integer(row, kCounterColumn);
  return (!read.min_counter || counter >= *read.min_counter) &&
         (read.counters.empty() || std::ranges::contains(read.counters, Value(counter)));
}

std::vector<Value> project_row(const RowState& row, const ReadRecord& read) {
  std::vector<Value> values;
  values.reserve(read.columns.size());
  for (const ColumnSchema& column : read.columns) {
    const auto found = row.values.find(column.id);
    values.push_back(found == row.values.end() ? column.default_value : found->second);
  }
  return values;
}

std::string describe_value(const Value& value) {
  return std::visit(
      []<class T>(const T& alternative) -> std::string {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return "NULL";
        } else {
          return fmt::format("{}", alternative).substr(0, 24);
        }
      },
      value);
}

std::string describe_row(const RowState& row) {
  if (!row.exists) return "absent";
  std::string text = fmt::format("last_write={}", row.last_write);
  for (const auto& [column, value] : row.values) {
    text += fmt::format(" c{}={}", column, describe_value(value));
  }
  return text;
}

std::string describe_write(const WriteRecord& write) {
  static constexpr std::array kKindNames = {"", "insert", "upsert", "update", "delete"};
  std::string text = kKindNames[std::to_underlying(write.spec->kind)];
  for (size_t index = 0; index < write.values.size(); ++index) {
    const Assignment& assignment = write.spec->assignments[index];
    text += fmt::format(" c{}{}{}{}", assignment.column,
                        assignment.update_action == UpdateAction::kIncrement ? "+=" : "=",
                        describe_value(write.values[index]),
                        assignment.guard == VersionGuard::kNone ? "" : "(guard)");
  }
  if (write.spec->unchanged_since) {
    text += fmt::format(" unchanged_since={}", write.spec->unchanged_since);
  }
  return fmt::format("{} session={:x} -> {}", text, write.session.value, write.outcome);
}

}  // namespace nyala::simulation
