#include "gateway/read/translation/pushdown_scope.h"

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/scan_description.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <utils/typcache.h>
}

namespace nyala {
namespace {

template <class Function>
bool is_supported(Function&& function) {
  return cpp_call([&] {
    try {
      function();
      return true;
    } catch (const UnsupportedExpression&) {
      return false;
    }
  });
}

/// Calls translate(translator, expression with placeholders).
template <class Function>
bool can_translate(const PushdownScope& scope, void* expression, Function&& translate) {
  List* runtime_values = NIL;
  const Node* extracted =
      extract_runtime_values(static_cast<Node*>(expression), scope.relations, &runtime_values);
  return is_supported([&] {
    ExpressionTranslator translator(scope.relation_index, nullptr);
    foreach_node(Var, column, scope.joined_columns) {
      // Any expression of the right type that is not a constant can stand in for the lookup.
      translator.add_joined_column(*column, {.kind = ExpressionKind::kColumn,
                                             .type = *find_joined_column_type(*column),
                                             .column = ColumnId{1}});
    }
    translate(translator, extracted);
  });
}

}  // namespace

bool PushdownScope::can_push_expression(void* expression) const {
  return can_translate(*this, expression, [](ExpressionTranslator& translator, const Node* node) {
    translator.translate_expression(node);
  });
}

bool PushdownScope::can_push_sort_key(void* expression) const {
  return can_translate(*this, expression, [](ExpressionTranslator& translator, const Node* node) {
    translator.translate_sort_key(node);
  });
}

bool PushdownScope::can_push_group_key(void* expression, bool is_regrouped) const {
  return can_translate(*this, expression, [&](ExpressionTranslator& translator, const Node* node) {
    ScanPlan plan;
    add_group_key(plan, translator, node, is_regrouped);
  });
}

bool PushdownScope::can_push_aggregate(Aggref* call) const {
  return can_translate(*this, call, [](ExpressionTranslator& translator, const Node* node) {
    ScanPlan plan;
    add_aggregate(plan, translator, *reinterpret_cast<const Aggref*>(node));
  });
}

bool PushdownScope::can_push_group_filter(List* keys, List* aggregates, List* conditions) const {
  List* lists = lappend(lappend(lappend(NIL, keys), aggregates), conditions);
  return can_translate(*this, lists, [](ExpressionTranslator& translator, const Node* node) {
    const auto* extracted = reinterpret_cast<const List*>(node);
    const ScanDescription description{.group_keys = linitial_node(List, extracted),
                                      .aggregates = lsecond_node(List, extracted),
                                      .group_filters = lthird_node(List, extracted)};
    ScanPlan plan;
    const std::vector<OutputColumn> outputs = add_groups(plan, translator, description);
    translate_group_filter(plan, translator, description, outputs);
  });
}

bool has_native_order(const SortGroupClause& clause, const Node* expression, bool& is_descending) {
  const TypeCacheEntry* type =
      lookup_type_cache(exprType(expression), TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  is_descending = clause.sortop == type->gt_opr;
  const Oid collation = exprCollation(expression);
  return (is_descending || clause.sortop == type->lt_opr) &&
         get_base_type(exprType(expression)) != BPCHAROID &&
         is_supported([&] { require_bytewise_order(collation); });
}

bool has_native_equality(Oid operator_id, Oid collation) {
  return is_supported([&] {
    require_support(get_builtin_operator_name(operator_id) == "=");
    require_bytewise_equality(collation);
  });
}

}  // namespace nyala
