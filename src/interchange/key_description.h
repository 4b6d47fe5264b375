// Primary keys in error messages.
#pragma once

#include <string>
#include <string_view>

#include "common/data/schema.h"

namespace nyala {

/// Returns text such as `(shop, id)=("Oslo", 7)`, with long values abbreviated.
std::string describe_key(const Schema& schema, std::string_view encoded_key);

}  // namespace nyala
