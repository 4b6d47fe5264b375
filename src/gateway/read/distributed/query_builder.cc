// The variables of QueryBuilder, and its scans, filters, unions and sorts.
#include "gateway/read/distributed/query_builder.h"

#include <ranges>

#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_simplification.h"

extern "C" {
#include <catalog/pg_operator.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

/// Most nodes are merged into others, or removed.
constexpr size_t kMaxBuiltNodeCount = 4 * kMaxQueryNodeCount;

ColumnType resolve_type(const Node* expression) {
  return pg_call([&] { return resolve_expression_type(expression); });
}

bool is_variable(const Node* node) { return IsA(node, Var); }

/// Removes the casts of a char(n) to other lengths that do not change its text.
Node* remove_character_casts(Node* expression) {
  while (IsA(expression, RelabelType)) {
    auto* argument = reinterpret_cast<Node*>(castNode(RelabelType, expression)->arg);
    if (resolve_type(argument).base.oid != BPCHAROID) break;
    expression = argument;
  }
  return expression;
}

/// An average is a typed text if the scale of its sum varies.
Expression translate_stored_variable(const OutputColumn& layout, std::span<const Type> types) {
  const auto refer_to_output = [&](uint32_t index) {
    return make_input_reference(index, types[index]);
  };
  Expression value = refer_to_output(layout.value_index);
  if (!layout.count_index) return value;
  if (layout.display_scale_index) {
    value = format_number({std::move(value), refer_to_output(*layout.display_scale_index)});
  }
  return make_numeric_arithmetic(ExpressionKind::kDivide, std::move(value),
                                 format_number({refer_to_output(*layout.count_index)}));
}

Type get_common_type(Type left, Type right) {
  if (is_text(left)) return kTextType;
  if (is_decimal(left)) return get_common_decimal_type(left, right);
  require_support(left == right);
  return left;
}

}  // namespace

bool QueryRows::has_variables_of(const void* expression) const {
  return std::ranges::all_of(find_variables(expression), [&](const Var* variable) {
    return variables.contains(variable->varattno);
  });
}

void visit_output_indexes(OutputColumn& layout, absl::FunctionRef<void(uint32_t&)> visit) {
  visit(layout.value_index);
  for (std::optional<uint32_t>* index :
       {&layout.count_index, &layout.day_count_index, &layout.display_scale_index,
        &layout.sum_of_squares_index}) {
    if (*index) visit(**index);
  }
}

uint32_t QueryBuilder::Extension::add_column(Expression expression) {
  const std::vector<Type>& types = builder_.types_[rows_.node];
  if (expression.kind == ExpressionKind::kColumn &&
      expression.type == types[expression.column.value - 1]) {
    return expression.column.value - 1;
  }
  return types.size() + add_distinct_element(columns_, std::move(expression));
}

void QueryBuilder::Extension::add_node() {
  if (columns_.empty()) return;
  ScanPlan plan = make_identity_plan(builder_.types_[rows_.node]);
  std::ranges::move(columns_, std::back_inserter(plan.projections));
  columns_.clear();
  rows_.node = builder_.add_select(rows_.node, std::move(plan));
  rows_.is_sorted = false;
}

NodeIndex QueryBuilder::add_node(QueryNode node, std::vector<Type> types) {
  require_support(plan_.nodes.size() < kMaxBuiltNodeCount);
  for (const NodeIndex input : node.inputs) {
    node.estimated_row_count =
        std::max(node.estimated_row_count, plan_.nodes[input].estimated_row_count);
  }
  plan_.nodes.push_back(std::move(node));
  types_.push_back(std::move(types));
  return plan_.nodes.size() - 1;
}

NodeIndex QueryBuilder::add_select(NodeIndex input, ScanPlan plan) {
  std::vector<Type> types = get_output_types(plan);
  return add_node({SelectNode{std::move(plan)}, {input}}, std::move(types));
}

void QueryBuilder::set_row_estimate(const QueryRows& rows, double row_count) {
  plan_.nodes[rows.node].estimated_row_count = row_count;
}

Node* QueryBuilder::add_variable(QueryRows& rows, Oid type, int32 modifier, Oid collation,
                                 OutputColumn layout, bool is_computed) {
  require_support(variable_count_ < PG_INT16_MAX);
  const auto number = static_cast<AttrNumber>(++variable_count_);
  rows.variables.emplace(number, layout);
  return pg_call([&] {
    return reinterpret_cast<Node*>(makeVar(is_computed ? kComputedRelation : kStoredRelation,
                                           number, type, modifier, collation, 0));
  });
}

Node* QueryBuilder::add_variable(QueryRows& rows, const Node* expression,
                                 const PhysicalValue& value, OutputColumn layout) {
  layout.type = resolve_type(expression).base.oid;
  layout.is_stored_text = value.is_stored_text;
  const Oid collation = pg_call([&] { return exprCollation(expression); });
  Node* variable = add_variable(rows, layout.type, value.type_modifier, collation, layout,
                                /*is_computed=*/!value.is_stored_text);
  // A polymorphic function can tell a domain from its base type.
  return pg_call([&] {
    if (exprType(expression) == layout.type) return variable;
    return reinterpret_cast<Node*>(makeRelabelType(reinterpret_cast<Expr*>(variable),
                                                   exprType(expression), -1, collation,
                                                   COERCE_IMPLICIT_CAST));
  });
}

QueryRows QueryBuilder::scan_table(const QueryTable& table, std::span<Var* const> columns) {
  QueryRows rows;
  const int first_variable = variable_count_ + 1;
  ScanPlan plan{.allows_scan_cache = table.allows_scan_cache};
  for (const Var* column : columns) {
    const ColumnType type = resolve_type(reinterpret_cast<const Node*>(column));
    require_support(column->varattno > 0 && type.stored_type.has_value());
    Expression value{.kind = ExpressionKind::kColumn,
                     .type = *type.stored_type,
                     .column = get_column_id(column->varattno)};
    if (type.find_padded_length()) {
      value = make_node(ExpressionKind::kTrimSpaces, kTextType, std::move(value));
    }
    const OutputColumn layout{.type = type.base.oid,
                              .is_stored_text = type.is_stored_as_text(),
                              .value_index = static_cast<uint32_t>(plan.projections.size())};
    plan.projections.push_back(std::move(value));
    rows.columns.push_back(add_variable(rows, column->vartype, column->vartypmod, column->varcollid,
                                        layout, /*is_computed=*/false));
  }
  for (const Expression& column : table.key_columns) {
    add_variable(rows, InvalidOid, -1, InvalidOid,
                 {.value_index = static_cast<uint32_t>(plan.projections.size())},
                 /*is_computed=*/false);
    plan.projections.push_back(column);
  }
  std::vector<Type> types = get_output_types(plan);
  rows.node =
      add_node({TableNode{table.index, std::move(plan)}, {}, table.row_count}, std::move(types));
  if (!table.has_hidden_rows) {
    table_scans_.push_back({rows.node, first_variable, table.key_columns.size(), table.row_count});
  }
  return rows;
}

QueryRows QueryBuilder::add_values(std::span<Node* const> columns,
                                   std::span<const NullableDatum> values, size_t row_count) {
  QueryRows rows;
  ColumnBatch batch{.row_count = row_count};
  std::vector<Type> types;
  for (uint32_t index = 0; index < columns.size(); ++index) {
    const ColumnType type = resolve_type(columns[index]);
    require_support(type.stored_type.has_value());
    types.push_back(*type.stored_type);
    Column& column = batch.columns.emplace_back(types.back());
    for (size_t row = 0; row < row_count; ++row) {
      const NullableDatum datum = values[row * columns.size() + index];
      const std::optional<ValueView> value = pg_call([&]() -> std::optional<ValueView> {
        if (datum.isnull) return ValueView();
        if (type.is_stored_as_text()) return format_stored_text(type.base.oid, datum.value);
        return convert_datum(types.back(), datum.value);
      });
      require_support(value.has_value());
      column.append_value(*value);
    }
    const PhysicalValue value{.is_stored_text = type.is_stored_as_text()};
    rows.columns.push_back(add_variable(rows, columns[index], value, {.value_index = index}));
  }
  if (!columns.empty()) {
    const OutputColumn layout{.value_index = static_cast<uint32_t>(types.size())};
    Column& row_indexes = batch.columns.emplace_back(types.emplace_back(kBigintType));
    for (size_t row = 0; row < row_count; ++row)
      row_indexes.append_value(static_cast<int64_t>(row));
    Node* const row_index =
        add_variable(rows, INT8OID, -1, InvalidOid, layout, /*is_computed=*/true);
    rows.order.emplace().push_back({row_index, Int8LessOperator});
  }
  rows.node = add_node({ValuesNode{std::move(batch)}, {}, static_cast<double>(row_count)},
                       std::move(types));
  return rows;
}

QueryRows QueryBuilder::share_rows(const QueryRows& rows) {
  require_support(rows.correlated_conditions.empty() && rows.local_conditions.empty());
  QueryRows copy{.node = rows.node, .columns = rows.columns, .order = rows.order};
  absl::btree_map<AttrNumber, Node*> replacements;
  const auto rename_variables = [&](Node*& expression) {
    expression = replace_nodes(expression, is_variable, [&](Node* node) {
      const Var& variable = *castNode(Var, node);
      Node*& replacement = replacements[variable.varattno];
      if (replacement != nullptr) return replacement;
      const auto layout = rows.variables.find(variable.varattno);
      require_support(layout != rows.variables.end());
      return replacement =
                 add_variable(copy, variable.vartype, variable.vartypmod, variable.varcollid,
                              layout->second, variable.varno == kComputedRelation);
    });
  };
  std::ranges::for_each(copy.columns, rename_variables);
  if (copy.order) std::ranges::for_each(*copy.order, rename_variables, &OrderKey::expression);
  return copy;
}

void QueryBuilder::call_translator(
    const QueryRows& rows, std::span<const Type> types, const void* expression,
    absl::FunctionRef<void(ExpressionTranslator&, Node*)> translate) {
  List* runtime_values = NIL;
  Node* const extracted = pg_call([&] {
    const Bitmapset* relations =
        bms_add_member(bms_make_singleton(kStoredRelation), kComputedRelation);
    return extract_runtime_values(static_cast<Node*>(const_cast<void*>(expression)), relations,
                                  &runtime_values);
  });
  ExpressionTranslator::ValueSource read_runtime_value;
  if (evaluate_value_) {
    read_runtime_value = [&](int index) {
      return evaluate_value_(static_cast<Node*>(list_nth(runtime_values, index)));
    };
  }
  ExpressionTranslator translator(kStoredRelation, std::move(read_runtime_value));
  translator.set_variable_source([&](const Var& variable) {
    const auto entry = rows.variables.find(variable.varattno);
    require_support(entry != rows.variables.end());
    const OutputColumn& layout = entry->second;
    if (variable.varno == kStoredRelation) return Operand{translate_stored_variable(layout, types)};
    std::optional<Operand> value = translate_output(layout, types);
    if (!value) throw UnsupportedExpression{};
    return *std::move(value);
  });
  translate(translator, extracted);
}

QueryBuilder::PhysicalValue QueryBuilder::translate_value(const QueryRows& rows, Node* expression,
                                                          bool needs_text) {
  const ColumnType type = resolve_type(expression);
  // The servers would return a text for a name.
  require_support(type.base.oid != NAMEOID);
  if (type.base.oid == BPCHAROID) expression = remove_character_casts(expression);
  PhysicalValue value;
  call_translator(rows, types_[rows.node], expression, [&](auto& translator, Node* node) {
    const ColumnType source = resolve_type(node);
    const bool is_trimmed = IsA(node, Var) && source.find_padded_length() && !needs_text;
    const bool has_native_form = type.base.oid == NUMERICOID || type.base.oid == INTERVALOID;
    value.is_stored_text = needs_text || translator.has_stored_text(node) ||
                           (type.is_stored_as_text() && !has_native_form);
    if (is_trimmed) value.type_modifier = source.base.modifier;
    if (type.base.oid == BPCHAROID && !is_trimmed) {
      value.operand = translator.translate_characters(node);
    } else {
      value.operand = value.is_stored_text ? translator.translate_typed_text(node)
                                           : translator.translate_expression(node);
    }
  });
  return value;
}

Expression QueryBuilder::translate_key(const QueryRows& rows, Node* expression, bool needs_order) {
  Expression key;
  call_translator(rows, types_[rows.node], expression, [&](auto& translator, Node* node) {
    key = translator.translate_comparable_value(node, needs_order);
  });
  return key;
}

TypedDatum QueryBuilder::compute_constant(Node* expression) {
  std::optional<TypedDatum> constant;
  call_translator({}, {}, expression,
                  [&](auto& translator, Node* node) { constant = translator.find_constant(node); });
  if (!constant) throw UnsupportedExpression{};
  return *constant;
}

void QueryBuilder::filter_rows(QueryRows& rows, Node* condition, bool allows_local) {
  if (!rows.has_variables_of(condition)) {
    rows.correlated_conditions.push_back({condition});
    return;
  }
  if (rows.local_conditions.empty()) {
    try {
      ScanPlan plan = make_identity_plan(types_[rows.node]);
      plan.filter = translate_value(rows, condition).operand.value;
      if (plan.filter == make_boolean(true)) return;
      // The input of a limit of 0 is not computed.
      rows.node = is_constant(*plan.filter)
                      ? add_node({SortNode{.limit = 0}, {rows.node}}, types_[rows.node])
                      : add_select(rows.node, std::move(plan));
      rows.is_sorted = false;
      return;
    } catch (const UnsupportedExpression&) {
      require_support(allows_local);
    }
  }
  rows.local_conditions.push_back(condition);
}

QueryRows QueryBuilder::unite_rows(std::vector<QueryRows> inputs) {
  require_support(!inputs.empty() && std::ranges::all_of(inputs, [](const QueryRows& input) {
    return input.correlated_conditions.empty() && input.local_conditions.empty();
  }));
  // Applications rely on the order of the branches.
  QueryRows result{.order = std::nullopt};
  std::vector<ScanPlan> plans(inputs.size());
  for (size_t column = 0; column < inputs[0].columns.size(); ++column) {
    std::vector<PhysicalValue> values;
    for (QueryRows& input : inputs) values.push_back(translate_value(input, input.columns[column]));
    if (std::ranges::any_of(values, [&](const PhysicalValue& value) {
          return value.is_stored_text != values[0].is_stored_text ||
                 value.type_modifier != values[0].type_modifier;
        })) {
      for (auto [input, value] : std::views::zip(inputs, values)) {
        value = translate_value(input, input.columns[column], /*needs_text=*/true);
      }
    }
    Type type = values[0].operand.value.type;
    for (const PhysicalValue& value : values)
      type = get_common_type(type, value.operand.value.type);
    OutputColumn layout{.value_index = static_cast<uint32_t>(plans[0].projections.size())};
    if (std::ranges::any_of(values, [&](const PhysicalValue& value) {
          const Expression& number = value.operand.value;
          return value.operand.display_scale ||
                 (number.type.scale != type.scale && !is_null_constant(number));
        })) {
      layout.display_scale_index = layout.value_index + 1;
    }
    result.columns.push_back(add_variable(result, inputs[0].columns[column], values[0], layout));
    for (auto [plan, value] : std::views::zip(plans, values)) {
      // The cast of a text leaves its type unchanged.
      plan.projections.emplace_back(cast_expression(value.operand.value, type)).type = type;
      if (layout.display_scale_index) plan.projections.push_back(get_display_scale(value.operand));
    }
  }
  QueryNode node{UnionNode{}};
  for (auto [input, plan] : std::views::zip(inputs, plans)) {
    node.inputs.push_back(add_select(input.node, std::move(plan)));
  }
  std::vector<Type> types = types_[node.inputs[0]];
  result.node = add_node(std::move(node), std::move(types));
  return result;
}

SortKey QueryBuilder::add_sort_key(Extension& extension, const OrderKey& key) {
  const TypeCacheEntry* type = pg_call([&] {
    return lookup_type_cache(exprType(key.expression), TYPECACHE_LT_OPR | TYPECACHE_GT_OPR);
  });
  const bool is_descending = key.sort_operator == type->gt_opr;
  require_support(is_descending || key.sort_operator == type->lt_opr);
  require_bytewise_order(key.collation);
  return {extension.add_column(
              translate_key(extension.get_rows(), key.expression, /*needs_order=*/true)),
          is_descending, key.has_nulls_first};
}

void QueryBuilder::sort_rows(QueryRows& rows, uint64_t offset, std::optional<uint64_t> limit) {
  if (!rows.order) throw UnsupportedExpression{};
  SortNode sort{.offset = offset, .limit = limit};
  Extension extension(*this, rows);
  for (const OrderKey& key : *rows.order) sort.keys.push_back(add_sort_key(extension, key));
  extension.add_node();
  rows.node = add_node({std::move(sort), {rows.node}}, types_[rows.node]);
  rows.is_sorted = true;
}

BuiltQuery QueryBuilder::finish_query(QueryRows rows, bool needs_order) && {
  require_support(rows.correlated_conditions.empty());
  const bool has_no_order = rows.order && rows.order->empty();
  if (needs_order && !rows.is_sorted && !has_no_order) sort_rows(rows, 0, std::nullopt);
  BuiltQuery query;
  const auto refer_to_variable = [&](Node* node) {
    Var* variable = castNode(Var, node);
    const auto layout = rows.variables.find(variable->varattno);
    require_support(layout != rows.variables.end());
    const auto index = std::ranges::find(query.variables, variable->varattno,
                                         [](const auto& entry) { return entry.first->varattno; }) -
                       query.variables.begin();
    if (index == std::ssize(query.variables))
      query.variables.emplace_back(variable, layout->second);
    return pg_call([&] {
      return reinterpret_cast<Node*>(makeVar(INDEX_VAR, static_cast<AttrNumber>(index + 1),
                                             variable->vartype, variable->vartypmod,
                                             variable->varcollid, 0));
    });
  };
  const auto list_expressions = [&](const std::vector<Node*>& expressions) {
    List* list = NIL;
    for (Node* expression : expressions) {
      Node* element = replace_nodes(expression, is_variable, refer_to_variable);
      list = pg_call([&] { return lappend(list, element); });
    }
    return list;
  };
  query.columns = list_expressions(rows.columns);
  query.conditions = list_expressions(rows.local_conditions);

  std::vector<uint32_t*> output_indexes;
  for (OutputColumn& layout : query.variables | std::views::values) {
    visit_output_indexes(layout, [&](uint32_t& index) { output_indexes.push_back(&index); });
  }
  plan_.nodes.resize(rows.node + 1);
  query.plan = simplify_plan(std::move(plan_), types_, output_indexes);
  require_support(validate_query_plan(query.plan).has_value());
  return query;
}

}  // namespace nyala
