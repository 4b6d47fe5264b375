// Random schemas, values and writes for the tests.
#pragma once

#include <algorithm>
#include <array>
#include <functional>
#include <limits>
#include <set>
#include <string>
#include <vector>

#include "common/check.h"
#include "common/data/key_encoding.h"
#include "common/data/row_program.h"
#include "common/data/type_categories.h"
#include "common/random.h"
#include "exec/expression_builder.h"

namespace nyala::storage::testing {

inline constexpr std::array kTestTypes = {
    Type{TypeKind::kBoolean},        Type{TypeKind::kInt16},          Type{TypeKind::kInt32},
    Type{TypeKind::kInt64},          Type{TypeKind::kFloat32},        Type{TypeKind::kFloat64},
    Type{TypeKind::kDecimal, 12, 2}, Type{TypeKind::kDecimal, 38, 4}, Type{TypeKind::kText},
    Type{TypeKind::kText},           Type{TypeKind::kBinary},         Type{TypeKind::kTimestamp}};

inline Int128 draw_integer(Random& random, Type type, uint64_t style) {
  const IntegerRange range = get_integer_range(type);
  Int128 value = 0;
  if (style % 5 == 0) {
    value = random.draw_below(3);
  } else if (style % 5 == 1) {
    value = Int128{random.draw_below(600)} - 300;
  } else if (style % 5 == 2) {
    value = (style % 2 == 0 ? 1000 : 3'000'000) * Int128{random.draw_below(100000)} - 7;
  } else if (style % 5 == 3) {
    value = static_cast<Int128>(static_cast<unsigned __int128>(random()) << 64 | random()) >>
            random.draw_below(127);
  } else {
    value = random.draw_bool(0.5) ? range.max - random.draw_below(3) : range.min;
  }
  return std::clamp(value, range.min, range.max);
}

inline double draw_double(Random& random, uint64_t style) {
  using Limits = std::numeric_limits<double>;
  constexpr std::array kSpecialValues = {0.0,  -0.0,   Limits::quiet_NaN(), Limits::infinity(),
                                         3e38, -1e-40, -Limits::infinity()};
  if (style % 4 == 0) return static_cast<double>(random.draw_below(100));
  if (style % 4 == 1) return (static_cast<double>(random.draw_below(200000)) - 100000) / 1000;
  if (style % 4 == 2) return random.draw_fraction() - 0.5;
  return kSpecialValues[random.draw_below(kSpecialValues.size())];
}

inline std::string draw_string(Random& random, Type type, uint64_t style) {
  if (style % 4 == 0) return std::string(random.draw_below(4), 'a');
  if (style % 4 == 1) return fmt::format("common prefix {}", random.draw_below(400));
  std::string bytes(random.draw_below(style % 4 == 2 ? 12 : 300), '\0');
  for (char& byte : bytes) {
    byte = type.kind == TypeKind::kBinary ? "\0\1\xff"[random.draw_below(3)]
                                          : static_cast<char>('a' + random.draw_below(26));
  }
  return bytes;
}

/// Returns a non-NULL value. Values of one `style` have a distribution that suits one encoding.
inline Value draw_value(Random& random, Type type, uint64_t style) {
  switch (get_physical_type(type)) {
    case PhysicalType::kInt64:
      return static_cast<int64_t>(draw_integer(random, type, style));
    case PhysicalType::kInt128:
      return draw_integer(random, type, style);
    case PhysicalType::kDouble: {
      const double value = draw_double(random, style);
      return type.kind == TypeKind::kFloat32 ? static_cast<float>(value) : value;
    }
    case PhysicalType::kBytes:
      return draw_string(random, type, style);
  }
  std::unreachable();
}

/// Overwrites, removes or inserts a few bytes, more often near the start, where headers are.
inline std::string damage_bytes(Random& random, std::string bytes) {
  do {
    const size_t limit = random.draw_bool(0.5) ? std::min<size_t>(bytes.size(), 16) : bytes.size();
    const auto byte = static_cast<char>(random.draw_bool(0.3) ? 0xff : random());
    bytes.replace(random.draw_below(limit), random.draw_below(3), random.draw_below(3), byte);
  } while (random.draw_bool(0.5));
  return bytes;
}

inline std::string encode_batch(const WriteBatch& batch) {
  std::vector<uint32_t> rows(batch.rows.row_count);
  for (uint32_t row = 0; row < rows.size(); ++row) rows[row] = row;
  std::string encoded;
  OperationEncoder(batch).append_run(encoded, rows);
  return encoded;
}

/// Draws a schema and a stream of valid writes and schema changes for it.
class WorkloadGenerator {
 public:
  explicit WorkloadGenerator(uint64_t seed)
      : random_(seed),
        index_random_(~seed),
        style_offset_(random_()),
        key_count_(size_t{20} << random_.draw_below(7)),
        has_ascending_keys_(random_.draw_bool(0.5)),
        delete_share_(random_.draw_bool(0.3) ? 0.4 : 0.1) {
    const std::vector<std::vector<Type>> key_choices = {
        {{TypeKind::kInt64}},
        {{TypeKind::kText}},
        {{TypeKind::kBinary}, {TypeKind::kInt32}},
        {{TypeKind::kInt16}, {TypeKind::kFloat64}, {TypeKind::kDecimal, 30, 0}}};
    add_column();
    for (const Type type : key_choices[random_.draw_below(key_choices.size())]) {
      schema.key_columns.push_back(++last_column_id_);
      schema.columns.push_back({last_column_id_, fmt::format("k{}", last_column_id_), type, false});
    }
    for (size_t count = random_.draw_below(7); count > 0; --count) add_column();
    toggle_indexes();
  }

  /// Requires that no write has been drawn.
  void add_version_column() {
    schema.version_column = ++last_column_id_;
    schema.tombstone_retention = std::chrono::seconds(1 << random_.draw_below(6));
    schema.columns.push_back({last_column_id_,
                              "version",
                              {TypeKind::kInt64},
                              false,
                              random_.draw_bool(0.8) ? Value(int64_t{1}) : Value()});
  }

  void alter_schema() {
    ++schema.version;
    const auto column = schema.columns.begin() + random_.draw_below(schema.columns.size());
    if (random_.draw_bool(0.2)) {
      column->name += "_renamed";
    } else if (random_.draw_bool(0.5) && !schema.is_key_column(column->id) &&
               column->id != schema.version_column) {
      schema.columns.erase(column);
    } else {
      add_column();
    }
    toggle_indexes();
  }

  /// `recent_timestamp` is used for compare-and-set.
  WriteBatch draw_batch(Timestamp recent_timestamp) {
    WriteBatch batch{.spec = draw_spec(recent_timestamp)};
    for (const Type type : schema.get_key_types()) batch.rows.columns.emplace_back(type);
    for (const Assignment& assignment : batch.spec.assignments) {
      batch.rows.columns.emplace_back(schema.find_column(assignment.column)->type);
    }
    for (const Type type : batch.spec.parameter_types) batch.rows.columns.emplace_back(type);
    batch.rows.row_count = 1 + random_.draw_below(random_.draw_bool(0.2) ? 80 : 8);
    for (size_t row = 0; row < batch.rows.row_count; ++row) {
      auto output = batch.rows.columns.begin();
      const std::vector<Value> key = get_key_values(draw_key_number(batch.spec.kind));
      for (const Value& value : key) output++->append_value(view_value(draw_equal_value(value)));
      for (const Assignment& assignment : batch.spec.assignments) {
        const size_t key_index =
            std::ranges::find(schema.key_columns, assignment.column) - schema.key_columns.begin();
        output++->append_value(view_value(key_index < key.size()
                                              ? draw_equal_value(key[key_index])
                                              : draw_cell(*schema.find_column(assignment.column))));
      }
      for (const Type type : batch.spec.parameter_types) {
        output++->append_value(view_value(draw_cell({.type = type})));
      }
    }
    check_ok(validate_write_batch(schema, batch));
    return batch;
  }

  /// Returns an insert or upsert of every column, with distinct keys. It may have no row.
  WriteBatch draw_load_batch(const std::function<bool(const std::string&)>& is_loadable_key) {
    WriteBatch batch{
        .spec = {.kind = random_.draw_bool(0.5) ? OperationKind::kInsert : OperationKind::kUpsert}};
    for (const Type type : schema.get_key_types()) batch.rows.columns.emplace_back(type);
    for (const ColumnSchema& column : schema.columns) {
      if (schema.is_key_column(column.id)) continue;
      batch.spec.assignments.push_back({column.id});
      batch.rows.columns.emplace_back(column.type);
    }
    std::set<std::string> keys;
    for (size_t count = 1 + random_.draw_below(random_.draw_bool(0.3) ? 200 : 10); count > 0;
         --count) {
      const std::vector<Value> key = get_key_values(draw_key_number(OperationKind::kInsert));
      std::string encoded;
      for (const Value& value : key) append_key_column(encoded, view_value(value));
      if (!keys.insert(encoded).second || !is_loadable_key(encoded)) continue;
      auto output = batch.rows.columns.begin();
      for (const Value& value : key) output++->append_value(view_value(draw_equal_value(value)));
      for (const Assignment& assignment : batch.spec.assignments)
        output++->append_value(view_value(draw_cell(*schema.find_column(assignment.column))));
      ++batch.rows.row_count;
    }
    return batch;
  }

  std::string draw_encoded_key() {
    std::string key;
    for (const Value& value : get_key_values(draw_key_number(OperationKind::kUpdate))) {
      append_key_column(key, view_value(value));
    }
    return key;
  }

  Schema schema;

 private:
  void toggle_indexes() {
    for (ColumnSchema& column : schema.columns) column.is_indexed ^= index_random_.draw_bool(0.4);
  }

  void add_column() {
    last_column_id_ = last_column_id_ + (random_.draw_bool(0.1) ? 200 : 1);
    ColumnSchema column{last_column_id_, fmt::format("c{}", last_column_id_),
                        kTestTypes[random_.draw_below(kTestTypes.size())], random_.draw_bool(0.7)};
    if (!column.is_nullable || random_.draw_bool(0.3)) {
      column.default_value = draw_value(random_, column.type, random_());
    }
    schema.columns.push_back(std::move(column));
  }

  Value draw_cell(const ColumnSchema& column) {
    if (column.is_nullable && random_.draw_bool(0.15)) return {};
    const uint64_t style = random_.draw_bool(0.02) ? random_() : style_offset_ + column.id.value;
    return draw_value(random_, column.type, style);
  }

  Value draw_equal_value(const Value& value) {
    return value == Value(0.0) && random_.draw_bool(0.5) ? Value(-0.0) : value;
  }

  WriteSpec draw_spec(Timestamp recent_timestamp) {
    WriteSpec spec{.kind = random_.draw_bool(delete_share_)
                               ? OperationKind::kDelete
                               : static_cast<OperationKind>(1 + random_.draw_below(3))};
    const bool may_change_row = spec.kind != OperationKind::kInsert;
    if (may_change_row && random_.draw_bool(0.1)) spec.unchanged_since = recent_timestamp;
    if (spec.kind >= OperationKind::kUpdate && random_.draw_bool(0.1))
      spec.inserted_by = recent_timestamp;
    if (spec.kind == OperationKind::kUpdate && recent_timestamp && random_.draw_bool(0.2)) {
      return {.kind = spec.kind,
              .unchanged_since = recent_timestamp,
              .checks_locks = true,
              .inserted_by = spec.inserted_by};
    }
    spec.locks_skipped_row = random_.draw_bool(0.3);
    // Without a further draw, so that each seed keeps its operations.
    spec.replaces_equal_tombstone = schema.version_column && spec.locks_skipped_row;
    spec.uses_provisional_tombstones = schema.version_column && recent_timestamp.value % 3 != 0;
    const bool is_delete = spec.kind == OperationKind::kDelete;
    for (const ColumnSchema& column : schema.columns) {
      if (schema.is_key_column(column.id) && column.type.kind == TypeKind::kFloat64 && !is_delete &&
          random_.draw_bool(0.5)) {
        spec.assignments.push_back({.column = column.id, .sets_on_insert = false});
      }
      if (schema.is_key_column(column.id) || random_.draw_bool(is_delete ? 0.95 : 0.4)) continue;
      Assignment assignment{column.id};
      const bool is_numeric =
          column.type.kind >= TypeKind::kInt16 && column.type.kind <= TypeKind::kDecimal;
      if (is_delete || random_.draw_bool(0.1)) {
        assignment.update_action = UpdateAction::kKeep;
      } else if (may_change_row && is_numeric && random_.draw_bool(0.2)) {
        assignment.update_action = UpdateAction::kIncrement;
      }
      assignment.sets_on_insert = !is_delete && random_.draw_bool(0.9);
      if (is_delete || (may_change_row && random_.draw_bool(0.05))) {
        assignment.guard = static_cast<VersionGuard>(1 + random_.draw_below(3));
      }
      spec.assignments.push_back(assignment);
    }
    if (may_change_row && random_.draw_bool(0.3)) add_program(spec);
    return spec;
  }

  /// Returns a stored column, a value or a new parameter of `type`.
  Expression draw_reference(WriteSpec& spec, Type type) {
    std::vector<Expression> references;
    for (const ColumnSchema& column : schema.columns) {
      if (column.type == type) references.push_back(make_stored_reference(column.id, type));
    }
    for (size_t index = 0; index < spec.assignments.size(); ++index) {
      if (schema.find_column(spec.assignments[index].column)->type != type) continue;
      references.push_back(make_value_reference(index, type));
    }
    if (random_.draw_bool(0.8)) return references[random_.draw_below(references.size())];
    spec.parameter_types.push_back(type);
    return make_value_reference(spec.get_value_count() - 1, type);
  }

  Expression draw_condition(WriteSpec& spec) {
    using enum ExpressionKind;
    const Type type = schema.columns[random_.draw_below(schema.columns.size())].type;
    const Expression left = draw_reference(spec, type);
    Expression comparison = make_predicate(random_.draw_bool(0.7) ? kLessOrEqual : kNotEqual,
                                           {left, draw_reference(spec, type)});
    if (random_.draw_bool(0.5)) return comparison;
    return make_predicate(kOr, {make_predicate(kIsNull, {left}), std::move(comparison)});
  }

  Expression draw_computed_value(WriteSpec& spec, Type type) {
    using enum ExpressionKind;
    std::vector operands{draw_reference(spec, type), draw_reference(spec, type)};
    if (random_.draw_bool(0.2)) return operands[0];
    if (is_integer(type) && random_.draw_bool(0.5)) {
      return make_operation(random_.draw_bool(0.5) ? kMultiply : kDivide, type,
                            std::move(operands));
    }
    if (random_.draw_bool(0.5)) return make_operation(kCoalesce, type, std::move(operands));
    operands.insert(operands.begin(), draw_condition(spec));
    return make_operation(kCase, type, std::move(operands));
  }

  void add_program(WriteSpec& spec) {
    RowProgram program;
    while (random_.draw_bool(0.4)) program.conditions.push_back(draw_condition(spec));
    const bool may_update = spec.kind != OperationKind::kDelete;
    for (const ColumnSchema& column : schema.columns) {
      if (!may_update || schema.is_key_column(column.id) || random_.draw_bool(0.5)) continue;
      const auto assignment = std::ranges::find(spec.assignments, column.id, &Assignment::column);
      if (assignment != spec.assignments.end()) assignment->update_action = UpdateAction::kKeep;
      program.assignments.push_back({column.id, draw_computed_value(spec, column.type)});
    }
    if (may_update && random_.draw_bool(0.2))
      program.checks.push_back({"check", draw_condition(spec)});
    spec.program = encode_row_program(program);
  }

  uint64_t draw_key_number(OperationKind kind) {
    if (!has_ascending_keys_) return random_.draw_below(key_count_);
    if (kind == OperationKind::kInsert) return ++last_key_number_ + random_.draw_below(4);
    return last_key_number_ - random_.draw_below(std::min(last_key_number_ + 1, key_count_));
  }

  /// Keys ascend with `number`.
  std::vector<Value> get_key_values(uint64_t number) const {
    const auto signed_number = static_cast<int64_t>(number);
    switch (schema.get_key_types().front().kind) {
      case TypeKind::kInt64:
        return {signed_number * 1000 - 50000};
      case TypeKind::kText:
        return {fmt::format("a long shared prefix {:06}", number)};
      case TypeKind::kBinary:
        return {std::string(number / 64, '\0'), signed_number % 64 - 10};
      default:
        return {signed_number / 100, static_cast<double>(number / 10 % 10) - 2,
                Int128{signed_number % 10} << 70};
    }
  }

  Random random_;
  Random index_random_;
  uint64_t style_offset_;
  uint64_t key_count_;
  bool has_ascending_keys_;
  double delete_share_;
  uint64_t last_key_number_ = 0;
  ColumnId last_column_id_;
};

}  // namespace nyala::storage::testing
