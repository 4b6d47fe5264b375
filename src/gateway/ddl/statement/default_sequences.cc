#include "protocol/table_metadata.pb.h"

#include "gateway/ddl/statement/default_sequences.h"

#include <algorithm>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/logged_statement.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_values.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_sequence.h>
#include <commands/defrem.h>
#include <rewrite/rewriteHandler.h>
#include <utils/fmgrprotos.h>
#include <utils/regproc.h>
}

namespace nyala {
namespace {

bool collect_sequence_ids(Node* node, void* context) {
  if (node == nullptr) return false;
  Oid id = InvalidOid;
  if (IsA(node, NextValueExpr)) id = castNode(NextValueExpr, node)->seqid;
  if (IsA(node, Const) && castNode(Const, node)->consttype == REGCLASSOID)
    id = DatumGetObjectId(castNode(Const, node)->constvalue);
  List*& ids = *static_cast<List**>(context);
  if (OidIsValid(id) && get_rel_relkind(id) == RELKIND_SEQUENCE)
    ids = list_append_unique_oid(ids, id);
  return expression_tree_walker(node, collect_sequence_ids, context);
}

void describe_sequence(Oid sequence_id, pb::SqlRules::Sequence& rule) {
  const OpenRelation sequence(sequence_id, AccessShareLock);
  if (sequence.get_relation()->rd_rel->relpersistence == RELPERSISTENCE_TEMP)
    throw_unsupported("the default of a permanent table cannot use a temporary sequence");
  const FormData_pg_sequence parameters = pg_call([&] {
    const HeapTuple tuple = SearchSysCacheCopy1(SEQRELID, ObjectIdGetDatum(sequence_id));
    return *static_cast<Form_pg_sequence>(GETSTRUCT(tuple));
  });
  rule.set_name(get_relation_sql(sequence_id));
  rule.set_sequence_id(get_cluster_sequence_id(sequence.get_relation()));
  rule.set_type(pg_call([&] { return format_type_be(parameters.seqtypid); }));
  rule.set_start_value(parameters.seqstart);
  rule.set_first_value(get_first_value(sequence.get_relation()));
  rule.set_is_exhausted(is_first_value_used(sequence.get_relation()));
  rule.set_preceding_position(get_preceding_position(sequence.get_relation()));
  rule.set_is_unconfirmed(is_marked_unconfirmed(sequence.get_relation()));
  rule.set_increment(parameters.seqincrement);
  rule.set_min_value(parameters.seqmin);
  rule.set_max_value(parameters.seqmax);
  rule.set_cache_size(parameters.seqcache);
  rule.set_cycles(parameters.seqcycle);
}

/// Returns InvalidAttrNumber for the sequence of an identity column, and for one without an owner.
AttrNumber find_owning_attribute(Oid sequence_id) {
  Oid table_id = InvalidOid;
  int32 attribute = InvalidAttrNumber;
  pg_call([&] { sequenceIsOwned(sequence_id, DEPENDENCY_AUTO, &table_id, &attribute); });
  return static_cast<AttrNumber>(attribute);
}

/// Requires PostgreSQL mode.
RangeVar* parse_relation_name(const std::string& name_sql) {
  return makeRangeVarFromNameList(stringToQualifiedNameList(name_sql.c_str(), nullptr));
}

/// Runs `sql` so that every gateway derives the same sequence ID from `rule`.
void run_sequence_statement(const pb::SqlRules::Sequence& rule, const std::string& sql) {
  const char* role = pg_call([] { return GetUserNameFromId(BOOTSTRAP_SUPERUSERID, false); });
  replay_statement({.text = sql,
                    .current_role = role,
                    .session_role = role,
                    .statement_id = rule.sequence_id()});
  restore_worker_role();
}

}  // namespace

void record_default_sequences(Relation relation, pb::SqlRules& rules) {
  const List* owned_ids = pg_call([&] { return getOwnedSequences(RelationGetRelid(relation)); });
  // A restore gives a sequence to the column of its first record. That column's default may also
  // use it through a function.
  foreach_oid(sequence_id, owned_ids) {
    const AttrNumber attribute = find_owning_attribute(sequence_id);
    if (attribute == InvalidAttrNumber) continue;
    pb::SqlRules::Sequence& rule = *rules.add_sequences();
    describe_sequence(sequence_id, rule);
    rule.set_column_id(get_column_id(attribute).value);
    rule.set_is_owned(true);
  }
  // The order of owned_ids can differ between gateways.
  std::ranges::sort(*rules.mutable_sequences(), {}, &pb::SqlRules::Sequence::name);
  for (const pb::SqlRules::Default& default_rule : rules.defaults()) {
    const AttrNumber attribute = get_attribute_number(ColumnId{default_rule.column_id()});
    const char identity = TupleDescAttr(RelationGetDescr(relation), attribute - 1)->attidentity;
    List* sequence_ids = NIL;
    pg_call(
        [&] { collect_sequence_ids(build_column_default(relation, attribute), &sequence_ids); });
    foreach_oid(sequence_id, sequence_ids) {
      const bool is_owned = list_member_oid(owned_ids, sequence_id);
      if (is_owned && find_owning_attribute(sequence_id) == attribute) continue;
      pb::SqlRules::Sequence& rule = *rules.add_sequences();
      describe_sequence(sequence_id, rule);
      rule.set_column_id(default_rule.column_id());
      rule.set_is_owned(is_owned);
      if (identity != '\0')
        rule.set_identity(identity == ATTRIBUTE_IDENTITY_ALWAYS ? "ALWAYS" : "BY DEFAULT");
    }
  }
}

std::string create_default_sequence(Oid relation_id, const std::string& column_name,
                                    const pb::SqlRules::Sequence& rule) {
  std::string name_sql = rule.name();
  if (!name_sql.empty()) {
    const RangeVar* name = pg_call([&] { return parse_relation_name(rule.name()); });
    const Oid namespace_id = pg_call([&] { return get_namespace_oid(name->schemaname, true); });
    const std::string schema_sql = quote_sql_identifier(name->schemaname);
    if (!OidIsValid(namespace_id)) execute_sql("CREATE SCHEMA " + schema_sql);
    if (OidIsValid(pg_call([&] { return get_relname_relid(name->relname, namespace_id); }))) {
      if (!rule.is_owned()) return name_sql;
      name_sql =
          schema_sql + '.' + quote_sql_identifier(pg_call([&] {
            return ChooseRelationName(name->relname, nullptr, "restored", namespace_id, false);
          }));
    }
  }
  const std::string table_sql = get_relation_sql(relation_id);
  const std::string column_sql = quote_sql_identifier(column_name);
  const std::string options =
      fmt::format("INCREMENT {} MINVALUE {} MAXVALUE {} START {} RESTART {} CACHE {} {}CYCLE",
                  rule.increment(), rule.min_value(), rule.max_value(), rule.start_value(),
                  rule.next_value(), rule.cache_size(), rule.cycles() ? "" : "NO ");
  const AttrNumber attribute =
      pg_call([&] { return get_attnum(relation_id, column_name.c_str()); });
  const auto find_sequence = [&] {
    const OpenRelation table(relation_id, NoLock);
    return pg_call([&] {
      if (name_sql.empty()) return getIdentitySequence(table.get_relation(), attribute, false);
      return RangeVarGetRelid(parse_relation_name(name_sql), NoLock, false);
    });
  };
  if (rule.identity().empty()) {
    run_sequence_statement(
        rule, fmt::format("CREATE SEQUENCE {} AS {} {} OWNED BY {}", name_sql, rule.type(), options,
                          rule.is_owned() ? table_sql + '.' + column_sql : "NONE"));
  } else {
    // ADD GENERATED accepts no type, and no bound outside that of the column.
    const bool has_other_type = !rule.type().empty() && pg_call([&] {
      return DatumGetObjectId(
                 DirectFunctionCall1(regtypein, CStringGetDatum(rule.type().c_str()))) !=
             get_atttype(relation_id, attribute);
    });
    run_sequence_statement(
        rule, fmt::format("ALTER TABLE {} ALTER {} ADD GENERATED {} AS IDENTITY ({}{})", table_sql,
                          column_sql, rule.identity(), has_other_type ? "START 1" : options,
                          name_sql.empty() ? "" : " SEQUENCE NAME " + name_sql));
    if (has_other_type) {
      run_sequence_statement(
          rule, fmt::format("ALTER SEQUENCE {} AS {} {}", get_relation_sql(find_sequence()),
                            rule.type(), options));
    }
  }
  if (rule.is_exhausted())
    mark_first_value_used(OpenRelation(find_sequence(), AccessShareLock).get_relation());
  return name_sql;
}

}  // namespace nyala
