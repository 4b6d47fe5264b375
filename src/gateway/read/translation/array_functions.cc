// The methods of ExpressionTranslator that search an array column for constants.
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/comparisons.h"
#include "gateway/read/translation/expression_translator.h"

extern "C" {
#include <utils/array.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

/// Returns one type for all types whose values are equal exactly if their texts are. Throws for an
/// element type whose equal values can have different texts.
Oid get_element_family(Oid type_id) {
  if (type_id == INT2OID || type_id == INT4OID || type_id == INT8OID) return INT8OID;
  if (type_id == TEXTOID || type_id == VARCHAROID) return TEXTOID;
  require_support(type_id == BOOLOID || type_id == UUIDOID ||
                  pg_call([&] { return type_is_enum(type_id); }));
  return type_id;
}

Oid get_array_family(const void* array) {
  return get_element_family(
      pg_call([&] { return get_base_element_type(exprType(static_cast<const Node*>(array))); }));
}

/// Returns the element as an array's text has it, with any quotes.
std::string format_element(const TypedDatum& element) {
  const std::string_view array = pg_call([&] {
    ArrayBuildState* state = accumArrayResult(nullptr, element.datum.value, element.datum.isnull,
                                              element.type, CurrentMemoryContext);
    return format_stored_text(get_array_type(element.type),
                              makeArrayResult(state, CurrentMemoryContext));
  });
  return std::string(array.substr(1, array.size() - 2));
}

Expression make_element_test(const Expression& array, std::vector<Value> elements) {
  return make_predicate(kHasArrayElement, make_arguments(array), std::move(elements));
}

}  // namespace

std::optional<Expression> ExpressionTranslator::translate_array_operator(const OpExpr& operation) {
  constexpr size_t kMaxContainedElementCount = 64;
  const bool is_overlap = operation.opfuncid == F_ARRAYOVERLAP;
  if (!is_overlap && operation.opfuncid != F_ARRAYCONTAINS &&
      operation.opfuncid != F_ARRAYCONTAINED)
    return std::nullopt;
  const void* column = linitial(operation.args);
  const void* pattern = lsecond(operation.args);
  if (is_overlap ? find_constant(column).has_value() : operation.opfuncid == F_ARRAYCONTAINED)
    std::swap(column, pattern);
  get_array_family(column);
  require_bytewise_equality(operation.inputcollid);
  const Expression array = translate_stored_text(column);
  const std::optional<TypedDatum> constant = find_constant(pattern);
  require_support(constant.has_value());
  if (constant->datum.isnull) return make_constant(kBooleanType, {});
  require_support(count_array_elements(*constant) <=
                  (is_overlap ? max_list_length_ : kMaxContainedElementCount));
  std::vector<Value> elements;
  for (const TypedDatum& element : get_array_elements(*constant)) {
    if (element.datum.isnull && !is_overlap) return make_uniform_predicate(array, false);
    if (!element.datum.isnull) elements.emplace_back(format_element(element));
  }
  if (is_overlap) return make_element_test(array, std::move(elements));
  if (elements.empty()) return make_uniform_predicate(array, true);
  std::vector<Expression> tests;
  for (Value& element : elements) tests.push_back(make_element_test(array, {std::move(element)}));
  return combine_predicates(kAnd, std::move(tests));
}

Expression ExpressionTranslator::translate_array_search(const ScalarArrayOpExpr& predicate) {
  const std::optional<TypedDatum> element = find_constant(linitial(predicate.args));
  require_support(element &&
                  get_builtin_operator_name(predicate.opno) == (predicate.useOr ? "=" : "<>") &&
                  get_element_family(element->type) == get_array_family(lsecond(predicate.args)));
  require_bytewise_equality(predicate.inputcollid);
  const Expression array = translate_stored_text(lsecond(predicate.args));
  Expression compares_null =
      element->datum.isnull ? compare_expressions(kNotEqual, array, make_constant(kTextType, "{}"))
                            : make_element_test(array, {"NULL"});
  Expression is_found =
      make_node(kAnd, kBooleanType, std::move(compares_null), make_constant(kBooleanType, {}));
  if (!element->datum.isnull) {
    is_found = make_node(kOr, kBooleanType, make_element_test(array, {format_element(*element)}),
                         std::move(is_found));
  }
  return predicate.useOr ? is_found : negate_predicate(std::move(is_found));
}

}  // namespace nyala
