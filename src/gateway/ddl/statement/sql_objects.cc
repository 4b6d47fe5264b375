#include "client/master_call.h"

#include "gateway/ddl/statement/sql_objects.h"

#include <algorithm>
#include <set>

#include "gateway/backend_client.h"
#include "gateway/catalog/user_types.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/table/table_dependencies.h"
#include "gateway/ddl/table/table_objects.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"

extern "C" {
#include <access/genam.h>
#include <access/table.h>
#include <access/transam.h>
#include <catalog/namespace.h>
#include <catalog/pg_proc.h>
#include <utils/fmgroids.h>
#include <utils/regproc.h>
}

namespace nyala {
namespace {

// These require PostgreSQL mode. The names are String nodes.

bool is_listed_namespace(Oid namespace_id) {
  return !isAnyTempNamespace(namespace_id) &&
         get_namespace_name(namespace_id) != std::string_view("nyala");
}

List* append_name(List* names, Oid namespace_id, const NameData& name) {
  if (!is_listed_namespace(namespace_id)) return names;
  const char* schema_name = get_namespace_name(namespace_id);
  return lappend(names, makeString(schema_name == std::string_view("public")
                                       ? pstrdup(NameStr(name))
                                       : psprintf("%s.%s", schema_name, NameStr(name))));
}

/// Calls `visit` for the rows of a catalog that initdb did not create. Their OID is attribute 1.
template <class Row>
void visit_user_objects(Oid catalog_id, Oid index_id, const auto& visit) {
  ScanKeyData key;
  ScanKeyInit(&key, 1, BTGreaterEqualStrategyNumber, F_OIDGE,
              ObjectIdGetDatum(FirstNormalObjectId));
  const Relation catalog = table_open(catalog_id, AccessShareLock);
  const SysScanDesc scan = systable_beginscan(catalog, index_id, true, nullptr, 1, &key);
  while (const HeapTuple tuple = systable_getnext(scan))
    visit(*static_cast<const Row*>(GETSTRUCT(tuple)));
  systable_endscan(scan);
  table_close(catalog, AccessShareLock);
}

/// Calls `visit` for the enum types and domains.
void visit_user_types(const auto& visit) {
  visit_user_objects<FormData_pg_type>(TypeRelationId, TypeOidIndexId, [&](const auto& row) {
    if (row.typtype == TYPTYPE_ENUM || row.typtype == TYPTYPE_DOMAIN) visit(row);
  });
}

List* list_user_types() {
  List* type_ids = NIL;
  visit_user_types([&](const auto& row) { type_ids = lappend_oid(type_ids, row.oid); });
  return type_ids;
}

List* list_relation_names() {
  List* names = NIL;
  // A table has a row type of its own name.
  visit_user_types(
      [&](const auto& row) { names = append_name(names, row.typnamespace, row.typname); });
  visit_user_objects<FormData_pg_class>(RelationRelationId, ClassOidIndexId, [&](const auto& row) {
    if (row.relkind == RELKIND_VIEW || row.relkind == RELKIND_SEQUENCE ||
        (row.relkind == RELKIND_INDEX && !is_generated_key_name(NameStr(row.relname))))
      names = append_name(names, row.relnamespace, row.relname);
  });
  return names;
}

List* list_function_names() {
  List* names = NIL;
  visit_user_objects<FormData_pg_proc>(
      ProcedureRelationId, ProcedureOidIndexId,
      [&](const auto& row) { names = append_name(names, row.pronamespace, row.proname); });
  return names;
}

List* list_function_signatures() {
  List* signatures = NIL;
  visit_user_objects<FormData_pg_proc>(
      ProcedureRelationId, ProcedureOidIndexId, [&](const auto& row) {
        if (is_listed_namespace(row.pronamespace))
          signatures = lappend(signatures, makeString(format_function_signature(row.oid)));
      });
  return signatures;
}

}  // namespace

char* format_function_signature(Oid function_id) {
  // The result must not depend on the session's quote_all_identifiers.
  const int setting_level = NewGUCNestLevel();
  set_config_option("quote_all_identifiers", "off", PGC_USERSET, PGC_S_SESSION, GUC_ACTION_SAVE,
                    true, ERROR, false);
  char* signature = psprintf("%s RETURNS %s", format_procedure_qualified(function_id),
                             format_type_be_qualified(get_func_rettype(function_id)));
  AtEOXact_GUC(false, setting_level);
  return signature;
}

bool is_generated_key_name(std::string_view name) {
  return name.substr(0, name.find_last_not_of("0123456789") + 1).ends_with("_pkey");
}

pb::SqlObjectNames read_sql_object_names() {
  const auto copy_sorted = [](const List* source, auto& names) {
    foreach_node(String, name, source) names.Add(name->sval);
    std::ranges::sort(names);
  };
  pb::SqlObjectNames objects;
  copy_sorted(pg_call(list_relation_names), *objects.mutable_relation_names());
  copy_sorted(pg_call(list_function_names), *objects.mutable_function_names());
  add_table_dependencies(objects);
  add_table_objects(objects);
  copy_sorted(pg_call(list_function_signatures), *objects.mutable_function_signatures());
  if (const List* type_ids = pg_call(list_user_types)) {
    std::set<std::string> signatures;
    run_with_rule_settings([&] {
      foreach_oid(type_id, type_ids) signatures.insert_range(list_type_signatures(type_id));
    });
    objects.mutable_type_signatures()->Assign(signatures.begin(), signatures.end());
  }
  return objects;
}

Result<void> reconcile_sql_objects(Duration timeout) {
  pb::ListTablesRequest listing;
  listing.set_includes_sql_objects(true);
  ASSIGN_OR_RETURN(const pb::ListTablesResponse response,
                   call_master(get_backend_client(), kListTablesMethod, listing, timeout));
  pb::ChangeCatalogRequest request;
  bool is_current = true;
  run_transaction([&] {
    is_current = read_applied_position() == response.catalog_version();
    *request.mutable_sql_objects() = read_sql_object_names();
  });
  if (!is_current) return make_error(ErrorCode::kConflict, "the catalog is being changed");
  if (request.sql_objects().SerializeAsString() == response.sql_objects().SerializeAsString())
    return {};
  request.set_request_id(generate_request_id());
  request.set_reader_id(get_shared_state().reader_id);
  request.set_expected_position(response.catalog_version());
  return call_master(get_backend_client(), kChangeCatalogMethod, request, timeout)
      .transform([](const auto&) {});
}

}  // namespace nyala
