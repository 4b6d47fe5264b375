#include "gateway/changes/policy_tables.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <string>
#include <utility>

#include "gateway/catalog/relation_table.h"
#include "gateway/ddl/replay/user_code.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <access/relation.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_language_d.h>
#include <catalog/pg_proc.h>
#include <mb/pg_wchar.h>
#include <parser/parse_coerce.h>
#include <rewrite/rewriteHandler.h>
#include <rewrite/rowsecurity.h>
#include <utils/acl.h>
#include <utils/catcache.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// The objects that were found so far, without duplicates.
struct References {
  List* relation_ids = NIL;
  List* function_ids = NIL;
  bool uses_clock = false;
};

/// The last two can parse "now", and run the constraints of any domain.
constexpr std::array<Oid, 9> kClockFunctions = {
    F_TIMEOFDAY,          F_NOW,           F_TRANSACTION_TIMESTAMP, F_STATEMENT_TIMESTAMP,
    F_CLOCK_TIMESTAMP,    F_AGE_TIMESTAMP, F_AGE_TIMESTAMPTZ,       F_PG_INPUT_IS_VALID,
    F_PG_INPUT_ERROR_INFO};
/// Keywords, and the special inputs of dates other than "now", which is also a function's name.
/// A text with such an input can also be cast to one of the types.
constexpr std::array kClockWords = {
    "current_date", "current_time", "current_timestamp", "localtime", "localtimestamp",
    "today",        "tomorrow",     "yesterday",         "date",      "time",
    "timetz",       "timestamp",    "timestamptz",       "daterange", "tsrange",
    "tstzrange"};

// These seven require PostgreSQL mode.

bool add_function(Oid function_id, void* references) {
  List*& ids = static_cast<References*>(references)->function_ids;
  ids = list_append_unique_oid(ids, function_id);
  return false;
}

/// Also true for an array or a range of such a type.
bool is_datetime_type(Oid type_id) {
  type_id = getBaseType(type_id);
  for (const Oid element_id :
       {get_element_type(type_id), get_multirange_range(type_id), get_range_subtype(type_id)}) {
    if (OidIsValid(element_id)) return is_datetime_type(element_id);
  }
  return TypeCategory(type_id) == TYPCATEGORY_DATETIME;
}

/// As current_date, or the cast of a text that may be "now".
bool is_clock_node(Node* node) {
  if (IsA(node, SQLValueFunction)) return exprType(node) != NAMEOID;
  return IsA(node, CoerceViaIO) && is_datetime_type(exprType(node));
}

bool add_references(Node* node, void* references) {
  if (node == nullptr) return false;
  if (IsA(node, RangeTblEntry)) {
    List*& ids = static_cast<References*>(references)->relation_ids;
    const RangeTblEntry* entry = castNode(RangeTblEntry, node);
    if (entry->rtekind == RTE_RELATION) ids = list_append_unique_oid(ids, entry->relid);
    return false;
  }
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), add_references, references,
                             QTW_EXAMINE_RTES_BEFORE);
  }
  static_cast<References*>(references)->uses_clock |= is_clock_node(node);
  check_functions_in_node(node, add_function, references);
  return expression_tree_walker(node, add_references, references);
}

void add_policy_references(Relation relation, References& references) {
  // It is null unless row security is enabled.
  if (relation->rd_rsdesc == nullptr) return;
  foreach_ptr(RowSecurityPolicy, policy, relation->rd_rsdesc->policies) {
    if (policy->polcmd == ACL_SELECT_CHR || policy->polcmd == '*')
      add_references(reinterpret_cast<Node*>(policy->qual), &references);
  }
}

void add_constraint_references(Oid constraint_id, References& references) {
  const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, constraint_id);
  if (tuple == nullptr) return;
  bool is_null = false;
  const Datum tree = SysCacheGetAttr(CONSTROID, tuple, Anum_pg_constraint_conbin, &is_null);
  if (!is_null)
    add_references(static_cast<Node*>(stringToNode(TextDatumGetCString(tree))), &references);
}

/// Searches all schemas, since a function can set its own search path.
void add_named_functions(const char* name, References& references) {
  CatCList* functions = SearchSysCacheList1(PROCNAMEARGSNSP, CStringGetDatum(name));
  for (const CatCTup* function : std::span(functions->members, functions->n_members))
    add_function(static_cast<Form_pg_proc>(GETSTRUCT(&function->tuple))->oid, &references);
  ReleaseSysCacheList(functions);
}

/// An exception handler can turn the error of a domain's constraint into a result. The type cache
/// is avoided, because it would run the IMMUTABLE functions of any role's constraints.
void add_named_domains(const absl::flat_hash_set<std::string>& words, References& references) {
  const auto domains = read_catalog_rows<FormData_pg_type>(TypeRelationId, [](HeapTuple tuple) {
    return static_cast<Form_pg_type>(GETSTRUCT(tuple))->typtype == TYPTYPE_DOMAIN;
  });
  absl::flat_hash_set<Oid> domain_ids;
  for (auto named = domains.begin(); named != domains.end(); ++named) {
    if (!words.contains(NameStr(named->typname))) continue;
    references.uses_clock |= named->typcategory == TYPCATEGORY_DATETIME;
    for (auto domain = named; domain != domains.end();
         domain = std::ranges::find(domains, domain->typbasetype, &FormData_pg_type::oid)) {
      domain_ids.insert(domain->oid);
    }
  }
  if (domain_ids.empty()) return;
  for (const auto& constraint : read_catalog_rows<FormData_pg_constraint>(ConstraintRelationId)) {
    if (domain_ids.contains(constraint.contypid))
      pg_call([&] { add_constraint_references(constraint.oid, references); });
  }
}

/// Returns true if `source` may run dynamic SQL.
bool add_source_references(std::string_view source, References& references,
                           absl::flat_hash_set<std::string>& body_words) {
  const std::string text = fmt::format("{} {}", source, absl::AsciiStrToLower(source));
  absl::flat_hash_set<std::string> words =
      absl::StrSplit(text, absl::ByAnyChar(" \t\n\r\f\v\"'()[],;:.+-*/<>=~!@#%^&|`?"));
  // A quoted name may contain those delimiters.
  for (const std::string_view part : absl::StrSplit(source, '"')) words.emplace(part);
  for (const std::string& word : std::exchange(words, {})) {
    // PostgreSQL truncates a longer name.
    const int length = pg_call(
        [&] { return pg_mbcliplen(word.c_str(), static_cast<int>(word.size()), NAMEDATALEN - 1); });
    words.insert(word.substr(0, length));
  }
  for (const std::string& word : words)
    pg_call([&] { add_named_functions(word.c_str(), references); });
  body_words.insert(words.begin(), words.end());
  for (const auto& relation : read_catalog_rows<FormData_pg_class>(RelationRelationId)) {
    if (relation.relpersistence == RELPERSISTENCE_TEMP || relation.relkind == RELKIND_INDEX ||
        !words.contains(NameStr(relation.relname))) {
      continue;
    }
    references.relation_ids =
        pg_call([&] { return list_append_unique_oid(references.relation_ids, relation.oid); });
  }
  add_named_domains(words, references);
  for (const char* word : kClockWords) references.uses_clock |= words.contains(word);
  // An escape in a quoted name can denote any table.
  return words.contains("execute") || text.contains("u&\"") || text.contains("\"\"");
}

/// Returns true if the function may run dynamic SQL.
bool add_function_references(Oid function_id, References& references,
                             absl::flat_hash_set<std::string>& body_words) {
  const HeapTuple tuple = pg_call([&] { return SearchSysCacheCopy1(PROCOID, function_id); });
  if (tuple == nullptr) return false;
  const auto& fields = *static_cast<Form_pg_proc>(GETSTRUCT(tuple));
  if (function_id < FirstNormalObjectId) {
    references.uses_clock |= std::ranges::contains(kClockFunctions, function_id);
    const std::string_view name = NameStr(fields.proname);
    return name.contains("_to_xml") || name == "ts_stat" || name == "ts_rewrite";
  }
  if (fields.prolang == INTERNALlanguageId || fields.prolang == ClanguageId) return false;
  const char* source = pg_call([&] {
    bool is_null = false;
    for (const AttrNumber number : {Anum_pg_proc_prosqlbody, Anum_pg_proc_proargdefaults}) {
      const Datum tree = SysCacheGetAttr(PROCOID, tuple, number, &is_null);
      if (!is_null)
        add_references(static_cast<Node*>(stringToNode(TextDatumGetCString(tree))), &references);
    }
    return TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc));
  });
  return *source != '\0' && add_source_references(source, references, body_words);
}

/// Returns false if `relation_id` is not a Nyala table.
bool add_relation_references(Oid relation_id, References& references) {
  return pg_call([&] {
    const Relation relation = try_relation_open(relation_id, AccessShareLock);
    if (relation == nullptr) return false;
    if (relation->rd_rel->relkind == RELKIND_VIEW)
      add_references(reinterpret_cast<Node*>(get_view_query(relation)), &references);
    add_policy_references(relation, references);
    const bool is_table = is_nyala_relation(relation);
    relation_close(relation, NoLock);
    return is_table;
  });
}

PolicyTables follow_references(References references) {
  PolicyTables result;
  int function_index = 0;
  int relation_index = 0;
  while (true) {
    if (function_index < list_length(references.function_ids)) {
      const Oid function_id = list_nth_oid(references.function_ids, function_index++);
      result.has_dynamic_sql |= add_function_references(function_id, references, result.body_words);
      result.reached_function_ids.push_back(function_id);
      continue;
    }
    result.uses_clock = references.uses_clock;
    if (relation_index == list_length(references.relation_ids)) return result;
    const Oid relation_id = list_nth_oid(references.relation_ids, relation_index++);
    result.reached_relation_ids.push_back(relation_id);
    if (!add_relation_references(relation_id, references)) continue;
    if (TableHandle table = open_stored_table(relation_id)) {
      result.tables.push_back(std::move(table));
      result.relation_ids.push_back(relation_id);
    }
  }
}

}  // namespace

PolicyTables find_policy_tables(Relation relation) {
  References references;
  pg_call([&] { add_policy_references(relation, references); });
  return follow_references(references);
}

PolicyTables find_view_function_tables(Relation view) {
  References references;
  pg_call([&] { add_references(reinterpret_cast<Node*>(get_view_query(view)), &references); });
  return follow_references({.function_ids = references.function_ids});
}

bool calls_user_code(Relation relation) {
  return pg_call([&] {
    References references;
    if (relation->rd_rel->relkind == RELKIND_VIEW)
      add_references(reinterpret_cast<Node*>(get_view_query(relation)), &references);
    const List* policies = relation->rd_rsdesc != nullptr ? relation->rd_rsdesc->policies : NIL;
    foreach_ptr(RowSecurityPolicy, policy, policies)
        add_references(reinterpret_cast<Node*>(policy->qual), &references);
    foreach_oid(function_id, references.function_ids) {
      if (can_run_user_code(function_id)) return true;
    }
    return false;
  });
}

}  // namespace nyala
