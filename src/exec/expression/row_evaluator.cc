#include "exec/expression/row_evaluator.h"

#include <cmath>

#include "common/check.h"
#include "common/data/type_categories.h"
#include "exec/expression/comparison_kinds.h"
#include "exec/expression/operand_operations.h"
#include "exec/expression/scalar_operations.h"
#include "exec/expression/vector_arithmetic.h"
#include "exec/plan/compiled_plan.h"

namespace nyala {
namespace {

using namespace exec;
using enum ExpressionKind;

/// The text that the functions of one row may produce. Part of the log format.
constexpr size_t kMaxTextBytes = 256 << 20;
constexpr size_t kMaxRetainedArenaBytes = 1 << 20;

enum class Truth : uint8_t { kFalse, kTrue, kNull };

Truth make_truth(bool value) { return value ? Truth::kTrue : Truth::kFalse; }

/// The conditions, then the assignments, then the checks.
ScanPlan make_plan(const RowProgram& program) {
  ScanPlan plan{.projections = program.conditions};
  for (const ComputedColumn& column : program.assignments) plan.projections.push_back(column.value);
  for (const RowCheck& check : program.checks) plan.projections.push_back(check.condition);
  return plan;
}

RowOutcome get_failure(ErrorCode code) {
  switch (code) {
    case ErrorCode::kNumericOverflow:
      return RowOutcome::kOverflow;
    case ErrorCode::kDatetimeOverflow:
      return RowOutcome::kDatetimeOverflow;
    case ErrorCode::kDivisionByZero:
      return RowOutcome::kDivisionByZero;
    case ErrorCode::kLimitExceeded:
      return RowOutcome::kRowTooLarge;
    default:
      return RowOutcome::kCheckViolation;
  }
}

Int128 widen_exact(const ValueView& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return *integer;
  const auto* wide = std::get_if<Int128>(&value);
  return wide != nullptr ? *wide : 0;
}

ValueView read_first_row(const Operand& operand, Type type) {
  switch (get_physical_type(type)) {
    case PhysicalType::kInt64:
      return static_cast<int64_t>(operand.get_wide_integer(0));
    case PhysicalType::kInt128:
      return operand.get_wide_integer(0);
    case PhysicalType::kDouble:
      // Processors differ in the NaN that they produce, and replicas must not.
      return std::isnan(operand.get_double(0)) ? std::numeric_limits<double>::quiet_NaN()
                                               : operand.get_double(0);
    case PhysicalType::kBytes:
      return operand.get_string(0);
  }
  std::unreachable();
}

}  // namespace

/// Walks the nodes of a CompiledPlan. A failed node returns NULL, and only the first error counts.
class RowEvaluator::Interpreter {
 public:
  explicit Interpreter(std::shared_ptr<const DecodedProgram> decoded);

  RowOutcome compute_row(const RowInputs& inputs, ValueView* results);
  RowOutcome check_row(const RowInputs& inputs);
  void release_results() {
    if (arena_.get_size_bytes() > kMaxRetainedArenaBytes) arena_ = {};
  }

  const std::shared_ptr<const DecodedProgram> program;
  std::optional<Error> error;

 private:
  enum class Source : uint8_t { kOperation, kValue, kStored, kConstant };

  struct Step {
    Source source = Source::kOperation;
    ExpressionKind kind = kConstant;
    Comparison comparison;
    /// The arguments and the result are integers, decimals, dates or times.
    bool is_exact = false;
    /// For kValue and kStored.
    uint32_t input_index = 0;
    absl::InlinedVector<const Step*, 3> arguments;
    const Node* node = nullptr;
    ValueView constant;
  };

  const Step& get_root(size_t index) const { return steps_[plan_.projections[index]]; }
  [[gnu::always_inline]] ValueView evaluate_value(const Step& step) {
    if (step.source == Source::kValue) return inputs_->values[step.input_index];
    if (step.source == Source::kStored) return inputs_->read_stored(step.input_index);
    return step.source == Source::kConstant ? step.constant : evaluate_operation(step);
  }
  ValueView evaluate_operation(const Step& step);
  ValueView evaluate_strict_operation(const Step& step);
  /// Runs the scan executor's kernels on a batch of one row.
  Result<ValueView> run_kernel(const Node& node, const ValueView& left, const ValueView& right);
  Truth evaluate_truth(const Step& step);
  Truth evaluate_connective(const Step& step, Truth deciding_truth);
  Truth evaluate_test(const Step& step);
  ValueView record_error(Error cause) {
    if (!error) error = std::move(cause);
    return {};
  }
  ValueView copy_string(std::string_view string);

  const CompiledPlan plan_;
  /// By node.
  std::vector<Step> steps_;
  /// The assignments whose string may belong to another column.
  std::vector<size_t> derived_strings_;
  const RowInputs* inputs_ = nullptr;
  size_t text_bytes_ = 0;
  ScratchArena arena_;
  DictionaryCache<uint32_t> code_cache_;
};

RowEvaluator::Interpreter::Interpreter(std::shared_ptr<const DecodedProgram> decoded)
    : program(std::move(decoded)), plan_(make_plan(*program)), steps_(plan_.nodes.size()) {
  for (size_t index = 0; index < steps_.size(); ++index) {
    const Node& node = plan_.nodes[index];
    const Expression& expression = *node.expression;
    Step& step = steps_[index] = {.kind = expression.kind, .node = &node};
    for (const NodeIndex argument : node.arguments) step.arguments.push_back(&steps_[argument]);
    if (expression.kind == kConstant) {
      step.source = Source::kConstant;
      step.constant = view_value(expression.values[0]);
    } else if (expression.kind == kColumn) {
      const std::optional<size_t> value_index = find_value_index(expression);
      const std::vector<ColumnId>& stored = program->stored_columns;
      step.source = value_index ? Source::kValue : Source::kStored;
      step.input_index = value_index.value_or(
          std::ranges::lower_bound(stored, get_stored_column(expression)) - stored.begin());
    } else if (is_comparison(expression.kind)) {
      step.comparison = Comparison::make_from_kind(expression.kind);
    } else if (expression.kind >= kAdd && expression.kind <= kCast) {
      step.is_exact = !is_float(expression.type) && !is_float(expression.arguments[0].type);
    }
  }
  for (size_t index = 0; index < program->assignments.size(); ++index) {
    const auto& [column, value] = program->assignments[index];
    if (get_physical_type(value.type) == PhysicalType::kBytes && is_derived_value(column, value)) {
      derived_strings_.push_back(index);
    }
  }
}

RowOutcome RowEvaluator::Interpreter::compute_row(const RowInputs& inputs, ValueView* results) {
  inputs_ = &inputs;
  error.reset();
  text_bytes_ = 0;
  release_results();
  arena_.release_arrays();
  const size_t condition_count = program->conditions.size();
  for (size_t index = 0; index < condition_count; ++index) {
    const Truth truth = evaluate_truth(get_root(index));
    if (error) return get_failure(error->code);
    if (truth != Truth::kTrue) return RowOutcome::kSkipped;
  }
  for (size_t index = 0; index < program->assignments.size(); ++index) {
    std::construct_at(results + index, evaluate_value(get_root(condition_count + index)));
  }
  for (const size_t index : derived_strings_) {
    if (const auto* string = std::get_if<std::string_view>(&results[index])) {
      results[index] = copy_string(*string);
    }
  }
  return error ? get_failure(error->code) : RowOutcome::kUpdated;
}

RowOutcome RowEvaluator::Interpreter::check_row(const RowInputs& inputs) {
  inputs_ = &inputs;
  size_t root_index = program->conditions.size() + program->assignments.size();
  for (const RowCheck& check : program->checks) {
    if (evaluate_truth(get_root(root_index++)) == Truth::kFalse) {
      record_error({ErrorCode::kInvalidArgument, check.name});
    }
    if (error) return get_failure(error->code);
  }
  return RowOutcome::kUpdated;
}

ValueView RowEvaluator::Interpreter::copy_string(std::string_view string) {
  if (string.size() > kMaxCellBytes) {
    return record_error(
        {ErrorCode::kLimitExceeded,
         fmt::format("value has {} bytes; the limit is {}", string.size(), kMaxCellBytes)});
  }
  char* copy = arena_.allocate_characters(string.size());
  return std::string_view(copy, string.copy(copy, string.size()));
}

ValueView RowEvaluator::Interpreter::evaluate_operation(const Step& step) {
  const size_t last_index = step.arguments.size() - 1;
  if (step.kind == kCoalesce) {
    for (size_t index = 0; index < last_index; ++index) {
      if (ValueView value = evaluate_value(*step.arguments[index]); !is_null(value)) return value;
    }
    return evaluate_value(*step.arguments[last_index]);
  }
  if (step.kind == kCase) {
    size_t index = 0;
    while (index < last_index && evaluate_truth(*step.arguments[index]) != Truth::kTrue) index += 2;
    return evaluate_value(*step.arguments[std::min(index + 1, last_index)]);
  }
  if (step.kind > kLike) return evaluate_strict_operation(step);
  const Truth truth = evaluate_truth(step);
  return truth == Truth::kNull ? ValueView() : ValueView(int64_t{truth == Truth::kTrue});
}

ValueView RowEvaluator::Interpreter::evaluate_strict_operation(const Step& step) {
  const bool is_binary = step.arguments.size() == 2;
  const ValueView left = evaluate_value(*step.arguments[0]);
  const ValueView right = is_binary ? evaluate_value(*step.arguments[1]) : ValueView();
  if (is_null(left) || (is_binary && is_null(right)) || error) return {};
  const Expression& expression = *step.node->expression;
  if (!step.is_exact) {
    Result<ValueView> result = run_kernel(*step.node, left, right);
    return result ? *result : record_error(std::move(result).error());
  }
  Result<Int128> result = compute_exact(expression, widen_exact(left), widen_exact(right));
  if (!result) return record_error(std::move(result).error());
  if (get_physical_type(expression.type) == PhysicalType::kInt128) return *result;
  return static_cast<int64_t>(*result);
}

Result<ValueView> RowEvaluator::Interpreter::run_kernel(const Node& node, const ValueView& left,
                                                        const ValueView& right) {
  const Expression& expression = *node.expression;
  const Operand first = make_constant_operand(expression.arguments[0].type, left, arena_);
  const Operand second = is_null(right)
                             ? Operand()
                             : make_constant_operand(expression.arguments[1].type, right, arena_);
  const RowSet rows = RowSet::make_full(1);
  Operand result;
  if (expression.kind == kLookup || expression.kind == kRangeLookup) {
    ASSIGN_OR_RETURN(result, expression.kind == kLookup
                                 ? node.lookup_table->look_up_keys(first, code_cache_, rows, arena_)
                                 : node.lookup_table->look_up_ranges(first, rows, arena_));
    if (result.is_null(0)) return ValueView();
  } else if (node.text_function) {
    // The arena's size depends on earlier rows, so it must not decide the outcome.
    TextFunction::State text_state;
    ASSIGN_OR_RETURN(result, node.text_function->compute_rows(
                                 first, second, {rows, text_state, arena_, SIZE_MAX}));
    if (expression.kind == kConcatenate || expression.kind == kReplaceCharacters) {
      text_bytes_ += result.get_string(0).size();
    }
    if (text_bytes_ > kMaxTextBytes) {
      return make_error(ErrorCode::kLimitExceeded,
                        "the expressions of a row produce more than {} bytes of text",
                        kMaxTextBytes);
    }
  } else {
    ASSIGN_OR_RETURN(result, compute_operation(expression, first, second, rows, arena_));
  }
  return read_first_row(result, expression.type);
}

Truth RowEvaluator::Interpreter::evaluate_truth(const Step& step) {
  if (is_comparison(step.kind)) {
    const ValueView left = evaluate_value(*step.arguments[0]);
    const ValueView right = evaluate_value(*step.arguments[1]);
    if (is_null(left) || is_null(right)) return Truth::kNull;
    const auto* string = std::get_if<std::string_view>(&left);
    if (string != nullptr && step.kind <= kNotEqual) {
      return make_truth((*string == std::get<std::string_view>(right)) == (step.kind == kEqual));
    }
    const auto* integer = std::get_if<int64_t>(&left);
    return make_truth(step.comparison.is_satisfied(
        integer != nullptr ? *integer <=> std::get<int64_t>(right) : compare_values(left, right)));
  }
  switch (step.kind) {
    case kAnd:
      return evaluate_connective(step, Truth::kFalse);
    case kOr:
      return evaluate_connective(step, Truth::kTrue);
    case kNot: {
      const Truth truth = evaluate_truth(*step.arguments[0]);
      return truth == Truth::kNull ? truth : make_truth(truth == Truth::kFalse);
    }
    case kCoalesce:  // As in IS DISTINCT FROM.
      for (const Step* argument : step.arguments) {
        if (const Truth truth = evaluate_truth(*argument); truth != Truth::kNull) return truth;
      }
      return Truth::kNull;
    case kIsNull:
      return make_truth(is_null(evaluate_value(*step.arguments[0])));
    default:
      return evaluate_test(step);
  }
}

Truth RowEvaluator::Interpreter::evaluate_connective(const Step& step, Truth deciding_truth) {
  bool has_null = false;
  for (const Step* argument : step.arguments) {
    const Truth truth = evaluate_truth(*argument);
    if (truth == deciding_truth) return truth;
    has_null |= truth == Truth::kNull;
  }
  return has_null ? Truth::kNull : make_truth(deciding_truth == Truth::kFalse);
}

/// Evaluates kIn, kLike, or a boolean value that is not a predicate.
Truth RowEvaluator::Interpreter::evaluate_test(const Step& step) {
  const ValueView value =
      evaluate_value(step.kind == kIn || step.kind == kLike ? *step.arguments[0] : step);
  if (is_null(value)) return Truth::kNull;
  if (step.kind == kLike) {
    return make_truth(step.node->like_pattern->is_match(std::get<std::string_view>(value)));
  }
  if (step.kind != kIn) return make_truth(std::get<int64_t>(value) != 0);
  const LookupTable& table = *step.node->lookup_table;
  if (table.has_key_between(value, value)) return Truth::kTrue;
  return table.has_null_key() ? Truth::kNull : Truth::kFalse;
}

RowEvaluator::RowEvaluator(std::shared_ptr<const DecodedProgram> program)
    : interpreter_(std::make_unique<Interpreter>(std::move(program))) {}

RowEvaluator::~RowEvaluator() = default;

const DecodedProgram& RowEvaluator::get_program() const { return *interpreter_->program; }

RowOutcome RowEvaluator::compute_row(const RowInputs& inputs, ValueView* results) {
  return interpreter_->compute_row(inputs, results);
}

RowOutcome RowEvaluator::check_row(const RowInputs& inputs) {
  return interpreter_->check_row(inputs);
}

void RowEvaluator::release_results() { interpreter_->release_results(); }

std::optional<Error> RowEvaluator::take_error() {
  return std::exchange(interpreter_->error, std::nullopt);
}

}  // namespace nyala
