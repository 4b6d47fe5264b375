// The canonical form of pb::SqlRules, on which masters and gateways agree.
#pragma once

#include "common/data/schema.h"
#include "protocol/table_metadata.pb.h"

namespace nyala {

/// Returns `rules` without the defaults that equal those of `schema` or belong to no column of it.
pb::SqlRules remove_shared_defaults(pb::SqlRules rules, const Schema& schema);

/// True if the details differ, and nothing else does.
bool differ_only_in_details(pb::SqlRules left, pb::SqlRules right);

inline bool has_rules(const pb::SqlRules& rules) {
  return !rules.checks().empty() || !rules.defaults().empty() || !rules.sequences().empty() ||
         rules.has_details() || rules.is_materialized_view();
}

inline bool has_row_security_flag(const pb::SqlRules& rules) {
  return rules.details().has_row_security() || rules.details().forces_row_security();
}

/// Returns only the rules that give columns their SQL types.
pb::SqlRules select_column_types(const pb::SqlRules& rules);

/// Returns nullptr if `column` has a built-in type.
const pb::SqlRules::Details::UserType* find_user_type(const ColumnSchema& column,
                                                      const pb::SqlRules& rules);
/// Returns the type with which SQL declares `column`.
std::string get_type_sql(const ColumnSchema& column, const pb::SqlRules& rules);

}  // namespace nyala
