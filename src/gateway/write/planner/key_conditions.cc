#include "gateway/write/planner/key_conditions.h"

#include <array>

#include "common/limits.h"
#include "gateway/write/planner/expression_forms.h"
#include "gateway/write/planner/write_plan.h"

extern "C" {
#include <access/stratnum.h>
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <parser/parse_relation.h>
#include <rewrite/rewriteManip.h>
}

namespace nyala {
namespace {

/// By position in the key. Null where a conjunct gives no value.
using KeyValues = std::array<Node*, kMaxKeyColumnCount>;

/// Appends `value` to `array`, which is created if null. Integers become bigint, to share a type.
void append_element(Node*& array, Node* value) {
  const Oid type = is_integer_type(exprType(value)) ? INT8OID : exprType(value);
  if (array == nullptr) {
    ArrayExpr* expression = makeNode(ArrayExpr);
    expression->element_typeid = type;
    expression->array_typeid = get_array_type(type);
    expression->array_collid = get_typcollation(type);
    expression->location = -1;
    array = reinterpret_cast<Node*>(expression);
  }
  List*& elements = castNode(ArrayExpr, array)->elements;
  elements = lappend(elements, coerce_to_target_type(nullptr, value, exprType(value), type, -1,
                                                     COERCION_IMPLICIT, COERCE_IMPLICIT_CAST, -1));
}

Node* replace_subquery_parameters(Node* node, void* entry_index) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, Param) || castNode(Param, node)->paramkind != PARAM_SUBLINK) {
    return expression_tree_mutator(node, replace_subquery_parameters, entry_index);
  }
  const Param* parameter = castNode(Param, node);
  return reinterpret_cast<Node*>(makeVar(*static_cast<int*>(entry_index), parameter->paramid,
                                         parameter->paramtype, parameter->paramtypmod,
                                         parameter->paramcollid, 0));
}

class KeyMatcher {
 public:
  KeyMatcher(const Query* query, Relation relation, List* key_attributes)
      : query_(query), relation_(relation), key_attributes_(key_attributes) {}

  void add_conjunct(Node* conjunct) {
    const bool has_matched =
        IsA(conjunct, SubLink)
            ? match_subquery(castNode(SubLink, conjunct))
            : !contain_volatile_functions(conjunct) &&
                  (match_equalities(conjunct) || match_array(conjunct) || match_row_list(conjunct));
    if (!has_matched) result_.remaining_conjuncts = lappend(result_.remaining_conjuncts, conjunct);
  }

  std::optional<KeyConditions> get_result() {
    for (int position = 0; position < list_length(key_attributes_); ++position) {
      if (values_[position] == nullptr) return std::nullopt;
      result_.key_values = lappend(result_.key_values, values_[position]);
    }
    return result_;
  }

 private:
  /// Returns -1 unless the attribute is a key column that has no value yet.
  int find_open_position(AttrNumber attribute) const {
    foreach_int(key_attribute, key_attributes_) {
      const int position = foreach_current_index(key_attribute);
      if (key_attribute == attribute && values_[position] == nullptr) return position;
    }
    return -1;
  }

  /// Matches a conjunction of nothing but equalities on distinct key columns.
  std::optional<KeyValues> parse_equalities(Node* conjunction) const {
    KeyValues values{};
    foreach_ptr(Node, conjunct, flatten_boolean(conjunction, AND_EXPR)) {
      const auto comparison = match_comparison(conjunct, query_->resultRelation, relation_);
      if (!comparison || comparison->strategy != BTEqualStrategyNumber) return std::nullopt;
      const int position = find_open_position(comparison->attribute);
      if (position < 0 || values[position] != nullptr) return std::nullopt;
      values[position] = reinterpret_cast<Node*>(comparison->value);
    }
    return values;
  }

  bool match_equalities(Node* conjunction) {
    const std::optional<KeyValues> values = parse_equalities(conjunction);
    for (size_t position = 0; values && position < values->size(); ++position) {
      if ((*values)[position] != nullptr) values_[position] = (*values)[position];
    }
    return values.has_value();
  }

  bool match_array(Node* conjunct) {
    if (result_.has_set_values || !IsA(conjunct, ScalarArrayOpExpr)) return false;
    const ScalarArrayOpExpr* operation = castNode(ScalarArrayOpExpr, conjunct);
    auto* array = static_cast<Node*>(lsecond(operation->args));
    const int position = find_open_position(get_column_attribute(
        static_cast<Node*>(linitial(operation->args)), query_->resultRelation));
    if (position < 0 || !operation->useOr || !OidIsValid(get_element_type(exprType(array))) ||
        get_comparison_strategy(operation->opno, operation->inputcollid) != BTEqualStrategyNumber ||
        find_used_attributes(array, query_->resultRelation, relation_) != nullptr) {
      return false;
    }
    values_[position] = make_unnest_call(array);
    return result_.has_set_values = true;
  }

  /// PostgreSQL parses (a, b) IN ((1, 2), (3, 4)) as a disjunction of conjunctions.
  bool match_row_list(Node* conjunct) {
    if (result_.has_set_values || !is_orclause(conjunct)) return false;
    KeyValues arrays{};
    foreach_ptr(Node, row, flatten_boolean(conjunct, OR_EXPR)) {
      const std::optional<KeyValues> values = parse_equalities(row);
      if (!values) return false;
      for (int position = 0; position < list_length(key_attributes_); ++position) {
        Node* value = (*values)[position];
        if (foreach_current_index(row) > 0 && (value == nullptr) != (arrays[position] == nullptr)) {
          return false;
        }
        if (value != nullptr) append_element(arrays[position], value);
      }
    }
    for (int position = 0; position < list_length(key_attributes_); ++position) {
      if (arrays[position] != nullptr) values_[position] = make_unnest_call(arrays[position]);
    }
    return result_.has_set_values = true;
  }

  /// Turns the subquery into a join. Repeated keys are harmless, since a row is written only once.
  bool match_subquery(SubLink* link) {
    if (link->subLinkType != ANY_SUBLINK || contain_vars_of_level(link->subselect, 1) ||
        checkExprHasSubLink(link->testexpr) || contain_volatile_functions(link->testexpr)) {
      return false;
    }
    int entry_index = list_length(query_->rtable) + list_length(result_.new_entries) + 1;
    if (!match_equalities(replace_subquery_parameters(link->testexpr, &entry_index))) return false;
    const ParseNamespaceItem* item =
        addRangeTableEntryForSubquery(make_parsestate(nullptr), castNode(Query, link->subselect),
                                      makeAlias("keys", NIL), false, true);
    result_.new_entries = lappend(result_.new_entries, item->p_rte);
    return true;
  }

  const Query* query_;
  Relation relation_;
  List* key_attributes_;
  KeyValues values_{};
  KeyConditions result_;
};

}  // namespace

std::optional<KeyConditions> match_key_conditions(const Query* query, Relation relation,
                                                  List* key_attributes, List* conjuncts) {
  KeyMatcher matcher(query, relation, key_attributes);
  foreach_ptr(Node, conjunct, conjuncts) matcher.add_conjunct(conjunct);
  return matcher.get_result();
}

}  // namespace nyala
