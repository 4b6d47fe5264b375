// The text functions of ExpressionTranslator.
#include <algorithm>

#include "common/data/expression_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/expression_translator.h"
#include "gateway/read/translation/text_matching.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr int64_t kEndPosition = std::numeric_limits<int64_t>::max();

Expression make_substring(Expression text, int64_t begin, int64_t end) {
  return make_operation(kSubstring, kTextType, make_arguments(std::move(text)), {begin, end});
}

/// Requires a text or an integer.
Expression convert_to_text(Expression value) {
  if (is_text(value.type)) return value;
  require_support(is_integer(value.type));
  return make_node(kFormatInteger, kTextType, std::move(value));
}

/// A literal argument of concat has the type unknown, whose datum is a C string.
Expression translate_literal(NullableDatum literal) {
  return make_constant(kTextType, literal.isnull ? Value() : Value(DatumGetCString(literal.value)));
}

}  // namespace

Expression ExpressionTranslator::translate_text_cast(const CoerceViaIO& cast) {
  require_support(cast.resulttype == TEXTOID || cast.resulttype == VARCHAROID);
  return convert_to_text(translate_value(cast.arg));
}

Expression ExpressionTranslator::translate_concatenation(const List* arguments, bool skips_nulls) {
  std::optional<Expression> result;
  foreach_ptr(Node, argument, arguments) {
    const std::optional<TypedDatum> constant = find_constant(argument);
    Expression text;
    if (constant && constant->type == UNKNOWNOID) {
      text = translate_literal(constant->datum);
    } else if (pg_call([&] { return exprType(argument); }) == BPCHAROID) {
      text = translate_characters(argument).value;
    } else {
      text = convert_to_text(translate_value(argument));
    }
    if (skips_nulls) {
      text = make_node(kCoalesce, kTextType, std::move(text), make_constant(kTextType, ""));
    }
    result = result ? make_node(kConcatenate, kTextType, *std::move(result), std::move(text))
                    : std::move(text);
  }
  return *std::move(result);
}

std::optional<Expression> ExpressionTranslator::translate_text_function(const FuncExpr& call) {
  const auto translate_text = [&] { return translate_value(linitial(call.args)); };
  const auto get_integer = [&](int index) -> int64_t {
    return DatumGetInt32(require_constant(list_nth(call.args, index)).datum.value);
  };
  const auto get_text = [&](int index) { return require_text(list_nth(call.args, index)); };
  const auto make_search = [&](ExpressionKind kind, Type type, std::vector<Value> values) {
    require_bytewise_equality(call.inputcollid);
    Expression search =
        make_operation(kind, type, make_arguments(translate_text()), std::move(values));
    require_support(call.inputcollid != InvalidOid && validate_expression(search));
    return search;
  };
  const auto make_trim = [&](bool trims_start, bool trims_end) {
    const std::string characters = list_length(call.args) == 2 ? get_text(1) : " ";
    return make_search(kTrim, kTextType,
                       {trims_start ? characters : "", trims_end ? characters : ""});
  };
  switch (call.funcid) {
    case F_STRPOS:
    case F_POSITION_TEXT_TEXT:
      return make_search(kPosition, {TypeKind::kInt32}, {get_text(1)});
    case F_SPLIT_PART:
      return make_search(kSplitPart, kTextType, {get_text(1), get_integer(2)});
    case F_REPLACE:
      return make_search(kReplaceText, kTextType, {get_text(1), get_text(2)});
    case F_BTRIM_TEXT:
    case F_BTRIM_TEXT_TEXT:
      return make_trim(true, true);
    case F_LTRIM_TEXT:
    case F_LTRIM_TEXT_TEXT:
      return make_trim(true, false);
    case F_RTRIM_TEXT:
    case F_RTRIM_TEXT_TEXT:
      return make_trim(false, true);
    case F_REGEXP_LIKE_TEXT_TEXT:
      return translate_predicate("~", call.inputcollid, linitial(call.args), lsecond(call.args));
    case F_REGEXP_REPLACE_TEXT_TEXT_TEXT:
    case F_REGEXP_REPLACE_TEXT_TEXT_TEXT_TEXT:
      return make_regex_replacement(call.inputcollid, translate_text(), get_text(1), get_text(2),
                                    list_length(call.args) == 4 ? get_text(3) : "");
    case F_SUBSTRING_TEXT_TEXT:
      return make_regex_substring(call.inputcollid, translate_text(), get_text(1));
    case F_LOWER_TEXT:
      return make_case_conversion(CaseConversion::kLower, call.inputcollid, translate_text());
    case F_UPPER_TEXT:
      return make_case_conversion(CaseConversion::kUpper, call.inputcollid, translate_text());
    case F_LENGTH_TEXT:
    case F_CHAR_LENGTH_TEXT:
    case F_CHARACTER_LENGTH_TEXT:
      return make_node(kLength, Type{TypeKind::kInt32}, translate_text());
    case F_TEXT_BPCHAR:
      return translate_trimmed_text(linitial(call.args));
    case F_LENGTH_BPCHAR:
    case F_CHAR_LENGTH_BPCHAR:
    case F_CHARACTER_LENGTH_BPCHAR:
      return make_node(kLength, Type{TypeKind::kInt32},
                       translate_trimmed_text(linitial(call.args)));
    case F_SUBSTR_TEXT_INT4:
    case F_SUBSTRING_TEXT_INT4:
      return make_substring(translate_text(), std::max<int64_t>(get_integer(1) - 1, 0),
                            kEndPosition);
    case F_SUBSTR_TEXT_INT4_INT4:
    case F_SUBSTRING_TEXT_INT4_INT4: {
      const int64_t begin = get_integer(1) - 1;
      const int64_t count = get_integer(2);
      require_support(count >= 0);
      return make_substring(translate_text(), std::max<int64_t>(begin, 0),
                            std::max<int64_t>(begin + count, 0));
    }
    case F_LEFT:
      return make_substring(translate_text(), 0, get_integer(1));
    case F_RIGHT: {
      const int64_t count = get_integer(1);
      // PostgreSQL's negation of this count wraps.
      require_support(count != PG_INT32_MIN);
      return make_substring(translate_text(), -count, count == 0 ? 0 : kEndPosition);
    }
    case F_CONCAT:
      require_support(!call.funcvariadic);
      return translate_concatenation(call.args, /*skips_nulls=*/true);
    default:
      return std::nullopt;
  }
}

}  // namespace nyala
