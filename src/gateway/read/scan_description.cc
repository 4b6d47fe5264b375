#include "gateway/read/scan_description.h"

#include <array>

extern "C" {
#include <commands/explain_format.h>
#include <optimizer/optimizer.h>
#include <rewrite/rewriteManip.h>
#include <utils/ruleutils.h>
}

namespace nyala {
namespace {

/// No Param of this kind survives the planning of sublinks.
constexpr ParamKind kPlaceholderKind = PARAM_SUBLINK;

constexpr std::array kIntegerFields = {
    &ScanDescription::relation_index,        &ScanDescription::first_relation_index,
    &ScanDescription::ordered_filter_count,  &ScanDescription::is_grouped,
    &ScanDescription::is_regrouped,          &ScanDescription::has_security_order,
    &ScanDescription::group_limit,           &ScanDescription::security_filter_count,
    &ScanDescription::groups_per_time_bucket};
constexpr std::array kExpressionFields = {
    &ScanDescription::filters,      &ScanDescription::group_keys,   &ScanDescription::aggregates,
    &ScanDescription::join_keys,    &ScanDescription::limits,       &ScanDescription::sort_keys,
    &ScanDescription::join_filters, &ScanDescription::group_filters};
constexpr std::array kOtherListFields = {
    &ScanDescription::columns,      &ScanDescription::join_types,
    &ScanDescription::joined_keys,  &ScanDescription::joined_outputs,
    &ScanDescription::sort_options, &ScanDescription::sort_outputs};

struct DependencyContext {
  const Bitmapset* scanned = nullptr;
  /// An enclosing node within the examined expression supplies the value of a CaseTestExpr.
  bool has_case_value = false;
};

bool depends_on_row(Node* node, DependencyContext* context) {
  if (node == nullptr) return false;
  switch (nodeTag(node)) {
    case T_Var:
      return bms_is_member(castNode(Var, node)->varno, context->scanned);
    case T_CaseTestExpr:
      return !context->has_case_value;
    case T_CaseExpr:
    case T_ArrayCoerceExpr: {
      auto* argument =
          reinterpret_cast<Node*>(IsA(node, CaseExpr) ? castNode(CaseExpr, node)->arg
                                                      : castNode(ArrayCoerceExpr, node)->arg);
      if (argument == nullptr) break;
      DependencyContext inner{.scanned = context->scanned, .has_case_value = true};
      return depends_on_row(argument, context) ||
             expression_tree_walker(node, depends_on_row, &inner);
    }
    case T_Aggref:
    case T_AlternativeSubPlan:
    case T_CurrentOfExpr:
    case T_GroupingFunc:
    case T_PlaceHolderVar:
    case T_SubPlan:
    case T_WindowFunc:
      return true;
    default:
      break;
  }
  return expression_tree_walker(node, depends_on_row, context);
}

struct ExtractionContext {
  const Bitmapset* scanned = nullptr;
  List** runtime_values = nullptr;
};

/// Equal values share an index, so that an aggregate of HAVING stays equal to that of the outputs.
int add_runtime_value(const Node* node, List** runtime_values) {
  foreach_ptr(Node, value, *runtime_values) {
    if (equal(value, node)) return foreach_current_index(value);
  }
  *runtime_values = lappend(*runtime_values, copyObjectImpl(node));
  return list_length(*runtime_values) - 1;
}

Node* replace_runtime_values(Node* node, ExtractionContext* context) {
  if (node == nullptr) return nullptr;
  if (is_expression_fragment(node) || IsA(node, Const) ||
      !is_runtime_value(node, context->scanned)) {
    return expression_tree_mutator(node, replace_runtime_values, context);
  }
  Param* placeholder = makeNode(Param);
  placeholder->paramkind = kPlaceholderKind;
  placeholder->paramid = add_runtime_value(node, context->runtime_values);
  placeholder->paramtype = exprType(node);
  placeholder->paramtypmod = exprTypmod(node);
  placeholder->paramcollid = exprCollation(node);
  placeholder->location = -1;
  return reinterpret_cast<Node*>(placeholder);
}

Node* restore_runtime_values(Node* node, List* runtime_values) {
  if (node == nullptr) return nullptr;
  const int index = get_placeholder_index(node);
  if (index >= 0) return static_cast<Node*>(list_nth(runtime_values, index));
  return expression_tree_mutator(node, restore_runtime_values, runtime_values);
}

/// Turns the expressions of a description back into SQL.
struct ExpressionPrinter {
  List* deparse_context = NIL;
  List* runtime_values = NIL;
  int range_table_offset = 0;
  bool has_table_prefixes = false;

  char* format_expression(const void* expression) const {
    auto* copy = static_cast<Node*>(copyObjectImpl(expression));
    OffsetVarNodes(copy, range_table_offset, 0);
    return deparse_expression(restore_runtime_values(copy, runtime_values), deparse_context,
                              has_table_prefixes, false);
  }

  List* format_expressions(List* expressions) const {
    List* texts = NIL;
    foreach_ptr(Node, expression, expressions) texts =
        lappend(texts, format_expression(expression));
    return texts;
  }
};

void explain_list(const char* label, List* texts, ExplainState* output) {
  if (texts != NIL) ExplainPropertyList(label, texts, output);
}

const char* get_join_name(int type) {
  if (type == JOIN_INNER) return "Inner";
  if (type == JOIN_LEFT) return "Left";
  return type == JOIN_SEMI ? "Semi" : "Anti";
}

List* format_joins(const ScanDescription& description, const ExpressionPrinter& printer) {
  List* texts = NIL;
  foreach_int(type, description.join_types) {
    const int index = foreach_current_index(type);
    const List* joined_keys = list_nth_node(List, description.joined_keys, index);
    const char* equalities = "";
    foreach_ptr(Node, key, list_nth_node(List, description.join_keys, index)) {
      const int key_index = foreach_current_index(key);
      equalities = psprintf("%s%s%s = %s", equalities, key_index > 0 ? " AND " : "",
                            printer.format_expression(key),
                            printer.format_expression(list_nth(joined_keys, key_index)));
    }
    texts = lappend(texts, psprintf("%s (%s)", get_join_name(type), equalities));
  }
  return texts;
}

List* format_sort_keys(const ScanDescription& description, const ExpressionPrinter& printer) {
  List* texts = NIL;
  foreach_int(options, description.sort_options) {
    const bool is_descending = (options & kSortDescending) != 0;
    const bool has_nulls_first = (options & kSortNullsFirst) != 0;
    const char* null_order = has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
    const void* key = list_nth(description.sort_keys, foreach_current_index(options));
    texts = lappend(texts,
                    psprintf("%s%s%s", printer.format_expression(key), is_descending ? " DESC" : "",
                             has_nulls_first != is_descending ? null_order : ""));
  }
  return texts;
}

List* pack_fields(const ScanDescription& description) {
  List* integers = NIL;
  for (const auto field : kIntegerFields) integers = lappend_int(integers, description.*field);
  List* packed = lappend(NIL, integers);
  for (const auto field : kExpressionFields) packed = lappend(packed, description.*field);
  for (const auto field : kOtherListFields) {
    packed = lappend(packed, copyObjectImpl(description.*field));
  }
  return packed;
}

}  // namespace

bool is_expression_fragment(const Node* node) {
  return IsA(node, List) || IsA(node, TargetEntry) || IsA(node, CaseWhen) ||
         IsA(node, SortGroupClause) || IsA(node, JsonFormat) || IsA(node, JsonReturning) ||
         IsA(node, JsonBehavior) || IsA(node, WindowFuncRunCondition);
}

bool is_runtime_value(Node* expression, const Bitmapset* scanned) {
  // Planning calls this for each node of an expression, which can take quadratic time.
  CHECK_FOR_INTERRUPTS();
  DependencyContext context{.scanned = scanned};
  return !depends_on_row(expression, &context) && !contain_volatile_functions(expression) &&
         !expression_returns_set(expression);
}

Node* extract_runtime_values(Node* expression, const Bitmapset* scanned, List** runtime_values) {
  ExtractionContext context{.scanned = scanned, .runtime_values = runtime_values};
  return replace_runtime_values(expression, &context);
}

bool contains_subquery_result(void* expression, PlannerInfo* root) {
  auto* node = static_cast<Node*>(expression);
  if (node == nullptr) return false;
  if (!IsA(node, Param)) return expression_tree_walker(node, contains_subquery_result, root);
  const Param* parameter = castNode(Param, node);
  if (parameter->paramkind != PARAM_EXEC) return false;
  for (; root != nullptr; root = root->parent_root) {
    foreach_node(SubPlan, subquery, root->init_plans) {
      if (list_member_int(subquery->setParam, parameter->paramid)) return true;
    }
  }
  return false;
}

int get_placeholder_index(const Node* node) {
  if (!IsA(node, Param)) return -1;
  const auto* parameter = reinterpret_cast<const Param*>(node);
  return parameter->paramkind == kPlaceholderKind ? parameter->paramid : -1;
}

List* pack_description(ScanDescription description, const Bitmapset* scanned,
                       List** runtime_values) {
  for (const auto field : kExpressionFields) {
    auto* expressions = reinterpret_cast<Node*>(description.*field);
    description.*field =
        castNode(List, extract_runtime_values(expressions, scanned, runtime_values));
  }
  return pack_fields(description);
}

void store_description(const ScanDescription& description, CustomScan& plan) {
  plan.custom_private = pack_fields(description);
}

ScanDescription unpack_description(const CustomScan& plan) {
  ScanDescription description;
  int index = 0;
  const auto read_list = [&] { return static_cast<List*>(list_nth(plan.custom_private, index++)); };
  const List* integers = read_list();
  for (size_t field = 0; field < kIntegerFields.size(); ++field) {
    description.*kIntegerFields[field] = list_nth_int(integers, static_cast<int>(field));
  }
  for (const auto field : kExpressionFields) description.*field = read_list();
  for (const auto field : kOtherListFields) description.*field = read_list();
  return description;
}

int get_range_table_offset(const CustomScan& plan, const ScanDescription& description) {
  return bms_next_member(plan.custom_relids, -1) - description.first_relation_index;
}

void explain_description(CustomScan& plan, List* runtime_values, List* ancestors,
                         ExplainState* output) {
  const ScanDescription description = unpack_description(plan);
  const ExpressionPrinter printer{
      .deparse_context = set_deparse_context_plan(output->deparse_cxt, &plan.scan.plan, ancestors),
      .runtime_values = runtime_values,
      .range_table_offset = get_range_table_offset(plan, description),
      .has_table_prefixes = output->verbose || description.join_types != NIL};
  explain_list("Pushed Join", format_joins(description, printer), output);
  if (List* filters = list_concat_copy(description.filters, description.join_filters)) {
    ExplainPropertyText("Pushed Filter", printer.format_expression(make_ands_explicit(filters)),
                        output);
  }
  explain_list("Pushed Group Key", printer.format_expressions(description.group_keys), output);
  explain_list("Pushed Aggregates", printer.format_expressions(description.aggregates), output);
  if (description.group_filters != NIL) {
    ExplainPropertyText("Pushed Having",
                        printer.format_expression(make_ands_explicit(description.group_filters)),
                        output);
  }
  explain_list("Pushed Sort Key", format_sort_keys(description, printer), output);
  if (description.group_limit != 0) {
    ExplainPropertyInteger("Pushed Limit per Group", nullptr, description.group_limit, output);
  }
  foreach_ptr(Node, limit, description.limits) {
    ExplainPropertyText(foreach_current_index(limit) == 0 ? "Pushed Limit" : "Pushed Offset",
                        printer.format_expression(limit), output);
  }
}

}  // namespace nyala
