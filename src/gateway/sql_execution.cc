#include "gateway/sql_execution.h"

#include <algorithm>
#include <array>

#include "gateway/error_bridge.h"

extern "C" {
#include <executor/spi.h>
#include <utils/resowner.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// True for an error that depends on this gateway's sessions or resources.
bool is_transient_error(int sqlstate) {
  constexpr std::array kCategories = {ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES,
                                      ERRCODE_OPERATOR_INTERVENTION, ERRCODE_SYSTEM_ERROR};
  return std::ranges::contains(kCategories, ERRCODE_TO_CATEGORY(sqlstate)) ||
         sqlstate == ERRCODE_LOCK_NOT_AVAILABLE ||
         sqlstate == ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST;
}

}  // namespace

uint64_t execute_sql(const std::string& sql) {
  return pg_call([&] {
    PushActiveSnapshot(GetTransactionSnapshot());
    SPI_connect();
    if (const int status = SPI_execute(sql.c_str(), false, 0); status < 0) {
      elog(ERROR, "SPI_execute failed: %s", SPI_result_code_string(status));
    }
    const uint64_t row_count = SPI_processed;
    SPI_finish();
    PopActiveSnapshot();
    return row_count;
  });
}

bool try_definition(const std::string& consequence, const std::function<void()>& change) {
  return pg_call([&] {
    const MemoryContext memory_context = CurrentMemoryContext;
    const ResourceOwner owner = CurrentResourceOwner;
    volatile bool has_succeeded = true;
    BeginInternalSubTransaction(nullptr);
    PG_TRY();
    {
      cpp_call(change);
      ReleaseCurrentSubTransaction();
    }
    PG_CATCH();
    {
      if (is_transient_error(geterrcode())) PG_RE_THROW();
      MemoryContextSwitchTo(memory_context);
      const ErrorData* error = CopyErrorData();
      FlushErrorState();
      RollbackAndReleaseCurrentSubTransaction();
      ereport(LOG, errmsg("%s: %s", consequence.c_str(), error->message));
      has_succeeded = false;
    }
    PG_END_TRY();
    MemoryContextSwitchTo(memory_context);
    CurrentResourceOwner = owner;
    return bool{has_succeeded};
  });
}

std::string quote_sql_identifier(const std::string& name) {
  return pg_call([&] { return quote_identifier(name.c_str()); });
}

std::string get_relation_sql(Oid relation_id) {
  return pg_call([&] {
    return quote_qualified_identifier(get_namespace_name(get_rel_namespace(relation_id)),
                                      get_rel_name(relation_id));
  });
}

std::string quote_sql_literal(const std::string& text) {
  return pg_call([&] { return quote_literal_cstr(text.c_str()); });
}

}  // namespace nyala
