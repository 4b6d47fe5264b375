// A versioned table in a std::map: the reference that the tests compare a store with.
#pragma once

#include <algorithm>
#include <cmath>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/check.h"
#include "exec/expression/row_evaluator.h"
#include "storage/tablet_store.h"

namespace nyala::storage::testing {

/// By column. A missing column has its default value.
using ModelRow = std::map<ColumnId, Value>;

class TableModel {
 public:
  struct Version {
    Timestamp timestamp;
    std::optional<ModelRow> row;
  };

  explicit TableModel(Schema schema) : schema(std::move(schema)) {}

  std::vector<RowOutcome> apply_batch(Timestamp timestamp, const WriteBatch& batch) {
    std::vector<RowOutcome> outcomes;
    const size_t key_count = schema.key_columns.size();
    for (size_t index = 0; index < batch.rows.row_count; ++index) {
      std::string key;
      append_row_key(key, batch.rows, key_count, index);
      std::vector<Value> values;
      for (const Column& column : batch.rows.columns) {
        values.push_back(copy_value(column.get_value(index)));
      }
      const ModelRow* stored = find_row(key, timestamp);
      std::optional<ModelRow> row = stored != nullptr ? *stored : ModelRow();
      outcomes.push_back(stored != nullptr
                             ? change_row(batch.spec, std::span(values).subspan(key_count), *row)
                             : insert_row(batch.spec, values, *row));
      if (stored != nullptr && batch.spec.inserted_by &&
          insertion_times_[key] > batch.spec.inserted_by) {
        outcomes.back() = RowOutcome::kNotFound;
      } else if (batch.spec.checks_locks &&
                 (stored != nullptr ? lock_times_[key] : get_last_use_time(key)) >
                     batch.spec.unchanged_since) {
        outcomes.back() = RowOutcome::kConflict;
      } else if (schema.version_column) {
        apply_version_rules(timestamp, key, batch.spec, std::span(values).subspan(key_count),
                            stored, outcomes.back());
      }
      if (outcomes.back() == RowOutcome::kInserted) {
        insertion_times_[key] = timestamp;
        insertions_.emplace(key, timestamp);
      }
      if (stored == nullptr && outcomes.back() == RowOutcome::kNotFound &&
          batch.spec.locks_skipped_row)
        absent_lock_times_[key] = timestamp;
      if (stored != nullptr && outcomes.back() == RowOutcome::kSkipped &&
          batch.spec.locks_skipped_row) {
        lock_times_[key] = timestamp;
        writes_.emplace(key, timestamp);
      }
      if (outcomes.back() <= RowOutcome::kUpdated) writes_.emplace(key, timestamp);
      if (!is_applied(outcomes.back())) continue;
      (*row)[kLastWriteColumnId] = static_cast<int64_t>(timestamp.value);
      if (outcomes.back() == RowOutcome::kDeleted) row.reset();
      versions[key].push_back({timestamp, std::move(row)});
    }
    return outcomes;
  }

  const ModelRow* find_row(const std::string& key, Timestamp timestamp) const {
    const auto entry = versions.find(key);
    if (entry == versions.end()) return nullptr;
    const auto later = std::ranges::upper_bound(entry->second, timestamp, {}, &Version::timestamp);
    return later == entry->second.begin() || !later[-1].row ? nullptr : &*later[-1].row;
  }

  /// Returns the version of the key's tombstone at `until`, if it was written after `since`.
  const Value* find_tombstone(const std::string& key, Timestamp since, Timestamp until) const {
    const auto entry = deleted_versions.find(key);
    if (entry == deleted_versions.end() || find_row(key, until) != nullptr) return nullptr;
    const auto later = entry->second.upper_bound(until);
    if (later == entry->second.begin()) return nullptr;
    const auto& [timestamp, version] = *std::prev(later);
    Timestamp expiry = add_duration(timestamp, schema.tombstone_retention);
    expiry.value -= provisional_deletions_.count({key, timestamp});
    return timestamp > since && expiry > until ? &version : nullptr;
  }

  /// True if a row with `key` was inserted in (begin, end].
  bool has_insertion(const std::string& key, Timestamp begin, Timestamp end) const {
    return insertions_.upper_bound({key, begin}) != insertions_.upper_bound({key, end});
  }

  /// The same for any insert, update or lock.
  bool has_write(const std::string& key, Timestamp begin, Timestamp end) const {
    return writes_.upper_bound({key, begin}) != writes_.upper_bound({key, end});
  }

  /// Returns when `key` was last inserted, or locked without a row.
  Timestamp get_last_use_time(const std::string& key) {
    return std::max(insertion_times_[key], absent_lock_times_[key]);
  }

  static const Value& get_cell(const ModelRow& row, const ColumnSchema& column) {
    const auto cell = row.find(column.id);
    return cell != row.end() ? cell->second : column.default_value;
  }

  /// Returns -1, 0 or 1 in SQL order. Requires values of one type.
  static int compare_values(const Value& left, const Value& right) {
    const auto is_nan = [](const Value& value) {
      return std::holds_alternative<double>(value) && std::isnan(std::get<double>(value));
    };
    if (is_nan(left) || is_nan(right)) return int{is_nan(left)} - int{is_nan(right)};
    return int{left > right} - int{left < right};
  }

  Schema schema;
  /// By encoded key, in timestamp order.
  std::map<std::string, std::vector<Version>> versions;
  /// By encoded key and timestamp: the value of Schema::version_column that each deletion kept.
  std::map<std::string, std::map<Timestamp, Value>> deleted_versions;

 private:
  std::map<std::string, Timestamp> insertion_times_;
  std::set<std::pair<std::string, Timestamp>> insertions_;
  std::set<std::pair<std::string, Timestamp>> writes_;
  std::set<std::pair<std::string, Timestamp>> provisional_deletions_;
  std::map<std::string, Timestamp> lock_times_;
  std::map<std::string, Timestamp> absent_lock_times_;

  bool lowers_version(const ModelRow& stored, const ModelRow& row) const {
    const ColumnSchema* column = schema.find_column(schema.version_column);
    return column != nullptr && get_cell(row, *column) < get_cell(stored, *column);
  }

  /// For an operation with the version of the key's tombstone, which has `outcome` if it wins.
  RowOutcome decide_tie(const std::string& key, const WriteSpec& spec, RowOutcome outcome) const {
    const bool is_deletion = spec.kind == OperationKind::kDelete;
    if (!is_deletion && !spec.uses_provisional_tombstones)
      return spec.replaces_equal_tombstone ? outcome : RowOutcome::kSkipped;
    if (!provisional_deletions_.contains({key, deleted_versions.at(key).rbegin()->first}))
      return RowOutcome::kSkipped;
    return is_deletion || spec.replaces_equal_tombstone ? outcome : RowOutcome::kConflict;
  }

  /// Handles deletions and tombstones.
  void apply_version_rules(Timestamp timestamp, const std::string& key, const WriteSpec& spec,
                           std::span<const Value> values, const ModelRow* stored,
                           RowOutcome& outcome) {
    const ColumnSchema& column = *schema.find_column(schema.version_column);
    const bool is_deletion = spec.kind == OperationKind::kDelete;
    if (spec.kind == OperationKind::kUpdate) return;
    Value version = is_deletion ? Value() : column.default_value;
    for (size_t index = 0; index < spec.assignments.size(); ++index) {
      const Assignment& assignment = spec.assignments[index];
      const bool is_used =
          is_deletion ? assignment.update_action == UpdateAction::kSet : assignment.sets_on_insert;
      if (assignment.column == column.id && is_used) version = values[index];
    }
    const bool has_own_version = !is_null(version);
    if (stored == nullptr && has_own_version) {
      const Value* tombstone = find_tombstone(key, {}, timestamp);
      if (is_deletion) outcome = RowOutcome::kDeleted;
      if (tombstone != nullptr && version < *tombstone) outcome = RowOutcome::kSkipped;
      if (tombstone != nullptr && version == *tombstone) outcome = decide_tie(key, spec, outcome);
    } else if (stored != nullptr && outcome == RowOutcome::kDeleted) {
      if (is_null(version)) version = get_cell(*stored, column);
      if (version < get_cell(*stored, column)) outcome = RowOutcome::kSkipped;
    }
    if (outcome != RowOutcome::kDeleted) return;
    deleted_versions[key][timestamp] = version;
    provisional_deletions_.erase({key, timestamp});
    const bool is_provisional = spec.uses_provisional_tombstones && !has_own_version;
    if (is_provisional) provisional_deletions_.emplace(key, timestamp);
    if (has_own_version || is_provisional) writes_.emplace(key, timestamp);
  }

  bool has_null_violation(const ModelRow& row) const {
    return std::ranges::any_of(schema.columns, [&](const ColumnSchema& column) {
      return !column.is_nullable && is_null(get_cell(row, column));
    });
  }

  RowOutcome insert_row(const WriteSpec& spec, std::span<const Value> values, ModelRow& row) const {
    if (spec.kind == OperationKind::kUpdate || spec.kind == OperationKind::kDelete) {
      return RowOutcome::kNotFound;
    }
    auto value = values.begin();
    for (const ColumnId column : schema.key_columns) row[column] = *value++;
    for (const Assignment& assignment : spec.assignments) {
      if (assignment.sets_on_insert) row[assignment.column] = *value;
      ++value;
    }
    return has_null_violation(row) ? RowOutcome::kNullViolation : RowOutcome::kInserted;
  }

  RowOutcome change_row(const WriteSpec& spec, std::span<const Value> values, ModelRow& row) const {
    if (spec.kind == OperationKind::kInsert) return RowOutcome::kDuplicateKey;
    const Timestamp last_write{static_cast<uint64_t>(std::get<int64_t>(row[kLastWriteColumnId]))};
    if (spec.unchanged_since && last_write > spec.unchanged_since) return RowOutcome::kConflict;
    for (size_t index = 0; index < spec.assignments.size(); ++index) {
      const Assignment& assignment = spec.assignments[index];
      if (assignment.guard == VersionGuard::kUnchanged &&
          !is_identical(values[index], get_cell(row, *schema.find_column(assignment.column)))) {
        return RowOutcome::kConflict;
      }
    }
    for (size_t index = 0; index < spec.assignments.size(); ++index) {
      const Assignment& assignment = spec.assignments[index];
      if (assignment.guard == VersionGuard::kNone || assignment.guard == VersionGuard::kUnchanged)
        continue;
      const Value& stored = get_cell(row, *schema.find_column(assignment.column));
      const int min_order = assignment.guard == VersionGuard::kGreater ? 1 : 0;
      if (is_null(values[index]) || is_null(stored) ||
          compare_values(values[index], stored) < min_order) {
        return RowOutcome::kSkipped;
      }
    }
    const ModelRow stored = row;
    const auto assign_newer_values = [&](bool is_updated) {
      const RowOutcome outcome = assign_values(spec, values, is_updated, row);
      return outcome == RowOutcome::kUpdated && lowers_version(stored, row) ? RowOutcome::kSkipped
                                                                            : outcome;
    };
    if (spec.program.empty()) return assign_newer_values(false);
    RowEvaluator evaluator(check_ok(decode_row_program(spec.program)));
    const DecodedProgram& program = evaluator.get_program();
    const auto read_stored = [&](size_t index) {
      return view_value(get_cell(stored, *schema.find_column(program.stored_columns[index])));
    };
    std::vector<ValueView> views;
    for (const Value& value : values) views.push_back(view_value(value));
    std::vector<ValueView> results(program.assignments.size());
    RowOutcome outcome = evaluator.compute_row({views.data(), read_stored}, results.data());
    if (outcome != RowOutcome::kUpdated) return outcome;
    for (size_t index = 0; index < results.size(); ++index) {
      row[program.assignments[index].column] = copy_value(results[index]);
    }
    if (has_null_violation(row)) return RowOutcome::kNullViolation;
    outcome = assign_newer_values(!results.empty());
    return outcome == RowOutcome::kUpdated ? evaluator.check_row({views.data(), read_stored})
                                           : outcome;
  }

  static bool is_identical(const Value& left, const Value& right) {
    if (left.index() != right.index() || compare_values(left, right) != 0) return false;
    const auto* real = std::get_if<double>(&left);
    return real == nullptr || *real != 0 ||
           std::signbit(*real) == std::signbit(std::get<double>(right));
  }

  RowOutcome assign_values(const WriteSpec& spec, std::span<const Value> values, bool is_updated,
                           ModelRow& row) const {
    if (spec.kind == OperationKind::kDelete) return RowOutcome::kDeleted;
    RowOutcome outcome = is_updated ? RowOutcome::kUpdated : RowOutcome::kSkipped;
    for (size_t index = 0; index < spec.assignments.size(); ++index) {
      const Assignment& assignment = spec.assignments[index];
      if (assignment.update_action == UpdateAction::kKeep) continue;
      const ColumnSchema& column = *schema.find_column(assignment.column);
      const std::optional<Value> value =
          assignment.update_action == UpdateAction::kSet
              ? values[index]
              : increment_value(column.type, get_cell(row, column), values[index]);
      if (!value) return RowOutcome::kOverflow;
      if (is_null(*value) && !column.is_nullable) return RowOutcome::kNullViolation;
      row[column.id] = *value;
      outcome = RowOutcome::kUpdated;
    }
    return outcome;
  }

  static std::optional<Value> increment_value(Type type, const Value& stored, const Value& amount) {
    if (is_null(stored) || is_null(amount)) return Value();
    if (const auto* real = std::get_if<double>(&stored)) {
      double sum = *real + std::get<double>(amount);
      if (type.kind == TypeKind::kFloat32) sum = static_cast<float>(sum);
      if (std::isinf(sum) && std::isfinite(*real) && std::isfinite(std::get<double>(amount))) {
        return std::nullopt;
      }
      return std::isnan(sum) ? NAN : sum;
    }
    Value sum = stored;
    const bool has_overflowed =
        std::holds_alternative<Int128>(sum)
            ? __builtin_add_overflow(std::get<Int128>(stored), std::get<Int128>(amount),
                                     &std::get<Int128>(sum))
            : __builtin_add_overflow(std::get<int64_t>(stored), std::get<int64_t>(amount),
                                     &std::get<int64_t>(sum));
    if (has_overflowed || !validate_value(type, view_value(sum))) return std::nullopt;
    return sum;
  }
};

}  // namespace nyala::storage::testing
