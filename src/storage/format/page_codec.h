// The on-disk encoding of pages and deltas. docs/internals/formats/tablet-files.md specifies it.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "common/result.h"
#include "storage/format/page.h"

namespace nyala::storage {

/// Appends the first `row_count` rows of `page`. The result does not depend on a dictionary.
void encode_page(std::string& output, const Page& page, size_t row_count);

/// Strings become codes of `dictionary`, which may be null, if they fit. Errors: kCorruption.
Result<Page> decode_page(std::string_view encoded, PhysicalType type, StringDictionary* dictionary);

/// Appends the values of `page` at `rows`, which ascend.
void encode_delta(std::string& output, const Page& page, std::span<const int64_t> rows);

/// Overwrites rows of `page`, and appends the rows that directly follow its end.
/// Errors: kCorruption.
Result<void> apply_delta(std::string_view encoded, PhysicalType type, Page& page);

}  // namespace nyala::storage
