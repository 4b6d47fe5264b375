// The texts that rows contain for the values of enum types.
//
// A value's OID differs between gateways, and its label and position can change. So it is stored as
// its first label, with a suffix if a renamed value has that text already. The type's security
// label lists the texts that differ from their labels. Every gateway derives the same from the DDL
// log.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/postgres.h"

namespace nyala {

struct EnumValue {
  Oid id = InvalidOid;
  std::string label;
  std::string stored_text;
};

/// Returns the values in the type's order. Requires C++ mode.
std::vector<EnumValue> list_enum_values(Oid type_id);
/// Calls `run_statement`, which adds or renames a value, and records the texts. Requires C++ mode.
void change_enum_values(Oid type_id, const std::function<void()>& run_statement);

/// These two require PostgreSQL mode.
const char* format_enum_text(Oid type_id, Datum value);
Datum parse_enum_text(Oid type_id, std::string_view stored_text, Node* error_context);

/// The step for an invalidation of a system cache. Raises no error.
void invalidate_enum_values(int cache_id);

}  // namespace nyala
