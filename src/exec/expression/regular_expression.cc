#include "exec/expression/regular_expression.h"

#include <re2/re2.h>

namespace nyala::exec {

Result<RegularExpression> RegularExpression::compile_pattern(std::string_view pattern) {
  constexpr int64_t kMaxMemoryBytes = 2 << 20;
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(kMaxMemoryBytes);
  options.set_never_capture(true);
  RegularExpression expression;
  expression.program_ = std::make_shared<const RE2>(pattern, options);
  if (expression.program_->ok()) return expression;
  return make_error(ErrorCode::kInvalidArgument, "invalid regular expression: {}",
                    expression.program_->error());
}

bool RegularExpression::is_match(std::string_view text) const {
  return program_->Match(text, 0, text.size(), RE2::UNANCHORED, nullptr, 0);
}

}  // namespace nyala::exec
