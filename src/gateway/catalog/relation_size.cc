#include "client/master_call.h"

#include "gateway/catalog/relation_size.h"

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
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
UPDATE pg_proc SET prosupport = 'nyala.replace_function_call'::regproc
  WHERE pronamespace = 'pg_catalog'::regnamespace
    AND proname IN ('pg_relation_size', 'pg_table_size', 'pg_total_relation_size');
)";

/// Requires C++ mode.
int64_t fetch_disk_bytes(Oid relation_id) {
  pb::GetTableRequest request;
  request.set_table_id(get_table_id(relation_id).value);
  if (request.table_id() == 0 ||
      get_transaction().get_ddl().get_definition(relation_id).is_truncated) {
    return 0;
  }
  const pb::GetTableResponse response =
      get_or_throw(call_master(get_backend_client(), kGetTableMethod, request, kMasterTimeout));
  return static_cast<int64_t>(response.statistics().disk_bytes());
}

Datum get_table_size(FunctionCallInfo fcinfo, PGFunction get_local_size) {
  const Oid relation_id = PG_GETARG_OID(0);
  if (!is_nyala_relation(relation_id)) return get_local_size(fcinfo);
  PG_RETURN_INT64(cpp_call([&] { return fetch_disk_bytes(relation_id); }));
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

}  // extern "C"

}  // namespace nyala
