// The switches have no default, so a new kind does not compile until it has a feature.
#include "exec/plan/feature_checks.h"

#include "common/data/provisional_tombstones.h"
#include "common/data/row_program.h"
#include "exec/plan/plan_features.h"

namespace nyala {
namespace {

Feature get_feature(ExpressionKind kind) {
  using enum ExpressionKind;
  switch (kind) {
    case kLike:
    case kLength:
    case kSubstring:
    case kReplaceCharacters:
    case kConcatenate:
    case kFormatInteger:
    case kTrimSpaces:
    case kJsonMember:
    case kUnquoteJson:
    case kNumericSortKey:
    case kIntervalSortKey:
    case kEnumSortKey:
    case kNumericArithmetic:
    case kParseNumeric:
    case kFormatNumber:
    case kHasArrayElement:
    case kRegexMatch:
    case kRegexReplace:
    case kPosition:
    case kSplitPart:
    case kTrim:
    case kReplaceText:
      return kTextExpressionsFeature;
    case kColumn:
    case kConstant:
    case kEqual:
    case kNotEqual:
    case kLess:
    case kLessOrEqual:
    case kGreater:
    case kGreaterOrEqual:
    case kAnd:
    case kOr:
    case kNot:
    case kIsNull:
    case kIn:
    case kAdd:
    case kSubtract:
    case kMultiply:
    case kDivide:
    case kModulo:
    case kNegate:
    case kCast:
    case kCase:
    case kCoalesce:
    case kDateBin:
    case kLookup:
    case kRangeLookup:
    case kMonthBin:
    case kMonthNumber:
    case kFloor:
    case kQuotientScale:
    case kAddMonths:
    case kCopyIndex:
    case kHashBytes:
    case kMathFunction:
      break;
  }
  return kScalarExpressionsFeature;
}

Feature get_feature(AggregateKind kind) {
  using enum AggregateKind;
  switch (kind) {
    case kCount:
    case kSum:
    case kMin:
    case kMax:
    case kCountDistinct:
    case kSquaredDeviation:
    case kNumericSum:
    case kIntervalSum:
      break;
  }
  return kBasicAggregatesFeature;
}

Result<void> check_expression(const VersionGate& gate, const Expression& expression) {
  for (const Expression& argument : expression.arguments) {
    RETURN_IF_ERROR(check_expression(gate, argument));
  }
  return gate.check_feature(get_feature(expression.kind));
}

Result<void> check_program(const VersionGate& gate, const RowProgram& program) {
  for (const Expression& condition : program.conditions) {
    RETURN_IF_ERROR(check_expression(gate, condition));
  }
  for (const ComputedColumn& assignment : program.assignments) {
    RETURN_IF_ERROR(check_expression(gate, assignment.value));
  }
  for (const RowCheck& check : program.checks) {
    RETURN_IF_ERROR(check_expression(gate, check.condition));
  }
  return {};
}

}  // namespace

Result<void> check_plan_features(const VersionGate& gate, const ScanPlan& plan) {
  if (gate.are_all_features_enabled()) return {};
  if (plan.max_result_bytes || plan.block_sampling_factor != 1) {
    RETURN_IF_ERROR(gate.check_feature(kScanBoundsFeature));
  }
  const auto check_optional = [&](const std::optional<Expression>& expression) {
    return expression ? check_expression(gate, *expression) : Result<void>{};
  };
  for (const Expression& projection : plan.projections) {
    RETURN_IF_ERROR(check_expression(gate, projection));
  }
  for (const Aggregate& aggregate : plan.aggregates) {
    RETURN_IF_ERROR(gate.check_feature(get_feature(aggregate.kind)));
    RETURN_IF_ERROR(check_optional(aggregate.argument));
    RETURN_IF_ERROR(check_optional(aggregate.filter));
  }
  RETURN_IF_ERROR(check_optional(plan.filter));
  return check_optional(plan.group_filter);
}

Result<void> check_operation_features(const VersionGate& gate, std::string_view operations) {
  if (gate.are_all_features_enabled()) return {};
  thread_local OperationReader reader;
  reader.reset_input(operations);
  while (reader.advance_run()) {
    if (reader.get_spec().replaces_equal_tombstone)
      RETURN_IF_ERROR(gate.check_feature(kTombstoneReplacementFeature));
    if (reader.get_spec().uses_provisional_tombstones)
      RETURN_IF_ERROR(gate.check_feature(kProvisionalTombstonesFeature));
    if (!reader.get_spec().program.empty()) {
      ASSIGN_OR_RETURN(const auto program, decode_row_program(reader.get_spec().program));
      RETURN_IF_ERROR(check_program(gate, *program));
    }
    while (reader.advance_row()) {
    }
  }
  return {};
}

}  // namespace nyala
