// Seeded tables with every column type, and values that favor the edge cases.
#pragma once

#include <vector>

#include "common/data/schema.h"
#include "common/random.h"

namespace nyala::testing {

using Row = std::vector<Value>;

/// Column i has ID i + 1.
struct Table {
  Schema schema;
  std::vector<Row> rows;
};

Schema make_schema(const std::vector<Type>& types, size_t key_column_count = 1);

template <class Range>
const auto& draw_element(const Range& elements, Random& random) {
  return std::data(elements)[random.draw_below(std::size(elements))];
}

const std::vector<Type>& get_column_types();

/// How far apart the values of a column are.
enum class Spread : uint8_t { kTiny, kSmall, kMedium, kLarge, kExtreme };

/// Never returns NULL.
Value draw_value(Type type, Spread spread, Random& random);

/// Has two columns of each of get_column_types.
Table make_random_table(size_t row_count, Random& random);

}  // namespace nyala::testing
