#include "client/master_call.h"

#include "gateway/catalog/relation_size.h"

#include <absl/container/flat_hash_set.h>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"
#include "protocol/catalog_read_methods.h"

extern "C" {
#include <catalog/index.h>
#include <commands/dbcommands.h>
#include <commands/tablespace.h>
#include <utils/builtins.h>
}

namespace nyala {
namespace {

constexpr auto kMasterTimeout = std::chrono::seconds(30);

/// {0} is the library.
constexpr char kBootstrapSql[] = R"(
CREATE FUNCTION nyala.pg_relation_size(regclass) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_relation_size';
CREATE FUNCTION nyala.pg_relation_size(regclass, text) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_relation_size';
CREATE FUNCTION nyala.pg_table_size(regclass) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_table_size';
CREATE FUNCTION nyala.pg_total_relation_size(regclass) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_total_relation_size';
CREATE FUNCTION nyala.pg_indexes_size(regclass) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_indexes_size';
CREATE FUNCTION nyala.pg_database_size(oid) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_database_size_oid';
CREATE FUNCTION nyala.pg_database_size(name) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_database_size_name';
CREATE FUNCTION nyala.pg_tablespace_size(oid) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_tablespace_size_oid';
CREATE FUNCTION nyala.pg_tablespace_size(name) RETURNS bigint
  STRICT LANGUAGE c AS {0}, 'nyala_pg_tablespace_size_name';
UPDATE pg_proc SET prosupport = 'nyala.replace_function_call'::regproc
  WHERE pronamespace = 'pg_catalog'::regnamespace
    AND proname IN ('pg_relation_size', 'pg_table_size', 'pg_total_relation_size',
                    'pg_indexes_size', 'pg_database_size', 'pg_tablespace_size');
)";

/// Returns 0 if the transaction has created or truncated the table. These three require C++ mode.
uint64_t get_stored_table_id(Oid relation_id) {
  const bool is_truncated = get_transaction().get_ddl().get_definition(relation_id).is_truncated;
  return is_truncated ? 0 : get_table_id(relation_id).value;
}

int64_t fetch_total_disk_bytes() {
  absl::flat_hash_set<uint64_t> table_ids;
  const List* relation_ids = pg_call([] { return list_nyala_relations(InvalidOid); });
  foreach_oid(relation_id, relation_ids) table_ids.insert(get_stored_table_id(relation_id));
  pb::ListTablesRequest request;
  request.set_omits_definitions(true);
  const pb::ListTablesResponse response =
      get_or_throw(call_master(get_backend_client(), kListTablesMethod, request, kMasterTimeout));
  uint64_t disk_bytes = 0;
  for (const pb::ListTablesResponse::Entry& entry : response.tables()) {
    if (table_ids.contains(entry.table().table_id())) disk_bytes += entry.statistics().disk_bytes();
  }
  return static_cast<int64_t>(disk_bytes);
}

int64_t fetch_disk_bytes(Oid relation_id) {
  pb::GetTableRequest request;
  request.set_table_id(get_stored_table_id(relation_id));
  if (request.table_id() == 0) return 0;
  const pb::GetTableResponse response =
      get_or_throw(call_master(get_backend_client(), kGetTableMethod, request, kMasterTimeout));
  return static_cast<int64_t>(response.statistics().disk_bytes());
}

Datum get_table_size(FunctionCallInfo fcinfo, PGFunction get_local_size) {
  const Oid relation_id = PG_GETARG_OID(0);
  if (is_nyala_relation(IndexGetRelation(relation_id, true))) PG_RETURN_INT64(0);
  if (!is_nyala_relation(relation_id)) return get_local_size(fcinfo);
  PG_RETURN_INT64(cpp_call([&] { return fetch_disk_bytes(relation_id); }));
}

/// For a database or tablespace. `get_local_size` checks the argument and the privileges.
Datum get_container_size(FunctionCallInfo fcinfo, PGFunction get_local_size,
                         bool has_nyala_tables) {
  const Datum local_size = get_local_size(fcinfo);
  if (!has_nyala_tables) return local_size;
  PG_RETURN_INT64(DatumGetInt64(local_size) + cpp_call(fetch_total_disk_bytes));
}

Datum get_local_main_fork_size(PG_FUNCTION_ARGS) {
  if (!SearchSysCacheExists1(RELOID, PG_GETARG_DATUM(0))) PG_RETURN_NULL();
  return DirectFunctionCall2(pg_relation_size, PG_GETARG_DATUM(0), CStringGetTextDatum("main"));
}

}  // namespace

std::string make_relation_size_bootstrap_sql(const std::string& quoted_library_path) {
  return fmt::format(kBootstrapSql, quoted_library_path);
}

extern "C" {

PG_FUNCTION_INFO_V1(nyala_pg_relation_size);
Datum nyala_pg_relation_size(PG_FUNCTION_ARGS) {
  if (PG_NARGS() == 1) return get_table_size(fcinfo, get_local_main_fork_size);
  if (TextDatumGetCString(PG_GETARG_DATUM(1)) != std::string_view("main"))
    return pg_relation_size(fcinfo);
  return get_table_size(fcinfo, pg_relation_size);
}

PG_FUNCTION_INFO_V1(nyala_pg_table_size);
Datum nyala_pg_table_size(PG_FUNCTION_ARGS) { return get_table_size(fcinfo, pg_table_size); }

PG_FUNCTION_INFO_V1(nyala_pg_total_relation_size);
Datum nyala_pg_total_relation_size(PG_FUNCTION_ARGS) {
  return get_table_size(fcinfo, pg_total_relation_size);
}

PG_FUNCTION_INFO_V1(nyala_pg_indexes_size);
Datum nyala_pg_indexes_size(PG_FUNCTION_ARGS) {
  return is_nyala_relation(PG_GETARG_OID(0)) ? Int64GetDatum(0) : pg_indexes_size(fcinfo);
}

PG_FUNCTION_INFO_V1(nyala_pg_database_size_oid);
Datum nyala_pg_database_size_oid(PG_FUNCTION_ARGS) {
  return get_container_size(fcinfo, pg_database_size_oid, PG_GETARG_OID(0) == MyDatabaseId);
}

PG_FUNCTION_INFO_V1(nyala_pg_database_size_name);
Datum nyala_pg_database_size_name(PG_FUNCTION_ARGS) {
  return get_container_size(fcinfo, pg_database_size_name,
                            get_database_oid(NameStr(*PG_GETARG_NAME(0)), false) == MyDatabaseId);
}

PG_FUNCTION_INFO_V1(nyala_pg_tablespace_size_oid);
Datum nyala_pg_tablespace_size_oid(PG_FUNCTION_ARGS) {
  return get_container_size(fcinfo, pg_tablespace_size_oid,
                            PG_GETARG_OID(0) == MyDatabaseTableSpace);
}

PG_FUNCTION_INFO_V1(nyala_pg_tablespace_size_name);
Datum nyala_pg_tablespace_size_name(PG_FUNCTION_ARGS) {
  return get_container_size(
      fcinfo, pg_tablespace_size_name,
      get_tablespace_oid(NameStr(*PG_GETARG_NAME(0)), false) == MyDatabaseTableSpace);
}

}  // extern "C"

}  // namespace nyala
