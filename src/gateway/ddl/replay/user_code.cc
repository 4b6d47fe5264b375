#include "gateway/ddl/replay/user_code.h"

#include <string_view>

#include "gateway/ddl/replay/catalog_worker.h"

extern "C" {
#include <catalog/pg_language_d.h>
#include <catalog/pg_proc_d.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

Datum return_null(PG_FUNCTION_ARGS) { PG_RETURN_NULL(); }

}  // namespace

bool can_run_user_code(Oid function_id) {
  if (function_id >= FirstNormalObjectId) return true;
  switch (function_id) {
    case F_SET_CONFIG:
    case F_TS_REWRITE_TSQUERY_TEXT:
    case F_TS_STAT_TEXT:
    case F_TS_STAT_TEXT_TEXT:
      return true;
    default:
      const char* name = get_func_name(function_id);
      return name != nullptr && std::string_view(name).contains("_to_xml");
  }
}

void check_replayed_function(Oid function_id) {
  if (!is_catalog_worker() || function_id >= FirstNormalObjectId || !can_run_user_code(function_id))
    return;
  ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
          errmsg("the replay of DDL cannot call function %s", get_func_name(function_id)));
}

// The extension's own functions are in C, which only a superuser can use.
bool is_suppressed_function(Oid function_id) {
  return is_catalog_worker() && function_id >= FirstNormalObjectId &&
         GetSysCacheOid1(PROCOID, Anum_pg_proc_prolang, function_id) != ClanguageId;
}

void suppress_function_call(FmgrInfo* function) {
  if (is_suppressed_function(function->fn_oid)) function->fn_addr = return_null;
}

}  // namespace nyala
