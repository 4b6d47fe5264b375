// The schema under which a transaction writes a table whose columns it also changes. A tablet has
// it from the commit timestamp until the masters deliver the final schema. The masters skip its
// version, so no client reads or writes under it.
#pragma once

#include "common/schema.h"

namespace nyala {

/// Returns `stored` with the next version, the columns that `changed` adds, and without NOT NULL
/// for those in which `changed` lacks it or that it drops.
Schema make_interim_schema(const Schema& stored, const Schema& changed);

/// Returns kSchemaMismatch unless `encoded` is a result of make_interim_schema for `stored`.
Result<Schema> decode_interim_schema(const Schema& stored, std::string_view encoded);

}  // namespace nyala
