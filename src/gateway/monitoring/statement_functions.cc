#include "client/master_call.h"
#include "protocol/console_methods.h"

#include "gateway/monitoring/statement_functions.h"

#include <algorithm>
#include <array>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/monitoring/history_function.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/pg_authid_d.h>
#include <funcapi.h>
#include <utils/acl.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

constexpr auto kMasterTimeout = std::chrono::seconds(15);

/// {0} is the library.
constexpr char kBootstrapSql[] = R"(
CREATE FUNCTION nyala.list_statements()
  RETURNS TABLE (id text, gateway text, pid int, user_name text, application_name text,
                 age interval, query text)
  LANGUAGE c AS {0}, 'nyala_list_statements';
CREATE FUNCTION nyala.cancel_statement(id text) RETURNS boolean
  STRICT LANGUAGE c AS {0}, 'nyala_cancel_statement';
)";

pb::ListStatementsResponse fetch_statements() {
  return get_or_throw(call_master(get_backend_client(), kListStatementsMethod,
                                  pb::ListStatementsRequest(), kMasterTimeout));
}

/// Follows pg_cancel_backend. Requires PostgreSQL mode.
bool may_cancel_statement(const pb::RunningStatement& statement) {
  const Oid role_id = get_role_oid(statement.user_name().c_str(), true);
  if (!OidIsValid(role_id) || superuser_arg(role_id)) return superuser();
  return has_privs_of_role(GetUserId(), role_id) ||
         has_privs_of_role(GetUserId(), ROLE_PG_SIGNAL_BACKEND);
}

void list_statements(FunctionCallInfo fcinfo) {
  const pb::ListStatementsResponse response = fetch_statements();
  pg_call([&] {
    InitMaterializedSRF(fcinfo, 0);
    const auto* result = castNode(ReturnSetInfo, fcinfo->resultinfo);
    for (const pb::RunningStatement& statement : response.statements()) {
      const Interval age{.time = static_cast<int64_t>(statement.age_ms()) * 1000};
      const std::array values = {CStringGetTextDatum(statement.id().c_str()),
                                 CStringGetTextDatum(statement.gateway().c_str()),
                                 Int32GetDatum(statement.pid()),
                                 CStringGetTextDatum(statement.user_name().c_str()),
                                 CStringGetTextDatum(statement.application_name().c_str()),
                                 IntervalPGetDatum(&age),
                                 CStringGetTextDatum(statement.query().c_str())};
      const bool is_hidden = !may_see_statements(statement.user_name().c_str());
      const std::array nulls = {false, false, false, false, false, is_hidden, is_hidden};
      tuplestore_putvalues(result->setResult, result->setDesc, values.data(), nulls.data());
    }
  });
}

bool cancel_statement(const std::string& id) {
  const pb::ListStatementsResponse response = fetch_statements();
  const auto statement = std::ranges::find(response.statements(), id, &pb::RunningStatement::id);
  if (statement == response.statements().end()) return false;
  if (!pg_call([&] { return may_cancel_statement(*statement); })) {
    throw SqlError{.sqlstate = ERRCODE_INSUFFICIENT_PRIVILEGE,
                   .message = fmt::format("permission denied to cancel a statement of role \"{}\"",
                                          statement->user_name())};
  }
  pg_call(confirm_before_side_effect);
  pb::CancelStatementRequest request;
  request.set_id(id);
  return get_or_throw(
             call_master(get_backend_client(), kCancelStatementMethod, request, kMasterTimeout))
      .is_running();
}

}  // namespace

bool may_see_statements(const char* role_name) {
  return has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_STATS) ||
         has_privs_of_role(GetUserId(), get_role_oid(role_name, true));
}

std::string make_statement_bootstrap_sql(const std::string& quoted_library_path) {
  return fmt::format(kBootstrapSql, quoted_library_path) +
         make_history_bootstrap_sql(quoted_library_path);
}

extern "C" {

PG_FUNCTION_INFO_V1(nyala_list_statements);
Datum nyala_list_statements(PG_FUNCTION_ARGS) {
  cpp_call([&] { list_statements(fcinfo); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_cancel_statement);
Datum nyala_cancel_statement(PG_FUNCTION_ARGS) {
  const char* id = text_to_cstring(PG_GETARG_TEXT_PP(0));
  PG_RETURN_BOOL(cpp_call([&] { return cancel_statement(id); }));
}

}  // extern "C"

}  // namespace nyala
