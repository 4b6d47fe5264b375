#include "exec/expression/regular_expression.h"

#include <re2/re2.h>

#include <algorithm>
#include <array>

#include "common/limits.h"

namespace nyala::exec {
namespace {

constexpr int64_t kMaxMemoryBytes = 2 << 20;
/// The worst case of one text executes each instruction for each byte.
constexpr size_t kMaxStepCount = size_t{1} << 28;
constexpr int kMaxGroupCount = 10;

void append_replacement(std::string_view replacement, std::span<const absl::string_view> groups,
                        std::string& result) {
  for (size_t index = 0; index < replacement.size() && result.size() <= kMaxCellBytes; ++index) {
    if (replacement[index] != '\\' || ++index == replacement.size() || replacement[index] < '0' ||
        replacement[index] > '9') {
      result.push_back(replacement[std::min(index, replacement.size() - 1)]);
    } else if (const size_t group = replacement[index] - '0'; group < groups.size()) {
      result.append(groups[group]);
    }
  }
}

}  // namespace

Result<RegularExpression> RegularExpression::compile_pattern(std::string_view pattern) {
  RE2::Options options(RE2::Quiet);
  options.set_max_mem(kMaxMemoryBytes);
  RegularExpression expression;
  expression.program_ = std::make_shared<const RE2>(pattern, options);
  if (!expression.program_->ok()) {
    return make_error(ErrorCode::kInvalidArgument, "invalid regular expression: {}",
                      expression.program_->error());
  }
  // This escape matches a part of a character.
  if (pattern.contains("\\C")) {
    return make_error(ErrorCode::kInvalidArgument, "a regular expression must not have \\C");
  }
  expression.max_text_bytes_ = kMaxStepCount / std::max(expression.program_->ProgramSize(), 1);
  return expression;
}

bool RegularExpression::is_match(std::string_view text) const {
  return program_->Match(text, 0, text.size(), RE2::UNANCHORED, nullptr, 0);
}

bool RegularExpression::replace_matches(std::string_view text, std::string_view replacement,
                                        bool replaces_all, std::string& result) const {
  std::array<absl::string_view, kMaxGroupCount> groups;
  const int group_count = std::min(1 + program_->NumberOfCapturingGroups(), kMaxGroupCount);
  result.clear();
  size_t offset = 0;
  // Each search can read to the end of the text.
  for (size_t searched_bytes = 0;;) {
    searched_bytes += text.size() - offset;
    if (searched_bytes > max_text_bytes_ || result.size() > kMaxCellBytes) return false;
    if (!program_->Match(text, offset, text.size(), RE2::UNANCHORED, groups.data(), group_count)) {
      break;
    }
    const size_t begin = groups[0].data() - text.data();
    result.append(text.substr(offset, begin - offset));
    append_replacement(replacement, std::span(groups).first(group_count), result);
    offset = begin + groups[0].size();
    if (!replaces_all || groups[0].empty()) break;
  }
  result.append(text.substr(offset));
  return result.size() <= kMaxCellBytes;
}

}  // namespace nyala::exec
