#include "protocol/sql_rules_message.h"

#include <algorithm>

namespace nyala {

pb::SqlRules remove_shared_defaults(pb::SqlRules rules, const Schema& schema) {
  const auto is_shared = [&](const pb::SqlRules::Default& rule) {
    const ColumnSchema* column = schema.find_column(ColumnId{rule.column_id()});
    if (column == nullptr) return true;
    std::string encoded_value;
    ByteWriter writer(encoded_value);
    write_value(writer, view_value(column->default_value));
    return rule.constant() == encoded_value;
  };
  auto& defaults = *rules.mutable_defaults();
  defaults.erase(std::ranges::remove_if(defaults, is_shared).begin(), defaults.end());
  return rules;
}

bool differ_only_in_details(pb::SqlRules left, pb::SqlRules right) {
  if (left.details().SerializeAsString() == right.details().SerializeAsString()) return false;
  for (pb::SqlRules* rules : {&left, &right}) {
    rules->clear_details();
    // A stored text never becomes invalid.
    for (pb::SqlRules::Check& check : *rules->mutable_checks()) check.clear_enum_values();
  }
  return left.SerializeAsString() == right.SerializeAsString();
}

pb::SqlRules select_column_types(const pb::SqlRules& rules) {
  pb::SqlRules selected;
  for (const pb::SqlRules::Check& check : rules.checks()) {
    if (!check.column_type().empty()) *selected.add_checks() = check;
  }
  for (const pb::SqlRules::Details::UserType& type : rules.details().user_types())
    *selected.mutable_details()->add_user_types() = type;
  return selected;
}

const pb::SqlRules::Details::UserType* find_user_type(const ColumnSchema& column,
                                                      const pb::SqlRules& rules) {
  for (const pb::SqlRules::Details::UserType& type : rules.details().user_types()) {
    if (type.column_id() == column.id.value) return &type;
  }
  return nullptr;
}

std::string get_type_sql(const ColumnSchema& column, const pb::SqlRules& rules) {
  if (const auto* type = find_user_type(column, rules)) return type->name();
  for (const pb::SqlRules::Check& check : rules.checks()) {
    if (!check.column_type().empty() && std::ranges::contains(check.column_ids(), column.id.value))
      return check.column_type();
  }
  return format_as(column.type);
}

}  // namespace nyala
