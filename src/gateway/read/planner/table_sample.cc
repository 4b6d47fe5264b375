#include "gateway/read/planner/table_sample.h"

#include <algorithm>
#include <array>

#include "common/data/hidden_key.h"
#include "common/version_gate.h"
#include "exec/block_cursor.h"
#include "exec/plan/plan_features.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/row_hash.h"
#include "gateway/read/translation/comparisons.h"
#include "protocol/master_client.h"

extern "C" {
#include <nodes/miscnodes.h>
}

namespace nyala {
namespace {

/// What ANALYZE uses with PostgreSQL's default statistics target.
constexpr double kSampleRowCount = 30'000;
/// The rows come from between one and two times this many blocks, whatever the table's size. With
/// fewer, the equal values of neighboring rows would lower the estimates of distinct values.
constexpr double kSampleBlockCount = 1024;
/// A sample ends here if the estimate is far too low, or the rows are wide.
constexpr uint64_t kMaxSampleRowCount = 300'000;
constexpr size_t kMaxSampleBytes = 128 << 20;
constexpr double kMaxSamplingFactor = 1 << 29;

struct SampleScan {
  TableScanDescData base;
  /// Null if the table has no committed rows.
  const TableSample* sample;
  size_t next_row;
  MemoryContext row_memory;
};

const TableSample* find_sample(Relation relation) {
  const TableHandle table = open_table_for_scan(relation);
  if (!table) return nullptr;
  if (const TableSample* prepared_sample = get_statement_context().prepared_sample) {
    return prepared_sample->table->id == table->id ? prepared_sample : nullptr;
  }
  return create_in_context<TableSample>(
      CurrentMemoryContext,
      get_or_throw(read_table_sample(table, get_row_count_estimate(relation))));
}

/// Returns NULL for an invalid text, which 0.2.0 could store.
NullableDatum parse_sampled_text(const ColumnType& type, std::string_view text) {
  ErrorSaveContext errors{.type = T_ErrorSaveContext};
  const Datum value = StoredTextParser(type).parse_text(text, reinterpret_cast<Node*>(&errors));
  return {value, errors.error_occurred};
}

}  // namespace

Result<TableSample> read_table_sample(const TableHandle& table, double row_count_estimate) {
  const auto choose_factor = [](double row_count, double sampled_row_count) {
    return static_cast<uint32_t>(
        std::clamp(row_count / sampled_row_count, 1.0, kMaxSamplingFactor));
  };
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table->schema, {}));
  // A process learns the cluster version from a response, and this may be its first call.
  RETURN_IF_ERROR(get_backend_client().get_latest_snapshot(std::array{SnapshotTarget{table}}));
  if (get_backend_client()
          .get_async_client()
          .get_master_client()
          .get_version_gate()
          .is_feature_enabled(kScanBoundsFeature)) {
    plan.block_sampling_factor =
        choose_factor(row_count_estimate, kSampleBlockCount * kMaxBlockRows);
  }
  const int64_t row_factor =
      choose_factor(row_count_estimate / plan.block_sampling_factor, kSampleRowCount);
  TableSample sample{.table = table, .sampling_factor = row_factor * plan.block_sampling_factor};
  if (row_factor > 1) {
    plan.filter = compare_expressions(ExpressionKind::kEqual,
                                      make_row_hash(table->schema, row_factor), make_bigint(0));
  }
  plan.limit = kMaxSampleRowCount;
  const std::unique_ptr<Scanner> scanner = get_backend_client().open_scanner(table, plan, {});
  while (get_size_bytes(sample.rows) < kMaxSampleBytes) {
    ASSIGN_OR_RETURN(std::optional<ColumnBatch> batch, get_backend_client().read_batch(*scanner));
    if (!batch) break;
    append_rows(sample.rows, *std::move(batch));
  }
  return sample;
}

TableScanDesc begin_sample_scan(Relation relation) {
  auto* scan = palloc0_object(SampleScan);
  scan->base.rs_rd = relation;
  scan->base.rs_flags = SO_TYPE_ANALYZE;
  scan->sample = cpp_call([&] { return find_sample(relation); });
  scan->row_memory =
      AllocSetContextCreate(CurrentMemoryContext, "Nyala sample row", ALLOCSET_DEFAULT_SIZES);
  return &scan->base;
}

bool select_sample_block(TableScanDesc /*scan*/, ReadStream* blocks) {
  BufferAccessStrategy strategy = nullptr;
  return read_stream_next_block(blocks, &strategy) != InvalidBlockNumber;
}

bool fetch_sample_row(TableScanDesc base, ::TransactionId /*oldest_id*/, double* live_row_count,
                      double* /*dead_row_count*/, TupleTableSlot* slot) {
  SampleScan& scan = *reinterpret_cast<SampleScan*>(base);
  ExecClearTuple(slot);
  if (scan.sample == nullptr || scan.next_row == scan.sample->rows.row_count) return false;
  const size_t row = scan.next_row++;
  const int attribute_count = slot->tts_tupleDescriptor->natts;
  std::fill_n(slot->tts_isnull, attribute_count, true);
  MemoryContextReset(scan.row_memory);
  const MemoryContext caller_context = MemoryContextSwitchTo(scan.row_memory);
  auto column_schema = scan.sample->table->schema.columns.begin();
  for (const Column& column : scan.sample->rows.columns) {
    while (is_hidden_column(column_schema->id)) ++column_schema;
    const int slot_index = get_attribute_number(column_schema++->id) - 1;
    if (slot_index >= attribute_count || column.is_null(row)) continue;
    const FormData_pg_attribute& attribute = *TupleDescAttr(slot->tts_tupleDescriptor, slot_index);
    if (attribute.attisdropped) continue;
    const ColumnType type = resolve_column_type(attribute);
    if (type.stored_type != column.get_type()) continue;
    const NullableDatum value = type.is_stored_as_text()
                                    ? parse_sampled_text(type, column.get_bytes(row))
                                    : NullableDatum{make_datum(column, row)};
    slot->tts_values[slot_index] = value.value;
    slot->tts_isnull[slot_index] = value.isnull;
  }
  MemoryContextSwitchTo(caller_context);
  *live_row_count += static_cast<double>(scan.sample->sampling_factor);
  ExecStoreVirtualTuple(slot);
  return true;
}

}  // namespace nyala
