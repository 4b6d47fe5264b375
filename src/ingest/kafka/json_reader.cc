#include "ingest/kafka/json_reader.h"

#include <absl/strings/ascii.h>
#include <absl/strings/strip.h>
#include <simdjson.h>

#include "common/data/json_text.h"

namespace nyala {
namespace {

namespace ondemand = simdjson::ondemand;

bool consume_digits(std::string_view& text) {
  const size_t count =
      std::ranges::find_if_not(text, [](char byte) { return absl::ascii_isdigit(byte); }) -
      text.begin();
  text.remove_prefix(count);
  return count != 0;
}

/// simdjson validates only the numbers that it converts, which have at most 64 bits.
bool is_number(std::string_view text) {
  if (text == "NaN") return true;
  absl::ConsumePrefix(&text, "-");
  if (!absl::ConsumePrefix(&text, "0") && !consume_digits(text)) return text == "Infinity";
  if (absl::ConsumePrefix(&text, ".") && !consume_digits(text)) return false;
  if (!absl::ConsumePrefix(&text, "e") && !absl::ConsumePrefix(&text, "E")) return text.empty();
  if (!absl::ConsumePrefix(&text, "+")) absl::ConsumePrefix(&text, "-");
  return consume_digits(text) && text.empty();
}

/// Throws simdjson_error.
JsonValue read_value(ondemand::value value) {
  const std::string_view token = absl::StripTrailingAsciiWhitespace(value.raw_json_token());
  if (token.starts_with('"')) return {JsonKind::kString, value.get_string()};
  if (token.starts_with('[')) return {JsonKind::kArray, value.raw_json()};
  if (token.starts_with('{')) return {JsonKind::kObject, value.raw_json()};
  if (is_number(token)) return {JsonKind::kNumber, token};
  if (token == "null") return {};
  if (token == "true" || token == "false") return {JsonKind::kBoolean, token};
  throw simdjson::simdjson_error(simdjson::TAPE_ERROR);
}

}  // namespace

JsonValue find_member(std::span<const JsonMember> members, std::string_view name) {
  const auto member = std::ranges::find(members, name, &JsonMember::name);
  return member == members.end() ? JsonValue{} : member->value;
}

struct JsonReader::State {
  Result<std::span<const JsonMember>> read_members(std::string_view text, bool is_object) try {
    members.clear();
    padded_text.assign(text).append(simdjson::SIMDJSON_PADDING, ' ');
    ondemand::document document =
        parser.iterate(padded_text.data(), text.size(), padded_text.size());
    if (is_object) {
      for (ondemand::field field : document.get_object()) {
        const std::string_view name = field.unescaped_key();
        members.emplace_back(name, read_value(field.value()));
      }
    } else {
      for (auto element : document.get_array())
        members.emplace_back("", read_value(element.value()));
    }
    if (!document.at_end()) throw simdjson::simdjson_error(simdjson::TRAILING_CONTENT);
    return members;
  } catch (const simdjson::simdjson_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "expected a JSON {}: {}",
                      is_object ? "object" : "array", error.what());
  }

  ondemand::parser parser;
  std::string padded_text;
  std::vector<JsonMember> members;
};

JsonReader::JsonReader() : state_(std::make_unique<State>()) {}
JsonReader::~JsonReader() = default;

Result<std::span<const JsonMember>> JsonReader::read_object(std::string_view text) {
  return state_->read_members(text, /*is_object=*/true);
}

Result<std::span<const JsonMember>> JsonReader::read_array(std::string_view text) {
  return state_->read_members(text, /*is_object=*/false);
}

Result<std::string> minify_json(std::string_view text) {
  RETURN_IF_ERROR(validate_json(text));
  std::string output(text.size() + simdjson::SIMDJSON_PADDING, 0);
  size_t size_bytes = 0;
  if (const auto error = simdjson::minify(text.data(), text.size(), output.data(), size_bytes))
    return make_error(ErrorCode::kInvalidArgument, "{}", simdjson::error_message(error));
  output.resize(size_bytes);
  return output;
}

}  // namespace nyala
