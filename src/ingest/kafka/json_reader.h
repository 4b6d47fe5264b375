// Splits one level of a JSON document, and keeps the text of its numbers.
#pragma once

#include <memory>
#include <span>
#include <string_view>

#include "common/result.h"

namespace nyala {

enum class JsonKind : uint8_t { kNull, kBoolean, kNumber, kString, kArray, kObject };

struct JsonValue {
  JsonKind kind = JsonKind::kNull;
  /// The characters of a string, or else the JSON text. That of an array or object is not
  /// validated.
  std::string_view text;
};

struct JsonMember {
  /// Empty for the element of an array.
  std::string_view name;
  JsonValue value;
};

/// Returns a null if there is no such member.
JsonValue find_member(std::span<const JsonMember> members, std::string_view name);

/// A result is valid until the reader's next call. NaN and the infinities count as numbers.
class JsonReader {
 public:
  JsonReader();
  ~JsonReader();

  Result<std::span<const JsonMember>> read_object(std::string_view text);
  Result<std::span<const JsonMember>> read_array(std::string_view text);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Validates `text`, and removes the spaces between its tokens. Requires valid UTF-8.
Result<std::string> minify_json(std::string_view text);

}  // namespace nyala
