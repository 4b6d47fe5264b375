#include "gateway/ddl/table/table_options.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "common/limits.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/retention/retention_policy.h"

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

uint64_t parse_duration_ms(DefElem* option) {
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

bool is_heap_option(const DefElem* option) {
  const std::string_view name = option->defname;
  return name.contains("vacuum_") || name == "fillfactor" || name == "parallel_workers" ||
         name == "toast_tuple_target";
}

/// False for an option that PostgreSQL stores itself, or that plan_range_options computes.
bool is_stored_option(const DefElem* option) {
  const std::string_view name = option->defname;
  return !is_heap_option(option) && name != "range_column" && name != "ranges";
}

List* filter_options(List* options, bool (*is_selected)(const DefElem*)) {
  List* selection = NIL;
  foreach_node(DefElem, option, options) {
    if (is_selected(option)) selection = pg_call([&] { return lappend(selection, option); });
  }
  return selection;
}

void update_class_options(Oid relation_id, List* options, bool is_reset) {
  const Relation catalog = table_open(RelationRelationId, RowExclusiveLock);
  const HeapTuple tuple = SearchSysCacheLockedCopy1(RELOID, ObjectIdGetDatum(relation_id));
  bool is_null = false;
  const Datum old_options = SysCacheGetAttr(RELOID, tuple, Anum_pg_class_reloptions, &is_null);
  const int attribute = Anum_pg_class_reloptions;
  const Datum new_options =
      transformRelOptions(is_null ? 0 : old_options, options, nullptr, nullptr, false, is_reset);
  is_null = new_options == 0;
  CatalogTupleUpdate(catalog, &tuple->t_self,
                     heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1, &attribute,
                                               &new_options, &is_null));
  UnlockTuple(catalog, &tuple->t_self, InplaceUpdateTupleLock);
  table_close(catalog, RowExclusiveLock);
  CommandCounterIncrement();
}

}  // namespace

List* list_heap_options(List* options) { return filter_options(options, is_heap_option); }

std::string make_history_option(uint64_t window_ms) {
  return fmt::format(
      "history_window = '{} ms'",
      std::clamp<uint64_t>(window_ms, 1000, uint64_t{1000} * kMaxHistoryDays * SECS_PER_DAY));
}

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
      parsed.history_window_ms = parse_duration_ms(option);
    } else if (name == "range_column") {
      parsed.range_column = pg_call([&] { return defGetString(option); });
    } else if (name == "ranges") {
      parsed.ranges = pg_call([&] { return defGetString(option); });
    } else if (name == "tombstone_retention") {
      parsed.tombstone_retention_ms = parse_duration_ms(option);
    } else if (name != "version_column" && !is_heap_option(option) &&
               !is_retention_option(option)) {
      throw_unsupported(
          fmt::format("table option \"{}\" is not supported by Nyala", option->defname),
          "The options are tablets, hash_columns, replication_factor, history_window, "
          "range_column, ranges, range_interval, retention, retention_column, version_column and "
          "tombstone_retention.");
    }
  }
  return parsed;
}

void store_table_options(Oid relation_id, List* options) {
  check_retention_feature(options);
  options = filter_options(options, is_stored_option);
  if (options != NIL)
    pg_call([&] { update_class_options(relation_id, options, /*is_reset=*/false); });
}

void remove_table_options(Oid relation_id, List* options) {
  check_retention_feature(options);
  pg_call([&] { update_class_options(relation_id, options, /*is_reset=*/true); });
}

List* list_stored_options(Oid relation_id) {
  return pg_call([&] {
    const HeapTuple tuple = SearchSysCacheCopy1(RELOID, ObjectIdGetDatum(relation_id));
    bool is_null = tuple == nullptr;
    const Datum options =
        is_null ? 0 : SysCacheGetAttr(RELOID, tuple, Anum_pg_class_reloptions, &is_null);
    return is_null ? NIL : untransformRelOptions(options);
  });
}

TableOptions read_table_options(Oid relation_id) {
  return parse_table_options(list_stored_options(relation_id));
}

}  // namespace nyala
