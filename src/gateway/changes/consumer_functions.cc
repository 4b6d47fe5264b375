// The SQL functions for change consumers. No rollback undoes them.
#include <array>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/changes/change_arguments.h"
#include "gateway/changes/policy_tables.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <funcapi.h>
#include <tcop/utility.h>
#include <utils/acl.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

/// get_or_throw would report a missing or duplicate consumer as a table.
template <class T>
T get_consumer_result(Result<T> result) {
  if (!result && result.error().code == ErrorCode::kNotFound)
    throw SqlError{.sqlstate = ERRCODE_UNDEFINED_OBJECT, .message = result.error().message};
  if (!result && result.error().code == ErrorCode::kAlreadyExists)
    throw SqlError{.sqlstate = ERRCODE_DUPLICATE_OBJECT, .message = result.error().message};
  return get_or_throw(std::move(result));
}

/// Opens the table of argument 0.
TableHandle open_table_argument(FunctionCallInfo fcinfo, AclMode privilege) {
  const Oid relation_id = PG_GETARG_OID(0);
  const OpenRelation relation(relation_id, AccessShareLock);
  pg_call([&] {
    const AclResult result = pg_class_aclcheck(relation_id, GetUserId(), privilege);
    if (result != ACLCHECK_OK) aclcheck_error(result, OBJECT_TABLE, get_rel_name(relation_id));
  });
  return open_changed_table(relation.get_relation());
}

/// Returns the tables that the policies of the table of argument 0 read.
std::vector<TableHandle> list_policy_tables(FunctionCallInfo fcinfo) {
  const OpenRelation relation(PG_GETARG_OID(0), AccessShareLock);
  return find_policy_tables(relation.get_relation()).tables;
}

struct ConsumerArguments {
  TableHandle table;
  std::string name;
};

/// Reads the first two arguments of a function that changes a consumer.
ConsumerArguments read_consumer_arguments(FunctionCallInfo fcinfo) {
  pg_call([] { PreventCommandIfReadOnly("a change of a consumer"); });
  TableHandle table = open_table_argument(fcinfo, ACL_MAINTAIN);
  // The change takes effect before any commit could reveal that the privilege was revoked.
  pg_call(confirm_before_side_effect);
  return {std::move(table), pg_call([&] { return text_to_cstring(PG_GETARG_TEXT_PP(1)); })};
}

void create_consumer(FunctionCallInfo fcinfo) {
  const auto [table, name] = read_consumer_arguments(fcinfo);
  const Interval& interval = *PG_GETARG_INTERVAL_P(2);
  const std::chrono::days days(int64_t{interval.month} * DAYS_PER_MONTH + interval.day);
  get_consumer_result(get_backend_client().create_consumer(
      table, name, days + std::chrono::milliseconds(interval.time / 1000)));
}

void drop_consumer(FunctionCallInfo fcinfo) {
  const auto [table, name] = read_consumer_arguments(fcinfo);
  get_consumer_result(get_backend_client().drop_consumer(table, name, list_policy_tables(fcinfo)));
}

void list_consumers(FunctionCallInfo fcinfo) {
  const std::vector<ChangeConsumer> consumers = get_consumer_result(
      get_backend_client().list_consumers(open_table_argument(fcinfo, ACL_SELECT | ACL_MAINTAIN)));
  pg_call([&] {
    InitMaterializedSRF(fcinfo, 0);
    const auto* result = castNode(ReturnSetInfo, fcinfo->resultinfo);
    for (const ChangeConsumer& consumer : consumers) {
      const Interval retention{.time = std::chrono::microseconds(consumer.retention).count()};
      const std::array values = {CStringGetTextDatum(consumer.name.c_str()),
                                 UInt64GetDatum(consumer.position.value),
                                 IntervalPGetDatum(&retention)};
      const std::array<bool, values.size()> nulls{};
      tuplestore_putvalues(result->setResult, result->setDesc, values.data(), nulls.data());
    }
  });
}

Datum open_change_batch(FunctionCallInfo fcinfo) {
  const auto [table, name] = read_consumer_arguments(fcinfo);
  // The end of the batch is the snapshot of a later scan.
  reserve_checked_tablets(PG_GETARG_OID(0), table->id);
  // Change scans evaluate the policies at the ends of the batch.
  const ChangeBatch batch = get_consumer_result(
      get_backend_client().open_change_batch(table, name, list_policy_tables(fcinfo)));
  return pg_call([&] {
    TupleDesc descriptor = nullptr;
    get_call_result_type(fcinfo, nullptr, &descriptor);
    const std::array values = {UInt64GetDatum(batch.since.value),
                               UInt64GetDatum(batch.until.value)};
    const std::array<bool, values.size()> nulls{};
    return HeapTupleGetDatum(
        heap_form_tuple(BlessTupleDesc(descriptor), values.data(), nulls.data()));
  });
}

void acknowledge_change_batch(FunctionCallInfo fcinfo) {
  if (get_transaction().has_changes() || is_write_running() ||
      get_statement_context().is_in_writing_utility) {
    throw SqlError{.sqlstate = ERRCODE_ACTIVE_SQL_TRANSACTION,
                   .message = "cannot acknowledge a batch in a transaction that writes",
                   .detail = "A rollback would undo the writes, but not the acknowledgment.",
                   .hint = "Commit first."};
  }
  const auto [table, name] = read_consumer_arguments(fcinfo);
  get_consumer_result(get_backend_client().acknowledge_change_batch(
      table, name, get_timestamp_argument(fcinfo, 2, "until"), list_policy_tables(fcinfo)));
}

}  // namespace
}  // namespace nyala

extern "C" {

PG_FUNCTION_INFO_V1(nyala_create_consumer);
Datum nyala_create_consumer(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::create_consumer(fcinfo); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_drop_consumer);
Datum nyala_drop_consumer(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::drop_consumer(fcinfo); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_list_consumers);
Datum nyala_list_consumers(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::list_consumers(fcinfo); });
  PG_RETURN_VOID();
}

PG_FUNCTION_INFO_V1(nyala_open_change_batch);
Datum nyala_open_change_batch(PG_FUNCTION_ARGS) {
  return nyala::cpp_call([&] { return nyala::open_change_batch(fcinfo); });
}

PG_FUNCTION_INFO_V1(nyala_acknowledge_change_batch);
Datum nyala_acknowledge_change_batch(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::acknowledge_change_batch(fcinfo); });
  PG_RETURN_VOID();
}

}  // extern "C"
