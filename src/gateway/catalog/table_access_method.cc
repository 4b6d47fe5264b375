#include "gateway/catalog/table_access_method.h"

#include "gateway/context/statement_context.h"
#include "gateway/read/planner/table_sample.h"

namespace nyala {
namespace {

[[noreturn]] void raise_unsupported_access() {
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("this operation is not supported on Nyala tables"));
}

/// Converts to a callback of any signature.
struct UnsupportedCallback {
  template <class Return, class... Arguments>
  using Function = Return (*)(Arguments...);

  template <class Return, class... Arguments>
  constexpr operator Function<Return, Arguments...>() const {
    return [](Arguments...) -> Return { raise_unsupported_access(); };
  }
};

/// Converts to a callback of any signature that does nothing and returns zero.
struct EmptyCallback {
  template <class Return, class... Arguments>
  constexpr operator UnsupportedCallback::Function<Return, Arguments...>() const {
    return [](Arguments...) { return Return(); };
  }
};

TableScanDesc begin_scan(Relation relation, SnapshotData* snapshot, int, ScanKeyData*,
                         ParallelTableScanDesc, uint32 flags) {
  if ((flags & SO_TYPE_ANALYZE) != 0) return begin_sample_scan(relation);
  if (!get_statement_context().ddl.allows_empty_scans) raise_unsupported_access();
  auto* scan = palloc0_object(TableScanDescData);
  scan->rs_rd = relation;
  scan->rs_snapshot = snapshot;
  scan->rs_flags = flags;
  return scan;
}

void set_new_file(Relation, const RelFileLocator*, char persistence, TransactionId* freeze_id,
                  MultiXactId* minimum_multixact) {
  if (persistence != RELPERSISTENCE_PERMANENT) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a temporary table cannot use the nyala access method"));
  }
  *freeze_id = InvalidTransactionId;
  *minimum_multixact = 0;
}

void estimate_size(Relation, int32*, BlockNumber* page_count, double* row_count,
                   double* visible_fraction) {
  *page_count = 0;
  *row_count = 0;
  *visible_fraction = 0;
}

constexpr UnsupportedCallback kUnsupported;
constexpr EmptyCallback kEmpty;

const TableAmRoutine kRoutine = {
    .type = T_TableAmRoutine,
    .slot_callbacks = [](Relation) { return &TTSOpsVirtual; },
    .scan_begin = begin_scan,
    .scan_end = kEmpty,
    .scan_rescan = kEmpty,
    .scan_getnextslot = kEmpty,
    .parallelscan_estimate = kUnsupported,
    .parallelscan_initialize = kUnsupported,
    .parallelscan_reinitialize = kUnsupported,
    .index_fetch_begin = kUnsupported,
    .index_fetch_reset = kUnsupported,
    .index_fetch_end = kUnsupported,
    .index_fetch_tuple = kUnsupported,
    .tuple_fetch_row_version = kUnsupported,
    .tuple_tid_valid = kUnsupported,
    .tuple_get_latest_tid = kUnsupported,
    .tuple_satisfies_snapshot = kUnsupported,
    .index_delete_tuples = kUnsupported,
    .tuple_insert = kUnsupported,
    .tuple_insert_speculative = kUnsupported,
    .tuple_complete_speculative = kUnsupported,
    .multi_insert = kUnsupported,
    .tuple_delete = kUnsupported,
    .tuple_update = kUnsupported,
    .tuple_lock = kUnsupported,
    .relation_set_new_filelocator = set_new_file,
    .relation_nontransactional_truncate = kEmpty,
    .relation_copy_data = kUnsupported,
    .relation_copy_for_cluster = kUnsupported,
    .relation_vacuum = kEmpty,
    .scan_analyze_next_block = select_sample_block,
    .scan_analyze_next_tuple = fetch_sample_row,
    .index_build_range_scan = kEmpty,
    .index_validate_scan = kUnsupported,
    .relation_size = [](Relation, ForkNumber) -> uint64 { return BLCKSZ; },
    .relation_needs_toast_table = kEmpty,
    .relation_estimate_size = estimate_size,
    .scan_sample_next_block = kUnsupported,
    .scan_sample_next_tuple = kUnsupported,
};

}  // namespace

const TableAmRoutine* get_table_access_method() { return &kRoutine; }

}  // namespace nyala

extern "C" {

PG_FUNCTION_INFO_V1(nyala_get_table_access_method);
Datum nyala_get_table_access_method(PG_FUNCTION_ARGS) {
  PG_RETURN_POINTER(nyala::get_table_access_method());
}

}  // extern "C"
