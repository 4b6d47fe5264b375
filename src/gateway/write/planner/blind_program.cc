#include "gateway/write/planner/blind_program.h"

#include <algorithm>

#include "common/data/row_program.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/expression_translator.h"
#include "gateway/write/executor/row_constraints.h"
#include "gateway/write/executor/speculative_evaluation.h"
#include "gateway/write/planner/function_calls.h"
#include "gateway/write/planner/program_inputs.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

/// Each message to a tablet has a copy. The rest of the limit is for longer value indexes.
constexpr size_t kMaxPlannedProgramBytes = kMaxRowProgramBytes / 4;

/// Expressions after InputExtractor. Trivially destructible.
struct ProgramSource {
  List* conditions = NIL;
  /// TargetEntry.
  List* assignments = NIL;
  /// TargetEntry, whose resname is that of the constraint.
  List* checks = NIL;
  bool has_rescaled_input = false;
};

Node* substitute_assignments(Node* node, List* assignments) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, Var)) return expression_tree_mutator(node, substitute_assignments, assignments);
  foreach_node(TargetEntry, entry, assignments) {
    if (entry->resno == castNode(Var, node)->varattno) return reinterpret_cast<Node*>(entry->expr);
  }
  return node;
}

/// Returns false if a check cannot be expressed over the existing row.
bool add_checks(const WritePlan& plan, Relation relation, const Bitmapset* known_attributes,
                InputExtractor& extractor, ProgramSource& source) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  const Bitmapset* assigned_attributes = get_assigned_attributes(plan.assignments);
  for (int index = 0; constraints != nullptr && index < constraints->num_check; ++index) {
    const ConstrCheck& check = constraints->check[index];
    Node* expression = find_affected_check(relation, check, assigned_attributes);
    if (expression == nullptr) continue;
    const Bitmapset* attributes = find_used_attributes(expression, kTargetVarno, relation);
    // The gateway evaluates this one with the new values.
    if (bms_is_subset(attributes, known_attributes) && bms_overlap(attributes, assigned_attributes))
      continue;
    // Tested before a user's function is inlined, because the plan would not depend on it.
    if (!is_safe_to_speculate(expression)) return false;
    auto* planned =
        reinterpret_cast<Node*>(expression_planner(reinterpret_cast<Expr*>(expression)));
    Node* condition = substitute_assignments(planned, plan.assignments);
    // A second evaluation of an assignment must give the same value.
    if (contain_volatile_functions(condition)) return false;
    auto* extracted = reinterpret_cast<Expr*>(extractor.extract_inputs(condition));
    source.checks =
        lappend(source.checks, makeTargetEntry(extracted, 0, pstrdup(check.ccname), false));
  }
  return true;
}

/// True if the translation computes with an unscaled bigint. That can overflow where PostgreSQL
/// does not, by a cast that finish_expression cannot tell from the user's.
bool uses_unscaled_value(Oid function_id) {
  const std::string_view name = get_func_name(function_id);
  if (name == "extract" || name == "date_part") return true;
  return get_func_rettype(function_id) == NUMERICOID &&
         (name == "floor" || name == "ceil" || name == "ceiling" || name == "trunc");
}

/// Requires that `expression` fails only where PostgreSQL does, and converts its column references.
void finish_expression(Expression& expression, bool has_rescaled_input) {
  if (expression.kind == kColumn) {
    const AttrNumber attribute = get_attribute_number(expression.column);
    expression = attribute >= kFirstInputAttribute
                     ? make_value_reference(attribute - kFirstInputAttribute, expression.type)
                     : make_stored_reference(expression.column, expression.type);
    return;
  }
  Expression operation{
      .kind = expression.kind, .type = expression.type, .values = expression.values};
  for (Expression& argument : expression.arguments) {
    finish_expression(argument, has_rescaled_input);
    operation.arguments.push_back(is_constant(argument) ? argument
                                                        : make_value_reference(0, argument.type));
  }
  // Below the maximum precision, the translator adds no cast that can fail: this one is the user's.
  const bool is_numeric_cast = expression.kind == kCast && is_decimal(expression.type) &&
                               expression.type.precision < kMaxDecimalPrecision;
  require_support(is_numeric_cast || get_error_risk(operation) != ErrorRisk::kSpeculative);
  require_support(!has_rescaled_input ||
                  (expression.kind != kDivide && expression.kind != kQuotientScale &&
                   expression.kind != kFormatInteger));
}

/// Gives a choice between values of `type` that type. The translator gives it unlimited text.
void narrow_result_type(Expression& value, Type type) {
  if (is_subtype(value.type, type)) return;
  require_support(is_text(type) && (value.kind == kCase || value.kind == kCoalesce));
  value.type = type;
  for (Expression& argument : value.arguments) {
    if (is_text(argument.type)) narrow_result_type(argument, type);
  }
}

std::string translate_program(const ProgramSource& source, Relation relation) {
  ExpressionTranslator translator(kTargetVarno, nullptr);
  const auto translate_root = [&](const void* node) {
    Expression expression = translator.translate_expression(node).value;
    finish_expression(expression, source.has_rescaled_input);
    return expression;
  };
  const std::shared_ptr<const RelationTable> table = get_relation_table(relation);
  RowProgram program;
  foreach_ptr(Node, node, source.conditions) program.conditions.push_back(translate_root(node));
  foreach_node(TargetEntry, entry, source.assignments) {
    const ColumnSchema& column = *table->schema.find_column(get_column_id(entry->resno));
    Expression value = translate_root(entry->expr);
    narrow_result_type(value, column.type);
    program.assignments.push_back({column.id, std::move(value)});
  }
  foreach_node(TargetEntry, entry, source.checks) {
    program.checks.push_back({entry->resname, translate_root(entry->expr)});
  }
  std::string encoded = encode_row_program(program);
  require_support(encoded.size() <= kMaxPlannedProgramBytes &&
                  decode_row_program(encoded).has_value());
  return encoded;
}

}  // namespace

bool plan_row_program(WritePlan& plan, Relation relation, List* conditions, List* assignments,
                      const Bitmapset* known_attributes) {
  InputExtractor extractor(relation);
  ProgramSource source;
  foreach_ptr(Node, condition, conditions) {
    source.conditions = lappend(source.conditions, extractor.extract_inputs(condition));
  }
  foreach_node(TargetEntry, entry, assignments) {
    std::optional<Type> type =
        resolve_column_type(*TupleDescAttr(RelationGetDescr(relation), entry->resno - 1))
            .stored_type;
    if (type && !is_text(*type)) type.reset();
    auto* value = reinterpret_cast<Expr*>(
        extractor.extract_inputs(reinterpret_cast<Node*>(entry->expr), type));
    source.assignments =
        lappend(source.assignments, makeTargetEntry(value, entry->resno, nullptr, false));
  }
  if (!add_checks(plan, relation, known_attributes, extractor, source)) return false;
  List* roots = list_concat(list_concat_copy(source.conditions, source.assignments), source.checks);
  if (roots == NIL) return true;
  // The program is cached with the plan, so it must not depend on the time zone or other settings.
  if (contain_mutable_functions(reinterpret_cast<Node*>(roots)) ||
      calls_function(roots, uses_unscaled_value) ||
      list_length(extractor.get_inputs()) / 2 > int{kMaxColumnCount}) {
    return false;
  }
  source.has_rescaled_input = extractor.has_rescaled_input();
  return cpp_call([&] {
    try {
      const std::string program = translate_program(source, relation);
      pg_call([&] { set_row_program(plan, program, extractor.get_inputs()); });
      return true;
    } catch (const UnsupportedExpression&) {
      return false;
    }
  });
}

}  // namespace nyala
