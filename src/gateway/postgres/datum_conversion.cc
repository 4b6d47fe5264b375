#include "gateway/postgres/datum_conversion.h"

#include <algorithm>
#include <array>
#include <limits>

extern "C" {
#include <utils/date.h>
#include <utils/timestamp.h>
#include <utils/uuid.h>
}

namespace nyala {
namespace {

constexpr int64_t kEpochOffsetDays = POSTGRES_EPOCH_JDATE - UNIX_EPOCH_JDATE;
constexpr int64_t kEpochOffsetMicroseconds = kEpochOffsetDays * USECS_PER_DAY;

constexpr std::array<std::pair<Oid, TypeKind>, 15> kTypeKinds = {{
    {BOOLOID, TypeKind::kBoolean},
    {INT2OID, TypeKind::kInt16},
    {INT4OID, TypeKind::kInt32},
    {INT8OID, TypeKind::kInt64},
    {FLOAT4OID, TypeKind::kFloat32},
    {FLOAT8OID, TypeKind::kFloat64},
    {NUMERICOID, TypeKind::kDecimal},
    {TEXTOID, TypeKind::kText},
    {VARCHAROID, TypeKind::kVarchar},
    {BYTEAOID, TypeKind::kBinary},
    {UUIDOID, TypeKind::kUuid},
    {DATEOID, TypeKind::kDate},
    {TIMESTAMPOID, TypeKind::kTimestamp},
    {TIMESTAMPTZOID, TypeKind::kTimestampTz},
    {INTERVALOID, TypeKind::kInterval},
}};

// The on-disk format of numeric, which pg_upgrade keeps stable: a 16-bit header, in the long form a
// 16-bit weight, then base-10000 digits. The first digit has the value 10000^weight.
constexpr int kNumericBase = 10000;
constexpr int kNumericBaseDigits = 4;
constexpr uint16_t kNumericFormMask = 0xC000;
constexpr uint16_t kNumericLongNegative = 0x4000;
constexpr uint16_t kNumericShort = 0x8000;
constexpr uint16_t kNumericSpecial = 0xC000;
constexpr uint16_t kNumericShortNegative = 0x2000;
constexpr uint16_t kNumericShortWeightMask = 0x7F;
constexpr int kNumericShortScaleShift = 7;

std::string_view get_varlena_bytes(Datum datum) {
  const varlena* value = PG_DETOAST_DATUM_PACKED(datum);
  return {VARDATA_ANY(value), VARSIZE_ANY_EXHDR(value)};
}

Datum make_varlena_datum(std::string_view bytes) {
  return PointerGetDatum(cstring_to_text_with_len(bytes.data(), static_cast<int>(bytes.size())));
}

std::optional<ValueView> convert_numeric(Type type, Datum datum) {
  ByteReader reader(get_varlena_bytes(datum));
  const auto header = reader.read_fixed<uint16_t>();
  const uint16_t form = header & kNumericFormMask;
  if (form == kNumericSpecial) return std::nullopt;
  const bool is_short = form == kNumericShort;
  const bool is_negative = is_short ? header & kNumericShortNegative : form == kNumericLongNegative;
  // The short form's weight is a 7-bit two's complement number.
  const int weight =
      is_short ? static_cast<int8_t>(header << 1) >> 1 : reader.read_fixed<int16_t>();

  Int128 magnitude = 0;
  for (int exponent = weight * kNumericBaseDigits + type.scale; !reader.is_at_end();
       exponent -= kNumericBaseDigits) {
    const int digit = reader.read_fixed<int16_t>();
    if (digit == 0) continue;
    if (exponent >= type.precision || exponent <= -kNumericBaseDigits) return std::nullopt;
    if (exponent >= 0) {
      if (digit >= get_power_of_ten(type.precision - exponent)) return std::nullopt;
      magnitude += digit * get_power_of_ten(exponent);
    } else {
      const auto divisor = static_cast<int>(get_power_of_ten(-exponent));
      if (digit % divisor != 0) return std::nullopt;
      magnitude += digit / divisor;
    }
  }
  if (magnitude >= get_power_of_ten(type.precision)) return std::nullopt;
  const Int128 value = is_negative ? -magnitude : magnitude;
  if (get_physical_type(type) == PhysicalType::kInt128) return ValueView(value);
  return ValueView(static_cast<int64_t>(value));
}

std::optional<ValueView> convert_timestamp(int64_t value) {
  if (TIMESTAMP_NOT_FINITE(value)) return value;
  if (value >= std::numeric_limits<int64_t>::max() - kEpochOffsetMicroseconds) return std::nullopt;
  return value + kEpochOffsetMicroseconds;
}

Datum make_timestamp_datum(int64_t value) {
  if (TIMESTAMP_NOT_FINITE(value)) return Int64GetDatum(value);
  if (value < MIN_TIMESTAMP + kEpochOffsetMicroseconds) raise_datetime_overflow("timestamp");
  return Int64GetDatum(value - kEpochOffsetMicroseconds);
}

Datum make_int64_datum(Type type, int64_t value) {
  switch (type.kind) {
    case TypeKind::kBoolean:
      return BoolGetDatum(value != 0);
    case TypeKind::kDecimal:
      return make_numeric_datum(value, type.scale);
    case TypeKind::kDate:
      if (DATE_NOT_FINITE(value)) return Int64GetDatum(value);
      if (!IS_VALID_DATE(value - kEpochOffsetDays)) raise_datetime_overflow("date");
      return Int64GetDatum(value - kEpochOffsetDays);
    case TypeKind::kTimestamp:
    case TypeKind::kTimestampTz:
      return make_timestamp_datum(value);
    case TypeKind::kInterval: {
      auto* interval = palloc0_object(Interval);
      interval->time = value;
      return IntervalPGetDatum(interval);
    }
    default:
      return Int64GetDatum(value);
  }
}

Datum make_double_datum(Type type, double value) {
  return type.kind == TypeKind::kFloat32 ? Float4GetDatum(static_cast<float>(value))
                                         : Float8GetDatum(value);
}

Datum make_bytes_datum(Type type, std::string_view bytes) {
  if (type.kind != TypeKind::kUuid) return make_varlena_datum(bytes);
  auto* uuid = palloc0_object(pg_uuid_t);
  bytes.copy(reinterpret_cast<char*>(uuid->data), UUID_LEN);
  return UUIDPGetDatum(uuid);
}

/// Puts the values into one allocation.
void make_varlena_datums(const Column& column, size_t first_row, std::span<Datum> datums) {
  const std::span<const uint64_t> ends = column.get_end_offsets().subspan(first_row, datums.size());
  const std::string_view source = column.get_byte_data();
  // A copy of a fixed size needs no call. It may write past the value, where the next one follows.
  constexpr size_t kFixedCopyBytes = 32;
  size_t begin = first_row == 0 ? 0 : column.get_end_offsets()[first_row - 1];
  const size_t overhead_bytes = datums.size() * (VARHDRSZ + ALIGNOF_INT) + kFixedCopyBytes;
  auto* output = static_cast<char*>(
      MemoryContextAllocHuge(CurrentMemoryContext, ends.back() - begin + overhead_bytes));
  for (size_t index = 0; index < datums.size(); begin = ends[index++]) {
    const size_t size = ends[index] - begin;
    SET_VARSIZE(output, VARHDRSZ + size);
    if (size <= kFixedCopyBytes && begin + kFixedCopyBytes <= source.size()) {
      std::memcpy(output + VARHDRSZ, source.data() + begin, kFixedCopyBytes);
    } else {
      std::memcpy(output + VARHDRSZ, source.data() + begin, size);
    }
    datums[index] = PointerGetDatum(output);
    output += INTALIGN(VARHDRSZ + size);
  }
}

}  // namespace

void raise_datetime_overflow(const char* type_name) {
  ereport(ERROR, errcode(ERRCODE_DATETIME_VALUE_OUT_OF_RANGE),
          errmsg("%s out of range", type_name));
}

std::optional<Type> find_type(Oid type_oid, int32 type_modifier) {
  const auto* entry = std::ranges::find(kTypeKinds, type_oid, &std::pair<Oid, TypeKind>::first);
  if (entry == kTypeKinds.end() || type_oid == INTERVALOID) return std::nullopt;
  Type type{.kind = entry->second};
  const int32 modifier = type_modifier - VARHDRSZ;
  if (type.kind == TypeKind::kVarchar && modifier > 0) type.max_length = modifier;
  if (type.kind == TypeKind::kDecimal) {
    const int precision = modifier >> 16;
    const int scale = modifier & 0xFFFF;  // A negative scale appears as one above 1000.
    if (modifier < 0 || precision > kMaxDecimalPrecision || scale > precision) return std::nullopt;
    type.precision = precision;
    type.scale = scale;
  }
  return type;
}

PostgresType get_postgres_type(Type type) {
  PostgresType result{
      .oid = std::ranges::find(kTypeKinds, type.kind, &std::pair<Oid, TypeKind>::second)->first};
  if (type.kind == TypeKind::kDecimal) {
    result.modifier = (type.precision << 16 | type.scale) + VARHDRSZ;
  } else if (type.max_length != 0) {
    result.modifier = static_cast<int32>(type.max_length) + VARHDRSZ;
  }
  return result;
}

std::optional<ValueView> convert_datum(Type type, Datum datum) {
  switch (type.kind) {
    case TypeKind::kBoolean:
      return int64_t{DatumGetBool(datum)};
    case TypeKind::kInt16:
      return int64_t{DatumGetInt16(datum)};
    case TypeKind::kInt32:
      return int64_t{DatumGetInt32(datum)};
    case TypeKind::kInt64:
      return DatumGetInt64(datum);
    case TypeKind::kFloat32:
      return double{DatumGetFloat4(datum)};
    case TypeKind::kFloat64:
      return DatumGetFloat8(datum);
    case TypeKind::kDecimal:
      return convert_numeric(type, datum);
    case TypeKind::kText:
    case TypeKind::kVarchar:
    case TypeKind::kBinary:
      return get_varlena_bytes(datum);
    case TypeKind::kUuid:
      return std::string_view(DatumGetPointer(datum), UUID_LEN);
    case TypeKind::kDate: {
      const int64_t days = DatumGetDateADT(datum);
      return DATE_NOT_FINITE(days) ? days : days + kEpochOffsetDays;
    }
    case TypeKind::kTimestamp:
    case TypeKind::kTimestampTz:
      return convert_timestamp(DatumGetInt64(datum));
    case TypeKind::kInterval: {
      const Interval* interval = DatumGetIntervalP(datum);
      if (interval->day != 0 || interval->month != 0) return std::nullopt;
      return interval->time;
    }
  }
  return std::nullopt;
}

Datum make_datum(Type type, const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return make_int64_datum(type, *integer);
  if (const auto* real = std::get_if<double>(&value)) return make_double_datum(type, *real);
  if (const auto* wide = std::get_if<Int128>(&value)) return make_numeric_datum(*wide, type.scale);
  return make_bytes_datum(type, std::get<std::string_view>(value));
}

Datum make_datum(const Column& column, size_t row) {
  const Type type = column.get_type();
  switch (get_physical_type(type)) {
    case PhysicalType::kInt64:
      return make_int64_datum(type, column.get_int64(row));
    case PhysicalType::kDouble:
      return make_double_datum(type, column.get_double(row));
    case PhysicalType::kInt128:
      return make_numeric_datum(column.get_int128(row), type.scale);
    case PhysicalType::kBytes:
      break;
  }
  return make_bytes_datum(type, column.get_bytes(row));
}

void make_datums(const Column& column, size_t first_row, std::span<Datum> datums) {
  const auto convert_values = [&](auto values, auto convert_value) {
    std::ranges::transform(values.subspan(first_row, datums.size()), datums.begin(), convert_value);
  };
  switch (column.get_type().kind) {
    case TypeKind::kBoolean:
    case TypeKind::kInt16:
    case TypeKind::kInt32:
    case TypeKind::kInt64:
      return convert_values(column.get_int64_values(),
                            [](int64_t value) { return Int64GetDatum(value); });
    case TypeKind::kFloat64:
      return convert_values(column.get_double_values(),
                            [](double value) { return Float8GetDatum(value); });
    case TypeKind::kTimestamp:
    case TypeKind::kTimestampTz:
      return convert_values(column.get_int64_values(),
                            [](int64_t value) { return make_timestamp_datum(value); });
    case TypeKind::kText:
    case TypeKind::kVarchar:
    case TypeKind::kBinary:
      return make_varlena_datums(column, first_row, datums);
    default:
      for (size_t index = 0; index < datums.size(); ++index) {
        datums[index] = make_datum(column, first_row + index);
      }
  }
}

Datum make_numeric_datum(Int128 unscaled_value, int scale) {
  auto magnitude = static_cast<unsigned __int128>(unscaled_value);
  if (unscaled_value < 0) magnitude = -magnitude;
  const auto split_digit = [&magnitude](uint64_t divisor) {
    const auto quotient = magnitude >> 64 == 0 ? static_cast<uint64_t>(magnitude) / divisor  //
                                               : magnitude / divisor;
    const auto remainder = static_cast<int16_t>(magnitude - quotient * divisor);
    magnitude = quotient;
    return remainder;
  };

  std::array<int16_t, kMaxDecimalPrecision / kNumericBaseDigits + 3> digits;
  auto* first = digits.end();
  if (const int partial_digits = scale % kNumericBaseDigits; partial_digits != 0) {
    *--first = static_cast<int16_t>(split_digit(get_power_of_ten(partial_digits)) *
                                    get_power_of_ten(kNumericBaseDigits - partial_digits));
  }
  while (magnitude != 0) *--first = split_digit(kNumericBase);
  const int fraction_length = (scale + kNumericBaseDigits - 1) / kNumericBaseDigits;
  int weight = static_cast<int>(digits.end() - first) - fraction_length - 1;
  auto* last = digits.end();
  while (last != first && last[-1] == 0) --last;
  if (last == first) weight = 0;

  const uint16_t header = kNumericShort | (unscaled_value < 0 ? kNumericShortNegative : 0) |
                          scale << kNumericShortScaleShift | (weight & kNumericShortWeightMask);
  const size_t size = VARHDRSZ + sizeof header + (last - first) * sizeof *first;
  auto* numeric = static_cast<char*>(palloc(size));
  SET_VARSIZE(numeric, size);
  std::memcpy(numeric + VARHDRSZ, &header, sizeof header);
  std::memcpy(numeric + VARHDRSZ + sizeof header, first, (last - first) * sizeof *first);
  return PointerGetDatum(numeric);
}

char* format_datum(Oid type_oid, Datum datum) {
  Oid output_function = InvalidOid;
  bool is_varlena = false;
  getTypeOutputInfo(type_oid, &output_function, &is_varlena);
  return OidOutputFunctionCall(output_function, datum);
}

char* format_value(Type type, const ValueView& value) {
  return format_datum(get_postgres_type(type).oid, make_datum(type, value));
}

}  // namespace nyala
