#include "gateway/write/executor/blind_writer.h"

#include <algorithm>
#include <array>

#include "common/data/row_program.h"
#include "common/data/type_categories.h"
#include "common/data/value_validator.h"
#include "gateway/postgres/column_types.h"
#include "gateway/write/executor/speculative_evaluation.h"
#include "gateway/write/planner/blind_write.h"
#include "gateway/write/planner/expression_forms.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

OperationKind get_operation_kind(SqlWriteCommand command) {
  constexpr std::array kKinds = {OperationKind::kInsert, OperationKind::kInsert,
                                 OperationKind::kUpsert, OperationKind::kUpdate,
                                 OperationKind::kDelete};
  return kKinds[std::to_underlying(command)];
}

/// Returns false if the column cannot hold the result.
bool negate_value(Type type, ValueView& value) {
  if (auto* integer = std::get_if<int64_t>(&value)) {
    if (*integer == INT64_MIN) return false;
    *integer = -*integer;
  }
  if (auto* wide = std::get_if<Int128>(&value)) *wide = -*wide;
  if (auto* real = std::get_if<double>(&value)) *real = -*real;
  return ValueValidator(type).is_valid_value(value);
}

void renumber_values(Expression& expression, std::span<const size_t> value_indexes) {
  for (Expression& argument : expression.arguments) renumber_values(argument, value_indexes);
  if (expression.kind != ExpressionKind::kColumn) return;
  if (const std::optional<size_t> index = find_value_index(expression)) {
    expression = make_value_reference(value_indexes[*index], expression.type);
  }
}

/// Returns the assignments of `plan` whose values the gateway evaluates. Requires PostgreSQL mode.
List* list_evaluated_assignments(const WritePlan& plan, const WriteSpec& spec) {
  // The proposed row's values are checked already, and their constraints may be unsafe to repeat.
  if (!has_computed_value(plan.assignments)) return NIL;
  List* assignments = NIL;
  foreach_node(TargetEntry, entry, plan.assignments) {
    const auto is_update = [&](const Assignment& assignment) {
      return assignment.column == get_column_id(entry->resno) &&
             assignment.update_action != UpdateAction::kKeep;
    };
    if (std::ranges::any_of(spec.assignments, is_update)) assignments = lappend(assignments, entry);
  }
  return assignments;
}

}  // namespace

BlindWriter::BlindWriter(const WritePlan& plan, StatementWrites& writes, EState* executor)
    : writes_(writes), context_(pg_call([&] { return GetPerTupleExprContext(executor); })) {
  WriteSpec spec{.kind = get_operation_kind(plan.command)};
  if (is_insertion(plan.command)) add_inserted_columns(plan, spec);
  for (const BlindValue& value : list_blind_values(plan)) add_blind_value(value, spec);
  if (plan.program != NIL) add_program(plan, spec);
  pg_call([&] {
    for (ValueSource& source : sources_) source.state = ExecInitExpr(source.expression, nullptr);
    if (std::ranges::none_of(sources_, &ValueSource::expression)) return;
    update_constraints_ = RowConstraints::create_for_update(plan, writes.get_relation(), executor,
                                                            list_evaluated_assignments(plan, spec));
    updated_row_ = create_row_slot(writes.get_relation(), executor);
  });
  spec.locks_skipped_row = spec.kind == OperationKind::kUpsert && has_version_guard_;
  values_.resize(writes.get_schema().key_columns.size() + sources_.size());
  ChunkOptions options{.is_plain_insert = plan.command == SqlWriteCommand::kInsert};
  if (writes.get_schema().version_column) {
    has_version_guard_ = true;
    if (options.is_plain_insert) {
      options = {.is_replacing_insert = true};
      spec.kind = OperationKind::kUpsert;
      for (Assignment& assignment : spec.assignments) assignment.update_action = UpdateAction::kSet;
    }
  }
  builder_.emplace(writes.get_schema(), std::move(spec), options);
}

void BlindWriter::add_inserted_columns(const WritePlan& plan, WriteSpec& spec) {
  const Schema& schema = writes_.get_schema();
  const TableHandle& table = writes_.get_table();
  const bool replaces_rows = schema.version_column && plan.command == SqlWriteCommand::kInsert;
  for (const ColumnSchema& column : schema.columns) {
    if (schema.is_key_column(column.id)) continue;
    // A column without a value is NULL, and need not be sent if that is also the table's default.
    if (!replaces_rows &&
        !list_member_int(plan.source_attributes, get_attribute_number(column.id))) {
      const ColumnSchema* stored =
          table == nullptr ? nullptr : table->schema.find_column(column.id);
      if (stored != nullptr && is_null(stored->default_value)) continue;
    }
    spec.assignments.push_back({.column = column.id, .update_action = UpdateAction::kKeep});
    sources_.push_back({.column = &column, .type = column.type});
  }
}

void BlindWriter::add_blind_value(const BlindValue& value, WriteSpec& spec) {
  const ColumnId id = get_column_id(value.attribute);
  auto* node = reinterpret_cast<Node*>(value.expression);
  const bool is_proposed_value =
      !value.is_negated && get_column_attribute(node, INNER_VAR) == value.attribute;
  const ColumnSchema* column = writes_.get_schema().find_column(id);
  const ValueSource source{.column = column,
                           .type = column->type,
                           .expression = is_proposed_value ? nullptr : value.expression,
                           .is_negated = value.is_negated};
  // One value can serve as the inserted value, the new value and the guard of a column.
  size_t index = 0;
  while (index < sources_.size() &&
         !(sources_[index].column == source.column && !sources_[index].is_negated &&
           (value.guard == VersionGuard::kNone ||
            spec.assignments[index].guard == VersionGuard::kNone) &&
           pg_call([&] { return equal(sources_[index].expression, source.expression); }))) {
    ++index;
  }
  if (index == sources_.size()) {
    spec.assignments.push_back(
        {.column = id, .update_action = UpdateAction::kKeep, .sets_on_insert = false});
    sources_.push_back(source);
  }
  if (value.guard == VersionGuard::kNone) {
    spec.assignments[index].update_action = value.action;
  } else {
    spec.assignments[index].guard = value.guard;
    has_version_guard_ = true;
  }
}

void BlindWriter::add_program(const WritePlan& plan, WriteSpec& spec) {
  std::vector<size_t> value_indexes;
  for (int index = 0; index < list_length(plan.program_inputs); index += 2) {
    const Var* variable = list_nth_node(Var, plan.program_inputs, index + 1);
    value_indexes.push_back(add_program_input(
        static_cast<Expr*>(list_nth(plan.program_inputs, index)),
        find_type(variable->vartype, variable->vartypmod).value_or(Type{}), spec));
  }
  RowProgram program =
      static_cast<const RowProgram&>(*get_or_throw(decode_row_program(get_row_program(plan))));
  for (Expression& condition : program.conditions) renumber_values(condition, value_indexes);
  for (ComputedColumn& column : program.assignments) renumber_values(column.value, value_indexes);
  for (RowCheck& check : program.checks) renumber_values(check.condition, value_indexes);
  spec.program = encode_row_program(program);
  has_version_guard_ |= !program.conditions.empty();
}

size_t BlindWriter::add_program_input(Expr* expression, Type type, WriteSpec& spec) {
  auto* node = reinterpret_cast<Node*>(expression);
  const ColumnId proposed_column = get_column_id(get_column_attribute(node, INNER_VAR));
  for (size_t index = 0; index < spec.assignments.size(); ++index) {
    const ValueSource& source = sources_[index];
    if (source.is_negated || !is_subtype(source.type, type)) continue;
    const auto is_same_value = [&] {
      return equal(source.expression, expression) && !contain_volatile_functions(node);
    };
    if (source.expression == nullptr ? source.column->id == proposed_column
                                     : pg_call(is_same_value))
      return index;
  }
  spec.parameter_types.push_back(type);
  sources_.push_back({.type = type, .expression = expression});
  return sources_.size() - 1;
}

bool BlindWriter::evaluate_value(size_t assignment_index, const SourceRow& source_row,
                                 ValueView& value) {
  const ValueSource& source = sources_[assignment_index];
  const int index = source.column != nullptr ? get_attribute_number(source.column->id) - 1 : -1;
  Datum datum = 0;
  bool is_null_datum = false;
  if (source.state == nullptr) {
    value = get_slot_value(source_row.get_proposed_row(), *source.column);
    if (updated_row_ == nullptr) return true;
    datum = source_row.get_proposed_row()->tts_values[index];
    is_null_datum = is_null(value);
  } else {
    datum = ExecEvalExpr(source.state, context_, &is_null_datum);
    const std::optional<ValueView> operand =
        is_null_datum
            ? ValueView{}
            : convert_operand(source.type, exprType(reinterpret_cast<Node*>(source.expression)),
                              datum);
    if (!operand) return false;
    value = *operand;
    if (source.is_negated && !negate_value(source.type, value)) return false;
    if (source.column == nullptr) return true;
  }
  // No CHECK constraint uses an incremented column, so for that only the null flag matters.
  if (builder_->batch.spec.assignments[assignment_index].update_action != UpdateAction::kKeep) {
    updated_row_->tts_values[index] = datum;
    updated_row_->tts_isnull[index] = is_null_datum;
  }
  return true;
}

bool BlindWriter::evaluate_row(const SourceRow& source) {
  if (!update_constraints_) return evaluate_values(source);
  return try_evaluation([&] { return evaluate_values(source); });
}

bool BlindWriter::evaluate_values(const SourceRow& source) {
  const std::span<const ValueView> key_values = source.get_key_values();
  ValueView* value = std::ranges::copy(key_values, values_.data()).out;
  for (size_t index = 0; index < sources_.size(); ++index) {
    if (!evaluate_value(index, source, *value++)) return false;
  }
  if (!update_constraints_) return true;
  // The operation can hold several values per column, and so exceed a limit that the row does not.
  size_t size_bytes = 0;
  for (const ValueView& operand : values_) {
    const auto* bytes = std::get_if<std::string_view>(&operand);
    size_bytes += sizeof(ValueView) + (bytes != nullptr ? bytes->size() : 0);
  }
  if (size_bytes > kMaxRowBytes) return false;
  for (size_t position = 0; update_constraints_->has_checks() && position < key_values.size();
       ++position) {
    const ColumnId id = writes_.get_schema().key_columns[position];
    if (is_hidden_column(id)) continue;
    const int index = get_attribute_number(id) - 1;
    updated_row_->tts_values[index] = make_column_datum(
        *TupleDescAttr(updated_row_->tts_tupleDescriptor, index), key_values[position]);
    updated_row_->tts_isnull[index] = false;
  }
  return update_constraints_->is_satisfied(updated_row_);
}

void BlindWriter::append_row() {
  builder_->append_row(values_);
  if (builder_->is_full()) flush_rows();
}

void BlindWriter::flush_rows(bool can_defer) { writes_.buffer_blind_rows(*builder_, can_defer); }

void BlindWriter::check_inserted_keys() {
  builder_->options.is_predicted = builder_->options.is_plain_insert;
  flush_rows();
}

}  // namespace nyala
