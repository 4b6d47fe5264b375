// The methods of ExpressionTranslator for numerics, intervals and enum values that are stored as
// text. translate_operand rejects them, so that no text operation is applied to them by mistake.
#include <absl/cleanup/cleanup.h>

#include "common/data/expression_validation.h"
#include "exec/expression/typed_text_function.h"
#include "gateway/catalog/enum_values.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/comparisons.h"
#include "gateway/read/translation/expression_translator.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

bool is_absolute_value(const Node* node) {
  return IsA(node, FuncExpr) && reinterpret_cast<const FuncExpr*>(node)->funcid == F_ABS_NUMERIC;
}

bool is_numeric_division(const Node* node) {
  return IsA(node, OpExpr) && reinterpret_cast<const OpExpr*>(node)->opfuncid == F_NUMERIC_DIV;
}

/// Returns the arguments whose typed text makes `node` typed text. Requires PostgreSQL mode.
List* list_value_arguments(Node* node) {
  check_stack_depth();
  if (IsA(node, RelabelType)) return lappend(NIL, castNode(RelabelType, node)->arg);
  if (IsA(node, CoalesceExpr)) return castNode(CoalesceExpr, node)->args;
  if (IsA(node, OpExpr) && exprType(node) == NUMERICOID) return castNode(OpExpr, node)->args;
  if (is_absolute_value(node)) return castNode(FuncExpr, node)->args;
  if (!IsA(node, CaseExpr)) return NIL;
  List* results = lappend(NIL, castNode(CaseExpr, node)->defresult);
  foreach_node(CaseWhen, branch, castNode(CaseExpr, node)->args) results =
      lappend(results, branch->result);
  return results;
}

Expression make_sort_key(Expression text, Oid type_id, bool appends_text) {
  if (is_null_constant(text)) return text;
  const ExpressionKind kind = type_id == NUMERICOID    ? kNumericSortKey
                              : type_id == INTERVALOID ? kIntervalSortKey
                                                       : kEnumSortKey;
  Expression key =
      make_operation(kind, kTextType, make_arguments(std::move(text)), {int64_t{appends_text}});
  if (kind == kEnumSortKey) {
    for (EnumValue& value : list_enum_values(type_id))
      key.values.emplace_back(std::move(value.stored_text));
  }
  require_support(validate_expression(key).has_value());
  if (!is_constant(key.arguments[0])) return key;
  exec::ScratchArena arena;
  const auto constant = exec::TypedTextFunction(key).compute_text(
      std::get<std::string>(key.arguments[0].values[0]), {}, arena);
  require_support(constant.has_value());
  return make_constant(kTextType, std::string(*constant));
}

Expression make_absolute_text(Expression text) {
  constexpr size_t kMaxRepeatedNodeCount = 100;
  require_support(count_nodes(text) <= kMaxRepeatedNodeCount);
  Expression is_negative = make_predicate(kLike, make_arguments(text), {"-%"});
  Expression digits =
      make_operation(kSubstring, kTextType, make_arguments(text), {int64_t{1}, int64_t{INT64_MAX}});
  return make_node(kCase, kTextType, std::move(is_negative), std::move(digits), std::move(text));
}

}  // namespace

Expression make_numeric_arithmetic(ExpressionKind kind, Expression left, Expression right) {
  return make_operation(kNumericArithmetic, kTextType,
                        make_arguments(std::move(left), std::move(right)),
                        {int64_t{std::to_underlying(kind)}});
}

Expression format_number(Operand number) {
  require_support(is_exact(number.value.type) || number.value.type == kIntervalType);
  Expression text = make_node(kFormatNumber, kTextType, std::move(number.value));
  if (number.display_scale) text.arguments.push_back(*std::move(number.display_scale));
  return text;
}

Expression translate_typed_constant(const TypedDatum& constant) {
  if (constant.datum.isnull) return make_constant(kTextType, {});
  return make_constant(kTextType, std::string(pg_call([&] {
                         return format_stored_text(constant.type, constant.datum.value);
                       })));
}

Expression make_comparable_text(Expression text, Oid type_id, std::string_view name) {
  const ColumnType type = pg_call([&] { return resolve_column_type(type_id, -1); });
  require_support(type.has_sort_key());
  // Block statistics and key selection apply only to the column itself.
  if (type.text_form == TextForm::kEnum && (name == "=" || name == "<>")) return text;
  return make_sort_key(std::move(text), type.base.oid, /*appends_text=*/false);
}

TextForm ExpressionTranslator::find_typed_text_form(const void* expression) const {
  auto* node = static_cast<Node*>(const_cast<void*>(expression));
  if (is_computed_variable(node)) return TextForm::kNone;
  // kDivide takes the scales of its operands from their types.
  if (translate_variable_ && is_numeric_division(node) &&
      has_varying_scale(castNode(OpExpr, node)->args)) {
    return TextForm::kNumeric;
  }
  if (!IsA(node, Var))
    return find_common_text_form(pg_call([&] { return list_value_arguments(node); }));
  const ColumnType type = pg_call([&] { return resolve_expression_type(node); });
  return type.has_sort_key() ? type.text_form : TextForm::kNone;
}

bool ExpressionTranslator::has_varying_scale(const List* expressions) const {
  foreach_ptr(Node, node, expressions) {
    if (is_numeric_division(node) ||
        (is_computed_variable(node) && translate_variable_(*castNode(Var, node)).display_scale) ||
        has_varying_scale(IsA(node, NullIfExpr)
                              ? reinterpret_cast<NullIfExpr*>(node)->args
                              : pg_call([&] { return list_value_arguments(node); }))) {
      return true;
    }
  }
  return false;
}

TextForm ExpressionTranslator::find_common_text_form(const List* expressions) const {
  foreach_ptr(Node, expression, expressions) {
    if (const TextForm form = find_typed_text_form(expression); form != TextForm::kNone)
      return form;
  }
  return TextForm::kNone;
}

bool ExpressionTranslator::has_stored_text(const void* expression) const {
  if (is_computed_variable(expression)) return false;
  if (!IsA(expression, Var)) return find_typed_text_form(expression) != TextForm::kNone;
  return pg_call([&] { return resolve_expression_type(expression).is_stored_as_text(); });
}

Expression ExpressionTranslator::translate_sort_key(const void* expression, bool appends_text) {
  if (find_typed_text_form(expression) == TextForm::kNone)
    return translate_expression(expression).value;
  const Oid type_id = pg_call([&] { return resolve_expression_type(expression).base.oid; });
  return make_sort_key(translate_typed_text(expression).value, type_id, appends_text);
}

Operand ExpressionTranslator::translate_typed_text(const void* expression) {
  if (const std::optional<TypedDatum> constant = find_constant(expression))
    return {translate_typed_constant(*constant)};
  auto* node = static_cast<Node*>(const_cast<void*>(expression));
  if (IsA(node, Var) && has_stored_text(node)) return {translate_column(*castNode(Var, node))};
  // An absolute value has two levels.
  depth_ += 2;
  const absl::Cleanup restore_depth = [this] { depth_ -= 2; };
  require_support(depth_ < kMaxDepth);
  if (find_typed_text_form(node) == TextForm::kNone) {
    return {format_number(translate_expression(node))};
  }
  constexpr Translation kTranslateResult = &ExpressionTranslator::translate_typed_text;
  switch (nodeTag(node)) {
    case T_RelabelType:
      return translate_typed_text(castNode(RelabelType, node)->arg);
    case T_CaseExpr:
      return translate_case(*castNode(CaseExpr, node), kTranslateResult);
    case T_CoalesceExpr:
      return translate_coalesce(*castNode(CoalesceExpr, node), kTranslateResult);
    case T_OpExpr:
      return {translate_numeric_operator(*castNode(OpExpr, node))};
    default:
      return {
          make_absolute_text(translate_typed_text(linitial(castNode(FuncExpr, node)->args)).value)};
  }
}

Expression ExpressionTranslator::translate_numeric_operator(const OpExpr& operation) {
  const ExpressionKind kind = get_arithmetic_kind(get_builtin_operator_name(operation.opno));
  Expression left = list_length(operation.args) == 1
                        ? make_constant(kTextType, "0")
                        : translate_typed_text(linitial(operation.args)).value;
  return make_numeric_arithmetic(kind, std::move(left),
                                 translate_typed_text(llast(operation.args)).value);
}

Expression ExpressionTranslator::translate_number(const void* expression, Type type) {
  if (find_typed_text_form(expression) != TextForm::kNumeric) return translate_value(expression);
  require_support(is_decimal(type) || type == kDoubleType);
  return make_node(kParseNumeric, type, translate_typed_text(expression).value);
}

}  // namespace nyala
