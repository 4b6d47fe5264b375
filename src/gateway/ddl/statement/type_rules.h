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

/// Rejects the definitions written since `first_command_id` whose replay or restore could fail in,
/// or call a user's function through, the constraint of a domain. PostgreSQL evaluates that when it
/// parses a literal, and folds its constants in many statements that only name the domain.
void check_domain_evaluation(CommandId first_command_id);

/// Returns the SQL of the column's default_value, which must not be NULL.
std::string get_default_sql(const ColumnSchema& column, const pb::SqlRules& rules);

}  // namespace nyala
