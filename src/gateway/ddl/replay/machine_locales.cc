#include "gateway/ddl/replay/machine_locales.h"

#include <algorithm>

#include "gateway/ddl/statement/stored_expressions.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <access/transam.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_collation.h>
#include <catalog/pg_namespace_d.h>
#include <mb/pg_wchar.h>
#include <utils/guc_tables.h>
}

namespace nyala {
namespace {

// These require PostgreSQL mode.

/// Returns the qualified name of each COLLATE clause. PostgreSQL has no walker for the parse trees
/// of DDL, so this searches their serialized form, in which strings have no unescaped space.
List* list_collation_names(const Node* statement) {
  constexpr char kField[] = " :collname (";
  List* names = NIL;
  for (const char* position = strstr(nodeToString(statement), kField); position != nullptr;
       position = strstr(position + 1, kField)) {
    names = lappend(names, stringToNode(strchr(position, '(')));
  }
  return names;
}

bool is_machine_collation(Oid collation_id) {
  if (collation_id < FirstUnpinnedObjectId) return false;
  const HeapTuple tuple = SearchSysCacheCopy1(COLLOID, ObjectIdGetDatum(collation_id));
  return static_cast<Form_pg_collation>(GETSTRUCT(tuple))->collprovider == COLLPROVIDER_LIBC;
}

}  // namespace

void check_collations(const Node* statement) {
  foreach_node(List, name, pg_call([&] { return list_collation_names(statement); })) {
    if (!pg_call([&] { return is_machine_collation(get_collation_oid(name, false)); })) continue;
    throw_unsupported(
        fmt::format("a permanent object cannot use collation \"{}\", which belongs to this machine",
                    strVal(llast(name))),
        "Use an ICU collation such as \"en-US-x-icu\", which every gateway has.");
  }
}

void check_money_constants(CommandId first_command_id) {
  if (get_setting("lc_monetary") == "C") return;
  const auto has_money_type = [](const std::string& constant) {
    return constant.contains(fmt::format(":consttype {} ", MONEYOID)) ||
           constant.contains(fmt::format(":consttype {} ", MONEYARRAYOID));
  };
  if (std::ranges::none_of(list_stored_constants(first_command_id), has_money_type)) return;
  throw_unsupported("a permanent object can have a money constant only if lc_monetary is 'C'",
                    "Other gateways may lack the locale. Cast a number, as in 1.50::money.");
}

void create_missing_collations(const Node* statement) {
  pg_call([&] {
    foreach_node(List, name, list_collation_names(statement)) {
      char* locale = strVal(llast(name));
      if (OidIsValid(get_collation_oid(lappend(NIL, makeString(locale)), true))) continue;
      CollationCreate(locale, PG_CATALOG_NAMESPACE, BOOTSTRAP_SUPERUSERID, COLLPROVIDER_LIBC, true,
                      GetDatabaseEncoding(), locale, locale, nullptr, nullptr, nullptr, false,
                      false);
      CommandCounterIncrement();
      ereport(LOG, errmsg("the DDL log uses locale \"%s\", which this machine lacks", locale));
    }
  });
}

void accept_missing_locales() {
  for (const char* name : {"lc_messages", "lc_monetary", "lc_numeric", "lc_time"}) {
    config_generic* setting = pg_call([&] { return find_option(name, false, false, ERROR); });
    reinterpret_cast<config_string*>(setting)->check_hook = nullptr;
  }
}

}  // namespace nyala
