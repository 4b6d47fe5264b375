#include "gateway/read/translation/calendar_buckets.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <string_view>

extern "C" {
#include <catalog/pg_collation.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

constexpr std::array kUnits = {"day", "hour", "minute"};

struct FormatPattern {
  std::string_view text;
  /// The index in kUnits of the longest unit within which the pattern is constant.
  size_t unit_index = 0;
};

/// Patterns and modifiers of to_char. One that is a prefix of another follows it.
constexpr FormatPattern kFormatPatterns[] = {
    {"YYYY"}, {"YY"},    {"IYYY"},  {"IW"},      {"ID"},      {"Q"},     {"MONTH"}, {"MON"},
    {"MM"},   {"WW"},    {"DDD"},   {"DD"},      {"DAY"},     {"DY"},    {"D"},     {"FM"},
    {"TM"},   {"AM", 1}, {"PM", 1}, {"HH24", 1}, {"HH12", 1}, {"HH", 1}, {"MI", 2}};

/// Returns nullptr if `format` has any other pattern.
const char* find_format_unit(std::string_view format) {
  size_t unit_index = 0;
  while (!format.empty()) {
    size_t length = 1;
    if (format[0] == '"') {
      length = format.find_first_of("\"\\", 1) + 1;
      if (length == 0 || format[length - 1] != '"') return nullptr;
    } else if (!std::string_view(" -/:.,0123456789").contains(format[0])) {
      const auto* pattern = std::ranges::find_if(kFormatPatterns, [&](const FormatPattern& entry) {
        return absl::StartsWithIgnoreCase(format, entry.text);
      });
      if (pattern == std::end(kFormatPatterns)) return nullptr;
      length = pattern->text.size();
      unit_index = std::max(unit_index, pattern->unit_index);
    }
    format.remove_prefix(length);
  }
  return kUnits[unit_index];
}

const char* find_field_unit(std::string_view field) {
  const bool is_daily =
      absl::EqualsIgnoreCase(field, "week") || absl::EqualsIgnoreCase(field, "isoyear");
  return is_daily ? kUnits[0] : nullptr;
}

Node* make_local_truncation(const char* unit, Var* column) {
  void* local_time = column;
  if (column->vartype == TIMESTAMPTZOID) {
    local_time = makeFuncExpr(F_TIMESTAMP_TIMESTAMPTZ, TIMESTAMPOID, lappend(NIL, column),
                              InvalidOid, InvalidOid, COERCE_EXPLICIT_CAST);
  }
  Const* unit_name =
      makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1, CStringGetTextDatum(unit), false, false);
  return reinterpret_cast<Node*>(makeFuncExpr(F_DATE_TRUNC_TEXT_TIMESTAMP, TIMESTAMPOID,
                                              lappend(lappend(NIL, unit_name), local_time),
                                              InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
}

}  // namespace

CalendarBucket find_calendar_bucket(Node* expression) {
  if (!IsA(expression, FuncExpr)) return {};
  const FuncExpr* call = castNode(FuncExpr, expression);
  const Oid function = call->funcid;
  const bool is_format =
      function == F_TO_CHAR_TIMESTAMP_TEXT || function == F_TO_CHAR_TIMESTAMPTZ_TEXT;
  const bool is_extraction =
      function == F_EXTRACT_TEXT_TIMESTAMP || function == F_EXTRACT_TEXT_TIMESTAMPTZ ||
      function == F_DATE_PART_TEXT_TIMESTAMP || function == F_DATE_PART_TEXT_TIMESTAMPTZ;
  if (!is_format && !is_extraction) return {};
  auto* column = static_cast<Node*>(list_nth(call->args, is_format ? 0 : 1));
  auto* option = static_cast<Node*>(list_nth(call->args, is_format ? 1 : 0));
  if (!IsA(column, Var) || !IsA(option, Const) || castNode(Const, option)->constisnull) return {};
  const char* name = text_to_cstring(DatumGetTextPP(castNode(Const, option)->constvalue));
  const char* unit = is_format ? find_format_unit(name) : find_field_unit(name);
  if (unit == nullptr) return {};
  return {castNode(Var, column), make_local_truncation(unit, castNode(Var, column))};
}

}  // namespace nyala
