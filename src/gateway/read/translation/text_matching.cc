#include "gateway/read/translation/text_matching.h"

#include <map>
#include <set>
#include <string>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/translation/regex_translation.h"

extern "C" {
#include <catalog/pg_collation.h>
#include <common/unicode_case.h>
#include <mb/pg_wchar.h>
#include <utils/pg_locale.h>
}

namespace nyala {
namespace {

/// Unicode assigns no letters with a case from this code point on.
constexpr pg_wchar kCasedCodePointLimit = 0x20000;

std::string escape_pattern(std::string_view literal) {
  std::string pattern;
  for (const char character : literal) {
    if (character == '%' || character == '_' || character == '\\') pattern.push_back('\\');
    pattern.push_back(character);
  }
  return pattern;
}

std::string encode_character(pg_wchar code_point) {
  unsigned char bytes[MAX_MULTIBYTE_CHAR_LEN];
  unicode_to_utf8(code_point, bytes);
  return {reinterpret_cast<const char*>(bytes), static_cast<size_t>(unicode_utf8len(code_point))};
}

std::vector<pg_wchar> decode_characters(const std::string& text) {
  std::vector<pg_wchar> code_points;
  for (size_t offset = 0; offset < text.size(); offset += unicode_utf8len(code_points.back())) {
    code_points.push_back(utf8_to_unicode(reinterpret_cast<const unsigned char*>(&text[offset])));
  }
  return code_points;
}

/// The conversion of single characters that the default collation applies.
class CaseMap {
 public:
  explicit CaseMap(pg_wchar (*convert_character)(pg_wchar))
      : convert_character_(convert_character) {
    for (pg_wchar source = 1; source < kCasedCodePointLimit; ++source) {
      if (const pg_wchar target = convert_character(source); target != source) {
        sources_by_target_.emplace(target, source);
        all_sources_ += encode_character(source);
        all_targets_ += encode_character(target);
      }
    }
  }

  std::string convert_text(const std::string& text) const {
    std::string converted;
    for (const pg_wchar character : decode_characters(text)) {
      converted += encode_character(convert_character_(character));
    }
    return converted;
  }

  /// Returns the values of a kReplaceCharacters.
  std::vector<Value> list_all_replacements() const { return {all_sources_, all_targets_}; }

  /// Appends the conversions that can affect a match with `pattern`, as kLike takes them.
  void append_replacements(const std::string& pattern, std::vector<Value>& values) const {
    const std::vector<pg_wchar> characters = decode_characters(pattern);
    std::map<pg_wchar, pg_wchar> replacements;
    for (const pg_wchar character : std::set(characters.begin(), characters.end())) {
      const auto [first, last] = sources_by_target_.equal_range(character);
      for (auto entry = first; entry != last; ++entry) replacements[entry->second] = character;
      if (const pg_wchar target = convert_character_(character); target != character) {
        replacements[character] = target;
      }
    }
    for (const auto [source, target] : replacements) {
      values.emplace_back(encode_character(source));
      values.emplace_back(encode_character(target));
    }
  }

 private:
  pg_wchar (*convert_character_)(pg_wchar);
  std::multimap<pg_wchar, pg_wchar> sources_by_target_;
  std::string all_sources_;
  std::string all_targets_;
};

/// Requires the character classes and the case conversion of the default collation.
void require_simple_unicode(Oid collation) {
  require_support(collation != InvalidOid);
  const pg_locale_t locale = pg_call([&] { return pg_newlocale_from_collation(collation); });
  require_support(locale->provider == COLLPROVIDER_BUILTIN && !locale->ctype_is_c &&
                  !locale->info.builtin.casemap_full);
}

const CaseMap& get_case_map(CaseConversion conversion, Oid collation) {
  require_simple_unicode(collation);
  if (conversion == CaseConversion::kUpper) {
    static const CaseMap upper_case(unicode_uppercase_simple);
    return upper_case;
  }
  static const CaseMap lower_case(unicode_lowercase_simple);
  return lower_case;
}

std::u32string decode_pattern(std::string_view pattern, Oid collation) {
  require_simple_unicode(collation);
  return {std::from_range, decode_characters(std::string(pattern))};
}

Expression make_regex_match(std::string_view name, Oid collation, Expression operand,
                            const Expression& pattern) {
  if (is_null_constant(pattern)) {
    return preserve_errors(std::move(operand), make_constant(kBooleanType, {}));
  }
  Expression match =
      make_predicate(ExpressionKind::kRegexMatch, make_arguments(std::move(operand)),
                     {translate_regular_expression(
                         decode_pattern(std::get<std::string>(pattern.values[0]), collation),
                         /*ignores_case=*/name.ends_with('*'))});
  return name.starts_with('!') ? negate_predicate(std::move(match)) : match;
}

/// In PostgreSQL, \& is the match, and a backslash before anything but that, a digit from 1 or
/// another backslash is literal.
std::string translate_replacement(std::string_view replacement) {
  std::string translation;
  for (size_t index = 0; index < replacement.size(); ++index) {
    translation.push_back(replacement[index]);
    if (replacement[index] != '\\') continue;
    const char next = index + 1 < replacement.size() ? replacement[index + 1] : ' ';
    const bool is_escape = next == '&' || next == '\\' || (next >= '1' && next <= '9');
    translation.push_back(!is_escape ? '\\' : next == '&' ? '0' : next);
    if (is_escape) ++index;
  }
  return translation;
}

}  // namespace

Expression make_regex_replacement(Oid collation, Expression text, std::string_view pattern,
                                  std::string_view replacement, std::string_view flags) {
  require_support(flags.find_first_not_of("gi") == std::string_view::npos);
  const bool replaces_all = flags.contains('g');
  CapturingPattern translated =
      translate_capturing_pattern(decode_pattern(pattern, collation), flags.contains('i'));
  require_support(!replaces_all || !translated.can_be_empty);
  return make_operation(ExpressionKind::kRegexReplace, kTextType, make_arguments(std::move(text)),
                        {std::move(translated.translation), translate_replacement(replacement),
                         int64_t{replaces_all}});
}

Expression make_regex_substring(Oid collation, Expression text, std::string_view pattern) {
  const CapturingPattern translated =
      translate_capturing_pattern(decode_pattern(pattern, collation), /*ignores_case=*/false);
  Expression is_match =
      make_predicate(ExpressionKind::kRegexMatch, make_arguments(text), {translated.translation});
  Expression part =
      make_operation(ExpressionKind::kRegexReplace, kTextType, make_arguments(std::move(text)),
                     {"(?s)\\A.*?(" + translated.translation + ").*",
                      translated.group_count == 0 ? "\\1" : "\\2", int64_t{0}});
  return make_node(ExpressionKind::kCase, kTextType, std::move(is_match), std::move(part),
                   make_constant(kTextType, {}));
}

Expression make_case_conversion(CaseConversion conversion, Oid collation, Expression text) {
  return make_operation(ExpressionKind::kReplaceCharacters, kTextType,
                        make_arguments(std::move(text)),
                        get_case_map(conversion, collation).list_all_replacements());
}

Expression make_text_match(std::string_view name, Oid collation, CaseConversion conversion,
                           Expression operand, const Expression& pattern) {
  require_support(is_text(operand.type) && is_constant(pattern));
  if (name == "~" || name == "~*" || name == "!~" || name == "!~*") {
    return make_regex_match(name, collation, std::move(operand), pattern);
  }
  const bool is_negated = name == "!~~" || name == "!~~*" || name == "<>";
  const bool is_literal = name == "=" || name == "<>" || name == "^@";
  const bool ignores_case = name == "~~*" || name == "!~~*";
  require_support((is_literal || ignores_case || name == "~~" || name == "!~~") &&
                  !(ignores_case && conversion == CaseConversion::kUpper));
  if (is_null_constant(pattern)) return make_constant(kBooleanType, {});
  std::string text = std::get<std::string>(pattern.values[0]);
  // A server cannot interrupt one match, whose time grows with the size of a pattern that has a
  // `_`.
  constexpr size_t kMaxWildcardPatternBytes = 2048;
  require_support(is_literal || text.size() <= kMaxWildcardPatternBytes || !text.contains('_'));
  if (is_literal) text = escape_pattern(text) + (name == "^@" ? "%" : "");
  if (ignores_case) {
    conversion = CaseConversion::kLower;
    text = get_case_map(conversion, collation).convert_text(text);
  }
  std::vector<Value> values = {text};
  if (conversion != CaseConversion::kNone) {
    get_case_map(conversion, collation).append_replacements(text, values);
  }
  Expression match =
      make_predicate(ExpressionKind::kLike, make_arguments(std::move(operand)), std::move(values));
  return is_negated ? negate_predicate(std::move(match)) : match;
}

}  // namespace nyala
