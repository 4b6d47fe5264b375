#include "gateway/postgres/sql_execution.h"

#include <algorithm>
#include <array>

#include "gateway/postgres/error_bridge.h"

#include "gateway/shared_state.h"

extern "C" {
#include <executor/spi.h>
#include <utils/resowner.h>
#include <utils/snapmgr.h>
}

namespace nyala {

bool is_transient_error(int sqlstate) {
  constexpr std::array kCategories = {ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES,
                                      ERRCODE_OPERATOR_INTERVENTION, ERRCODE_SYSTEM_ERROR};
  return std::ranges::contains(kCategories, ERRCODE_TO_CATEGORY(sqlstate)) ||
         sqlstate == ERRCODE_LOCK_NOT_AVAILABLE;
}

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

std::optional<SqlError> catch_permanent_error(const std::function<void()>& change,
                                              void (*before_rollback)()) {
  const ErrorData* error = pg_call([&] {
    const MemoryContext memory_context = CurrentMemoryContext;
    const ResourceOwner owner = CurrentResourceOwner;
    ErrorData* volatile caught_error = nullptr;
    BeginInternalSubTransaction(nullptr);
    MemoryContextSwitchTo(memory_context);
    PG_TRY();
    {
      cpp_call(change);
      ReleaseCurrentSubTransaction();
    }
    PG_CATCH();
    {
      MemoryContextSwitchTo(memory_context);
      caught_error = CopyErrorData();
      FlushErrorState();
      if (before_rollback != nullptr && !is_transient_error(caught_error->sqlerrcode)) {
        cpp_call(before_rollback);
      }
      RollbackAndReleaseCurrentSubTransaction();
    }
    PG_END_TRY();
    MemoryContextSwitchTo(memory_context);
    CurrentResourceOwner = owner;
    if (caught_error != nullptr && is_transient_error(caught_error->sqlerrcode)) {
      ReThrowError(caught_error);
    }
    return caught_error;
  });
  if (error == nullptr) return std::nullopt;
  return SqlError{.sqlstate = error->sqlerrcode,
                  .message = error->message != nullptr ? error->message : ""};
}

void log_error(const std::string& consequence, const SqlError& error) {
  get_registration().has_failed_definition = true;
  pg_call([&] { ereport(LOG, errmsg("%s: %s", consequence.c_str(), error.message.c_str())); });
}

bool try_definition(const std::string& consequence, const std::function<void()>& change) {
  const std::optional<SqlError> error = catch_permanent_error(change);
  if (error) log_error(consequence, *error);
  return !error;
}

std::string get_setting(const char* name) {
  return pg_call([&] { return GetConfigOption(name, false, false); });
}

void run_with_local_settings(const std::function<void()>& function) {
  const int nest_level = NewGUCNestLevel();
  function();
  pg_call([&] { AtEOXact_GUC(false, nest_level); });
}

void set_setting(const std::string& name, const std::string& value) {
  pg_call([&] {
    set_config_option(name.c_str(), value.c_str(), PGC_SUSET, PGC_S_SESSION, GUC_ACTION_SAVE, true,
                      ERROR, false);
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

uint64_t execute_sql_as(Oid role_id, const std::string& sql) {
  Oid user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  // After an error, the abort restores the user.
  SetUserIdAndSecContext(role_id, security_context | SECURITY_LOCAL_USERID_CHANGE);
  const uint64_t row_count = execute_sql(sql);
  SetUserIdAndSecContext(user_id, security_context);
  return row_count;
}

}  // namespace nyala
