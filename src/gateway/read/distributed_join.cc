#include "gateway/read/distributed_join.h"

#include "common/type_categories.h"
#include "gateway/error_bridge.h"
#include "gateway/read/comparisons.h"
#include "gateway/read/distributed_input.h"
#include "gateway/read/group_numbering.h"

namespace nyala {
namespace {

JoinKind convert_join_type(int type) {
  if (type == JOIN_INNER) return JoinKind::kInner;
  if (type == JOIN_LEFT) return JoinKind::kLeft;
  return type == JOIN_SEMI ? JoinKind::kSemi : JoinKind::kAnti;
}

/// Returns the output of the joined input that `key` names, or the constant TRUE that it is.
Expression find_build_key(const Node* key, const List* columns, const DistributedInput& rows) {
  if (!IsA(key, Var)) return make_boolean(true);
  foreach_ptr(Node, column, columns) {
    const std::optional<Operand>& output = rows.outputs[foreach_current_index(column)];
    if (output && is_same_column(column, *reinterpret_cast<const Var*>(key))) return output->value;
  }
  throw UnsupportedExpression{};
}

/// The joins with lookup tables make their copies of a row after all distributed joins.
Expression require_single_copy(Expression expression) {
  require_support(!uses_copy_index(expression));
  return expression;
}

}  // namespace

void add_distributed_join(const ScanDescription& description, int join_index, PlanState& input,
                          ExpressionTranslator& translator, RemoteScan& remote) {
  const auto get_list = [&](const List* lists) { return list_nth_node(List, lists, join_index); };
  DistributedPlan probe = remote.copy_source();
  DistributedInput build = translate_distributed_input(input);
  ScanPlan& build_plan = build.source.plan;
  JoinedPlan join{.kind = convert_join_type(list_nth_int(description.join_types, join_index)),
                  .first_column = get_next_derived_column(probe)};
  const List* columns = get_list(description.joined_outputs);
  foreach_ptr(Node, key, get_list(description.join_keys)) {
    Expression probe_key = remove_lossless_casts(translator.translate_expression(key).value);
    const void* joined_key =
        list_nth(get_list(description.joined_keys), foreach_current_index(key));
    Expression build_key = find_build_key(static_cast<const Node*>(joined_key), columns, build);
    if (!is_compatible(probe_key.type, build_key.type)) {
      require_support(is_exact(probe_key.type) && is_exact(build_key.type));
      const Type type = get_common_decimal_type(probe_key.type, build_key.type);
      probe_key = cast_expression(std::move(probe_key), type);
      build_key = cast_expression(std::move(build_key), type);
    }
    join.keys.push_back(require_single_copy(std::move(probe_key)));
    build_plan.projections.push_back(std::move(build_key));
  }
  ExpressionTranslator joined_translator = translator;
  foreach_ptr(Node, column, columns) {
    const std::optional<Operand>& output = build.outputs[foreach_current_index(column)];
    if (output && IsA(column, Var) &&
        pg_call([&] { return is_column_used(description, *castNode(Var, column)); })) {
      joined_translator.add_joined_column(*castNode(Var, column),
                                          project_operand(*output, build_plan, join.first_column));
    }
  }
  ScanPlan pairs;
  foreach_ptr(Node, condition, get_list(description.join_conditions)) {
    add_filter(pairs, require_single_copy(joined_translator.translate_expression(condition).value));
  }
  join.condition = std::move(pairs.filter);
  join.input = std::make_shared<const DistributedPlan>(std::move(build.source));
  probe.joins.push_back(std::move(join));
  require_support(probe.joins.size() < kMaxStageJoinCount);
  remote.set_source(std::move(probe));
  translator = std::move(joined_translator);
}

}  // namespace nyala
