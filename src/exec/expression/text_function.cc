#include "exec/expression/text_function.h"

#include <algorithm>
#include <charconv>
#include <numeric>

#include "common/utf8.h"
#include "exec/expression/json_members.h"
#include "exec/expression/text_operations.h"
#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

using enum ExpressionKind;

constexpr size_t kAsciiCount = 128;
constexpr size_t kMaxCharacterBytes = 4;
/// The size of the dictionaries of storage.
constexpr size_t kMaxCachedEntryCount = 8192;

uint32_t pack_character(std::string_view character) {
  uint32_t packed = 0;
  for (const char byte : character) packed = packed << 8 | static_cast<uint8_t>(byte);
  return packed;
}

/// True for a column and for text functions of only a column.
bool is_column_function(const Expression& expression) {
  return expression.kind == kColumn ||
         ((is_text_function(expression.kind) || expression.kind == kCast) &&
          expression.arguments.size() == 1 && is_column_function(expression.arguments[0]));
}

/// True if computing a result for each dictionary entry is cheaper than for each row.
bool has_few_entries(const Operand& strings, const RowSet& rows) {
  return strings.layout == Layout::kDictionary &&
         strings.dictionary.entries.size() <= rows.count_rows();
}

/// Applies `uint32_t compute(std::string_view)`.
template <class Compute>
Operand compute_integers(const Operand& strings, TextFunction::Batch batch, Compute compute) {
  uint32_t* results =
      map_dictionary_codes(strings, compute, batch.state.integers, batch.rows, batch.arena);
  if (results == nullptr) {
    results = batch.arena.allocate_array<uint32_t>(batch.rows.get_batch_size());
    batch.rows.for_each_row([&](size_t row) { results[row] = compute(strings.get_string(row)); });
  }
  return make_array_operand(results);
}

Result<Operand> match_pattern(const Operand& strings, std::string_view pattern,
                              TextFunction::Batch batch) {
  std::optional<RegularExpression>& compiled = batch.state.regular_expression;
  if (!compiled) {
    ASSIGN_OR_RETURN(compiled, RegularExpression::compile_pattern(pattern));
  }
  return compute_integers(strings, batch,
                          [&](std::string_view text) { return compiled->is_match(text); });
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
    : expression_(expression),
      first_dictionary_id_(first_dictionary_id),
      caches_texts_(is_column_function(expression)) {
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
                                            const Batch& batch) const {
  ScratchArena& arena = batch.arena;
  if (arena.get_size_bytes() > batch.memory_limit_bytes) return "";
  const auto get_text = [&](size_t index) -> std::string_view {
    return std::get<std::string>(expression_.values[index]);
  };
  const auto get_integer = [&](size_t index) {
    return std::get<int64_t>(expression_.values[index]);
  };
  switch (expression_.kind) {
    case kReplaceCharacters:
      return replace_characters(left, arena);
    case kTrimSpaces:
      return left.substr(0, left.find_last_not_of(' ') + 1);
    case kUnquoteJson:
      return unquote_json(left, arena);
    case kJsonMember:
      return find_json_member(left, get_text(0));
    case kSubstring:
      return take_substring(left, get_integer(0), get_integer(1));
    case kSplitPart:
      return take_field(left, get_text(0), get_integer(1));
    case kTrim:
      return trim_characters(left, get_text(0), get_text(1));
    case kReplaceText:
      return replace_text(left, get_text(0), get_text(1), arena);
    default:
      char* const begin = arena.allocate_characters(left.size() + right.size());
      return {begin, std::ranges::copy(right, std::ranges::copy(left, begin).out).out};
  }
}

const std::string_view* TextFunction::find_cached_texts(const Operand& strings, Batch batch) const {
  if (!caches_texts_ || strings.layout != Layout::kDictionary || strings.dictionary.id == 0 ||
      strings.dictionary.entries.size() > kMaxCachedEntryCount) {
    return nullptr;
  }
  State& state = batch.state;
  if (std::exchange(state.text_source_id, strings.dictionary.id) != strings.dictionary.id) {
    state.text_arena.release_arrays();
  }
  const auto compute_copy = [&](std::string_view entry) {
    const std::string_view text = compute_text(entry, "", batch);
    char* const copy = state.text_arena.allocate_characters(text.size());
    return std::string_view(copy, std::ranges::copy(text, copy).out);
  };
  return state.texts.find_table(strings, compute_copy, batch.rows.count_rows());
}

RowSet TextFunction::apply_kernel(const Operand& strings, RowSet rows,
                                  std::string_view* results) const {
  const ExpressionKind kind = expression_.kind;
  if (strings.layout != Layout::kStrings || (kind != kJsonMember && kind != kSplitPart))
    return rows;
  const auto* texts = static_cast<const std::string_view*>(strings.data);
  const auto& needle = std::get<std::string>(expression_.values[0]);
  if (kind == kJsonMember) {
    find_flat_json_members(texts, needle, rows, results);
  } else if (needle.size() == 1) {
    take_short_fields(texts, needle[0], std::get<int64_t>(expression_.values[1]), rows, results);
  }
  return rows;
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

  const std::string_view* const cached_texts = find_cached_texts(left, batch);
  const size_t count = maps_entries || cached_texts != nullptr ? varying.dictionary.entries.size()
                                                               : batch.rows.get_batch_size();
  const auto get_argument = [&](const Operand& strings, size_t index) {
    if (!maps_entries) return strings.get_string(index);
    return strings.dictionary.entries[&strings == &varying ? index : 0];
  };
  std::string_view* results = nullptr;
  if (cached_texts == nullptr) {
    results = batch.arena.allocate_array<std::string_view>(count);
    const RowSet indexes =
        maps_entries ? RowSet::make_full(count) : apply_kernel(left, batch.rows, results);
    indexes.for_each_row([&](size_t index) {
      results[index] = compute_text(get_argument(left, index),
                                    is_unary ? "" : get_argument(right, index), batch);
    });
  }
  if (batch.arena.get_size_bytes() > batch.memory_limit_bytes) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the text of a scan's expression is too large: memory_limit_bytes={}",
                      batch.memory_limit_bytes);
  }
  if (!maps_entries && cached_texts == nullptr)
    return make_array_operand(results, Layout::kStrings);
  Operand mapped = varying;
  const uint64_t id = batch.state.dictionary_id.derive_id(first_dictionary_id_, left.dictionary.id,
                                                          (is_unary ? left : right).dictionary.id);
  mapped.dictionary = {id, {cached_texts != nullptr ? cached_texts : results, count}};
  return mapped;
}

Result<Operand> TextFunction::compute_rows(const Operand& left, const Operand& right,
                                           Batch batch) const {
  switch (expression_.kind) {
    case kLength:
      return compute_integers(left, batch, count_characters);
    case kHashBytes:
      return compute_integers(left, batch, [](std::string_view text) {
        return std::hash<std::string_view>()(text) & INT32_MAX;
      });
    case kPosition:
      return compute_integers(left, batch, [this](std::string_view text) {
        return find_position(text, std::get<std::string>(expression_.values[0]));
      });
    case kRegexMatch:
      return match_pattern(left, std::get<std::string>(expression_.values[0]), batch);
    case kFormatInteger:
      return format_integers(left, batch.rows, batch.arena);
    default:
      return compute_texts(left, right, batch);
  }
}

}  // namespace nyala::exec
