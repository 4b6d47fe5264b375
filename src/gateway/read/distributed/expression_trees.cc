#include "gateway/read/distributed/expression_trees.h"

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/expression_algebra.h"

extern "C" {
#include <utils/typcache.h>
}

namespace nyala {
namespace {

/// Each level of subqueries can double the size of an expression.
constexpr size_t kMaxNodeCount = 200'000;

struct NodeSearch {
  NodePredicate is_match;
  List* matches = NIL;
};

bool collect_matches(Node* node, NodeSearch* search) {
  if (node == nullptr) return false;
  if (!search->is_match(node)) return expression_tree_walker(node, collect_matches, search);
  search->matches = lappend(search->matches, node);
  return false;
}

bool exceeds_node_count(Node* node, size_t* node_count) {
  return node != nullptr && (++*node_count > kMaxNodeCount ||
                             expression_tree_walker(node, exceeds_node_count, node_count));
}

struct NodeReplacement {
  NodePredicate is_match;
  /// Pairs of a match and its replacement.
  const std::vector<std::pair<Node*, Node*>>& replacements;
};

Node* replace_matches(Node* node, NodeReplacement* context) {
  if (node == nullptr) return nullptr;
  if (!context->is_match(node)) return expression_tree_mutator(node, replace_matches, context);
  const auto entry =
      std::ranges::find(context->replacements, node, &std::pair<Node*, Node*>::first);
  return entry != context->replacements.end() ? entry->second : node;
}

Node* get_mutable_node(const void* expression) {
  return static_cast<Node*>(const_cast<void*>(expression));
}

}  // namespace

std::vector<Node*> find_nodes(const void* expression, NodePredicate is_match) {
  NodeSearch search{is_match};
  pg_call([&] { collect_matches(get_mutable_node(expression), &search); });
  std::vector<Node*> nodes;
  foreach_ptr(Node, node, search.matches) nodes.push_back(node);
  return nodes;
}

std::vector<Var*> find_variables(const void* expression) {
  std::vector<Var*> variables;
  for (Node* node : find_nodes(expression, [](const Node* node) { return IsA(node, Var); })) {
    variables.push_back(castNode(Var, node));
  }
  return variables;
}

Node* replace_nodes(const void* expression, NodePredicate is_match,
                    absl::FunctionRef<Node*(Node*)> make_replacement) {
  Node* const root = get_mutable_node(expression);
  if (root == nullptr) return nullptr;
  if (pg_call([&] { return is_match(root); })) return make_replacement(root);
  std::vector<std::pair<Node*, Node*>> replacements;
  for (Node* node : find_nodes(root, is_match)) {
    replacements.emplace_back(node, make_replacement(node));
  }
  NodeReplacement context{is_match, replacements};
  Node* result = pg_call([&] { return replace_matches(root, &context); });
  size_t node_count = 0;
  require_support(!pg_call([&] { return exceeds_node_count(result, &node_count); }));
  return result;
}

Node* make_null_of(const Node* expression) {
  return pg_call([&] {
    return reinterpret_cast<Node*>(
        makeNullConst(exprType(expression), exprTypmod(expression), exprCollation(expression)));
  });
}

Node* make_conditional(Node* condition, Node* result, Node* otherwise) {
  return pg_call([&] {
    CaseWhen* branch = makeNode(CaseWhen);
    branch->expr = reinterpret_cast<Expr*>(condition);
    branch->result = reinterpret_cast<Expr*>(result);
    CaseExpr* selection = makeNode(CaseExpr);
    selection->casetype = exprType(result);
    selection->casecollid = exprCollation(result);
    selection->args = lappend(NIL, branch);
    selection->defresult = reinterpret_cast<Expr*>(otherwise);
    return reinterpret_cast<Node*>(selection);
  });
}

Node* make_operator_call(Oid operator_id, Node* left, Node* right, Oid collation) {
  return pg_call([&] {
    Expr* call = make_opclause(operator_id, BOOLOID, false, reinterpret_cast<Expr*>(left),
                               reinterpret_cast<Expr*>(right), InvalidOid, collation);
    set_opfuncid(castNode(OpExpr, call));
    return reinterpret_cast<Node*>(call);
  });
}

Node* make_equality(Node* left, Node* right) {
  const Oid operator_id =
      pg_call([&] { return lookup_type_cache(exprType(left), TYPECACHE_EQ_OPR)->eq_opr; });
  require_support(OidIsValid(operator_id));
  return make_operator_call(operator_id, left, right, pg_call([&] { return exprCollation(left); }));
}

bool are_nodes_equal(const void* left, const void* right) {
  return pg_call([&] { return equal(left, right); });
}

}  // namespace nyala
