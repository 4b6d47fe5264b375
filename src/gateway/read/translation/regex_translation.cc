#include "gateway/read/translation/regex_translation.h"

#include <fmt/format.h>

#include <map>
#include <optional>

#include "exec/expression/regular_expression.h"
#include "gateway/postgres.h"
#include "gateway/read/translation/expression_algebra.h"

extern "C" {
#include <common/unicode_case.h>
#include <common/unicode_category.h>
}

namespace nyala {
namespace {

constexpr char32_t kMaxCodePoint = 0x10ffff;
constexpr size_t kMaxPatternLength = 16'384;
constexpr size_t kMaxTranslationBytes = 1 << 20;
constexpr size_t kMaxGroupDepth = 32;
constexpr int kMaxRepetitionCount = 255;
constexpr char32_t kMaxCaseInsensitiveRangeSize = 1024;

/// Returns a part of the contents of a bracket expression.
std::string format_range(uint32_t first, uint32_t last) {
  return first == last ? fmt::format("\\x{{{:x}}}", first)
                       : fmt::format("\\x{{{:x}}}-\\x{{{:x}}}", first, last);
}

/// Returns the contents of a bracket expression. The definitions are those of regc_locale.c.
const std::string& format_class(std::u32string_view name) {
  struct CharacterClass {
    bool (*has_character)(pg_wchar);
    std::string ranges;
  };
  static std::map<std::u32string_view, CharacterClass> classes = {
      {U"alnum", {[](pg_wchar code) { return pg_u_isalnum(code, /*posix=*/true); }}},
      {U"alpha", {pg_u_isalpha}},
      {U"digit", {nullptr, "0-9"}},
      {U"lower", {pg_u_islower}},
      {U"space", {pg_u_isspace}},
      {U"upper", {pg_u_isupper}},
      {U"word", {[](pg_wchar code) { return code == '_' || pg_u_isalnum(code, /*posix=*/true); }}},
      {U"xdigit", {nullptr, "0-9A-Fa-f"}}};
  const auto entry = classes.find(name);
  require_support(entry != classes.end());
  auto& [has_character, ranges] = entry->second;
  if (!ranges.empty()) return ranges;
  for (char32_t code = 1; code <= kMaxCodePoint; ++code) {
    const char32_t first = code;
    while (code <= kMaxCodePoint && has_character(code)) ++code;
    if (code != first) ranges += format_range(first, code - 1);
  }
  return ranges;
}

bool is_ascii_digit(char32_t character) { return character >= '0' && character <= '9'; }

class RegexTranslator {
 public:
  RegexTranslator(std::u32string_view pattern, bool ignores_case)
      : remaining_(pattern), ignores_case_(ignores_case), has_alternation_(pattern.contains('|')) {}

  /// PostgreSQL prefers the longest match and groups, and RE2 the longest first quantifier. Both
  /// agree for a sequence of character sets with greedy quantifiers: of two matches from one
  /// position, the later end of each set forms another. That still holds with an optional sequence
  /// of fixed length, if it can start at only one position.
  CapturingPattern translate_sequence() {
    require_support(remaining_.size() <= kMaxPatternLength);
    ignores_case_ |= skip_prefix(U"(?i)");
    CapturingPattern result{.translation = "(?s)"};
    size_t group_depth = 0;
    bool is_position_fixed = true;
    // The position is fixed again after another character than this one, which has a quantifier.
    std::optional<std::string> repeated_literal;
    while (!remaining_.empty()) {
      if (skip_prefix(U"(?:")) {
        require_support(std::exchange(is_position_fixed, false) && !repeated_literal);
        result.translation += "(?:";
        while (!skip_prefix(U")")) result.translation += translate_plain_atom();
        require_support(skip_prefix(U"?"));
        result.translation += ")?";
      } else if (skip_prefix(U"(")) {
        require_support(++group_depth <= kMaxGroupDepth);
        ++result.group_count;
        result.translation += '(';
      } else if (skip_prefix(U")")) {
        require_support(group_depth-- > 0);
        result.translation += ')';
      } else if (const char* anchor = take_anchor()) {
        result.translation += anchor;
      } else {
        const bool is_literal = !ignores_case_ && !remaining_.starts_with(U".") &&
                                !remaining_.starts_with(U"[") && !remaining_.starts_with(U"\\");
        const std::string atom = translate_plain_atom();
        const std::string quantifier = translate_quantifier(/*allows_lazy=*/false);
        const bool ends_repetition = is_literal && quantifier.empty() && atom != repeated_literal;
        is_position_fixed &= repeated_literal ? ends_repetition : quantifier.empty() || is_literal;
        repeated_literal = quantifier.empty() ? std::nullopt : std::optional(atom);
        result.can_be_empty &= !quantifier.empty() && quantifier != "+" &&
                               !(quantifier[0] == '{' && quantifier[1] != '0');
        result.translation += atom + quantifier;
      }
      require_support(result.translation.size() <= kMaxTranslationBytes);
    }
    require_support(group_depth == 0);
    return result;
  }

  std::string translate_pattern() {
    require_support(remaining_.size() <= kMaxPatternLength);
    ignores_case_ |= skip_prefix(U"(?i)");
    std::string translation = "(?s)";
    size_t group_depth = 0;
    while (!remaining_.empty()) {
      if (skip_prefix(U"(?:") || skip_prefix(U"(")) {
        require_support(++group_depth <= kMaxGroupDepth);
        translation += "(?:";
      } else if (skip_prefix(U"|")) {
        translation += '|';
      } else if (const char* anchor = take_anchor()) {
        translation += anchor;
      } else {
        const bool ends_group = skip_prefix(U")");
        require_support(!ends_group || group_depth-- > 0);
        translation += ends_group ? ")" : translate_atom();
        translation += translate_quantifier(/*allows_lazy=*/true);
      }
      require_support(translation.size() <= kMaxTranslationBytes);
    }
    require_support(group_depth == 0);
    return translation;
  }

 private:
  bool skip_prefix(std::u32string_view prefix) {
    if (!remaining_.starts_with(prefix)) return false;
    remaining_.remove_prefix(prefix.size());
    return true;
  }

  /// Returns null if there is none.
  const char* take_anchor() {
    if (skip_prefix(U"^") || skip_prefix(U"\\A")) return "\\A";
    return skip_prefix(U"$") || skip_prefix(U"\\Z") ? "\\z" : nullptr;
  }

  char32_t take_character() {
    require_support(!remaining_.empty());
    return std::exchange(remaining_, remaining_.substr(1)).front();
  }

  /// Takes an ordinary or an escaped character.
  char32_t take_literal() {
    if (!skip_prefix(U"\\")) return take_character();
    const char32_t character = take_character();
    const size_t index = std::u32string_view(U"fnrtv").find(character);
    if (index != std::u32string_view::npos) return U"\f\n\r\t\v"[index];
    require_support(character < 0x80 && !pg_u_isalnum(character, /*posix=*/true));
    return character;
  }

  /// Takes the escape of one of `letters`, which stand for digits, spaces and word characters.
  std::optional<std::string> take_class_escape(std::u32string_view letters) {
    constexpr std::u32string_view kNames[] = {U"digit", U"space", U"word"};
    for (size_t index = 0; index < letters.size(); ++index) {
      if (skip_prefix(std::u32string{U'\\', letters[index]})) return format_class(kNames[index]);
    }
    return std::nullopt;
  }

  std::string format_cases(char32_t first, char32_t last) const {
    require_support(first <= last);
    std::string ranges = format_range(first, last);
    // RE2 turns the sets [Kk] and (K|k) into a caseless literal, and applies its own case folding
    // when it merges that with another alternative. NUL, which no text has, prevents that.
    if (has_alternation_) ranges += format_range(0, 0);
    if (!ignores_case_) return ranges;
    require_support(last - first < kMaxCaseInsensitiveRangeSize);
    for (char32_t code = first; code <= last; ++code) {
      const pg_wchar cases[] = {unicode_lowercase_simple(code), unicode_uppercase_simple(code)};
      // In PostgreSQL, a title case letter does not always match itself.
      require_support(std::ranges::contains(cases, code));
      for (const pg_wchar other : cases) {
        if (other < first || other > last) ranges += format_range(other, other);
      }
    }
    return ranges;
  }

  std::string translate_atom() {
    if (skip_prefix(U".")) return ".";
    if (skip_prefix(U"[")) return translate_bracket();
    if (const auto ranges = take_class_escape(U"dsw")) return '[' + *ranges + ']';
    if (const auto ranges = take_class_escape(U"DSW")) return "[^" + *ranges + ']';
    require_support(!std::u32string_view(U"*+?{").contains(remaining_.front()));
    const char32_t character = take_literal();
    return '[' + format_cases(character, character) + ']';
  }

  std::string translate_plain_atom() {
    require_support(!remaining_.empty() &&
                    !std::u32string_view(U"(|^$").contains(remaining_.front()));
    return translate_atom();
  }

  std::string translate_bracket() {
    std::string translation = skip_prefix(U"^") ? "[^" : "[";
    for (bool is_first = true; is_first || !skip_prefix(U"]"); is_first = false) {
      const auto starts_range = [&] {
        return remaining_.starts_with(U"-") && !remaining_.starts_with(U"-]");
      };
      require_support((is_first || !starts_range()) && translation.size() <= kMaxTranslationBytes);
      if (skip_prefix(U"[:")) {
        const std::u32string_view name = remaining_.substr(0, remaining_.find(U":]"));
        require_support(skip_prefix(name) && skip_prefix(U":]"));
        const bool is_any_case = ignores_case_ && (name == U"lower" || name == U"upper");
        translation += format_class(is_any_case ? U"alpha" : name);
      } else if (const auto ranges = take_class_escape(U"dsw")) {
        translation += *ranges;
      } else {
        const auto take_bound = [&] {
          for (const std::u32string_view prefix : {U"[.", U"[=", U"[:"}) {
            require_support(!remaining_.starts_with(prefix));
          }
          return take_literal();
        };
        const char32_t first = take_bound();
        translation +=
            format_cases(first, starts_range() && skip_prefix(U"-") ? take_bound() : first);
      }
    }
    return translation + ']';
  }

  int take_count() {
    require_support(!remaining_.empty() && is_ascii_digit(remaining_.front()));
    int count = 0;
    while (!remaining_.empty() && is_ascii_digit(remaining_.front())) {
      count = 10 * count + static_cast<int>(take_character() - '0');
      require_support(count <= kMaxRepetitionCount);
    }
    return count;
  }

  /// Returns "" if there is none.
  std::string translate_quantifier(bool allows_lazy) {
    std::string quantifier;
    if (skip_prefix(U"{")) {
      quantifier = fmt::format("{{{}", take_count());
      if (skip_prefix(U",")) {
        quantifier += remaining_.starts_with(U"}") ? "," : fmt::format(",{}", take_count());
      }
      require_support(skip_prefix(U"}"));
      quantifier += '}';
    } else if (!remaining_.empty() && std::u32string_view(U"*+?").contains(remaining_.front())) {
      quantifier = static_cast<char>(take_character());
    }
    // Greed does not decide whether there is a match.
    if (!quantifier.empty() && allows_lazy) skip_prefix(U"?");
    return quantifier;
  }

  std::u32string_view remaining_;
  bool ignores_case_;
  bool has_alternation_;
};

}  // namespace

std::string translate_regular_expression(std::u32string_view pattern, bool ignores_case) {
  std::string translation = RegexTranslator(pattern, ignores_case).translate_pattern();
  require_support(exec::RegularExpression::compile_pattern(translation).has_value());
  return translation;
}

CapturingPattern translate_capturing_pattern(std::u32string_view pattern, bool ignores_case) {
  CapturingPattern result = RegexTranslator(pattern, ignores_case).translate_sequence();
  require_support(exec::RegularExpression::compile_pattern(result.translation).has_value());
  return result;
}

}  // namespace nyala
