#include "protocol/table_metadata.pb.h"

#include "gateway/ddl/statement/type_rules.h"

#include <algorithm>

#include "gateway/catalog/enum_values.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/statement/stored_expressions.h"
#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "protocol/sql_rules_message.h"

extern "C" {
#include <access/transam.h>
#include <catalog/pg_constraint.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

pb::SqlRules::Check& add_column_check(const FormData_pg_attribute& attribute, pb::SqlRules& rules) {
  pb::SqlRules::Check& rule = *rules.add_checks();
  rule.add_column_ids(get_column_id(attribute.attnum).value);
  return rule;
}

void describe_base_type(PostgresType type, pb::SqlRules::Check& rule) {
  if (type.oid < FirstNormalObjectId) {
    rule.set_column_type(
        pg_call([&] { return format_type_with_typemod(type.oid, type.modifier); }));
    return;
  }
  const Oid element_id = pg_call([&] { return get_element_type(type.oid); });
  rule.set_column_type(OidIsValid(element_id) ? "enum[]" : "enum");
  for (const EnumValue& value : list_enum_values(OidIsValid(element_id) ? element_id : type.oid)) {
    pb::SqlRules::EnumValue& message = *rule.add_enum_values();
    message.set_label(value.label);
    message.set_stored_text(value.stored_text);
  }
}

void add_user_type(const FormData_pg_attribute& attribute, pb::SqlRules& rules) {
  pb::SqlRules::Details::UserType& type = *rules.mutable_details()->add_user_types();
  type.set_column_id(get_column_id(attribute.attnum).value);
  type.set_name(pg_call([&] { return format_type_be(attribute.atttypid); }));
  type.set_inherits_default(!attribute.atthasdef);
  for (const std::string& signature : list_type_signatures(attribute.atttypid))
    type.add_signatures(signature);
  // These have no expression, because a restore takes them from the domain.
  const List* constraints = pg_call([&] { return list_domain_constraints(attribute.atttypid); });
  foreach_ptr(DomainConstraint, constraint, constraints) add_column_check(attribute, rules)
      .set_name(constraint->name);
}

/// Requires PostgreSQL mode.
bool contains_domain(Oid type_id) {
  if (type_id < FirstNormalObjectId) return false;
  check_stack_depth();
  if (const Oid relation_id = get_typ_typrelid(type_id); OidIsValid(relation_id)) {
    const TupleDesc row = lookup_rowtype_tupdesc_copy(type_id, -1);
    for (int index = 0; index < row->natts; ++index) {
      if (contains_domain(TupleDescAttr(row, index)->atttypid)) return true;
    }
  }
  return get_typtype(type_id) == TYPTYPE_DOMAIN || contains_domain(get_element_type(type_id));
}

/// `tuple` is a row of pg_constraint. Requires PostgreSQL mode.
bool has_domain_with_user_function(HeapTuple tuple) {
  const Oid type_id = static_cast<Form_pg_constraint>(GETSTRUCT(tuple))->contypid;
  foreach_ptr(DomainConstraint, constraint, list_domain_constraints(type_id)) {
    if (has_user_function(constraint->condition)) return true;
  }
  return false;
}

}  // namespace

void add_type_rules(const FormData_pg_attribute& attribute, pb::SqlRules& rules) {
  const ColumnType type = pg_call([&] { return resolve_column_type(attribute); });
  const bool needs_normalization =
      type.is_stored_as_text() || (type.base.modifier >= 0 && (type.base.oid == TIMESTAMPOID ||
                                                               type.base.oid == TIMESTAMPTZOID));
  // The domains of information_schema count too.
  const bool is_user_type = attribute.atttypid >= FirstGenbkiObjectId;
  if (!needs_normalization && !is_user_type) return;
  run_with_rule_settings([&] {
    if (needs_normalization) {
      pb::SqlRules::Check& rule = add_column_check(attribute, rules);
      describe_base_type(type.base, rule);
      rule.set_name(fmt::format("{} is {}", NameStr(attribute.attname), rule.column_type()));
    }
    if (is_user_type) add_user_type(attribute, rules);
  });
}

void check_domain_evaluation(CommandId first_command_id) {
  for (const std::string& constant : list_stored_constants(first_command_id)) {
    if (constant.contains(":constisnull true")) continue;
    const Oid type_id = atooid(&constant[constant.find_first_of("0123456789")]);
    if (!pg_call([&] { return contains_domain(get_base_type(type_id)); })) continue;
    throw_unsupported("a definition cannot have an array or row literal that contains a domain",
                      "Write ARRAY[...] or ROW(...).");
  }
  const auto is_rejected = [&](HeapTuple tuple) {
    return is_written_since(tuple, first_command_id) && has_domain_with_user_function(tuple);
  };
  if (read_catalog_rows<FormData_pg_constraint>(ConstraintRelationId, is_rejected).empty()) return;
  throw_unsupported("the constraint of a domain can call only built-in functions",
                    "Use a CHECK constraint of the table.");
}

std::string get_default_sql(const ColumnSchema& column, const pb::SqlRules& rules) {
  const ValueView value = view_value(column.default_value);
  const std::string text = pg_call([&] { return format_value(column.type, value); });
  for (const pb::SqlRules::Check& check : rules.checks()) {
    if (check.column_type() != "enum" ||
        !std::ranges::contains(check.column_ids(), column.id.value))
      continue;
    const auto entry =
        std::ranges::find(check.enum_values(), text, &pb::SqlRules::EnumValue::stored_text);
    if (entry != check.enum_values().end()) return quote_sql_literal(entry->label());
  }
  return quote_sql_literal(text);
}

}  // namespace nyala
