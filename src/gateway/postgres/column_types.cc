#include "gateway/postgres/column_types.h"

#include <algorithm>
#include <array>

#include "common/data/utf8.h"
#include "gateway/catalog/enum_values.h"

extern "C" {
#include <access/transam.h>
#include <utils/array.h>
#include <utils/bytea.h>
#include <utils/date.h>
#include <utils/float.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

constexpr std::array<Oid, 8> kOtherTextTypes = {BPCHAROID, JSONOID, JSONBOID, TIMEOID,
                                                TIMETZOID, INETOID, CIDROID,  MACADDROID};

/// The values of the settings on which the text of an interval or an array depends.
struct TextSettings {
  void swap_with_session() {
    std::swap(date_style, DateStyle);
    std::swap(interval_style, IntervalStyle);
    std::swap(float_digits, extra_float_digits);
    std::swap(bytea_format, bytea_output);
    std::swap(has_array_nulls, Array_nulls);
    std::swap(time_zone, session_timezone);
  }

  int date_style = USE_ISO_DATES;
  int interval_style = INTSTYLE_POSTGRES;
  int float_digits = 1;
  int bytea_format = BYTEA_OUTPUT_HEX;
  bool has_array_nulls = true;
  pg_tz* time_zone = nullptr;
};

/// Assigns the settings' variables directly, because SET would cost more than the conversion.
void run_with_text_settings(const ColumnType& type, const auto& convert) {
  if (type.text_form != TextForm::kInterval && type.text_form != TextForm::kArray) return convert();
  TextSettings settings{.time_zone = type.base.oid == TIMESTAMPTZARRAYOID ? pg_tzset("GMT")
                                                                          : session_timezone};
  settings.swap_with_session();
  PG_TRY();
  {
    convert();
  }
  PG_FINALLY();
  {
    settings.swap_with_session();
  }
  PG_END_TRY();
}

/// Rejects the values whose text PostgreSQL's input function would reject.
void check_readable_text(Oid type_id, Datum datum) {
  if (type_id == TIMETZARRAYOID || type_id == INTERVALARRAYOID) {
    ArrayType* array = DatumGetArrayTypeP(datum);
    const ArrayIterator elements = array_create_iterator(array, 0, nullptr);
    for (NullableDatum element{}; array_iterate(elements, &element.value, &element.isnull);) {
      if (!element.isnull) check_readable_text(ARR_ELEMTYPE(array), element.value);
    }
  }
  // AT TIME ZONE can produce such an offset.
  if (type_id == TIMETZOID && std::abs(int64_t{DatumGetTimeTzADTP(datum)->zone}) >= TZDISP_LIMIT) {
    ereport(ERROR, errcode(ERRCODE_INVALID_TIME_ZONE_DISPLACEMENT_VALUE),
            errmsg("time zone displacement out of range"),
            errdetail("A Nyala table stores displacements of less than %d hours.",
                      MAX_TZDISP_HOUR + 1));
  }
  if (type_id == INTERVALOID && DatumGetIntervalP(datum)->time == PG_INT64_MIN &&
      !INTERVAL_IS_NOBEGIN(DatumGetIntervalP(datum))) {
    raise_datetime_overflow("interval");
  }
}

/// Requires a type for which find_type returns nothing.
TextForm find_text_form(Oid type_id) {
  if (type_id == NUMERICOID) return TextForm::kNumeric;
  if (type_id == INTERVALOID) return TextForm::kInterval;
  if (std::ranges::contains(kOtherTextTypes, type_id)) return TextForm::kOther;
  if (type_id >= FirstNormalObjectId && type_is_enum(type_id)) return TextForm::kEnum;
  const Oid element_id = get_element_type(type_id);
  // int2vector has elements too, but another text.
  if (!OidIsValid(element_id) || type_id == INT2VECTOROID) return TextForm::kNone;
  const ColumnType element = resolve_column_type(element_id, -1);
  // Reading an array of a domain would check constraints that stored rows need not satisfy.
  return element.stored_type && element.base.oid == element_id ? TextForm::kArray : TextForm::kNone;
}

}  // namespace

ColumnType resolve_column_type(Oid type_id, int32 modifier) {
  if (type_id >= FirstGenbkiObjectId) type_id = getBaseTypeAndTypmod(type_id, &modifier);
  ColumnType type{.base = {type_id, modifier}, .stored_type = find_type(type_id, modifier)};
  if (!type.stored_type) type.text_form = find_text_form(type_id);
  if (type.is_stored_as_text()) type.stored_type = Type{TypeKind::kText};
  return type;
}

ColumnType resolve_column_type(const FormData_pg_attribute& attribute) {
  return resolve_column_type(attribute.atttypid, attribute.atttypmod);
}

ColumnType resolve_expression_type(const void* expression) {
  const auto* node = static_cast<const Node*>(expression);
  return resolve_column_type(exprType(node), exprTypmod(node));
}

Oid get_base_type(Oid type_id) {
  return type_id >= FirstGenbkiObjectId ? getBaseType(type_id) : type_id;
}

StoredTextParser::StoredTextParser(const ColumnType& type) : type_(type) {
  Oid function_id = InvalidOid;
  getTypeInputInfo(type.base.oid, &function_id, &io_parameter_);
  fmgr_info(function_id, &input_function_);
}

Datum StoredTextParser::parse_text(std::string_view text, Node* error_context) {
  if (type_.text_form == TextForm::kEnum)
    return parse_enum_text(type_.base.oid, text, error_context);
  Datum value = 0;
  run_with_text_settings(type_, [&] {
    InputFunctionCallSafe(&input_function_, pnstrdup(text.data(), text.size()), io_parameter_,
                          type_.base.modifier, error_context, &value);
  });
  return value;
}

std::string_view format_stored_text(Oid type_id, Datum datum) {
  const ColumnType type = resolve_column_type(type_id, -1);
  if (!type.is_stored_as_text())
    return std::get<std::string_view>(*convert_datum({TypeKind::kText}, datum));
  if (type.text_form == TextForm::kEnum) return format_enum_text(type.base.oid, datum);
  check_readable_text(type.base.oid, datum);
  const char* text = nullptr;
  run_with_text_settings(type, [&] { text = format_datum(type.base.oid, datum); });
  // PostgreSQL does not pad a varchar(n) that it assigns to a domain over char(n).
  const std::optional<int> padded_length = type.find_padded_length();
  return padded_length ? pad_text(text, *padded_length) : text;
}

std::string_view pad_text(std::string_view text, int length) {
  text = text.substr(0, text.find_last_not_of(' ') + 1);
  const int padding_length = std::max(length - static_cast<int>(count_characters(text)), 0);
  return psprintf("%s%*s", pnstrdup(text.data(), text.size()), padding_length, "");
}

ValueView convert_column_datum(const ColumnSchema& column, Oid type_id, Datum datum) {
  if (column.type.kind == TypeKind::kText && type_id != TEXTOID)
    return format_stored_text(type_id, datum);
  if (const std::optional<ValueView> value = convert_datum(column.type, datum)) return *value;
  if (column.type.kind != TypeKind::kDecimal) raise_datetime_overflow("timestamp");
  ereport(ERROR, errcode(ERRCODE_NUMERIC_VALUE_OUT_OF_RANGE),
          errmsg("numeric column \"%s\" cannot hold NaN", column.name.c_str()));
}

Datum make_column_datum(const FormData_pg_attribute& attribute, const ValueView& value) {
  const ColumnType type = resolve_column_type(attribute);
  return type.is_stored_as_text()
             ? StoredTextParser(type).parse_text(std::get<std::string_view>(value))
             : make_datum(*type.stored_type, value);
}

}  // namespace nyala
