#include "exec/expression/text_function.h"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "common/data/json_text.h"
#include "common/data/utf8.h"
#include "exec/expression/json_members.h"
#include "exec/expression/text_operations.h"
#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

constexpr size_t kAsciiCount = 128;
constexpr size_t kMaxCharacterBytes = 4;
/// An empty text, which its address distinguishes from any other.
constexpr char kFailureMarker = 0;
constexpr std::string_view kFailedResult(&kFailureMarker, &kFailureMarker);

uint32_t pack_character(std::string_view character) {
  uint32_t packed = 0;
  for (const char byte : character) packed = packed << 8 | static_cast<uint8_t>(byte);
  return packed;
}

/// True if computing a result for each dictionary entry is cheaper than for each row.
bool has_few_entries(const Operand& strings, const RowSet& rows) {
  return strings.layout == Layout::kDictionary &&
         strings.dictionary.entries.size() <= rows.count_rows();
}

/// Applies `uint32_t compute(std::string_view)`.
template <class Compute>
Operand compute_integers(const Operand& strings, const RowSet& rows, ScratchArena& arena,
                         Compute compute) {
  auto* results = arena.allocate_array<uint32_t>(rows.get_batch_size());
  if (has_few_entries(strings, rows)) {
    const std::span entries = strings.dictionary.entries;
    const std::span table(arena.allocate_array<uint32_t>(entries.size()), entries.size());
    std::ranges::transform(entries, table.begin(), compute);
    look_up_indexes(strings, table, rows.get_batch_size(), results);
  } else {
    rows.for_each_row([&](size_t row) { results[row] = compute(strings.get_string(row)); });
  }
  return make_array_operand(results);
}

std::unexpected<Error> make_search_error(const RegularExpression& pattern) {
  return make_error(ErrorCode::kLimitExceeded,
                    "a text is too long for its regular expression: max_text_bytes={}",
                    pattern.get_max_text_bytes());
}

Operand compute_hashes(const Operand& values, const RowSet& rows, ScratchArena& arena) {
  auto* hashes = arena.allocate_array<uint32_t>(rows.get_batch_size());
  rows.for_each_row([&](size_t row) {
    const Int128 number = values.layout == Layout::kWideIntegers ? values.get_wide_integer(row)
                          : values.is_packed()                   ? values.get_integer(row)
                                                                 : 0;
    const std::string_view bytes =
        values.has_strings() ? values.get_string(row) : view_bytes(number);
    hashes[row] = std::hash<std::string_view>()(bytes) & INT32_MAX;
  });
  return make_array_operand(hashes);
}

Operand format_integers(const Operand& integers, const RowSet& rows, ScratchArena& arena) {
  constexpr size_t kMaxSize = std::numeric_limits<int64_t>::digits10 + 2;
  auto* strings = arena.allocate_array<std::string_view>(rows.get_batch_size());
  char* next = arena.allocate_array<char>(rows.get_batch_size() * kMaxSize);
  rows.for_each_row([&](size_t row) {
    char* end = std::to_chars(next, next + kMaxSize, integers.get_integer(row)).ptr;
    strings[row] = {std::exchange(next, end), end};
  });
  return make_array_operand(strings, Layout::kStrings);
}

}  // namespace

TextFunction::TextFunction(const Expression& expression, uint64_t first_dictionary_id)
    : expression_(expression), first_dictionary_id_(first_dictionary_id) {
  if (expression.kind >= kNumericSortKey && expression.kind <= kNumericArithmetic)
    typed_function_.emplace(expression);
  if (expression.kind == kHasArrayElement) array_search_.emplace(expression.values);
  if (expression.kind != kReplaceCharacters) return;
  std::iota(byte_replacements_.begin(), byte_replacements_.begin() + kAsciiCount, 0);
  std::string_view sources = std::get<std::string>(expression.values[0]);
  std::string_view targets = std::get<std::string>(expression.values[1]);
  while (!sources.empty()) {
    const std::string_view source = remove_first_character(sources);
    const std::string_view target = remove_first_character(targets);
    const bool is_byte_replacement = source.size() == 1 && target.size() == 1;
    if (source.size() == 1) byte_replacements_[source[0]] = is_byte_replacement ? target[0] : '\0';
    if (!is_byte_replacement) replacements_.emplace_back(pack_character(source), target);
  }
  std::ranges::sort(replacements_);
}

std::string_view TextFunction::replace_characters(std::string_view text,
                                                  ScratchArena& arena) const {
  char* const begin = arena.allocate_characters(text.size() * kMaxCharacterBytes);
  char* end = begin;
  while (!text.empty()) {
    if (const char byte = byte_replacements_[static_cast<uint8_t>(text[0])]; byte != '\0') {
      *end++ = byte;
      text.remove_prefix(1);
      continue;
    }
    const std::string_view character = remove_first_character(text);
    const uint32_t packed = pack_character(character);
    const auto found = std::ranges::lower_bound(replacements_, packed, {}, &Replacement::first);
    const bool is_replaced = found != replacements_.end() && found->first == packed;
    end = std::ranges::copy(is_replaced ? found->second : character, end).out;
  }
  arena.return_characters(end);
  return {begin, end};
}

std::string_view TextFunction::compute_text(std::string_view left, std::string_view right,
                                            Batch batch) const {
  ScratchArena& arena = batch.arena;
  const auto concatenate_texts = [&](std::string_view first, std::string_view second) {
    char* const begin = arena.allocate_characters(first.size() + second.size());
    return std::string_view(begin,
                            std::ranges::copy(second, std::ranges::copy(first, begin).out).out);
  };
  switch (expression_.kind) {
    case kReplaceCharacters:
      return replace_characters(left, arena);
    case kTrimSpaces:
      return left.substr(0, left.find_last_not_of(' ') + 1);
    case kUnquoteJson:
      return unquote_json(left, arena);
    case kJsonMember:
      return find_json_member(left, get_text(0), arena);
    case kSubstring:
      return take_substring(left, get_integer(0), get_integer(1));
    case kSplitPart:
      return take_field(left, get_text(0), get_integer(1));
    case kTrim:
      return trim_characters(left, get_text(0), get_text(1));
    case kReplaceText:
      return replace_text(left, get_text(0), get_text(1), arena);
    case kRegexReplace: {
      std::string& text = batch.state.replaced_text;
      return batch.state.pattern->replace_matches(left, get_text(1), get_integer(2) == 1, text)
                 ? concatenate_texts(text, "")
                 : kFailedResult;
    }
    case kConcatenate:
      return concatenate_texts(left, right);
    default:
      return typed_function_->compute_text(left, right, arena).value_or(kFailedResult);
  }
}

Result<Operand> TextFunction::match_pattern(const Operand& strings, Batch batch) const {
  const RegularExpression& pattern = *batch.state.pattern;
  bool has_long_text = false;
  Operand matches = compute_integers(strings, batch.rows, batch.arena, [&](std::string_view text) {
    has_long_text |= text.size() > pattern.get_max_text_bytes();
    return !has_long_text && pattern.is_match(text);
  });
  if (has_long_text) return make_search_error(pattern);
  return matches;
}

Result<Operand> TextFunction::compute_texts(const Operand& left, const Operand& right,
                                            Batch batch) const {
  // With one varying argument, the codes stay as they are and only the dictionary changes.
  const auto has_one_entry = [](const Operand& strings) {
    return strings.layout == Layout::kDictionary && strings.dictionary.entries.size() == 1;
  };
  const bool is_unary = expression_.arguments.size() == 1;
  const bool varies_right = !is_unary && has_one_entry(left);
  const Operand& varying = varies_right ? right : left;
  const bool maps_entries =
      (is_unary || varies_right || has_one_entry(right)) && has_few_entries(varying, batch.rows);

  const size_t count =
      maps_entries ? varying.dictionary.entries.size() : batch.rows.get_batch_size();
  auto* results = batch.arena.allocate_array<std::string_view>(count);
  const auto get_argument = [&](const Operand& strings, size_t index) {
    if (!maps_entries) return strings.get_string(index);
    return strings.dictionary.entries[&strings == &varying ? index : 0];
  };
  // 0.2.0 imported invalid JSON. The member of a valid document is valid, and a NULL is empty.
  const bool validates_json =
      expression_.kind == kJsonMember && expression_.arguments[0].kind != kJsonMember;
  bool has_invalid_json = false;
  if (validates_json && expression_.arguments[0].kind == kColumn) {
    find_valid_rows(left, batch.rows).for_each_row([&](size_t row) {
      has_invalid_json |= left.get_string(row).empty();
    });
  }
  bool has_failed_result = false;
  (maps_entries ? RowSet::make_full(count) : batch.rows).for_each_row([&](size_t index) {
    if (batch.arena.get_size_bytes() > batch.memory_limit_bytes) return;
    const std::string_view text = get_argument(left, index);
    has_invalid_json |= validates_json && !text.empty() && !validate_jsonb(text);
    results[index] = compute_text(text, is_unary ? "" : get_argument(right, index), batch);
    has_failed_result |= results[index].data() == &kFailureMarker;
  });
  if (batch.arena.get_size_bytes() > batch.memory_limit_bytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the text of a scan's expression is too large: memory_limit_bytes={}",
                      batch.memory_limit_bytes);
  }
  if (has_invalid_json) {
    return make_error(ErrorCode::kUnsupported, "a scan cannot read a member of invalid JSON");
  }
  if (has_failed_result && maps_entries) {
    // The failure of a dictionary entry counts only if a row has that entry.
    has_failed_result = false;
    batch.rows.for_each_row([&](size_t row) {
      has_failed_result |= results[varying.get_integer(row)].data() == &kFailureMarker;
    });
  }
  if (has_failed_result) {
    return typed_function_ ? std::unexpected(typed_function_->get_error())
                           : make_search_error(*batch.state.pattern);
  }
  if (!maps_entries) return make_array_operand(results, Layout::kStrings);
  Operand mapped = varying;
  const uint64_t id = batch.state.dictionary_id.derive_id(first_dictionary_id_, left.dictionary.id,
                                                          (is_unary ? left : right).dictionary.id);
  mapped.dictionary = {id, {results, count}};
  return mapped;
}

Result<Operand> TextFunction::compute_rows(const Operand& left, const Operand& right,
                                           Batch batch) const {
  if ((expression_.kind == kRegexMatch || expression_.kind == kRegexReplace) &&
      !batch.state.pattern) {
    ASSIGN_OR_RETURN(batch.state.pattern, RegularExpression::compile_pattern(get_text(0)));
  }
  if (expression_.kind == kRegexMatch) return match_pattern(left, batch);
  if (expression_.kind == kLength) {
    return compute_integers(left, batch.rows, batch.arena,
                            [](std::string_view text) { return count_characters(text); });
  }
  if (expression_.kind == kPosition) {
    return compute_integers(left, batch.rows, batch.arena, [needle = get_text(0)](auto text) {
      return find_position(text, needle);
    });
  }
  if (expression_.kind == kHashBytes) return compute_hashes(left, batch.rows, batch.arena);
  if (expression_.kind == kFormatInteger) return format_integers(left, batch.rows, batch.arena);
  if (expression_.kind == kParseNumeric)
    return parse_numerics(expression_.type, left, batch.rows, batch.arena);
  if (expression_.kind == kFormatNumber) {
    const Operand* max_scales = expression_.arguments.size() == 2 ? &right : nullptr;
    return format_numbers(expression_.arguments[0].type, left, max_scales, batch.rows, batch.arena);
  }
  if (array_search_) return array_search_->search_rows(left, batch.rows, batch.arena);
  return compute_texts(left, right, batch);
}

}  // namespace nyala::exec
