#include "gateway/ddl/replay/domain_checks.h"

#include <map>
#include <string>

#include "gateway/ddl/logged_statement.h"
#include "gateway/postgres/catalog_scan.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/pg_constraint.h>
}

namespace nyala {
namespace {

/// Returns the stored conditions of the users' domains, by the OID of their constraint.
std::map<Oid, std::string> read_domain_conditions() {
  std::map<Oid, std::string> conditions;
  for (const auto& row : read_catalog_rows<FormData_pg_constraint>(ConstraintRelationId)) {
    if (row.contype != CONSTRAINT_CHECK || row.contypid < FirstNormalObjectId) continue;
    conditions[row.oid] = pg_call([&] {
      const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(row.oid));
      return TextDatumGetCString(
          SysCacheGetAttrNotNull(CONSTROID, tuple, Anum_pg_constraint_conbin));
    });
  }
  return conditions;
}

/// Does nothing for a dropped constraint. Requires PostgreSQL mode.
void store_condition(Oid constraint_id, const char* condition) {
  CommandCounterIncrement();
  const HeapTuple tuple = SearchSysCacheCopy1(CONSTROID, ObjectIdGetDatum(constraint_id));
  if (tuple == nullptr) return;
  const Relation catalog = table_open(ConstraintRelationId, RowExclusiveLock);
  const int column_number = Anum_pg_constraint_conbin;
  const Datum value = CStringGetTextDatum(condition);
  const bool is_null = false;
  CatalogTupleUpdate(catalog, &tuple->t_self,
                     heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1, &column_number,
                                               &value, &is_null));
  table_close(catalog, RowExclusiveLock);
  CommandCounterIncrement();
}

}  // namespace

void retry_without_domain_checks(const std::function<void()>& step) {
  if (!catch_permanent_error(step)) return;
  restore_worker_role();
  const std::map<Oid, std::string> conditions = read_domain_conditions();
  for (const auto& entry : conditions)
    pg_call([&] { store_condition(entry.first, nodeToString(makeBoolConst(true, false))); });
  step();
  for (const auto& entry : conditions)
    pg_call([&] { store_condition(entry.first, entry.second.c_str()); });
}

}  // namespace nyala
