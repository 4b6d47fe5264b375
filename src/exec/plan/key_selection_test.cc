#include "exec/plan/key_selection.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "exec/expression_builder.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;

std::string encode_key(const Row& values) {
  std::string key;
  for (const Value& value : values) append_key_column(key, view_value(value));
  return key;
}

bool is_selected(const KeySelection& selection, const std::string& key) {
  if (selection.keys) return std::ranges::binary_search(*selection.keys, key);
  return std::ranges::any_of(selection.ranges,
                             [&](const KeyRange& range) { return range.contains_key(key); });
}

class KeySelectionTest : public ::testing::Test {
 protected:
  Expression make_column(size_t index) const {
    return make_column_reference(schema_.columns[index]);
  }
  Expression make_equality(size_t index, Value value) const {
    return make_comparison(kEqual, make_column(index), std::move(value));
  }
  Expression make_sequence_list(int64_t count) const {
    std::vector<Value> values;
    for (int64_t value = 0; value < count; ++value) values.emplace_back(value);
    return make_predicate(kIn, {make_column(1)}, std::move(values));
  }
  KeySelection select_keys(Expression filter) const {
    return derive_key_selection({.filter = std::move(filter)}, schema_);
  }

  Schema schema_ = make_schema({{TypeKind::kText}, {TypeKind::kInt64}, {TypeKind::kInt64}}, 2);
};

TEST_F(KeySelectionTest, lists_the_cross_product_of_equalities_and_lists) {
  const Expression names = make_predicate(kIn, {make_column(0)}, {"b", Value(), "a", "b"});
  EXPECT_EQ(
      select_keys(make_predicate(kAnd, {names, make_equality(1, 7L), make_equality(2, 9L)})).keys,
      (std::vector{encode_key({"a", 7L}), encode_key({"b", 7L})}));
}

TEST_F(KeySelectionTest, lists_the_keys_of_a_disjunction_of_conjunctions) {
  const auto make_pair = [&](std::string name, int64_t sequence) {
    return make_predicate(kAnd, {make_equality(1, sequence), make_equality(0, name)});
  };
  EXPECT_EQ(select_keys(make_predicate(kOr, {make_pair("z", 1), make_pair("a", 2)})).keys,
            (std::vector{encode_key({"a", 2L}), encode_key({"z", 1L})}));
}

TEST_F(KeySelectionTest, selects_a_range_within_a_prefix) {
  const KeySelection selection = select_keys(make_predicate(
      kAnd, {make_equality(0, "a"), make_comparison(kGreaterOrEqual, make_column(1), 5L),
             make_comparison(kLess, make_column(1), 9L)}));
  EXPECT_EQ(selection.ranges,
            (std::vector{KeyRange{encode_key({"a", 5L}), encode_key({"a", 9L})}}));
}

TEST_F(KeySelectionTest, selects_the_prefix_of_a_like_pattern) {
  EXPECT_EQ(select_keys(make_predicate(kLike, {make_column(0)}, {"a\\%b_%"})).ranges,
            (std::vector{KeyRange{"a%b", "a%c"}}));
}

TEST_F(KeySelectionTest, selects_nothing_for_a_contradiction) {
  EXPECT_TRUE(
      select_keys(make_predicate(kAnd, {make_equality(1, 1L), make_equality(1, 2L)})).is_empty());
  EXPECT_TRUE(select_keys(make_equality(0, Value())).is_empty());
}

TEST_F(KeySelectionTest, selects_the_table_without_a_leading_constraint) {
  EXPECT_EQ(select_keys(make_equality(1, 1L)).ranges, std::vector<KeyRange>(1));
  EXPECT_EQ(select_keys(make_predicate(kOr, {make_equality(0, "a"), make_equality(2, 1L)})).ranges,
            std::vector<KeyRange>(1));
}

TEST_F(KeySelectionTest, falls_back_to_ranges_for_a_huge_cross_product) {
  Expression names = make_predicate(kIn, {make_column(0)});
  for (int index = 0; index < 1000; ++index) names.values.emplace_back(std::to_string(index));
  const KeySelection selection =
      select_keys(make_predicate(kAnd, {names, make_sequence_list(1000)}));
  EXPECT_EQ(selection.ranges.size(), 1000);
  EXPECT_TRUE(is_selected(selection, encode_key({"999", 999L})));
  EXPECT_FALSE(is_selected(selection, encode_key({"999", 1000L})));
}

TEST_F(KeySelectionTest, prunes_by_bucket_and_by_range_column) {
  const PartitionSchema partition_schema{.bucket_count = 16, .range_key_index = 1};
  const HashPosition hash =
      *find_hash_position(partition_schema, schema_.get_key_types(), encode_key({"a"}));
  const uint32_t bucket = hash.bucket;
  const ScanPlan plan{.filter =
                          make_predicate(kAnd, {make_equality(0, "a"), make_sequence_list(10)})};
  const PartitionPruner pruner(plan, schema_, partition_schema);
  EXPECT_EQ(pruner.find_hash_positions(), std::vector{hash});
  const uint32_t half_index = hash.offset >> 31;
  EXPECT_TRUE(pruner.can_match_partition({bucket, {}, Subbucket().get_half(half_index)}));
  EXPECT_FALSE(pruner.can_match_partition({bucket, {}, Subbucket().get_half(1 - half_index)}));
  EXPECT_TRUE(pruner.can_match_partition({bucket, {encode_key({9L}), ""}}));
  EXPECT_FALSE(pruner.can_match_partition({bucket, {encode_key({10L}), ""}}));
  EXPECT_FALSE(pruner.can_match_partition({(bucket + 1) % 16}));

  const PartitionPruner range_pruner({.filter = make_equality(1, 3L)}, schema_, partition_schema);
  EXPECT_EQ(range_pruner.find_hash_positions(), std::nullopt);
  EXPECT_FALSE(range_pruner.can_match_partition({0, {"", encode_key({3L})}}));
}

TEST_F(KeySelectionTest, uses_the_keys_of_the_plan) {
  const ScanPlan plan{.keys = std::vector{encode_key({"a", 1L})}};
  const PartitionSchema partition_schema{.bucket_count = 16, .hash_column_count = 2};
  const uint32_t bucket =
      find_hash_position(partition_schema, schema_.get_key_types(), plan.keys->front())->bucket;
  EXPECT_EQ(derive_key_selection(plan, schema_).keys, plan.keys);
  const PartitionPruner pruner(plan, schema_, partition_schema);
  for (uint32_t index = 0; index < 16; ++index) {
    EXPECT_EQ(pruner.can_match_partition({index}), index == bucket);
  }
}

Value draw_key_value(Type type, Random& random) {
  return draw_value(type, random.draw_bool(0.7) ? Spread::kTiny : Spread::kExtreme, random);
}

Expression draw_key_filter(const Schema& schema, int depth, Random& random) {
  if (depth > 0 && random.draw_bool(0.8)) {
    Expression connective = make_predicate(random.draw_bool(0.6) ? kAnd : kOr, {});
    do connective.arguments.push_back(draw_key_filter(schema, depth - 1, random));
    while (random.draw_bool(0.6));
    return random.draw_bool(0.05) ? make_predicate(kNot, {connective}) : connective;
  }
  const Expression column = make_column_reference(draw_element(schema.columns, random));
  if (column.type.kind == TypeKind::kText && random.draw_bool(0.2)) {
    return make_predicate(kLike, {column}, {draw_element(std::array{"a%", "", "%", "é_"}, random)});
  }
  if (random.draw_bool(0.4)) {
    return make_predicate(
        kIn, {column}, {draw_key_value(column.type, random), draw_key_value(column.type, random)});
  }
  const auto kind = static_cast<ExpressionKind>(std::to_underlying(kEqual) + random.draw_below(6));
  Expression comparison = make_comparison(kind, column, draw_key_value(column.type, random));
  if (random.draw_bool(0.3)) std::ranges::reverse(comparison.arguments);
  return comparison;
}

TEST(KeySelectionPropertyTest, includes_every_matching_key_and_its_partition) {
  for (uint64_t seed = 0; seed < 3000; ++seed) {
    Random random(seed);
    std::vector<Type> types(1 + random.draw_below(3));
    for (Type& type : types) type = draw_element(get_column_types(), random);
    const Schema schema = make_schema(types, types.size());
    const auto range_index = static_cast<uint32_t>(random.draw_below(types.size()));
    const PartitionSchema partition_schema{
        8, static_cast<uint32_t>(1 + random.draw_below(types.size())), range_index};
    const ScanPlan plan{.filter = draw_key_filter(schema, 2, random)};
    const KeySelection selection = derive_key_selection(plan, schema);
    const PartitionPruner pruner(plan, schema, partition_schema);
    for (size_t index = 1; index < selection.ranges.size(); ++index) {
      ASSERT_NE(selection.ranges[index - 1].upper, "") << "seed=" << seed;
      ASSERT_LT(selection.ranges[index - 1].upper, selection.ranges[index].lower)
          << "seed=" << seed;
    }
    for (int attempt = 0; attempt < 100; ++attempt) {
      Row row;
      for (const Type type : types) row.push_back(draw_key_value(type, random));
      if (evaluate_reference(*plan.filter, row) != Value(1L)) continue;
      const std::string key = encode_key(row);
      const std::string range_value = encode_key({row[range_index]});
      ASSERT_TRUE(is_selected(selection, key)) << "seed=" << seed;
      ASSERT_TRUE(
          pruner.can_match_partition({get_partition_key(partition_schema, types, key).hash.bucket,
                                      {range_value, get_prefix_successor(range_value)}}))
          << "seed=" << seed;
    }
  }
}

}  // namespace
}  // namespace nyala::testing
