#include "client/write/sql_array_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <absl/time/civil_time.h>

#include <algorithm>
#include <array>
#include <charconv>

#include "common/data/json_text.h"
#include "common/limits.h"
#include "exec/expression/json_members.h"

namespace nyala {
namespace {

constexpr size_t kMaxDimensionCount = 6;

template <class Number>
bool consume_number(std::string_view& text, Number& value) {
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  text = {end, text.end()};
  return error == std::errc{};
}

template <class Number>
std::optional<std::string> normalize_number(std::string_view text) {
  Number value{};
  if (std::string_view rest = text; !consume_number(rest, value) || !rest.empty())
    return std::nullopt;
  return std::is_integral_v<Number> ? fmt::to_string(value) : std::string(text);
}

/// Accepts the ISO forms, without the first and last years of PostgreSQL's ranges.
bool is_valid_datetime(const std::string& type_name, std::string_view text) {
  if (text == "infinity" || text == "-infinity") return true;
  const bool is_before_era = absl::ConsumeSuffix(&text, " BC");
  const std::string_view date = text.substr(0, text.find_first_of(" T"));
  const int max_year = is_before_era ? 4713 : type_name == "date" ? 5'874'897 : 294'275;
  std::string_view rest = date;
  int year = 0;
  absl::CivilDay day;
  if (date.size() < 10 || !consume_number(rest, year) || year < 1 || year > max_year ||
      rest.size() != 6 ||
      !absl::ParseCivilTime(fmt::format("{}{}", is_before_era ? 1 - year : year, rest), &day)) {
    return false;
  }
  if (type_name == "date" || date == text) return type_name == "date" && date == text;
  const std::string_view time = text.substr(date.size() + 1);
  // PostgreSQL reads the letters of "pmz" as one word.
  if (absl::StrContainsIgnoreCase(time, "mz") || absl::StrContainsIgnoreCase(time, "mu"))
    return false;
  return make_canonical_text({absl::StrReplaceAll(type_name, {{"timestamp", "time"}})}, time)
      .has_value();
}

std::optional<std::string> normalize_uuid(std::string_view text) {
  std::string digits = absl::AsciiStrToLower(absl::StrReplaceAll(text, {{"-", ""}}));
  if (digits.size() != 32 || !std::ranges::all_of(digits, absl::ascii_isxdigit))
    return std::nullopt;
  for (const size_t offset : {8, 13, 18, 23}) digits.insert(offset, 1, '-');
  return digits;
}

Result<std::string> normalize_element(const SqlType& type, std::string_view text) {
  const std::string& name = type.name;
  std::optional<std::string> element;
  if (name == "text" || name == "character varying") {
    RETURN_IF_ERROR(validate_value(
        {.kind = TypeKind::kVarchar, .max_length = type.modifier.value_or(0)}, text));
    element = text;
  } else if (name == "enum") {
    // Unlike a column of the enum type, an array contains labels.
    RETURN_IF_ERROR(make_canonical_text(type, text));
    element = text;
  } else if (name == "smallint" || name == "integer" || name == "bigint") {
    element = name == "smallint"  ? normalize_number<int16_t>(text)
              : name == "integer" ? normalize_number<int32_t>(text)
                                  : normalize_number<int64_t>(text);
  } else if (name == "real" || name == "double precision") {
    element = name == "real" ? normalize_number<float>(text) : normalize_number<double>(text);
  } else if (name == "boolean") {
    const std::string word = absl::AsciiStrToLower(text);
    if (word == "t" || word == "true" || word == "f" || word == "false")
      element = word.substr(0, 1);
  } else if (name == "uuid") {
    element = normalize_uuid(text);
  } else if (name == "bytea") {
    if (text.starts_with("\\x") && text.size() % 2 == 0 &&
        std::ranges::all_of(text.substr(2), absl::ascii_isxdigit))
      element = absl::AsciiStrToLower(text);
  } else if (name == "date" || name.starts_with("timestamp")) {
    if (is_valid_datetime(name, text)) element = text;
  } else {
    return make_canonical_text(type, text);
  }
  if (element) return *std::move(element);
  return make_error(ErrorCode::kInvalidArgument, "an element of the array is not a valid {}", name);
}

/// Each parse function consumes its part of the input, and appends that to the output.
class ArrayParser {
 public:
  ArrayParser(SqlType type, std::string_view text)
      : element_type_(std::move(type)),
        text_(absl::StripAsciiWhitespace(text)),
        is_json_(text_.starts_with('[') && !element_type_.name.starts_with("json") &&
                 validate_jsonb(text_)) {
    element_type_.is_array = false;
  }

  Result<std::string> parse_array() {
    std::vector<int64_t> declared_lengths;
    while (!is_json_ && consume_character('[')) {
      int32_t lower = 0;
      int32_t upper = 0;
      if (!consume_number(text_, lower) || !consume_character(':') ||
          !consume_number(text_, upper) || !consume_character(']') || upper < lower ||
          upper == INT32_MAX) {
        return reject_syntax();
      }
      declared_lengths.push_back(int64_t{upper} - lower + 1);
      output_ += fmt::format("[{}:{}]", lower, upper);
    }
    if (!declared_lengths.empty()) {
      if (!consume_character('=')) return reject_syntax();
      output_ += '=';
    }
    RETURN_IF_ERROR(parse_list(0));
    if (!text_.empty() || (!declared_lengths.empty() && declared_lengths != lengths_))
      return reject_syntax();
    return element_depth_ ? std::move(output_) : "{}";
  }

 private:
  static std::unexpected<Error> reject_syntax() {
    return make_error(
        ErrorCode::kInvalidArgument,
        "expected an array such as {{1,NULL,3}}, whose nested arrays have equal lengths");
  }

  bool consume_character(char character) {
    text_ = absl::StripLeadingAsciiWhitespace(text_);
    return absl::ConsumePrefix(&text_, {&character, 1});
  }

  Result<void> parse_list(size_t depth) {
    const char opening = is_json_ ? '[' : '{';
    const char closing = is_json_ ? ']' : '}';
    if (depth == kMaxDimensionCount || depth > element_depth_.value_or(depth) ||
        !consume_character(opening))
      return reject_syntax();
    const bool is_first_list = lengths_.size() == depth;
    if (is_first_list) lengths_.push_back(0);
    int64_t length = 0;
    for (; !consume_character(closing); ++length) {
      if (length > 0 && !consume_character(',')) return reject_syntax();
      text_ = absl::StripLeadingAsciiWhitespace(text_);
      output_ += length == 0 ? '{' : ',';
      RETURN_IF_ERROR(text_.starts_with(opening) ? parse_list(depth + 1) : parse_element(depth));
    }
    output_ += '}';
    if (std::exchange(lengths_[depth], length) != length && !is_first_list) return reject_syntax();
    return {};
  }

  /// Returns the characters of the quoted string at the start of the input, if that ends.
  std::optional<std::string> consume_quoted_string() {
    std::string value;
    size_t end = 1;
    for (; end < text_.size() && text_[end] != '"'; ++end) {
      if (text_[end] == '\\' && end + 1 < text_.size()) ++end;
      value += text_[end];
    }
    if (end >= text_.size()) return std::nullopt;
    if (is_json_)
      value =
          exec::unquote_json(make_canonical_jsonb(text_.substr(0, end + 1)).value_or(""), arena_);
    text_.remove_prefix(end + 1);
    return value;
  }

  Result<void> parse_element(size_t depth) {
    if (depth + 1 != lengths_.size()) return reject_syntax();
    element_depth_ = depth;
    std::optional<std::string> value;
    if (text_.starts_with('"')) {
      value = consume_quoted_string();
    } else if (const std::string_view word =
                   text_.substr(0, text_.find_first_of(is_json_ ? ",]{" : ",{}\"\\"));
               !word.empty()) {
      text_.remove_prefix(word.size());
      value = absl::StripTrailingAsciiWhitespace(word);
      if (absl::EqualsIgnoreCase(*value, "null")) {
        output_ += "NULL";
        return {};
      }
    }
    if (!value) return reject_syntax();
    ASSIGN_OR_RETURN(const std::string element, normalize_element(element_type_, *value));
    const bool needs_quotes = element.empty() || absl::EqualsIgnoreCase(element, "null") ||
                              element.find_first_of(",{}\"\\ \t\n\r\v\f") != std::string::npos;
    output_ += needs_quotes
                   ? '"' + absl::StrReplaceAll(element, {{"\\", "\\\\"}, {"\"", "\\\""}}) + '"'
                   : element;
    if (output_.size() <= kMaxCellBytes) return {};
    return make_error(ErrorCode::kInvalidArgument, "the text of the array exceeds {} bytes",
                      kMaxCellBytes);
  }

  SqlType element_type_;
  std::string_view text_;
  const bool is_json_;
  std::string output_;
  /// The length of the lists at each depth.
  std::vector<int64_t> lengths_;
  /// The depth of the lists that contain elements.
  std::optional<size_t> element_depth_;
  exec::ScratchArena arena_;
};

}  // namespace

Result<std::string> make_canonical_array(const SqlType& type, std::string_view text) {
  return ArrayParser(type, text).parse_array();
}

}  // namespace nyala
