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
  left.clear_details();
  right.clear_details();
  return left.SerializeAsString() == right.SerializeAsString();
}

}  // namespace nyala
