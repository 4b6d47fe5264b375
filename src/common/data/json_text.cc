#include "common/data/json_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <map>

#include "common/data/numeric_text.h"
#include "common/limits.h"

namespace nyala {
namespace {

/// PostgreSQL's limit depends on its stack size, and is above this one.
constexpr int kMaxDepth = 2000;
constexpr std::string_view kEscapeLetters = "\"\\bfnrt/";
constexpr std::string_view kEscapedCharacters = "\"\\\b\f\n\r\t/";

void append_utf8(uint32_t code_point, std::string& output) {
  const int continuation_count =
      int{code_point >= 0x80} + int{code_point >= 0x800} + int{code_point >= 0x10000};
  const uint32_t prefix = continuation_count == 0 ? 0 : 0xff80 >> continuation_count;
  output += static_cast<char>(prefix | code_point >> (6 * continuation_count));
  for (int shift = 6 * (continuation_count - 1); shift >= 0; shift -= 6)
    output += static_cast<char>(0x80 | (code_point >> shift & 0x3f));
}

void append_quoted(std::string_view text, std::string& output) {
  output += '"';
  for (const char character : text) {
    if (character != '"' && character != '\\' && static_cast<uint8_t>(character) >= ' ') {
      output += character;
    } else if (const size_t index = kEscapedCharacters.find(character);
               index != std::string_view::npos) {
      output += {'\\', kEscapeLetters[index]};
    } else {
      output += fmt::format("\\u{:04x}", int{character});
    }
  }
  output += '"';
}

/// Each parse function consumes one element, and returns false if it is invalid. The output is
/// meaningful only for jsonb with `kHasOutput`.
template <bool kHasOutput>
class JsonParser {
 public:
  JsonParser(std::string_view text, bool is_jsonb) : text_(text), is_jsonb_(is_jsonb) {}

  Result<std::string> parse_document() {
    const size_t size_bytes = text_.size();
    std::string output;
    if (parse_value(output, 0) && (skip_whitespace(), text_.empty())) return output;
    return make_error(ErrorCode::kInvalidArgument, "invalid {} at byte {}{}",
                      is_jsonb_ ? "jsonb" : "json", size_bytes - text_.size(), reason_);
  }

 private:
  void skip_whitespace() {
    text_.remove_prefix(std::min(text_.find_first_not_of(" \t\r\n"), text_.size()));
  }

  bool consume_token(std::string_view token) {
    skip_whitespace();
    return absl::ConsumePrefix(&text_, token);
  }

  std::string_view consume_digits() {
    const std::string_view digits(text_.begin(),
                                  std::ranges::find_if_not(text_, absl::ascii_isdigit));
    text_.remove_prefix(digits.size());
    return digits;
  }

  bool record_failure(std::string reason) {
    reason_ = ": " + std::move(reason);
    return false;
  }

  bool parse_value(std::string& output, int depth) {
    if (depth > kMaxDepth) return record_failure(fmt::format("the depth exceeds {}", kMaxDepth));
    if (consume_token("{")) return parse_object(output, depth);
    if (consume_token("[")) return parse_array(output, depth);
    if (consume_token("\"")) {
      std::string value;
      if (!parse_string(value)) return false;
      if (kHasOutput) append_quoted(value, output);
      return true;
    }
    for (const std::string_view literal : {"true", "false", "null"}) {
      if (!consume_token(literal)) continue;
      output += literal;
      return true;
    }
    return parse_number(output);
  }

  bool parse_array(std::string& output, int depth) {
    output += '[';
    for (bool is_first = true; !consume_token("]"); is_first = false) {
      if (!is_first && !consume_token(",")) return false;
      if (!is_first) output += ", ";
      if (!parse_value(output, depth + 1)) return false;
    }
    output += ']';
    return true;
  }

  bool parse_object(std::string& output, int depth) {
    // jsonb orders keys by length, then by bytes, and keeps the last value of a key.
    std::map<std::pair<size_t, std::string>, std::string> members;
    for (bool is_first = true; !consume_token("}"); is_first = false) {
      std::string key;
      std::string value;
      if ((!is_first && !consume_token(",")) || !consume_token("\"") || !parse_string(key) ||
          !consume_token(":") || !parse_value(value, depth + 1)) {
        return false;
      }
      if (kHasOutput) members[{key.size(), key}] = std::move(value);
    }
    output += '{';
    for (std::string_view separator; const auto& [key, value] : members) {
      output += std::exchange(separator, ", ");
      append_quoted(key.second, output);
      output.append(": ").append(value);
    }
    output += '}';
    return true;
  }

  bool parse_code_unit(uint32_t& code_unit) {
    const std::string_view digits = text_.substr(0, 4);
    text_.remove_prefix(digits.size());
    return digits.size() == 4 && std::ranges::all_of(digits, absl::ascii_isxdigit) &&
           absl::SimpleHexAtoi(digits, &code_unit);
  }

  bool parse_unicode_escape(std::string& value) {
    uint32_t code_point = 0;
    if (!parse_code_unit(code_point)) return false;
    if (!is_jsonb_) return true;
    if (code_point == 0) return record_failure("jsonb cannot hold \\u0000");
    if (code_point >= 0xd800 && code_point < 0xe000) {
      uint32_t low = 0;
      if (code_point >= 0xdc00 || !absl::ConsumePrefix(&text_, "\\u") || !parse_code_unit(low) ||
          low < 0xdc00 || low >= 0xe000) {
        return record_failure("a surrogate is unpaired");
      }
      code_point = 0x10000 + ((code_point & 0x3ff) << 10 | (low & 0x3ff));
    }
    append_utf8(code_point, value);
    return true;
  }

  /// Starts after the opening quote.
  bool parse_string(std::string& value) {
    while (!absl::ConsumePrefix(&text_, "\"")) {
      if (absl::ConsumePrefix(&text_, "\\u")) {
        if (!parse_unicode_escape(value)) return false;
        continue;
      }
      const bool is_escape = absl::ConsumePrefix(&text_, "\\");
      if (text_.empty() || static_cast<uint8_t>(text_[0]) < ' ' ||
          (is_escape && !kEscapeLetters.contains(text_[0]))) {
        return false;
      }
      if (kHasOutput)
        value += is_escape ? kEscapedCharacters[kEscapeLetters.find(text_[0])] : text_[0];
      text_.remove_prefix(1);
    }
    return true;
  }

  bool parse_number(std::string& output) {
    const bool is_negative = absl::ConsumePrefix(&text_, "-");
    std::string digits(consume_digits());
    if (digits.empty() || (digits.size() > 1 && digits[0] == '0')) return false;
    int64_t scale = 0;
    if (absl::ConsumePrefix(&text_, ".")) {
      const std::string_view fraction = consume_digits();
      if (fraction.empty()) return false;
      digits += fraction;
      scale = std::ssize(fraction);
    }
    if (absl::ConsumePrefix(&text_, "e") || absl::ConsumePrefix(&text_, "E")) {
      const bool is_negative_exponent =
          !absl::ConsumePrefix(&text_, "+") && absl::ConsumePrefix(&text_, "-");
      const std::string_view exponent_digits = consume_digits();
      int32_t exponent = 0;
      if (exponent_digits.empty()) return false;
      if (!absl::SimpleAtoi(exponent_digits, &exponent)) exponent = INT32_MAX;
      scale += is_negative_exponent ? exponent : -exponent;
    }
    return !is_jsonb_ || append_numeric(is_negative, std::move(digits), scale, output);
  }

  /// Appends digits * 10^-scale without an exponent.
  bool append_numeric(bool is_negative, std::string digits, int64_t scale, std::string& output) {
    const std::optional<std::string> text = format_numeric(is_negative, std::move(digits), scale);
    if (!text) return record_failure("a number is out of range for numeric");
    number_bytes_ += std::abs(scale);
    if (number_bytes_ > kMaxCellBytes)
      return record_failure(fmt::format("its numbers exceed {} bytes", kMaxCellBytes));
    output += *text;
    return true;
  }

  std::string_view text_;
  const bool is_jsonb_;
  /// Bounds the growth of the output through exponents.
  size_t number_bytes_ = 0;
  std::string reason_;
};

}  // namespace

Result<void> validate_json(std::string_view text) {
  return JsonParser<false>(text, /*is_jsonb=*/false).parse_document().transform([](const auto&) {});
}

Result<void> validate_jsonb(std::string_view text) {
  return JsonParser<false>(text, /*is_jsonb=*/true).parse_document().transform([](const auto&) {});
}

Result<std::string> make_canonical_jsonb(std::string_view text) {
  return JsonParser<true>(text, /*is_jsonb=*/true).parse_document();
}

}  // namespace nyala
