// Conversion between PostgreSQL's types and Datums and Nyala's types and values.
#pragma once

#include <optional>
#include <span>

#include "common/data/column_batch.h"
#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

struct PostgresType {
  Oid oid = InvalidOid;
  int32 modifier = -1;
};

/// Returns the type that holds the values of a PostgreSQL type, or nothing if there is none, as for
/// numeric without a precision. Never returns kInterval. Raises no error.
std::optional<Type> find_type(Oid type_oid, int32 type_modifier);
PostgresType get_postgres_type(Type type);

/// Converts a non-NULL Datum of get_postgres_type(type).oid. Returns nothing if `type` cannot hold
/// it exactly: a numeric that is not finite or has too many digits, a timestamp after the year
/// 294246, or an interval with days or months. The length of a varchar is not checked. Bytes refer
/// to `datum` or to the current memory context. Requires PostgreSQL mode.
std::optional<ValueView> convert_datum(Type type, Datum datum);

/// Converts a non-NULL value, allocating in the current memory context. Requires PostgreSQL mode.
Datum make_datum(Type type, const ValueView& value);
/// The same for a non-NULL cell.
Datum make_datum(const Column& column, size_t row);
/// The same for the cells from `first_row` on, and faster. A NULL gives an arbitrary Datum.
void make_datums(const Column& column, size_t first_row, std::span<Datum> datums);
/// Returns the numeric unscaled_value / 10^scale, displayed with `scale` digits after the point.
Datum make_numeric_datum(Int128 unscaled_value, int scale);

/// Requires PostgreSQL mode.
[[noreturn]] void raise_datetime_overflow(const char* type_name);

/// Return the text form of a non-NULL value. Require PostgreSQL mode.
char* format_datum(Oid type_oid, Datum datum);
char* format_value(Type type, const ValueView& value);

}  // namespace nyala
