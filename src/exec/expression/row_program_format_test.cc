// Logs hold programs, so neither their encoding nor their results may ever change.
#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <set>

#include "common/check.h"
#include "exec/expression/row_evaluator.h"
#include "exec/expression_builder.h"

namespace nyala {
namespace {

using enum ExpressionKind;
using namespace std::string_literals;

constexpr Type kInteger{TypeKind::kInt32};
constexpr Type kReal{TypeKind::kFloat32};
constexpr Type kDouble{TypeKind::kFloat64};
constexpr Type kText{TypeKind::kText};
constexpr Type kTimestamp{TypeKind::kTimestamp};
constexpr Type kMoney{TypeKind::kDecimal, 4, 2};
constexpr int64_t kDay = 86'400'000'000;

Expression make_integer(int64_t value) { return make_constant(kInteger, value); }
Expression make_double(double value) { return make_constant(kDouble, value); }
Expression make_text(const char* value) { return make_constant(kText, value); }
Expression make_money(int64_t cents) { return make_constant(kMoney, cents); }
Expression make_time(int64_t microseconds) { return make_constant(kTimestamp, microseconds); }

std::string evaluate_constant(const Expression& expression) {
  RowEvaluator evaluator(
      check_ok(decode_row_program(encode_row_program({.assignments = {{{1}, expression}}}))));
  const auto read_stored = [](size_t) { return ValueView(); };
  ValueView result;
  const RowOutcome outcome = evaluator.compute_row({nullptr, read_stored}, &result);
  if (outcome != RowOutcome::kUpdated) return std::string(format_as(outcome));
  return std::visit(
      []<class T>(T value) -> std::string {
        if constexpr (std::is_same_v<T, std::monostate>) {
          return "NULL";
        } else {
          return fmt::format("{}", value);
        }
      },
      result);
}

struct GoldenCase {
  int code = 0;
  Type type;
  std::vector<Expression> arguments;
  std::vector<Value> values;
  std::string_view expected;
};

std::vector<GoldenCase> list_golden_cases() {
  const Expression null_flag = make_constant(kBooleanType, {});
  const Expression true_flag = make_constant(kBooleanType, int64_t{1});
  const Expression null_integer = make_constant(kInteger, {});
  const Expression nan = make_double(std::numeric_limits<double>::quiet_NaN());
  const Expression failure = make_operation(kDivide, kInteger, {make_integer(1), make_integer(0)});
  const Type flag = kBooleanType;
  return {
      {3, flag, {nan, nan}, {}, "1"},
      {3, flag, {make_integer(1), null_integer}, {}, "NULL"},
      {4, flag, {make_double(0.0), make_double(-0.0)}, {}, "0"},
      {5, flag, {make_text("Z"), make_text("a")}, {}, "1"},
      {6, flag, {make_text("é"), make_text("z")}, {}, "0"},
      {7, flag, {nan, make_double(std::numeric_limits<double>::infinity())}, {}, "1"},
      {8, flag, {make_money(100), make_money(100)}, {}, "1"},
      {9, flag, {null_flag, true_flag}, {}, "NULL"},
      {10, flag, {null_flag, true_flag, make_predicate(kIsNull, {failure})}, {}, "1"},
      {11, flag, {null_flag}, {}, "NULL"},
      {12, flag, {null_integer}, {}, "1"},
      {13, flag, {make_integer(1)}, {int64_t{2}, Value()}, "NULL"},
      {14, flag, {make_text("é%x")}, {"_\\%%"s}, "1"},
      {15, kInteger, {make_integer(INT32_MAX), make_integer(1)}, {}, "overflow"},
      {15, kReal, {make_constant(kReal, 16777216.0), make_constant(kReal, 1.0)}, {}, "16777216"},
      {16, kInteger, {null_integer, failure}, {}, "division_by_zero"},
      {17, {TypeKind::kDecimal, 8, 4}, {make_money(150), make_money(-25)}, {}, "-3750"},
      {17, kDouble, {make_double(1e-200), make_double(1e-200)}, {}, "overflow"},
      {18, kInteger, {make_integer(-7), make_integer(2)}, {}, "-3"},
      {18,
       {TypeKind::kDecimal, 38, 20},
       {make_integer(2), make_integer(3)},
       {},
       "66666666666666666667"},
      {19, kInteger, {make_integer(-7), make_integer(2)}, {}, "-1"},
      {20, kInteger, {make_integer(INT32_MIN)}, {}, "overflow"},
      {21, kInteger, {make_money(-250)}, {}, "-3"},
      {21, kInteger, {make_double(2.5)}, {}, "2"},
      {21, kMoney, {make_integer(100)}, {}, "overflow"},
      {22, kInteger, {null_flag, failure, true_flag, make_integer(5), failure}, {}, "5"},
      {23, kInteger, {null_integer, make_integer(5), failure}, {}, "5"},
      {24, kTimestamp, {make_time(-1)}, {int64_t{10}, int64_t{3}}, "-7"},
      {25, kText, {make_integer(2)}, {int64_t{1}, int64_t{2}, "a"s, "b"s}, "b"},
      {26, kInteger, {make_time(5)}, {int64_t{5}, int64_t{9}, int64_t{1}, int64_t{2}}, "2"},
      {27, kTimestamp, {make_time(70 * kDay)}, {int64_t{3}}, "0"},
      {28, kInteger, {make_time(31 * kDay)}, {}, "23641"},
      {28, kInteger, {make_time(INT64_MAX)}, {}, "datetime_overflow"},
      {29, kDouble, {make_double(-0.5)}, {}, "-1"},
      {30, kInteger, {make_integer(2), make_integer(3)}, {}, "20"},
      {31, kTimestamp, {make_time(30 * kDay)}, {int64_t{1}}, "5011200000000"},
      {32, kInteger, {make_text("né")}, {}, "2"},
      {33, kText, {make_text("aébc")}, {int64_t{1}, int64_t{-1}}, "éb"},
      {34, kText, {make_text("aéb")}, {"aé"s, "AE"s}, "AEb"},
      {35, kText, {make_text("a"), make_text("b")}, {}, "ab"},
      {36, kText, {make_integer(-12)}, {}, "-12"},
  };
}

TEST(RowProgramFormatTest, each_operation_keeps_its_code_and_its_result) {
  std::set<int> codes;
  for (const GoldenCase& golden : list_golden_cases()) {
    const Expression expression = make_operation(static_cast<ExpressionKind>(golden.code),
                                                 golden.type, golden.arguments, golden.values);
    EXPECT_EQ(golden.expected, evaluate_constant(expression)) << "code=" << golden.code;
    codes.insert(golden.code);
  }
  EXPECT_EQ(std::to_underlying(kFormatInteger) - std::to_underlying(kConstant), codes.size());
}

TEST(RowProgramFormatTest, run_keeps_its_encoding) {
  const Expression stored = make_stored_reference({2}, kInteger);
  const RowProgram program{
      .conditions = {make_predicate(kLess, {stored, make_value_reference(1, kInteger)})},
      .assignments = {{{3}, make_integer(-1)}},
      .checks = {{"c", make_predicate(kIsNull, {stored})}}};
  WriteBatch batch{{.kind = OperationKind::kUpdate,
                    .assignments = {{{2}}},
                    .program = encode_row_program(program),
                    .parameter_types = {kInteger}},
                   {1, {Column(kInteger), Column(kInteger), Column(kInteger)}}};
  for (Column& column : batch.rows.columns) column.append_int64(1);
  std::string encoded;
  OperationEncoder(batch).append_run(encoded, std::array{0U});
  EXPECT_EQ(
      "33000151"                // The header, no timestamp and one assignment.
      "1e01"                    // The program's size and version.
      "0105010002010304010303"  // Its condition.
      "0103020301020100"        // Its assignment.
      "0101630c010001010304"    // Its check.
      "0103"                    // The parameter.
      "0108800000000000000102020202",
      fmt::format("{:02x}", fmt::join(std::as_bytes(std::span(encoded)), "")));
}

TEST(RowProgramFormatTest, invalid_programs_are_rejected) {
  const Schema schema{.columns = {{{1}, "id", kInteger, false}, {{2}, "a", kInteger}},
                      .key_columns = {{1}}};
  const auto validate_program = [&](const RowProgram& program, WriteSpec spec = {}) {
    spec.program = encode_row_program(program);
    const Result<void> result = validate_row_program(schema, spec);
    return result ? std::nullopt : std::optional(result.error().code);
  };
  const auto assign_value = [](uint32_t column, Expression value) {
    return RowProgram{.assignments = {{{column}, std::move(value)}}};
  };
  const RowProgram valid = assign_value(2, make_stored_reference({1}, kInteger));
  EXPECT_EQ(std::nullopt, validate_program(valid));
  for (const WriteSpec& spec :
       {WriteSpec{OperationKind::kInsert}, WriteSpec{OperationKind::kDelete},
        WriteSpec{.assignments = {{{2}}}}}) {
    EXPECT_EQ(ErrorCode::kInvalidArgument, validate_program(valid, spec));
  }
  for (const RowProgram& program :
       {assign_value(1, make_integer(1)), assign_value(2, make_value_reference(0, kInteger)),
        assign_value(2, make_operation(kCopyIndex, kInteger, {})),
        assign_value(2, make_operation(kHashBytes, kInteger, {make_text("a")})),
        RowProgram{.conditions = {make_integer(1)}}}) {
    EXPECT_EQ(ErrorCode::kInvalidArgument, validate_program(program));
  }
  for (const RowProgram& program :
       {assign_value(3, make_integer(1)), assign_value(2, make_double(1)),
        assign_value(2, make_stored_reference({3}, kInteger)),
        assign_value(2, make_stored_reference({2}, {TypeKind::kInt16}))}) {
    EXPECT_EQ(ErrorCode::kSchemaMismatch, validate_program(program));
  }
  const std::string encoded = encode_row_program(valid);
  for (size_t size = 0; size < encoded.size(); ++size) {
    EXPECT_FALSE(decode_row_program(encoded.substr(0, size)));
  }
}

}  // namespace
}  // namespace nyala
