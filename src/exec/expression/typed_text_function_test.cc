// The operations on the texts of numerics, intervals, enum values and arrays.
#include <gtest/gtest.h>

#include "exec/expression_builder.h"
#include "exec/testing/scan_driver.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;

constexpr Type kString{TypeKind::kText};

Value make_error_value(ErrorCode code) { return std::string(get_error_name(code)); }

Value scan_first_value(const ScanPlan& plan, const Row& texts = {""}) {
  Table table{make_schema({{TypeKind::kInt64}, kString})};
  for (const Value& text : texts) table.rows.push_back({std::ssize(table.rows), text});
  const auto rows = run_scan(plan, table);
  return rows ? rows->at(0).at(0) : make_error_value(rows.error().code);
}

Value apply_operation(ExpressionKind kind, const Row& texts, Row values, Type type = kString) {
  Expression call = make_operation(kind, type, {}, std::move(values));
  for (const Value& text : texts) call.arguments.push_back(make_constant(kString, text));
  return scan_first_value({.projections = {call}});
}

/// The texts of each group are equal, and the groups ascend.
void expect_key_order(ExpressionKind kind, const std::vector<Row>& groups, const Row& values) {
  Value previous_key = "";
  for (const Row& group : groups) {
    const Value key = apply_operation(kind, {group[0]}, values);
    EXPECT_TRUE(std::exchange(previous_key, key) < key) << std::get<std::string>(group[0]);
    for (const Value& text : group) EXPECT_EQ(apply_operation(kind, {text}, values), key);
  }
}

TEST(TypedTextFunctionTest, an_empty_text_is_invalid_json_and_null_is_not) {
  const ScanPlan plan{
      .projections = {make_operation(
          kJsonMember, kString,
          {make_column_reference(make_schema({{TypeKind::kInt64}, kString}).columns[1])},
          {std::string(R"("a")")})}};
  EXPECT_EQ(make_error_value(ErrorCode::kUnsupported), scan_first_value(plan, {R"({"a": 1})", ""}));
  EXPECT_EQ(Value("1"), scan_first_value(plan, {R"({"a": 1})", Value()}));
}

TEST(TypedTextFunctionTest, sort_keys_have_the_order_of_the_values) {
  const std::string large(70, '1');
  expect_key_order(kNumericSortKey,
                   {{"-Infinity"},
                    {"-" + large},
                    {"-10"},
                    {"-1.01"},
                    {"-1", "-1.0"},
                    {"0", "0.00"},
                    {"0.05"},
                    {"0.5"},
                    {"10", "10.0"},
                    {large},
                    {"Infinity"},
                    {"NaN"}},
                   {int64_t{0}});
  expect_key_order(kIntervalSortKey,
                   {{"-infinity"},
                    {"-00:00:00.5"},
                    {"00:00:00", "-1 days +24:00:00"},
                    {"1 mon", "30 days"},
                    {"infinity"}},
                   {int64_t{0}});
  expect_key_order(kEnumSortKey, {{"z"}, {""}, {"a"}}, {int64_t{0}, "z", "", "a"});
  EXPECT_EQ(apply_operation(kEnumSortKey, {"b"}, {int64_t{0}, "a"}),
            make_error_value(ErrorCode::kUnsupported));
}

TEST(TypedTextFunctionTest, arithmetic_has_the_scale_of_postgres) {
  const auto combine_texts = [](const Value& left, ExpressionKind kind, const Value& right) {
    return apply_operation(kNumericArithmetic, {left, right}, {int64_t{std::to_underlying(kind)}});
  };
  EXPECT_EQ(combine_texts("1.50", kSubtract, "1.5"), Value("0.00"));
  EXPECT_EQ(combine_texts("-0.5", kMultiply, "0.10"), Value("-0.050"));
  EXPECT_EQ(combine_texts("1", kDivide, "3"), Value("0.33333333333333333333"));
  EXPECT_EQ(combine_texts("-1", kModulo, "0.3"), Value("-0.1"));
  for (const Value& text : Row{"NaN", std::string(kMaxDecimalPrecision, '9')})
    EXPECT_EQ(combine_texts(text, kAdd, "1"), make_error_value(ErrorCode::kNumericOverflow));
}

TEST(TypedTextFunctionTest, converts_between_texts_and_decimals) {
  constexpr Type kTenths{TypeKind::kDecimal, 2, 1};
  EXPECT_EQ(apply_operation(kParseNumeric, {"-1.25"}, {}, kTenths), Value(int64_t{-13}));
  EXPECT_EQ(apply_operation(kParseNumeric, {"9.95"}, {}, kTenths),
            make_error_value(ErrorCode::kNumericOverflow));
  const Expression text =
      make_operation(kFormatNumber, kString, {make_constant(kTenths, int64_t{-5})});
  EXPECT_EQ(scan_first_value({.projections = {text}}), Value("-0.5"));
  for (const auto& [max_scale, expected] : {std::pair{0, "-1"}, {-3, "-1"}, {9, "-0.5"}}) {
    Expression limited = text;
    limited.arguments.push_back(make_constant({TypeKind::kInt64}, int64_t{max_scale}));
    EXPECT_EQ(scan_first_value({.projections = {limited}}), Value(expected));
  }
}

TEST(TypedTextFunctionTest, array_search_matches_only_whole_elements) {
  const auto search_array = [](const Value& array) {
    return apply_operation(kHasArrayElement, {array}, {"1"}, kBooleanType);
  };
  EXPECT_EQ(search_array(R"({{"\\",2},{NULL,1}})"), Value(int64_t{1}));
  for (const Value& array : Row{"{}", "[1:1]={11}", R"({"\",1,"})"})
    EXPECT_EQ(search_array(array), Value(int64_t{0}));
}

TEST(TypedTextFunctionTest, sums_combine_scales_fields_and_infinities) {
  const auto sum_texts = [](AggregateKind kind, const Row& texts) {
    const Expression column{.kind = kColumn, .type = kString, .column = ColumnId{2}};
    return scan_first_value({.aggregates = {{kind, column}}, .is_aggregation = true}, texts);
  };
  EXPECT_EQ(sum_texts(AggregateKind::kNumericSum, {"1.50", "-2"}), Value("-0.50"));
  EXPECT_EQ(sum_texts(AggregateKind::kNumericSum, {"Infinity", "-Infinity"}), Value("NaN"));
  EXPECT_EQ(sum_texts(AggregateKind::kIntervalSum, {"-1 mons", "25:00:00"}),
            Value("-1 mons +25:00:00"));
  EXPECT_EQ(sum_texts(AggregateKind::kIntervalSum, {"infinity", "-infinity"}),
            make_error_value(ErrorCode::kNumericOverflow));
}

}  // namespace
}  // namespace nyala::testing
