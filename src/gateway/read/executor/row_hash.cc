#include "gateway/read/executor/row_hash.h"

namespace nyala {
namespace {

using enum ExpressionKind;

/// A prime, whose square fits in a bigint.
constexpr int64_t kModulus = (int64_t{1} << 31) - 1;
constexpr int64_t kMultiplier = 950'706'376;

/// Returns an integer that differs for most values of the column.
Expression convert_to_integer(const ColumnSchema& column) {
  Expression value{.kind = kColumn, .type = column.type, .column = column.id};
  return is_integer(column.type) ? cast_expression(std::move(value), kBigintType)
                                 : make_node(kHashBytes, kBigintType, std::move(value));
}

}  // namespace

Expression make_row_hash(const Schema& schema, int64_t part_count) {
  const auto reduce = [](Expression value) {
    return make_bigint_operation(kModulo, std::move(value), kModulus);
  };
  Expression hash = make_bigint(1);
  for (const ColumnId id : schema.key_columns) {
    Expression value = convert_to_integer(*schema.find_column(id));
    hash = make_node(kAdd, kBigintType, std::move(hash), reduce(std::move(value)));
    hash = reduce(make_bigint_operation(kMultiply, std::move(hash), kMultiplier));
  }
  // The square is not negative, and it breaks up the patterns of a linear function.
  return make_bigint_operation(kModulo, reduce(make_node(kMultiply, kBigintType, hash, hash)),
                               part_count);
}

}  // namespace nyala
