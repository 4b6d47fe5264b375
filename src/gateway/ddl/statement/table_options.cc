#include "gateway/ddl/statement/table_options.h"

#include <absl/strings/numbers.h>

#include "common/limits.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <access/reloptions.h>
#include <catalog/indexing.h>
#include <commands/defrem.h>
#include <storage/lmgr.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

constexpr uint32_t kMaxReplicationFactor = 7;
constexpr int kMaxHistoryDays = 3660;

[[noreturn]] void throw_invalid_option(const DefElem* option, std::string_view expected) {
  throw SqlError{
      .sqlstate = ERRCODE_INVALID_PARAMETER_VALUE,
      .message = fmt::format("table option \"{}\" must be {}", option->defname, expected)};
}

uint32_t parse_count(DefElem* option, uint32_t max_count) {
  uint32_t count = 0;
  if (!absl::SimpleAtoi(pg_call([&] { return defGetString(option); }), &count) || count < 1 ||
      count > max_count) {
    throw_invalid_option(option, fmt::format("an integer from 1 to {}", max_count));
  }
  return count;
}

uint64_t parse_history_window_ms(DefElem* option) {
  const Interval* interval = pg_call([&] {
    return DatumGetIntervalP(DirectFunctionCall3(interval_in, CStringGetDatum(defGetString(option)),
                                                 ObjectIdGetDatum(InvalidOid), Int32GetDatum(-1)));
  });
  const double seconds = (interval->month * double{DAYS_PER_MONTH} + interval->day) * SECS_PER_DAY +
                         static_cast<double>(interval->time) / USECS_PER_SEC;
  if (seconds < 1 || seconds > double{kMaxHistoryDays} * SECS_PER_DAY) {
    throw_invalid_option(option,
                         fmt::format("an interval from 1 second to {} days", kMaxHistoryDays));
  }
  return static_cast<uint64_t>(seconds * 1000);
}

void update_class_options(Oid relation_id, List* options) {
  const Relation catalog = table_open(RelationRelationId, RowExclusiveLock);
  const HeapTuple tuple = SearchSysCacheLockedCopy1(RELOID, ObjectIdGetDatum(relation_id));
  bool is_null = false;
  const Datum old_options = SysCacheGetAttr(RELOID, tuple, Anum_pg_class_reloptions, &is_null);
  const int attribute = Anum_pg_class_reloptions;
  const Datum new_options =
      transformRelOptions(is_null ? 0 : old_options, options, nullptr, nullptr, false, false);
  is_null = false;
  CatalogTupleUpdate(catalog, &tuple->t_self,
                     heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1, &attribute,
                                               &new_options, &is_null));
  UnlockTuple(catalog, &tuple->t_self, InplaceUpdateTupleLock);
  table_close(catalog, RowExclusiveLock);
  CommandCounterIncrement();
}

}  // namespace

TableOptions parse_table_options(List* options) {
  TableOptions parsed;
  foreach_node(DefElem, option, options) {
    const std::string_view name = option->defnamespace == nullptr ? option->defname : "";
    if (name == "tablets") {
      parsed.tablet_count = parse_count(option, kMaxTabletsPerTable);
    } else if (name == "hash_columns") {
      parsed.hash_column_count = parse_count(option, kMaxKeyColumnCount);
    } else if (name == "replication_factor") {
      parsed.replication_factor = parse_count(option, kMaxReplicationFactor);
    } else if (name == "history_window") {
      parsed.history_window_ms = parse_history_window_ms(option);
    } else {
      throw_unsupported(
          fmt::format("table option \"{}\" is not supported by Nyala", option->defname),
          "The options are tablets, hash_columns, replication_factor and history_window.");
    }
  }
  return parsed;
}

void store_table_options(Oid relation_id, List* options) {
  if (options != NIL) pg_call([&] { update_class_options(relation_id, options); });
}

}  // namespace nyala
