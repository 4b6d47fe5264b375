#include "exec/plan/compiled_plan.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "common/data/type_categories.h"

namespace nyala {
namespace {

using namespace exec;
using enum ExpressionKind;

bool can_operation_fail(ExpressionKind kind) {
  return (kind >= kAdd && kind <= kCast) || kind == kDateBin || kind == kRangeLookup ||
         kind == kMonthBin || kind == kMonthNumber || kind == kAddMonths ||
         (kind >= kNumericSortKey && kind <= kParseNumeric);
}

class NodeBuilder {
 public:
  explicit NodeBuilder(std::vector<Node>& nodes) : nodes_(nodes) {}

  NodeIndex add_expression(const Expression& expression, bool returns_bin_index = false) {
    if (expression.kind == kCast && is_subtype(expression.arguments[0].type, expression.type)) {
      return add_expression(expression.arguments[0]);
    }
    Node node{.expression = &expression,
              .returns_bin_index = returns_bin_index,
              .can_fail = can_operation_fail(expression.kind)};
    for (const Expression& argument : expression.arguments) {
      node.arguments.push_back(add_expression(argument));
      node.can_fail |= nodes_[node.arguments.back()].can_fail;
    }
    const auto index = static_cast<NodeIndex>(nodes_.size());
    const NodeIndex existing_index =
        expression.kind == kColumn
            ? column_nodes_.try_emplace(expression.column, index).first->second
            : operation_nodes_.try_emplace(encode_identity(node), index).first->second;
    if (existing_index != index) return existing_index;
    if (expression.kind == kIn || expression.kind == kLookup || expression.kind == kRangeLookup) {
      node.lookup_table = std::make_unique<LookupTable>(expression, get_first_dictionary_id(index));
    } else if (expression.kind == kLike) {
      node.like_pattern = std::make_unique<LikePattern>(std::get<std::string>(expression.values[0]),
                                                        std::span(expression.values).subspan(1));
    } else if (is_text_function(expression.kind)) {
      node.text_function =
          std::make_unique<TextFunction>(expression, get_first_dictionary_id(index));
    }
    nodes_.push_back(std::move(node));
    return index;
  }

  std::optional<NodeIndex> add_optional_expression(const std::optional<Expression>& expression) {
    if (!expression) return std::nullopt;
    return add_expression(*expression);
  }

  void add_conjuncts(const Expression& filter, std::vector<NodeIndex>& conjuncts) {
    if (filter.kind != kAnd) return conjuncts.push_back(add_expression(filter));
    for (const Expression& argument : filter.arguments) add_conjuncts(argument, conjuncts);
  }

 private:
  /// Bytes tell -0 from 0, which the equality of values does not.
  static std::string encode_identity(const Node& node) {
    std::string identity;
    ByteWriter writer(identity);
    writer.write_fixed(node.expression->kind);
    writer.write_fixed(node.returns_bin_index);
    write_type(writer, node.expression->type);
    writer.write_varint(node.arguments.size());
    for (const NodeIndex argument : node.arguments) writer.write_varint(argument);
    if (node.expression->kind == kCast) write_type(writer, node.expression->arguments[0].type);
    for (const Value& value : node.expression->values) write_value(writer, view_value(value));
    return identity;
  }

  std::vector<Node>& nodes_;
  absl::flat_hash_map<ColumnId, NodeIndex> column_nodes_;
  absl::flat_hash_map<std::string, NodeIndex> operation_nodes_;
};

/// Conjuncts of a lower rank usually remove more rows for less work. Those that can fail come last
/// and keep their order, so each still follows every conjunct that preceded it in the plan.
int rank_conjunct(const Node& node) {
  if (node.can_fail) return 5;
  switch (node.expression->kind) {
    case kEqual:
      return 0;
    case kIn:
      return 1;
    case kNotEqual:
    case kNot:
    case kOr:
      return 3;
    case kLike:
      return 4;
    default:
      return 2;
  }
}

}  // namespace

CompiledPlan::CompiledPlan(ScanPlan source_plan) : source(std::move(source_plan)) {
  NodeBuilder builder(nodes);
  nodes.reserve(source.projections.size() + 2 * source.aggregates.size() + 8);
  if (source.filter) builder.add_conjuncts(*source.filter, conjuncts);
  std::ranges::stable_sort(conjuncts, {},
                           [&](NodeIndex index) { return rank_conjunct(nodes[index]); });
  projections.reserve(source.projections.size());
  for (const Expression& projection : source.projections) {
    projections.push_back(
        builder.add_expression(projection, source.is_aggregation && is_binned_key(projection)));
  }
  for (const Aggregate& aggregate : source.aggregates) {
    aggregates.push_back({builder.add_optional_expression(aggregate.argument),
                          builder.add_optional_expression(aggregate.filter)});
    CompiledAggregate& compiled = aggregates.back();
    compiled.is_skippable =
        (aggregate.kind == AggregateKind::kMin || aggregate.kind == AggregateKind::kMax) &&
        nodes[*compiled.argument].expression->kind == kColumn &&
        !(compiled.filter && nodes[*compiled.filter].can_fail);
  }
}

}  // namespace nyala
