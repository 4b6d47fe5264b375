#include "client/scan/sql_comparisons.h"

#include <absl/strings/ascii.h>

#include "client/write/sql_type_text.h"
#include "exec/expression/typed_text_function.h"
#include "exec/expression_builder.h"

namespace nyala {
namespace {

using enum ExpressionKind;

bool has_json_number(std::string_view document) {
  bool is_in_string = false;
  for (size_t offset = 0; offset < document.size(); offset += document[offset] == '\\' ? 2 : 1) {
    is_in_string ^= document[offset] == '"';
    if (!is_in_string && absl::ascii_isdigit(document[offset])) return true;
  }
  return false;
}

bool is_ordering(ExpressionKind kind) {
  return kind == kLess || kind == kLessOrEqual || kind == kGreater || kind == kGreaterOrEqual;
}

bool is_padded_type(const SqlType& type) {
  return !type.is_array && (type.name == "character" || type.name == "bpchar");
}

/// Returns an expression whose bytes compare as the values of `text` do, if the type has one.
Expression make_comparable_operand(const SqlType& type, Expression text, bool needs_order) {
  const Type text_type = text.type;
  if (is_padded_type(type)) return make_operation(kTrimSpaces, text_type, {std::move(text)});
  const std::optional<ExpressionKind> kind = type.find_sort_key_kind();
  if (!kind || (kind == kEnumSortKey && !needs_order)) return text;
  Expression key = make_operation(*kind, text_type, {std::move(text)}, {int64_t{0}});
  for (const SqlRules::EnumValue& value : type.enum_values)
    key.values.emplace_back(value.stored_text);
  return key;
}

/// Returns the text whose bytes compare with a result of make_comparable_operand as `text` does in
/// SQL.
Result<std::string> make_comparable_text(const SqlType& type, std::string_view text,
                                         bool needs_order) {
  if (is_padded_type(type)) return std::string(text.substr(0, text.find_last_not_of(' ') + 1));
  if (type.find_sort_key_kind()) {
    const SqlType exact_type{.name = type.is_interval() ? "interval" : type.name,
                             .enum_values = type.enum_values};
    ASSIGN_OR_RETURN(std::string stored_text, make_canonical_text(exact_type, text));
    const Expression key = make_comparable_operand(type, {.type = {TypeKind::kText}}, needs_order);
    if (key.arguments.empty()) return stored_text;
    exec::ScratchArena arena;
    return std::string(exec::TypedTextFunction(key).compute_text(stored_text, {}, arena).value());
  }
  if (type.name == "json" || type.is_array || (needs_order && !type.has_text_order())) {
    return make_error(ErrorCode::kUnsupported, "a scan cannot {} values of type {}{}; use SQL",
                      needs_order ? "order" : "compare", type.name, type.is_array ? "[]" : "");
  }
  // Without the modifier, the operand is not rounded to the column's precision.
  ASSIGN_OR_RETURN(std::string canonical_text, make_canonical_text({type.name}, text));
  if (type.name == "jsonb" && has_json_number(canonical_text)) {
    return make_error(ErrorCode::kUnsupported,
                      "a scan cannot compare jsonb numbers, since 1 and 1.0 are stored as "
                      "different text; use SQL");
  }
  return canonical_text;
}

/// Makes an equality test of the inet `column` also match the text of a cidr. Version 0.5.0 changed
/// that type to inet without a rewrite, so a host address may be stored with its prefix length.
Expression match_cidr_texts(ExpressionKind kind, Expression column, std::vector<Value> addresses) {
  for (const Value& address : std::vector(addresses)) {
    const auto* text = std::get_if<std::string>(&address);
    if (text != nullptr && !text->contains('/'))
      addresses.emplace_back(*text + (text->contains(':') ? "/128" : "/32"));
  }
  Expression match = make_predicate(kIn, {std::move(column)}, std::move(addresses));
  return kind == kNotEqual ? make_predicate(kNot, {std::move(match)}) : match;
}

/// `column` is an argument of `comparison`, and `constants` are its other operands.
Result<void> rewrite_comparison(const SqlType& type, bool is_key, Expression& comparison,
                                Expression& column, std::vector<Value>& constants) {
  const bool needs_order = is_ordering(comparison.kind);
  // A scan seeks a key only if it is compared as stored.
  const bool is_padded_key = is_key && is_padded_type(type) && !needs_order;
  for (Value& constant : constants) {
    auto* text = std::get_if<std::string>(&constant);
    if (text == nullptr) continue;
    // A text that is too long for the key equals no row.
    if (is_padded_key) {
      *text = make_canonical_text(type, *text).value_or(*text);
    } else {
      ASSIGN_OR_RETURN(*text, make_comparable_text(type, *text, needs_order));
    }
  }
  if (type.name == "inet" && !needs_order) {
    comparison = match_cidr_texts(comparison.kind, column, constants);
  } else if (!is_padded_key) {
    column = make_comparable_operand(type, std::move(column), needs_order);
  }
  return {};
}

Result<void> rewrite_expression(const SqlRules& rules, const Schema& schema,
                                Expression& expression) {
  std::vector<Expression>& arguments = expression.arguments;
  for (Expression& argument : arguments)
    RETURN_IF_ERROR(rewrite_expression(rules, schema, argument));
  Expression* operand = nullptr;
  std::vector<Value>* constants = nullptr;
  if (expression.kind == kIn && arguments.size() == 1) {
    operand = arguments.data();
    constants = &expression.values;
  } else if (arguments.size() == 2 && (expression.kind == kEqual || expression.kind == kNotEqual ||
                                       is_ordering(expression.kind))) {
    const size_t constant_index = arguments[0].kind == kConstant ? 0 : 1;
    if (arguments[constant_index].kind != kConstant) return {};
    operand = &arguments[1 - constant_index];
    constants = &arguments[constant_index].values;
  }
  if (operand == nullptr || operand->kind != kColumn) return {};
  const ColumnSchema* column = schema.find_column(operand->column);
  const auto type = column == nullptr ? std::nullopt : find_text_stored_type(rules, *column);
  if (!type) return {};
  const Result<void> rewritten =
      rewrite_comparison(*type, schema.is_key_column(column->id), expression, *operand, *constants);
  if (rewritten) return {};
  return add_context(rewritten.error(), fmt::format("filter on \"{}\"", column->name));
}

}  // namespace

Result<ScanPlan> rewrite_sql_comparisons(const SqlRules& rules, const Schema& schema,
                                         ScanPlan plan) {
  if (rules.column_types.empty()) return plan;
  if (plan.filter) RETURN_IF_ERROR(rewrite_expression(rules, schema, *plan.filter));
  for (Expression& projection : plan.projections)
    RETURN_IF_ERROR(rewrite_expression(rules, schema, projection));
  for (Aggregate& aggregate : plan.aggregates) {
    if (aggregate.argument) RETURN_IF_ERROR(rewrite_expression(rules, schema, *aggregate.argument));
    if (aggregate.filter) RETURN_IF_ERROR(rewrite_expression(rules, schema, *aggregate.filter));
  }
  return plan;
}

}  // namespace nyala
