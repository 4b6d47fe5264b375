#include "exec/plan/plan_validation.h"

#include <gtest/gtest.h>

#include "common/data/key_encoding.h"
#include "common/limits.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_codec.h"
#include "exec/testing/random_table.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;

constexpr Type kBigint{TypeKind::kInt64};
constexpr Type kText{TypeKind::kText};
constexpr Type kMoney{TypeKind::kDecimal, 12, 2};

Expression make_null(Type type) { return make_constant(type, {}); }

TEST(PlanValidationTest, rejects_ill_typed_expressions) {
  const std::vector<Expression> expressions{
      make_predicate(kEqual, {make_null(kBigint), make_null(kText)}),
      make_predicate(kLess, {make_null(kMoney), make_null({TypeKind::kDecimal, 12, 3})}),
      make_predicate(kAnd, {make_null(kBigint)}),
      make_predicate(kIn, {make_null(kBigint)}, {"text"}),
      make_predicate(kLike, {make_null(kText)}, {"escape\\"}),
      make_constant({TypeKind::kInt16}, 40'000L),
      make_operation(kMultiply, kMoney, {make_null(kMoney), make_null(kMoney)}),
      make_operation(kDivide, kMoney, {make_null(kMoney), make_null({TypeKind::kFloat64})}),
      make_operation(kCast, kBigint, {make_null(kText)}),
      make_operation(kCoalesce, {TypeKind::kInt16}, {make_null(kBigint)}),
      make_operation(kCase, kBigint, {make_null(kBooleanType), make_null(kBigint)}),
      make_operation(kDateBin, {TypeKind::kTimestamp}, {make_null({TypeKind::kTimestamp})},
                     {0L, 0L}),
      make_operation(kRangeLookup, kBigint, {make_null(kBigint)}, {2L, 1L, 0L, 0L})};
  for (size_t index = 0; index < expressions.size(); ++index) {
    EXPECT_FALSE(validate_expression(expressions[index])) << "index=" << index;
  }
}

TEST(PlanValidationTest, rejects_an_invalid_structure) {
  const std::vector<ScanPlan> plans{
      {.keys = {{"b", "a"}}},
      {.filter = make_null(kBigint)},
      {.aggregates = {{}}},
      {.aggregates = {{AggregateKind::kSum, make_null(kText)}}, .is_aggregation = true},
      {.projections = {make_null(kBigint)}, .sort_keys = {{0}}},
      {.projections = {make_null(kBigint)}, .sort_keys = {{1}}, .limit = 1}};
  for (size_t index = 0; index < plans.size(); ++index) {
    EXPECT_FALSE(validate_scan_plan(plans[index])) << "index=" << index;
  }
}

TEST(PlanValidationTest, checks_columns_and_keys_against_the_schema) {
  const Schema schema = make_schema({kBigint, kText});
  for (const ColumnSchema& column :
       {ColumnSchema{{3}, "", kText}, ColumnSchema{{2}, "", kBigint}}) {
    EXPECT_EQ(
        validate_scan_plan({.projections = {make_column_reference(column)}}, schema).error().code,
        ErrorCode::kSchemaMismatch);
  }
  std::string key;
  append_key_column(key, int64_t{1});
  EXPECT_TRUE(validate_scan_plan({.keys = std::vector{key}}, schema));
  EXPECT_FALSE(validate_scan_plan({.keys = std::vector{key + "x"}}, schema));
  EXPECT_FALSE(validate_scan_plan({.keys = std::vector{key.substr(1)}}, schema));
}

TEST(PlanValidationTest, limits_the_expression_depth) {
  ScanPlan plan{.filter = make_null(kBooleanType)};
  for (size_t depth = 1; depth < kMaxExpressionDepth; ++depth) {
    plan.filter = make_predicate(kNot, {*plan.filter});
  }
  EXPECT_TRUE(validate_scan_plan(decode_scan_plan(encode_scan_plan(plan)).value()));
  plan.filter = make_predicate(kNot, {*plan.filter});
  EXPECT_EQ(validate_scan_plan(plan).error().code, ErrorCode::kLimitExceeded);
  EXPECT_FALSE(decode_scan_plan(encode_scan_plan(plan)));
}

TEST(PlanValidationTest, derives_output_types_and_columns) {
  const Schema schema = make_schema({kBigint, kMoney, {TypeKind::kFloat32}});
  const Expression money = make_column_reference(schema.columns[1]);
  const ScanPlan plan{
      .projections = {money},
      .aggregates = {{AggregateKind::kSum, make_column_reference(schema.columns[2])},
                     {AggregateKind::kSum, money},
                     {AggregateKind::kCountDistinct, money}},
      .is_aggregation = true};
  EXPECT_EQ(
      get_output_types(plan),
      (std::vector<Type>{kMoney, {TypeKind::kFloat64}, {TypeKind::kDecimal, 38, 2}, kBigint}));
  EXPECT_EQ(get_referenced_columns(plan), (std::vector<ColumnId>{{2}, {3}}));
}

}  // namespace
}  // namespace nyala::testing
