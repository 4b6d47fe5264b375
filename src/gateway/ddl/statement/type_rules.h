// The parts of a table's SQL rules that follow from the types of its columns. Requires C++ mode.
#pragma once

#include <string>

#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

namespace pb {
class SqlRules;
}

/// Records what the schema does not express: the type by which native clients normalize values, the
/// constraints of a domain, and the type that a restore needs.
void add_type_rules(const FormData_pg_attribute& attribute, pb::SqlRules& rules);

/// Rejects a check or a default whose parsing evaluates the constraints of a domain. A restore
/// parses it as a superuser.
void check_rule_constants(const char* node_text);

/// Returns the SQL of the column's default_value, which must not be NULL.
std::string get_default_sql(const ColumnSchema& column, const pb::SqlRules& rules);

}  // namespace nyala
