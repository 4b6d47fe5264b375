#include "gateway/catalog/history/catalog_reads.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>
#include <span>
#include <string_view>

#include "gateway/catalog/table_access_method.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/pg_am_d.h>
#include <catalog/pg_language_d.h>
#include <catalog/pg_proc.h>
#include <catalog/pg_seclabel.h>
#include <commands/defrem.h>
#include <parser/scanner.h>
#include <utils/catcache.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// A built-in function that is not IMMUTABLE reads the catalogs if its name has such a prefix.
constexpr std::string_view kCatalogFunctionPrefixes[] = {"pg_",
                                                         "has_",
                                                         "reg",
                                                         "to_reg",
                                                         "aclitem",
                                                         "current_schema",
                                                         "format_type",
                                                         "oidvectortypes",
                                                         "row_security_active",
                                                         "schema_to_",
                                                         "database_to_",
                                                         "table_to_xmlschema",
                                                         "table_to_xml_and",
                                                         "query_to_xmlschema",
                                                         "query_to_xml_and",
                                                         "cursor_to_xmlschema"};
/// The exceptions, which report or change the state of the session, the gateway or a sequence.
constexpr std::string_view kStateFunctionPrefixes[] = {"pg_advisory_",
                                                       "pg_try_advisory_",
                                                       "pg_backend_pid",
                                                       "pg_cancel_backend",
                                                       "pg_column_size",
                                                       "pg_current_",
                                                       "pg_cursor",
                                                       "pg_export_snapshot",
                                                       "pg_is_in_",
                                                       "pg_lock_status",
                                                       "pg_notify",
                                                       "pg_postmaster_",
                                                       "pg_sequence_last_value",
                                                       "pg_get_sequence_data",
                                                       "pg_show_all_settings",
                                                       "pg_sleep",
                                                       "pg_stat_get_",
                                                       "pg_terminate_backend",
                                                       "pg_timezone_",
                                                       "pg_client_encoding"};

constexpr Oid kNameTypeIds[] = {REGCLASSOID,     REGTYPEOID, REGPROCOID, REGPROCEDUREOID,
                                REGNAMESPACEOID, REGROLEOID, ACLITEMOID};
/// IDENT, whose number parser/scanner.h documents but does not declare.
constexpr int kIdentifierToken = 258;

// The functions of this namespace require PostgreSQL mode.

/// Also true for arrays of such a type, and domains over it.
bool is_name_type(Oid type_id) {
  type_id = getBaseType(type_id);
  if (std::ranges::contains(kNameTypeIds, type_id)) return true;
  const Oid element_id = get_element_type(type_id);
  return OidIsValid(element_id) && is_name_type(element_id);
}

/// The default of a serial column has such a constant, and sequences have no history.
bool is_sequence_constant(const Node* node) {
  if (!IsA(node, Const)) return false;
  const auto* constant = reinterpret_cast<const Const*>(node);
  return constant->consttype == REGCLASSOID && !constant->constisnull &&
         get_rel_relkind(DatumGetObjectId(constant->constvalue)) == RELKIND_SEQUENCE;
}

bool contains_name_type(Node* node, void*) {
  if (node == nullptr || is_sequence_constant(node)) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), contains_name_type, nullptr, 0);
  constexpr std::array kTags = {T_Const,       T_Var,           T_Param,           T_FuncExpr,
                                T_CoerceViaIO, T_RelabelType,   T_ArrayCoerceExpr, T_FieldSelect,
                                T_JsonExpr,    T_CoerceToDomain};
  if (std::ranges::contains(kTags, nodeTag(node)) && is_name_type(exprType(node))) return true;
  return expression_tree_walker(node, contains_name_type, nullptr);
}

/// Searches all schemas, since a function can set its own search path.
bool can_denote_name_type(const char* identifier) {
  CatCList* types = SearchSysCacheList1(TYPENAMENSP, CStringGetDatum(identifier));
  const bool is_found =
      std::ranges::any_of(std::span(types->members, types->n_members), [](const CatCTup* type) {
        return is_name_type(static_cast<Form_pg_type>(GETSTRUCT(&type->tuple))->oid);
      });
  ReleaseSysCacheList(types);
  return is_found;
}

bool has_name_type_in_source(const char* source) {
  // With an empty list, keywords are identifiers too.
  const ScanKeywordList keywords{};
  core_yy_extra_type state;
  const core_yyscan_t scanner = scanner_init(source, &state, &keywords, nullptr);
  state.escape_string_warning = false;
  core_YYSTYPE value;
  YYLTYPE location = 0;
  int token = 0;
  do {
    token = core_yylex(&value, &location, scanner);
  } while (token != 0 && !(token == kIdentifierToken && can_denote_name_type(value.str)));
  scanner_finish(scanner);
  return token != 0;
}

bool has_name_type_in_body(HeapTuple function) {
  bool is_null = false;
  const Datum tree = SysCacheGetAttr(PROCOID, function, Anum_pg_proc_prosqlbody, &is_null);
  if (!is_null)
    return contains_name_type(static_cast<Node*>(stringToNode(TextDatumGetCString(tree))), nullptr);
  return has_name_type_in_source(
      TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, function, Anum_pg_proc_prosrc)));
}

}  // namespace

CatalogDependency get_function_dependency(Oid function_id) {
  if (function_id == F_PG_HAS_ROLE_NAME_TEXT || function_id == F_PG_HAS_ROLE_OID_TEXT)
    return CatalogDependency::kRoles;
  const HeapTuple tuple = pg_call([&] { return SearchSysCacheCopy1(PROCOID, function_id); });
  if (tuple == nullptr) return CatalogDependency::kNone;
  const auto& fields = *static_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const auto is_prefix = [&](std::string_view prefix) {
    return absl::StartsWith(NameStr(fields.proname), prefix);
  };
  const bool reads_catalogs = function_id < FirstNormalObjectId
                                  ? fields.provolatile != PROVOLATILE_IMMUTABLE &&
                                        std::ranges::any_of(kCatalogFunctionPrefixes, is_prefix) &&
                                        std::ranges::none_of(kStateFunctionPrefixes, is_prefix)
                                  : fields.prolang != INTERNALlanguageId &&
                                        pg_call([&] { return has_name_type_in_body(tuple); });
  pg_call([&] { heap_freetuple(tuple); });
  return reads_catalogs ? CatalogDependency::kAllCatalogs : CatalogDependency::kNone;
}

CatalogDependency get_type_dependency(Node* node) {
  return pg_call([&] { return contains_name_type(node, nullptr); })
             ? CatalogDependency::kAllCatalogs
             : CatalogDependency::kNone;
}

uint64_t read_visible_position(SnapshotData* snapshot) {
  ScanKeyData key;
  const Relation catalog = pg_call([&] {
    ScanKeyInit(&key, Anum_pg_seclabel_objoid, BTEqualStrategyNumber, F_OIDEQ,
                ObjectIdGetDatum(get_table_am_oid(kAccessMethodName, false)));
    return table_open(SecLabelRelationId, AccessShareLock);
  });
  uint64_t position = 0;
  const auto read_label = [&](HeapTuple tuple) {
    const auto get_value = [&](AttrNumber number) {
      bool is_null = false;
      return heap_getattr(tuple, number, RelationGetDescr(catalog), &is_null);
    };
    if (DatumGetObjectId(get_value(Anum_pg_seclabel_classoid)) == AccessMethodRelationId &&
        strcmp(TextDatumGetCString(get_value(Anum_pg_seclabel_provider)), kAccessMethodName) == 0)
      position = std::strtoull(TextDatumGetCString(get_value(Anum_pg_seclabel_label)), nullptr, 10);
  };
  scan_catalog(SecLabelRelationId, read_label, snapshot, SecLabelObjectIndexId, &key);
  pg_call([&] { table_close(catalog, AccessShareLock); });
  return position;
}

}  // namespace nyala
