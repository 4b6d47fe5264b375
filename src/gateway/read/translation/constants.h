// The conversion of Datums to pushed constants. Requires C++ mode.
#pragma once

#include <string>
#include <vector>

#include "gateway/postgres.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

struct TypedDatum {
  Oid type = InvalidOid;
  NullableDatum datum{};
};

/// Returns the type of the pushed values of a PostgreSQL type. For numeric, whose precision and
/// scale depend on the value, that is the narrowest decimal.
Type get_pushed_type(Oid type);

/// A numeric becomes the narrowest decimal that has its display scale. An interval must have the
/// form that datetime_functions.h describes.
Expression translate_constant(const TypedDatum& constant);

/// The same, but any finite interval becomes the duration by which PostgreSQL compares it, and a
/// char(n) loses its trailing spaces.
Expression translate_compared_constant(const TypedDatum& constant);

/// These require an array that is not NULL.
size_t count_array_elements(const TypedDatum& array);
std::vector<TypedDatum> get_array_elements(const TypedDatum& array);

/// Returns a value that stands in for a parameter during planning, and that every pushed function
/// accepts, except as a time zone name.
TypedDatum make_sample_constant(Oid type);

}  // namespace nyala
