#include "gateway/read/translation/constants.h"

#include <limits>

#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <utils/array.h>
#include <utils/numeric.h>
#include <utils/timestamp.h>
#include <utils/uuid.h>
}

namespace nyala {
namespace {

Expression translate_numeric(Datum datum) {
  const int scale = pg_call([&] {
    const Numeric number = DatumGetNumeric(datum);
    if (numeric_is_nan(number) || numeric_is_inf(number)) return -1;
    return DatumGetInt32(DirectFunctionCall1(numeric_scale, NumericGetDatum(number)));
  });
  const Type widest_type = make_decimal_type(kMaxDecimalPrecision, scale);
  const std::optional<ValueView> value = pg_call([&] { return convert_datum(widest_type, datum); });
  require_support(value.has_value());
  const Int128 unscaled_value = std::get<Int128>(*value);
  int digit_count = 0;
  for (Int128 remaining = unscaled_value; remaining != 0; remaining /= 10) ++digit_count;
  const Type type = make_decimal_type(std::max(digit_count - scale, 0), scale);
  return make_constant(type, make_integer_value(type, unscaled_value));
}

Expression translate_duration(const Interval& interval) {
  const Int128 days = Int128{interval.month} * DAYS_PER_MONTH + interval.day;
  const Int128 microseconds = days * kMicrosecondsPerDay + interval.time;
  require_support(microseconds > std::numeric_limits<int64_t>::min() &&
                  microseconds < std::numeric_limits<int64_t>::max());
  return make_constant(kIntervalType, static_cast<int64_t>(microseconds));
}

Expression translate_interval(const Interval& interval) {
  Expression duration = translate_duration(interval);
  require_support(interval.month == 0 &&
                  interval.day == get_integer_value(duration) / kMicrosecondsPerDay);
  return duration;
}

/// Requires PostgreSQL mode.
NullableDatum make_sample_datum(Oid type) {
  static const Interval one_second{.time = USECS_PER_SEC};
  static const pg_uuid_t nil_uuid{};
  switch (type) {
    case NUMERICOID:
      return {NumericGetDatum(int64_to_numeric(1))};
    case INTERVALOID:
      return {IntervalPGetDatum(&one_second)};
    case UUIDOID:
      return {UUIDPGetDatum(&nil_uuid)};
    case TEXTOID:
    case VARCHAROID:
    case BPCHAROID:
    case BYTEAOID:
      return {CStringGetTextDatum("hour")};
    default:
      break;
  }
  const Oid element_type = get_element_type(type);
  if (element_type == InvalidOid || type == NAMEOID) {
    return {.value = Int32GetDatum(1), .isnull = !get_typbyval(type) || type_is_enum(type)};
  }
  const NullableDatum element = make_sample_datum(element_type);
  ArrayBuildState* array =
      accumArrayResult(nullptr, element.value, element.isnull, element_type, CurrentMemoryContext);
  return {makeArrayResult(array, CurrentMemoryContext)};
}

}  // namespace

Type get_pushed_type(Oid type) {
  if (type == NUMERICOID) return make_decimal_type(1, 0);
  if (type == INTERVALOID) return kIntervalType;
  const std::optional<Type> column_type = find_type(type == NAMEOID ? TEXTOID : type, -1);
  require_support(column_type.has_value());
  return *column_type;
}

Expression translate_constant(const TypedDatum& constant) {
  const Type type = get_pushed_type(constant.type);
  const Datum datum = constant.datum.value;
  if (constant.datum.isnull) return make_constant(type, {});
  if (constant.type == NUMERICOID) return translate_numeric(datum);
  if (constant.type == INTERVALOID) return translate_interval(*DatumGetIntervalP(datum));
  if (constant.type == NAMEOID) return make_constant(type, NameStr(*DatumGetName(datum)));
  const std::optional<ValueView> value = pg_call([&] { return convert_datum(type, datum); });
  require_support(value.has_value());
  return make_constant(type, copy_value(*value));
}

Expression translate_compared_constant(const TypedDatum& constant) {
  if (constant.type == BPCHAROID) {
    Expression text = translate_constant({TEXTOID, constant.datum});
    if (auto* characters = std::get_if<std::string>(text.values.data())) {
      characters->erase(characters->find_last_not_of(' ') + 1);
    }
    return text;
  }
  if (constant.type != INTERVALOID || constant.datum.isnull) return translate_constant(constant);
  return translate_duration(*DatumGetIntervalP(constant.datum.value));
}

size_t count_array_elements(const TypedDatum& array) {
  return pg_call([&] {
    AnyArrayType* header = DatumGetAnyArrayP(array.datum.value);
    return ArrayGetNItems(AARR_NDIM(header), AARR_DIMS(header));
  });
}

std::vector<TypedDatum> get_array_elements(const TypedDatum& array) {
  Oid element_type = InvalidOid;
  Datum* values = nullptr;
  bool* null_flags = nullptr;
  int element_count = 0;
  pg_call([&] {
    ArrayType* flat_array = DatumGetArrayTypeP(array.datum.value);
    element_type = ARR_ELEMTYPE(flat_array);
    int16 length = 0;
    bool is_by_value = false;
    char alignment = 0;
    get_typlenbyvalalign(element_type, &length, &is_by_value, &alignment);
    deconstruct_array(flat_array, element_type, length, is_by_value, alignment, &values,
                      &null_flags, &element_count);
  });
  std::vector<TypedDatum> elements;
  elements.reserve(element_count);
  for (int index = 0; index < element_count; ++index) {
    elements.push_back({element_type, {values[index], null_flags[index]}});
  }
  return elements;
}

TypedDatum make_sample_constant(Oid type) {
  return {type, pg_call([&] { return make_sample_datum(type); })};
}

}  // namespace nyala
