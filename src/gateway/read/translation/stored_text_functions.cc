// The methods of ExpressionTranslator for char(n) and jsonb, whose columns store PostgreSQL's text
// form. No other translation accepts these types, because they do not compare as that text does.
#include <cctype>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/comparisons.h"
#include "gateway/read/translation/expression_translator.h"

extern "C" {
#include <utils/fmgroids.h>
#include <utils/json.h>
#include <utils/jsonb.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr size_t kMaxContainedMemberCount = 32;

/// Requires PostgreSQL mode.
const char* quote_json_string(std::string_view text) {
  StringInfoData quoted;
  initStringInfo(&quoted);
  escape_json_with_len(&quoted, text.data(), static_cast<int>(text.size()));
  return quoted.data;
}

/// The result is "" if there is no such member.
Expression make_member(Expression json, std::string_view name) {
  std::string quoted_name = pg_call([&] { return quote_json_string(name); });
  return make_operation(kJsonMember, kTextType, make_arguments(std::move(json)),
                        {std::move(quoted_name)});
}

Expression compare_with_text(ExpressionKind kind, Expression operand, const char* text) {
  return compare_expressions(kind, std::move(operand), make_constant(kTextType, text));
}

/// Returns the text that a member must have to contain `scalar`. Requires PostgreSQL mode.
const char* format_scalar(const JsonbValue& scalar) {
  if (scalar.type == jbvNull) return "null";
  if (scalar.type == jbvBool) return scalar.val.boolean ? "true" : "false";
  return quote_json_string({scalar.val.string.val, static_cast<size_t>(scalar.val.string.len)});
}

/// Adds the conditions under which `json` contains the object `pattern`.
void add_containment_tests(const Expression& json, JsonbContainer* pattern,
                           std::vector<Expression>& tests) {
  require_support(JsonContainerIsObject(pattern) && JsonContainerSize(pattern) > 0 &&
                  count_nodes(json) <= kMaxContainedMemberCount);
  JsonbIterator* iterator = pg_call([&] { return JsonbIteratorInit(pattern); });
  std::string name;
  for (JsonbValue value{};;) {
    const JsonbIteratorToken token =
        pg_call([&] { return JsonbIteratorNext(&iterator, &value, true); });
    if (token == WJB_DONE) return;
    if (token == WJB_KEY) name.assign(value.val.string.val, value.val.string.len);
    if (token != WJB_VALUE) continue;
    // Equal numbers can have different texts.
    require_support(value.type != jbvNumeric && tests.size() < kMaxContainedMemberCount);
    if (value.type == jbvBinary) {
      add_containment_tests(make_member(json, name), value.val.binary.data, tests);
    } else {
      tests.push_back(compare_with_text(kEqual, make_member(json, name),
                                        pg_call([&] { return format_scalar(value); })));
    }
  }
}

}  // namespace

Expression ExpressionTranslator::translate_stored_text(const void* expression) {
  if (IsA(expression, RelabelType)) {
    const auto* argument =
        reinterpret_cast<const Node*>(static_cast<const RelabelType*>(expression)->arg);
    const bool is_stored_text =
        pg_call([&] { return resolve_expression_type(argument).is_stored_as_text(); });
    return is_stored_text ? translate_stored_text(argument) : translate_value(argument);
  }
  if (IsA(expression, Var)) return translate_column(*static_cast<const Var*>(expression));
  auto* node = static_cast<Node*>(const_cast<void*>(expression));
  require_support(pg_call([&] {
    check_stack_depth();
    return exprType(node) == BPCHAROID;
  }));
  constexpr Translation kTranslateResult = &ExpressionTranslator::translate_characters;
  if (IsA(node, CaseExpr)) return translate_case(*castNode(CaseExpr, node), kTranslateResult).value;
  require_support(IsA(node, CoalesceExpr));
  return translate_coalesce(*castNode(CoalesceExpr, node), kTranslateResult).value;
}

Operand ExpressionTranslator::translate_characters(const void* expression) {
  const std::optional<TypedDatum> constant = find_constant(expression);
  return {constant ? translate_constant({TEXTOID, constant->datum})
                   : translate_padded_text(expression)};
}

Expression ExpressionTranslator::translate_padded_text(const void* expression) {
  Expression text = translate_stored_text(expression);
  while (IsA(expression, RelabelType)) {
    expression = static_cast<const RelabelType*>(expression)->arg;
  }
  const int64_t length =
      pg_call([&] { return resolve_expression_type(expression).find_padded_length(); }).value_or(0);
  if (!IsA(expression, Var) || length == 0) return text;
  Expression padded = make_node(kConcatenate, kTextType, std::move(text),
                                make_constant(kTextType, std::string(length, ' ')));
  return make_operation(kSubstring, kTextType, make_arguments(std::move(padded)),
                        {int64_t{0}, length});
}

Expression ExpressionTranslator::translate_trimmed_text(const void* expression) {
  Expression text = translate_stored_text(expression);
  const bool is_trimmed =
      translate_variable_ && IsA(expression, Var) &&
      pg_call([&] { return resolve_expression_type(expression).find_padded_length().has_value(); });
  return is_trimmed ? text : make_node(kTrimSpaces, kTextType, std::move(text));
}

void ExpressionTranslator::compare_padded_key(Expression& predicate) const {
  if (predicate.kind != kIn && (predicate.kind != kEqual || !is_constant(predicate.arguments[1])))
    return;
  Expression& operand = predicate.arguments[0];
  if (operand.kind != kTrimSpaces || operand.arguments[0].kind != kColumn) return;
  const auto key = std::ranges::find(padded_keys_, operand.arguments[0].column,
                                     &std::pair<ColumnId, int>::first);
  if (key == padded_keys_.end()) return;
  operand = Expression(operand.arguments[0]);
  for (Value& value : predicate.kind == kIn ? predicate.values : predicate.arguments[1].values) {
    auto* text = std::get_if<std::string>(&value);
    if (text == nullptr) continue;
    // No trimmed text ends in a space, so such a constant must be longer than every key.
    const int length = key->second + (text->ends_with(' ') ? 1 : 0);
    *text = pg_call([&] { return pad_text(*text, length); });
  }
}

Expression ExpressionTranslator::translate_json_member(const OpExpr& operation) {
  Expression json = translate_json(linitial(operation.args));
  if (operation.opfuncid == F_JSONB_OBJECT_FIELD ||
      operation.opfuncid == F_JSONB_OBJECT_FIELD_TEXT) {
    return make_member(std::move(json), require_text(lsecond(operation.args)));
  }
  const std::vector<TypedDatum> path =
      get_array_elements(require_constant(lsecond(operation.args)));
  require_support(!path.empty() && path.size() <= kMaxContainedMemberCount);
  for (const TypedDatum& step : path) {
    require_support(!step.datum.isnull);
    const std::string name = std::get<std::string>(translate_constant(step).values[0]);
    // A step that is a number also selects an element of an array.
    require_support(name.starts_with('_') || std::isalpha(static_cast<uint8_t>(name[0])) != 0);
    json = make_member(std::move(json), name);
  }
  return json;
}

Expression ExpressionTranslator::translate_json(const void* expression) {
  if (IsA(expression, Var) || IsA(expression, RelabelType))
    return translate_stored_text(expression);
  const auto* operation = static_cast<const OpExpr*>(expression);
  require_support(IsA(expression, OpExpr) && (operation->opfuncid == F_JSONB_OBJECT_FIELD ||
                                              operation->opfuncid == F_JSONB_EXTRACT_PATH));
  pg_call([] { check_stack_depth(); });
  return translate_json_member(*operation);
}

std::optional<Expression> ExpressionTranslator::translate_json_operator(const OpExpr& operation) {
  if (operation.opfuncid == F_JSONB_OBJECT_FIELD_TEXT ||
      operation.opfuncid == F_JSONB_EXTRACT_PATH_TEXT) {
    Expression member = translate_json_member(operation);
    Expression has_no_text = make_predicate(kIn, make_arguments(member), {"", "null"});
    return make_node(kCase, kTextType, std::move(has_no_text), make_constant(kTextType, {}),
                     make_node(kUnquoteJson, kTextType, std::move(member)));
  }
  if (operation.opfuncid != F_JSONB_CONTAINS) return std::nullopt;
  const Expression json = translate_json(linitial(operation.args));
  const std::optional<TypedDatum> pattern = find_constant(lsecond(operation.args));
  require_support(pattern.has_value());
  if (pattern->datum.isnull) return make_constant(kBooleanType, {});
  std::vector<Expression> tests;
  add_containment_tests(json, &pg_call([&] { return DatumGetJsonbP(pattern->datum.value); })->root,
                        tests);
  Expression is_contained = combine_predicates(kAnd, std::move(tests));
  if (json.kind != kJsonMember) return is_contained;
  return make_node(kCase, kBooleanType, compare_with_text(kEqual, json, ""),
                   make_constant(kBooleanType, {}), std::move(is_contained));
}

}  // namespace nyala
