// Keeps the masters' copy of each table's CHECK constraints and defaults (pb::SqlRules). Native
// clients reject writes by it, and a restore recreates the rules from it. Requires C++ mode.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "common/data/schema.h"
#include "gateway/postgres.h"

namespace nyala {

namespace pb {
class SqlRules;
}

/// Returns the default of `column` if it is a constant, and otherwise nothing.
std::optional<Value> find_constant_default(Relation relation, const ColumnSchema& column);

/// True once this process knows that the rules may have is_unpopulated_view.
bool can_record_unpopulated_views();

/// Returns a text that changes whenever the relation's rules do. Evaluates no expression.
std::string describe_sql_rules(Relation relation);
/// Returns the relation's rules, with one default for every column.
pb::SqlRules read_relation_rules(Relation relation);

/// Runs `function` with the settings under which the text of rules is written and parsed.
void run_with_rule_settings(const std::function<void()>& function);

/// Corrects the masters' copy for every table: version 0.1.0 kept none, and a restore can leave
/// it stale. Fails if concurrent DDL interferes. For the catalog worker, outside a transaction.
Result<void> reconcile_sql_rules(Duration timeout, const std::function<void()>& on_progress);

}  // namespace nyala
