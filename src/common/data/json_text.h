// PostgreSQL's rules for json and jsonb. A general JSON library does not fit them: it converts
// numbers to doubles, and rejects some documents that PostgreSQL stores, such as 1e999.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Each requires valid UTF-8.
Result<void> validate_json(std::string_view text);
Result<void> validate_jsonb(std::string_view text);
/// Returns the text that PostgreSQL prints for the jsonb value `text`.
Result<std::string> make_canonical_jsonb(std::string_view text);

}  // namespace nyala
