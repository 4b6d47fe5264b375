#include "gateway/read/translation/expression_translator.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "common/limits.h"
#include "exec/plan/plan_validation.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/scan_description.h"
#include "gateway/read/translation/comparisons.h"

extern "C" {
#include <access/transam.h>
#include <utils/pg_locale.h>
}

namespace nyala {
namespace {

/// Several translations repeat an operand, so nesting them could grow a tree exponentially.
constexpr size_t kMaxNodeCount = 100'000;
constexpr size_t kUncheckedNodeCount = 2000;
constexpr size_t kMaxNodesPerSourceNode = 100;
constexpr size_t kMaxCaseValueNodeCount = 100;

size_t measure_depth(const Expression& expression) {
  size_t depth = 0;
  for (const Expression& argument : expression.arguments)
    depth = std::max(depth, measure_depth(argument));
  return depth + 1;
}

bool count_source_nodes(Node* node, size_t* node_count) {
  if (node == nullptr) return false;
  ++*node_count;
  return expression_tree_walker(node, count_source_nodes, node_count);
}

bool has_bounded_size(const Expression& translation, const void* source) {
  const size_t node_count = count_nodes(translation);
  if (node_count <= kUncheckedNodeCount) return true;
  size_t source_count = 0;
  pg_call(
      [&] { count_source_nodes(static_cast<Node*>(const_cast<void*>(source)), &source_count); });
  return node_count <= std::min(kMaxNodeCount, source_count * kMaxNodesPerSourceNode);
}

template <class T>
const T& get_node(const Node* node) {
  return *reinterpret_cast<const T*>(node);
}

ColumnType resolve_type(const void* expression) {
  return pg_call([&] { return resolve_expression_type(expression); });
}

pg_locale_t get_locale(Oid collation) {
  return pg_call([&] { return pg_newlocale_from_collation(collation); });
}

}  // namespace

void require_bytewise_equality(Oid collation) {
  require_support(collation == InvalidOid || get_locale(collation)->deterministic);
}

void require_bytewise_order(Oid collation) {
  require_support(collation == InvalidOid || get_locale(collation)->collate_is_c);
}

std::string_view get_builtin_function_name(Oid function) {
  if (function >= FirstGenbkiObjectId) return {};
  return pg_call([&] { return get_func_name(function); });
}

std::string_view get_builtin_operator_name(Oid operator_id) {
  require_support(operator_id < FirstGenbkiObjectId);
  return pg_call([&] { return get_opname(operator_id); });
}

std::optional<Type> find_joined_column_type(const Var& column) {
  return column.vartype == BPCHAROID ? kTextType : find_type(column.vartype, column.vartypmod);
}

const TimeZoneRules& get_zone_for_types(Type first, Type second) {
  const bool has_zone =
      first.kind == TypeKind::kTimestampTz || second.kind == TypeKind::kTimestampTz;
  return has_zone ? get_session_zone_rules() : get_utc_rules();
}

void ExpressionTranslator::add_joined_column(const Var& column, Expression lookup) {
  joined_columns_.push_back({column.varno, column.varattno, std::move(lookup)});
}

void ExpressionTranslator::add_group_output(const Node* node, std::optional<Operand> value) {
  group_outputs_.emplace_back(node, std::move(value));
}

void ExpressionTranslator::add_guard(GuardKind kind, const Expression& expression) {
  if (!probe_) return;
  std::optional<Expression>& guard = guards_.emplace_back();
  if (!group_outputs_.empty()) return;
  switch (kind) {
    case GuardKind::kTrue:
      guard = expression;
      break;
    case GuardKind::kNotTrue:
      guard = replace_null_predicate(negate_predicate(expression), true);
      break;
    case GuardKind::kNotFalse:
      guard = replace_null_predicate(expression, true);
      break;
    case GuardKind::kNull:
      guard = make_null_test(expression);
      break;
  }
}

bool ExpressionTranslator::is_reached(int runtime_value_index) const {
  if (!probe_ || !probe_->is_pending(runtime_value_index)) return true;
  std::vector<Expression> conditions;
  for (const std::optional<Expression>& guard : guards_) {
    if (!guard) throw UnsupportedExpression{};
    conditions.push_back(*guard);
  }
  return probe_->has_matching_row(std::move(conditions));
}

Operand ExpressionTranslator::translate_expression(const void* expression) {
  Operand operand = translate_operand(expression);
  require_support(measure_depth(operand.value) <= kMaxDepth &&
                  validate_expression(operand.value).has_value());
  return operand;
}

Operand ExpressionTranslator::translate_group_key(const void* expression) {
  // The values of such a column have one length, so equal values have equal texts.
  const ColumnType type = resolve_type(expression);
  if (IsA(expression, Var) && type.find_padded_length()) return {translate_padded_text(expression)};
  if (const TextForm form = find_typed_text_form(expression); form != TextForm::kNone) {
    return {translate_compared_value(expression, form)};
  }
  return translate_expression(expression);
}

std::optional<TypedDatum> ExpressionTranslator::find_constant(const void* expression) const {
  const auto* node = static_cast<const Node*>(expression);
  const auto get_type = [&] { return pg_call([&] { return get_base_type(exprType(node)); }); };
  if (IsA(node, Const)) {
    const auto& constant = get_node<Const>(node);
    return TypedDatum{get_type(), {constant.constvalue, constant.constisnull}};
  }
  const int index = get_placeholder_index(node);
  if (index < 0) return std::nullopt;
  const Oid type = get_type();
  if (!is_reached(index)) return TypedDatum{type, {.value = 0, .isnull = true}};
  return read_runtime_value_ ? TypedDatum{type, read_runtime_value_(index)}
                             : make_sample_constant(type);
}

TypedDatum ExpressionTranslator::require_constant(const void* expression) const {
  const std::optional<TypedDatum> constant = find_constant(expression);
  require_support(constant && !constant->datum.isnull);
  return *constant;
}

std::string ExpressionTranslator::require_text(const void* expression) const {
  Expression constant = translate_constant(require_constant(expression));
  require_support(is_text(constant.type));
  return std::get<std::string>(std::move(constant.values[0]));
}

Operand ExpressionTranslator::translate_operand(const void* expression) {
  if (const std::optional<TypedDatum> constant = find_constant(expression)) {
    return {translate_constant(*constant)};
  }
  for (const auto& [node, value] : group_outputs_) {
    if (!pg_call([&] { return equal(node, expression); })) continue;
    require_support(value.has_value());
    return *value;
  }
  ++depth_;
  const absl::Cleanup restore_depth = [this] { --depth_; };
  require_support(depth_ <= kMaxDepth);
  Operand operand = dispatch_node(static_cast<const Node*>(expression));
  compare_padded_key(operand.value);
  require_support(has_bounded_size(operand.value, expression) &&
                  (!operand.display_scale || has_bounded_size(*operand.display_scale, expression)));
  return operand;
}

std::vector<Operand> ExpressionTranslator::translate_operands(const List* expressions) {
  std::vector<Operand> operands;
  foreach_ptr(Node, expression, expressions) operands.push_back(translate_operand(expression));
  return operands;
}

Operand ExpressionTranslator::dispatch_node(const Node* node) {
  switch (nodeTag(node)) {
    case T_Var:
      if (is_computed_variable(node)) return translate_variable_(get_node<Var>(node));
      require_support(!resolve_type(node).is_stored_as_text());
      return {translate_column(get_node<Var>(node))};
    case T_RelabelType: {
      Operand operand = translate_operand(get_node<RelabelType>(node).arg);
      const Type type = get_pushed_type(resolve_type(node).base.oid);
      require_support(type.kind == operand.value.type.kind ||
                      (is_text(type) && is_text(operand.value.type)));
      return operand;
    }
    case T_CoerceViaIO:
      return {translate_text_cast(get_node<CoerceViaIO>(node))};
    case T_OpExpr:
      return translate_operator(get_node<OpExpr>(node));
    case T_FuncExpr:
      return translate_function(get_node<FuncExpr>(node));
    case T_BoolExpr:
      return {translate_boolean_operation(get_node<BoolExpr>(node))};
    case T_BooleanTest:
      return {translate_boolean_test(get_node<BooleanTest>(node))};
    case T_DistinctExpr:
      return {translate_distinct_test(get_node<DistinctExpr>(node))};
    case T_ScalarArrayOpExpr:
      return {translate_array_predicate(get_node<ScalarArrayOpExpr>(node))};
    case T_RowCompareExpr:
      return {translate_row_comparison(get_node<RowCompareExpr>(node))};
    case T_NullTest: {
      const auto& test = get_node<NullTest>(node);
      Expression is_null =
          make_null_test(has_stored_text(test.arg) ? translate_typed_text(test.arg).value
                                                   : translate_value(test.arg));
      return {test.nulltesttype == IS_NULL ? is_null : negate_predicate(std::move(is_null))};
    }
    case T_CaseExpr:
      return translate_case(get_node<CaseExpr>(node), &ExpressionTranslator::translate_operand);
    case T_CaseTestExpr:
      require_support(case_value_ != nullptr);
      return *case_value_;
    case T_CoalesceExpr:
      return translate_coalesce(get_node<CoalesceExpr>(node),
                                &ExpressionTranslator::translate_operand);
    case T_NullIfExpr:
      return translate_null_if(get_node<NullIfExpr>(node));
    case T_MinMaxExpr: {
      const auto& extremum = get_node<MinMaxExpr>(node);
      require_bytewise_order(extremum.inputcollid);
      return make_extremum(extremum.op == IS_GREATEST ? ExpressionKind::kGreaterOrEqual
                                                      : ExpressionKind::kLessOrEqual,
                           translate_operands(extremum.args));
    }
    default:
      throw UnsupportedExpression{};
  }
}

Expression ExpressionTranslator::translate_column(const Var& column) const {
  require_support(group_outputs_.empty());
  if (translate_variable_) return translate_variable_(column).value;
  if (column.varno == relation_index_) {
    const std::optional<Type> type = resolve_type(&column).stored_type;
    require_support(column.varattno > 0 && type.has_value());
    return {
        .kind = ExpressionKind::kColumn, .type = *type, .column = get_column_id(column.varattno)};
  }
  const auto joined = std::ranges::find_if(joined_columns_, [&](const JoinedColumn& candidate) {
    return candidate.relation_index == column.varno && candidate.attribute == column.varattno;
  });
  require_support(joined != joined_columns_.end());
  return joined->lookup;
}

Operand ExpressionTranslator::translate_case(const CaseExpr& selection,
                                             Translation translate_result) {
  std::optional<Operand> case_value;
  if (selection.arg != nullptr) {
    case_value = translate_operand(selection.arg);
    require_support(count_nodes(case_value->value) <= kMaxCaseValueNodeCount);
  }
  std::vector<Expression> conditions;
  std::vector<Operand> results;
  const auto translate_condition = [&](const Expr* condition) {
    const absl::Cleanup restore_value = [this, outer = case_value_] { case_value_ = outer; };
    if (case_value) case_value_ = &*case_value;
    return translate_value(condition);
  };
  const Expr* default_result = selection.defresult;
  const GuardScope guards(*this);
  foreach_node(CaseWhen, branch, selection.args) {
    Expression condition = translate_condition(branch->expr);
    if (!is_known(condition)) {
      {
        const GuardScope branch_guards(*this);
        add_guard(GuardKind::kTrue, condition);
        results.push_back((this->*translate_result)(branch->result));
      }
      add_guard(GuardKind::kNotTrue, condition);
      conditions.push_back(std::move(condition));
    } else if (condition == make_boolean(true)) {
      default_result = branch->result;
      break;
    }
  }
  results.push_back((this->*translate_result)(default_result));
  return make_case(std::move(conditions), std::move(results));
}

Operand ExpressionTranslator::translate_coalesce(const CoalesceExpr& selection,
                                                 Translation translate_result) {
  std::vector<Operand> arguments;
  const GuardScope guards(*this);
  foreach_ptr(Node, argument, selection.args) {
    const Expression& value = arguments.emplace_back((this->*translate_result)(argument)).value;
    if (is_known(value) && !is_null_constant(value)) break;
    add_guard(GuardKind::kNull, value);
  }
  return make_coalesce(std::move(arguments));
}

Operand ExpressionTranslator::translate_null_if(const NullIfExpr& selection) {
  Expression is_equal =
      translate_predicate(get_builtin_operator_name(selection.opno), selection.inputcollid,
                          linitial(selection.args), lsecond(selection.args));
  Operand value = translate_operand(linitial(selection.args));
  return make_case(make_arguments(std::move(is_equal)),
                   {{make_constant(value.value.type, {})}, value});
}

}  // namespace nyala
