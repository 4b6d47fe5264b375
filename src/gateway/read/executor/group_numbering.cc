#include "gateway/read/executor/group_numbering.h"

#include <absl/container/btree_map.h>

#include <iterator>
#include <optional>

namespace nyala {
namespace {

using enum ExpressionKind;

/// Numbers the distinct values that `key` has in some rows.
template <class GetValue>
GroupNumbering number_values(const Expression& key, size_t row_count, GetValue get_value) {
  GroupNumbering result;
  absl::btree_map<ValueView, int64_t> numbers;
  for (size_t row = 0; row < row_count; ++row) {
    result.row_numbers.push_back(numbers.try_emplace(get_value(row), numbers.size()).first->second);
  }
  result.group_count = numbers.size();
  std::optional<int64_t> null_number;
  std::vector<Value> keys;
  std::vector<Value> results;
  for (const auto& [value, number] : numbers) {
    if (is_null(value)) {
      null_number = number;
    } else {
      keys.push_back(copy_value(value));
      results.emplace_back(number);
    }
  }
  result.number = make_lookup(key, kBigintType, std::move(keys), std::move(results));
  if (null_number) {
    result.number = make_node(kCase, kBigintType, make_null_test(key), make_bigint(*null_number),
                              std::move(result.number));
  }
  return result;
}

}  // namespace

Expression make_lookup(Expression key, Type type, std::vector<Value> keys,
                       std::vector<Value> results) {
  if (keys.empty()) return make_constant(type, {});
  std::ranges::move(results, std::back_inserter(keys));
  return make_operation(kLookup, type, make_arguments(std::move(key)), std::move(keys));
}

GroupNumbering number_groups(std::span<const Expression> keys, const ColumnBatch& rows) {
  GroupNumbering groups{make_bigint(0), std::vector<int64_t>(rows.row_count), 1};
  for (size_t index = 0; index < keys.size(); ++index) {
    require_support(!is_float(keys[index].type));
    GroupNumbering next = number_values(keys[index], rows.row_count, [&](size_t row) {
      return rows.columns[index].get_value(row);
    });
    if (index == 0) {
      groups = std::move(next);
      continue;
    }
    const auto radix = static_cast<int64_t>(next.group_count);
    const Expression pair =
        make_node(kAdd, kBigintType, make_bigint_operation(kMultiply, groups.number, radix),
                  std::move(next.number));
    groups = number_values(pair, rows.row_count, [&](size_t row) {
      return ValueView(groups.row_numbers[row] * radix + next.row_numbers[row]);
    });
  }
  return groups;
}

Expression make_group_value(const GroupNumbering& groups, Type type, std::vector<Value> values) {
  std::vector<Value> numbers;
  numbers.reserve(2 * values.size());
  for (int64_t number = 0; number < std::ssize(values); ++number) numbers.emplace_back(number);
  return make_lookup(groups.number, type, std::move(numbers), std::move(values));
}

void add_filter(ScanPlan& plan, Expression condition) {
  plan.filter = combine_predicates(
      kAnd,
      make_arguments(std::move(plan.filter).value_or(make_boolean(true)), std::move(condition)));
}

}  // namespace nyala
