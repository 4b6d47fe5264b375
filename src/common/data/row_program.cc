#include "common/data/row_program.h"

#include <algorithm>
#include <deque>

#include "common/data/expression_validation.h"
#include "common/data/row_size_limit.h"
#include "common/data/type_categories.h"
#include "common/list_reader.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr uint8_t kProgramFormatVersion = 1;
constexpr size_t kMaxCachedProgramCount = 32;
/// A decoded program is many times larger than its encoding, so only one larger program is cached.
constexpr size_t kMaxSmallProgramBytes = 4 << 10;

bool can_cast_fail(Type source, Type target) {
  if (is_subtype(source, target) || is_boolean(source) || is_boolean(target)) return false;
  if (is_exact(source) && is_float(target)) return false;
  if (!is_exact(source) || !is_decimal(target) || target.scale < source.scale) return true;
  return get_integer_range(source).max >=
         get_power_of_ten(target.precision - (target.scale - source.scale));
}

/// Returns the outcomes that `expression` can fail with, apart from those of its arguments.
std::vector<RowOutcome> find_node_failures(const Expression& expression) {
  using enum RowOutcome;
  const auto has_datetime = [](const Expression& node) { return has_infinities(node.type); };
  switch (expression.kind) {
    case kDivide:
    case kModulo:
      return {kOverflow, kDivisionByZero};
    case kCast:
      if (!can_cast_fail(expression.arguments[0].type, expression.type)) return {};
      [[fallthrough]];
    case kAdd:
    case kSubtract:
    case kMultiply:
    case kNegate:
    case kDateBin:
    case kRangeLookup:
    case kMonthBin:
    case kMonthNumber:
    case kAddMonths:
      if (expression.kind == kRangeLookup || has_datetime(expression) ||
          std::ranges::any_of(expression.arguments, has_datetime)) {
        return {kOverflow, kDatetimeOverflow};
      }
      return {kOverflow};
    case kConcatenate:
    case kReplaceCharacters:
      return {kRowTooLarge};
    default:
      return {};
  }
}

/// Returns false if the expression has a kind that only scans have.
bool collect_facts(const Expression& expression, DecodedProgram& program) {
  if (expression.kind == kColumn) {
    program.references.emplace_back(expression.column, expression.type);
    if (!find_value_index(expression))
      program.stored_columns.push_back(get_stored_column(expression));
  }
  program.possible_failures.append_range(find_node_failures(expression));
  return expression.kind < kCopyIndex &&
         std::ranges::all_of(
             expression.arguments,
             [&](const Expression& argument) { return collect_facts(argument, program); });
}

template <class T>
void remove_duplicates(std::vector<T>& elements) {
  std::ranges::sort(elements);
  elements.erase(std::ranges::unique(elements).begin(), elements.end());
}

Result<void> analyze_program(DecodedProgram& program) {
  const auto add_root = [&](const Expression& root, bool is_condition) -> Result<void> {
    RETURN_IF_ERROR(validate_expression(root));
    if (collect_facts(root, program) && (!is_condition || is_boolean(root.type))) return {};
    return make_error(ErrorCode::kInvalidArgument,
                      "row program has a copy index or a condition that is not boolean: type={}",
                      root.type);
  };
  for (const Expression& condition : program.conditions) RETURN_IF_ERROR(add_root(condition, true));
  for (const auto& [column, value] : program.assignments) {
    RETURN_IF_ERROR(add_root(value, false));
    program.can_grow_row |=
        get_max_counted_bytes(value.type) != 0 && is_derived_value(column, value);
  }
  for (const RowCheck& check : program.checks) {
    RETURN_IF_ERROR(add_root(check.condition, true));
    program.possible_failures.push_back(RowOutcome::kCheckViolation);
  }
  std::ranges::sort(program.references, {}, &std::pair<ColumnId, Type>::first);
  program.references.erase(std::ranges::unique(program.references).begin(),
                           program.references.end());
  remove_duplicates(program.stored_columns);
  remove_duplicates(program.possible_failures);
  return {};
}

Result<DecodedProgram> parse_program(std::string_view encoded) {
  if (encoded.size() > kMaxRowProgramBytes) {
    return make_error(ErrorCode::kLimitExceeded, "row program has {} bytes; the limit is {}",
                      encoded.size(), kMaxRowProgramBytes);
  }
  ByteReader reader(encoded);
  if (const auto version = reader.read_fixed<uint8_t>(); version != kProgramFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "row program has an unknown format version: expected={} actual={}",
                      kProgramFormatVersion, version);
  }
  DecodedProgram program;
  program.conditions = read_list(reader, [&] { return read_expression(reader); });
  program.assignments = read_list(reader, [&] {
    return ComputedColumn{{static_cast<uint32_t>(reader.read_varint())}, read_expression(reader)};
  });
  program.checks = read_list(
      reader, [&] { return RowCheck{std::string(reader.read_string()), read_expression(reader)}; });
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "row program is malformed or nested more than {} levels deep: size_bytes={}",
                      kMaxExpressionDepth, encoded.size());
  }
  RETURN_IF_ERROR(analyze_program(program));
  return program;
}

std::unexpected<Error> make_column_error(const Schema& schema, ColumnId id) {
  return make_error(ErrorCode::kSchemaMismatch, "column ID {} is not in schema version {}", id,
                    schema.version);
}

Result<void> validate_references(const Schema& schema, const WriteSpec& spec,
                                 const DecodedProgram& program) {
  Expression reference;
  for (const auto& [reference_id, reference_type] : program.references) {
    reference.column = reference_id;
    const std::optional<size_t> index = find_value_index(reference);
    if (index && *index >= spec.get_value_count()) {
      return make_error(ErrorCode::kInvalidArgument, "row program refers to value {} of {}", *index,
                        spec.get_value_count());
    }
    Type type;
    if (index && *index >= spec.assignments.size()) {
      type = spec.parameter_types[*index - spec.assignments.size()];
    } else {
      const ColumnId id = index ? spec.assignments[*index].column : get_stored_column(reference);
      const ColumnSchema* column = schema.find_column(id);
      if (column == nullptr) return make_column_error(schema, id);
      type = column->type;
    }
    if (type != reference_type && !is_subtype(type, reference_type)) {
      return make_error(ErrorCode::kSchemaMismatch, "row program reads a value of type {} as {}",
                        type, reference_type);
    }
  }
  return {};
}

Result<void> validate_assignments(const Schema& schema, const WriteSpec& spec,
                                  const RowProgram& program) {
  if (program.assignments.empty()) return {};
  absl::InlinedVector<bool, 64> is_taken(schema.columns.size());
  const auto get_index = [&](ColumnId id) {
    return schema.find_column(id) - schema.columns.data();
  };
  for (const ColumnId id : schema.key_columns) is_taken[get_index(id)] = true;
  for (const Assignment& assignment : spec.assignments) {
    if (assignment.update_action != UpdateAction::kKeep)
      is_taken[get_index(assignment.column)] = true;
  }
  for (const auto& [id, value] : program.assignments) {
    const ColumnSchema* column = schema.find_column(id);
    if (column == nullptr) return make_column_error(schema, id);
    if (std::exchange(is_taken[column - schema.columns.data()], true)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "column \"{}\" is a key column or is assigned twice", column->name);
    }
    if (value.type != column->type && !is_subtype(value.type, column->type)) {
      return make_error(ErrorCode::kSchemaMismatch, "column \"{}\": expected {}, got {}",
                        column->name, column->type, value.type);
    }
  }
  return {};
}

}  // namespace

bool is_derived_value(ColumnId column, const Expression& value) {
  switch (value.kind) {
    case kColumn:
      return !find_value_index(value) && get_stored_column(value) != column;
    case kConstant:
      return get_counted_bytes(view_value(value.values[0])) != 0;
    case kCase:
    case kCoalesce:
      return has_matching_result(
          value, [=](const Expression& result) { return is_derived_value(column, result); });
    case kCast:
      return !is_subtype(value.arguments[0].type, value.type) ||
             is_derived_value(column, value.arguments[0]);
    default:
      return true;
  }
}

std::string encode_row_program(const RowProgram& program) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed(kProgramFormatVersion);
  writer.write_varint(program.conditions.size());
  for (const Expression& condition : program.conditions) write_expression(writer, condition);
  writer.write_varint(program.assignments.size());
  for (const ComputedColumn& assignment : program.assignments) {
    writer.write_varint(assignment.column.value);
    write_expression(writer, assignment.value);
  }
  writer.write_varint(program.checks.size());
  for (const RowCheck& check : program.checks) {
    writer.write_string(check.name);
    write_expression(writer, check.condition);
  }
  return encoded;
}

Result<std::shared_ptr<const DecodedProgram>> decode_row_program(std::string_view encoded) {
  // Most log entries of a table with many tablets hold one row, so decoding would dominate.
  thread_local std::deque<std::pair<std::string, std::shared_ptr<const DecodedProgram>>> cache;
  for (const auto& [cached_bytes, program] : cache) {
    if (cached_bytes == encoded) return program;
  }
  ASSIGN_OR_RETURN(DecodedProgram program, parse_program(encoded));
  std::erase_if(cache,
                [](const auto& entry) { return entry.first.size() > kMaxSmallProgramBytes; });
  if (cache.size() == kMaxCachedProgramCount) cache.pop_back();
  return cache.emplace_front(encoded, std::make_shared<DecodedProgram>(std::move(program))).second;
}

Result<void> validate_row_program(const Schema& schema, const WriteSpec& spec) {
  ASSIGN_OR_RETURN(const auto program, decode_row_program(spec.program));
  const bool has_update = !program->assignments.empty() || !program->checks.empty();
  if (spec.kind == OperationKind::kInsert || (spec.kind == OperationKind::kDelete && has_update) ||
      spec.parameter_types.size() > kMaxColumnCount ||
      !std::ranges::all_of(spec.parameter_types, is_valid_type)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "row program does not suit its operation: kind={} parameter_count={}",
                      std::to_underlying(spec.kind), spec.parameter_types.size());
  }
  RETURN_IF_ERROR(validate_references(schema, spec, *program));
  return validate_assignments(schema, spec, *program);
}

}  // namespace nyala
