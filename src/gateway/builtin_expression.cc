#include "gateway/builtin_expression.h"

namespace nyala {
namespace {

bool has_user_function(Node* node, void*) {
  if (node == nullptr) return false;
  const auto is_user_function = [](Oid id, void*) { return id >= FirstNormalObjectId; };
  return check_functions_in_node(node, is_user_function, nullptr) ||
         expression_tree_walker(node, has_user_function, nullptr);
}

}  // namespace

bool is_builtin_expression(Node* expression) { return !has_user_function(expression, nullptr); }

}  // namespace nyala
