#include "exec/expression/math_functions.h"

#include <cmath>
#include <utility>

#include "exec/expression/operand_operations.h"

namespace nyala::exec {
namespace {

using enum MathFunction;

double apply_function(MathFunction function, double left, double right) {
  switch (function) {
    case kRound:
      return std::rint(left);
    case kSquareRoot:
      return std::sqrt(left);
    case kNaturalLogarithm:
      return std::log(left);
    case kDecimalLogarithm:
      return std::log10(left);
    case kExponential:
      return std::exp(left);
    case kPower:
      return std::pow(left, right);
  }
  std::unreachable();
}

/// False for all of PostgreSQL's errors and special cases.
bool is_ordinary_result(MathFunction function, double left, double right, double result) {
  if (function == kRound) return true;
  const bool may_underflow = function == kExponential || (function == kPower && left != 0);
  return std::isfinite(left) && std::isfinite(right) &&
         (may_underflow ? std::isnormal(result) : std::isfinite(result));
}

}  // namespace

Result<Operand> compute_math_function(const Expression& expression, const Operand& left,
                                      const Operand& right, const RowSet& rows,
                                      ScratchArena& arena) {
  const auto function = static_cast<MathFunction>(std::get<int64_t>(expression.values[0]));
  const size_t batch_size = rows.get_batch_size();
  const double* first = get_double_array(left, batch_size, arena);
  const double* second = function == kPower ? get_double_array(right, batch_size, arena) : first;
  auto* results = arena.allocate_array<double>(batch_size);
  bool is_ordinary = true;
  rows.for_each_row([&](size_t row) {
    results[row] = apply_function(function, first[row], second[row]);
    is_ordinary &= is_ordinary_result(function, first[row], second[row], results[row]);
  });
  if (is_ordinary) return make_array_operand(results, Layout::kDoubles);
  return make_error(ErrorCode::kNumericOverflow, "value out of range: math_function={}",
                    std::to_underlying(function));
}

}  // namespace nyala::exec
