#include "gateway/ddl/table/partition_columns.h"

#include "gateway/ddl/replay/catalog_worker.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/indexing.h>
#include <catalog/objectaddress.h>
#include <catalog/pg_attrdef.h>
#include <catalog/pg_collation_d.h>
#include <catalog/pg_rewrite_d.h>
#include <commands/tablecmds.h>
#include <parser/analyze.h>
#include <parser/parser.h>
#include <rewrite/rewriteSupport.h>
#include <utils/inval.h>
}

namespace nyala {
namespace {

HeapTuple copy_attribute(Oid relation_id, int number) {
  return SearchSysCacheCopy2(ATTNUM, ObjectIdGetDatum(relation_id), Int32GetDatum(number));
}

FormData_pg_attribute& get_attribute_fields(HeapTuple attribute) {
  return *static_cast<Form_pg_attribute>(GETSTRUCT(attribute));
}

/// Returns the FormData_pg_attribute of each column, also of the dropped ones.
List* list_columns(Oid relation_id) {
  List* columns = NIL;
  while (const HeapTuple attribute = copy_attribute(relation_id, list_length(columns) + 1))
    columns = lappend(columns, &get_attribute_fields(attribute));
  return columns;
}

/// Drops the objects that use a column of a partition which `commands` drop with CASCADE.
void drop_column_dependents(Oid view_id, List* commands) {
  foreach_node(AlterTableCmd, command, commands) {
    if (command->subtype != AT_DropColumn || command->behavior != DROP_CASCADE) continue;
    const ObjectAddress column = {RelationRelationId, view_id, get_attnum(view_id, command->name)};
    if (column.objectSubId <= 0) continue;
    performDeletion(&column, DROP_CASCADE, PERFORM_DELETION_SKIP_ORIGINAL);
    CommandCounterIncrement();
  }
}

/// convert_column would remove the privileges of a column.
void check_column_privileges(Oid view_id, List* commands) {
  foreach_node(AlterTableCmd, command, commands) {
    if (command->subtype != AT_AlterColumnType) continue;
    const int number = get_attnum(view_id, command->name);
    if (number <= 0 ||
        heap_attisnull(copy_attribute(view_id, number), Anum_pg_attribute_attacl, nullptr)) {
      continue;
    }
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("column \"%s\" of partition \"%s\" would lose its privileges", command->name,
                   get_rel_name(view_id)),
            errhint("Revoke them before this statement, and grant them again after it."));
  }
}

void drop_column(const ObjectAddress& column) {
  performDeletion(&column, is_catalog_worker() ? DROP_CASCADE : DROP_RESTRICT, 0);
  CommandCounterIncrement();
}

/// Gives a column of a partition the name and the type of `source`.
void convert_column(const ObjectAddress& column, const FormData_pg_attribute& source) {
  const Relation view = table_open(column.objectId, NoLock);
  find_composite_type_dependencies(view->rd_rel->reltype, view, nullptr);
  table_close(view, NoLock);
  drop_column(column);

  const HeapTuple attribute = copy_attribute(column.objectId, column.objectSubId);
  FormData_pg_attribute& target = get_attribute_fields(attribute);
  target.attisdropped = false;
  target.attname = source.attname;
  target.atttypid = source.atttypid;
  target.atttypmod = source.atttypmod;
  target.attcollation = source.attcollation;
  target.attlen = source.attlen;
  target.attbyval = source.attbyval;
  target.attalign = source.attalign;
  target.attstorage = get_typstorage(source.atttypid);
  const Relation attributes = table_open(AttributeRelationId, RowExclusiveLock);
  CatalogTupleUpdate(attributes, &attribute->t_self, attribute);
  table_close(attributes, RowExclusiveLock);

  const ObjectAddress type = {TypeRelationId, source.atttypid, 0};
  const ObjectAddress collation = {CollationRelationId, source.attcollation, 0};
  recordDependencyOn(&column, &type, DEPENDENCY_NORMAL);
  if (OidIsValid(source.attcollation)) recordDependencyOn(&column, &collation, DEPENDENCY_NORMAL);
  CommandCounterIncrement();
}

/// PostgreSQL drops columns before it converts others, whatever the order of `commands`.
void change_columns(Oid view_id, Oid table_id, List* commands) {
  for (const AlterTableType type : {AT_DropColumn, AT_AlterColumnType}) {
    foreach_node(AlterTableCmd, command, commands) {
      if (command->subtype != type) continue;
      const ObjectAddress column = {RelationRelationId, view_id,
                                    get_attnum(view_id, command->name)};
      if (column.objectSubId <= 0) continue;
      if (type == AT_DropColumn) {
        drop_column(column);
      } else {
        convert_column(column,
                       get_attribute_fields(SearchSysCacheCopyAttName(table_id, command->name)));
      }
    }
  }
}

void add_missing_columns(Oid view_id, Oid table_id) {
  foreach_ptr(FormData_pg_attribute, column, list_columns(table_id)) {
    const char* name = NameStr(column->attname);
    if (column->attisdropped || get_attnum(view_id, name) != InvalidAttrNumber) continue;
    AlterTableCmd* command = makeNode(AlterTableCmd);
    command->subtype = AT_AddColumnToView;
    command->def = reinterpret_cast<Node*>(
        makeColumnDef(name, column->atttypid, column->atttypmod, column->attcollation));
    AlterTableInternal(view_id, lappend(NIL, command), true);
    CommandCounterIncrement();
  }
}

/// CREATE OR REPLACE VIEW rejects a view with dropped columns. The query has a NULL for each.
void store_partition_query(Oid view_id, const char* from_clause) {
  const StringInfo sql = makeStringInfo();
  foreach_ptr(FormData_pg_attribute, column, list_columns(view_id)) {
    appendStringInfo(sql, "%s %s%s", sql->len == 0 ? "SELECT" : ",",
                     column->attisdropped ? "NULL::integer AS " : "",
                     quote_identifier(NameStr(column->attname)));
  }
  appendStringInfo(sql, " %s", from_clause);
  RawStmt* statement = linitial_node(RawStmt, raw_parser(sql->data, RAW_PARSE_DEFAULT));
  List* actions =
      lappend(NIL, parse_analyze_fixedparams(statement, sql->data, nullptr, 0, nullptr));

  const ObjectAddress view = {RelationRelationId, view_id, 0};
  const ObjectAddress rule = {RewriteRelationId,
                              get_rewrite_oid(view_id, ViewSelectRuleName, false), 0};
  const Relation rules = table_open(RewriteRelationId, RowExclusiveLock);
  int attribute = Anum_pg_rewrite_ev_action;
  Datum value = CStringGetTextDatum(nodeToString(actions));
  bool is_null = false;
  const HeapTuple changed = heap_modify_tuple_by_cols(
      get_catalog_object_by_oid(rules, Anum_pg_rewrite_oid, rule.objectId), RelationGetDescr(rules),
      1, &attribute, &value, &is_null);
  CatalogTupleUpdate(rules, &changed->t_self, changed);
  table_close(rules, RowExclusiveLock);
  recordDependencyOn(&rule, &view, DEPENDENCY_INTERNAL);
  recordDependencyOnExpr(&rule, reinterpret_cast<Node*>(actions), NIL, DEPENDENCY_NORMAL);
  CacheInvalidateRelcacheByRelid(view_id);
  CommandCounterIncrement();
}

}  // namespace

void forward_defaults(Oid view_id) {
  const Relation view = table_open(view_id, NoLock);
  for (int index = 0; index < RelationGetNumberOfAttributes(view); ++index) {
    const FormData_pg_attribute& column = *TupleDescAttr(RelationGetDescr(view), index);
    if (column.atthasdef || column.attisdropped) continue;
    SetToDefault* value = makeNode(SetToDefault);
    value->typeId = column.atttypid;
    value->typeMod = column.atttypmod;
    value->collation = column.attcollation;
    StoreAttrDefault(view, column.attnum, reinterpret_cast<Node*>(value), true);
  }
  table_close(view, NoLock);
  CommandCounterIncrement();
}

void detach_partition_query(Oid view_id) {
  deleteDependencyRecordsFor(RewriteRelationId, get_rewrite_oid(view_id, ViewSelectRuleName, false),
                             false);
  CommandCounterIncrement();
}

void update_partition_columns(Oid view_id, Oid table_id, List* commands, const char* from_clause) {
  drop_column_dependents(view_id, commands);
  if (!is_catalog_worker()) check_column_privileges(view_id, commands);
  change_columns(view_id, table_id, commands);
  add_missing_columns(view_id, table_id);
  store_partition_query(view_id, from_clause);
  forward_defaults(view_id);
}

}  // namespace nyala
