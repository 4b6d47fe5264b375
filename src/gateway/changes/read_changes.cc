// The SQL function nyala.read_changes.
#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <array>

#include "common/data/hidden_key.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/history/historical_reads.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/changes/change_arguments.h"
#include "gateway/changes/row_security_filter.h"
#include "gateway/context/settings.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/row_buffer.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <catalog/pg_namespace.h>
#include <funcapi.h>
#include <utils/acl.h>
#include <utils/array.h>
#include <utils/plancache.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

/// Bounds the memory of the converted rows.
constexpr size_t kMaxGroupBytes = 4 << 20;

Oid get_relation_argument(FunctionCallInfo fcinfo) {
  const Oid relation_id =
      pg_call([&] { return get_typ_typrelid(get_fn_expr_argtype(fcinfo->flinfo, 0)); });
  if (OidIsValid(relation_id)) return relation_id;
  throw SqlError{.sqlstate = ERRCODE_DATATYPE_MISMATCH,
                 .message = "the first argument of nyala.read_changes must have a table's row type",
                 .hint = "Write NULL::table_name."};
}

/// Returns the columns that argument `index` names, or all if it is NULL.
std::vector<ColumnId> get_columns_argument(FunctionCallInfo fcinfo, int index,
                                           const Schema& table_schema) {
  const Schema schema = remove_hidden_key(table_schema);
  std::vector<ColumnId> columns;
  if (PG_ARGISNULL(index)) {
    for (const ColumnSchema& column : schema.columns) columns.push_back(column.id);
    return columns;
  }
  Datum* names = nullptr;
  int name_count = 0;
  pg_call([&] {
    deconstruct_array_builtin(PG_GETARG_ARRAYTYPE_P(index), TEXTOID, &names, nullptr, &name_count);
  });
  for (const Datum datum : std::span(names, name_count)) {
    const char* name = pg_call([&] { return TextDatumGetCString(datum); });
    const ColumnSchema* column = schema.find_column(name);
    if (column == nullptr) {
      throw SqlError{.sqlstate = ERRCODE_UNDEFINED_COLUMN,
                     .message = fmt::format("column \"{}\" does not exist", name)};
    }
    columns.push_back(column->id);
  }
  return columns;
}

/// Requires that the current role may select `columns`, now and at `earliest_snapshot`.
void check_select_privilege(Relation relation, std::span<const ColumnId> columns,
                            Timestamp earliest_snapshot) {
  RTEPermissionInfo permission{.type = T_RTEPermissionInfo,
                               .relid = RelationGetRelid(relation),
                               .requiredPerms = ACL_SELECT};
  pg_call([&] {
    const Oid schema_id = RelationGetNamespace(relation);
    const AclResult usage = object_aclcheck(NamespaceRelationId, schema_id, GetUserId(), ACL_USAGE);
    if (usage != ACLCHECK_OK) aclcheck_error(usage, OBJECT_SCHEMA, get_namespace_name(schema_id));
    for (const ColumnId column : columns) {
      permission.selectedCols =
          bms_add_member(permission.selectedCols,
                         get_attribute_number(column) - FirstLowInvalidHeapAttributeNumber);
    }
    if (!ExecCheckOneRelPerms(&permission))
      aclcheck_error(ACLCHECK_NO_PRIV, OBJECT_TABLE, RelationGetRelationName(relation));
  });
  check_historical_access(earliest_snapshot, permission);
}

MemoryContext create_memory_context() {
  return pg_call([] {
    return AllocSetContextCreate(CurrentMemoryContext, "Nyala changes", ALLOCSET_DEFAULT_SIZES);
  });
}

/// Appends the batches of a change scan to the function's result.
class ChangeWriter {
 public:
  ChangeWriter(Relation relation, std::vector<ColumnId> output_columns, const ReturnSetInfo& result)
      : relation_(relation),
        local_table_(get_relation_table(relation)),
        output_columns_(std::move(output_columns)),
        key_columns_(get_primary_key(local_table_->schema)),
        result_(result),
        policy_plan_(pg_call([&] { return plan_row_security(relation); })),
        slot_(pg_call([&] {
          return MakeSingleTupleTableSlot(CreateTupleDescCopy(RelationGetDescr(relation)),
                                          &TTSOpsVirtual);
        })) {
    // A policy may use any column.
    if (policy_plan_ != nullptr) scanned_columns_.assign_range(key_columns_);
    for (const ColumnSchema& column : local_table_->schema.columns) {
      if (is_hidden_column(column.id) || std::ranges::contains(scanned_columns_, column.id))
        continue;
      if (policy_plan_ != nullptr || std::ranges::contains(output_columns_, column.id))
        scanned_columns_.push_back(column.id);
    }
    for (const ColumnId column : scanned_columns_) {
      slot_indexes_.push_back(get_attribute_number(column) - 1);
      if (!std::ranges::contains(output_columns_, column))
        omitted_indexes_.push_back(slot_indexes_.back());
    }
    std::fill_n(slot_->tts_isnull, slot_->tts_tupleDescriptor->natts, true);
    // This checks the policies' functions and views even if no row has changed.
    if (policy_plan_ != nullptr)
      pg_call([&] { filter_visible_rows(policy_plan_, relation_, {}, nullptr); });
  }

  ScanPlan make_plan() const {
    if (scanned_columns_.empty()) return {};
    return get_or_throw(make_projection_plan(local_table_->schema, scanned_columns_));
  }
  /// An update can hide a row from the role, which must then see a deletion.
  bool needs_replaced_rows() const { return policy_plan_ != nullptr; }

  void write_batch(ColumnBatch batch) {
    const Column labels = std::move(batch.columns.back());
    batch.columns.pop_back();
    std::vector<std::string_view> output_labels(batch.row_count);
    for (size_t row = 0; row < batch.row_count; ++row) output_labels[row] = labels.get_bytes(row);
    if (policy_plan_ != nullptr) apply_policies(batch, output_labels);
    rows_.set_batch(std::move(batch));
    for (const std::string_view label : output_labels) {
      pg_call([&] {
        rows_.store_row(slot_indexes_, ExecClearTuple(slot_));
        if (!label.empty()) write_row(label);
      });
    }
  }

 private:
  /// Clears the labels of the rows that the role must not see.
  void apply_policies(const ColumnBatch& batch, std::span<std::string_view> labels) {
    rows_.set_rows({&batch, 0, batch.row_count});
    for (size_t row = 0; row < batch.row_count;)
      row += pg_call([&] { return hide_rows_of_group(labels.subspan(row)); });
    if (key_columns_.empty()) return;
    const auto make_key = [&](size_t row) {
      std::string key;
      append_row_key(key, batch, key_columns_.size(), row);
      return key;
    };
    absl::flat_hash_set<std::string> upserted_keys;
    for (size_t row = 0; row < batch.row_count; ++row) {
      if (labels[row] == kUpsertChange) upserted_keys.insert(make_key(row));
    }
    for (size_t row = 0; row < batch.row_count; ++row) {
      if (labels[row] == kReplacedChange)
        labels[row] = upserted_keys.contains(make_key(row)) ? "" : kDeleteChange;
    }
  }

  // The rest requires PostgreSQL mode.

  /// Returns slot_ as a composite value in group_memory_.
  HeapTuple form_row() const {
    const MemoryContext caller_memory = MemoryContextSwitchTo(group_memory_);
    const HeapTuple row =
        heap_form_tuple(slot_->tts_tupleDescriptor, slot_->tts_values, slot_->tts_isnull);
    MemoryContextSwitchTo(caller_memory);
    return row;
  }

  /// Handles some of the next rows, and returns their number.
  size_t hide_rows_of_group(std::span<std::string_view> labels) {
    MemoryContextReset(group_memory_);
    auto* rows =
        static_cast<Datum*>(MemoryContextAlloc(group_memory_, labels.size() * sizeof(Datum)));
    size_t row_count = 0;
    for (size_t size_bytes = 0; row_count < labels.size() && size_bytes < kMaxGroupBytes;) {
      rows_.store_row(slot_indexes_, ExecClearTuple(slot_));
      const HeapTuple row = form_row();
      rows[row_count++] = HeapTupleGetDatum(row);
      size_bytes += row->t_len;
    }
    const MemoryContext caller_memory = MemoryContextSwitchTo(group_memory_);
    bool* is_visible = palloc0_array(bool, row_count);
    filter_visible_rows(policy_plan_, relation_, {rows, row_count}, is_visible);
    MemoryContextSwitchTo(caller_memory);
    for (size_t row = 0; row < row_count; ++row) {
      if (!is_visible[row]) labels[row] = {};
    }
    return row_count;
  }

  void write_row(std::string_view label) {
    CHECK_FOR_INTERRUPTS();
    MemoryContextReset(group_memory_);
    for (const int index : omitted_indexes_) slot_->tts_isnull[index] = true;
    const MemoryContext caller_memory = MemoryContextSwitchTo(group_memory_);
    const std::array values = {
        PointerGetDatum(cstring_to_text_with_len(label.data(), static_cast<int>(label.size()))),
        HeapTupleGetDatum(form_row())};
    MemoryContextSwitchTo(caller_memory);
    const std::array<bool, values.size()> nulls{};
    tuplestore_putvalues(result_.setResult, result_.setDesc, values.data(), nulls.data());
  }

  const Relation relation_;
  const std::shared_ptr<const RelationTable> local_table_;
  const std::vector<ColumnId> output_columns_;
  const std::span<const ColumnId> key_columns_;
  const ReturnSetInfo& result_;
  /// Null without row security. With it, the scanned columns begin with key_columns_.
  PlannedStmt* const policy_plan_;
  TupleTableSlot* const slot_;
  const MemoryContext group_memory_ = create_memory_context();
  std::vector<ColumnId> scanned_columns_;
  /// The positions in slot_ of the scanned columns, and of those among them that are not returned.
  std::vector<int> slot_indexes_;
  std::vector<int> omitted_indexes_;
  RowBuffer rows_{create_memory_context()};
};

void read_changes(FunctionCallInfo fcinfo) {
  const OpenRelation open_relation(get_relation_argument(fcinfo), AccessShareLock);
  const Relation relation = open_relation.get_relation();
  const Timestamp since = get_timestamp_argument(fcinfo, 1, "since");
  const Timestamp until = get_timestamp_argument(fcinfo, 2, "until");
  const TableHandle table = open_changed_table(relation);
  if (get_transaction().get_ddl().get_definition(RelationGetRelid(relation)).is_changed)
    throw_unsupported("cannot read the changes of a table that this transaction has altered");
  const std::vector<ColumnId> columns =
      get_columns_argument(fcinfo, 3, get_relation_table(relation)->schema);
  const Timestamp earliest_snapshot = since ? since : until;
  check_select_privilege(relation, columns, earliest_snapshot);
  const NestedContext context;
  if (pg_call([&] { return check_enable_rls(RelationGetRelid(relation), InvalidOid, true); }) ==
      RLS_ENABLED) {
    context->policy_snapshot = earliest_snapshot;
    // No hook would see a function that the cached plan of another function has inlined.
    pg_call([] { ResetPlanCache(); });
  }

  pg_call([&] { InitMaterializedSRF(fcinfo, 0); });
  ChangeWriter writer(relation, columns, *castNode(ReturnSetInfo, fcinfo->resultinfo));
  ScanOptions options{.snapshot = Snapshot{until},
                      .changes = ChangeSelection{since, writer.needs_replaced_rows()}};
  if (get_settings().prefers_followers) options.replica_preference = ReplicaPreference::kFollower;
  BlockingClient& client = get_backend_client();
  const std::unique_ptr<Scanner> scanner = client.open_scanner(table, writer.make_plan(), options);
  while (true) {
    Result<std::optional<ColumnBatch>> batch = client.read_batch(*scanner);
    check_read_catalog(until);
    std::optional<ColumnBatch> rows = get_or_throw(std::move(batch));
    if (!rows) return;
    writer.write_batch(*std::move(rows));
  }
}

}  // namespace
}  // namespace nyala

extern "C" {

PG_FUNCTION_INFO_V1(nyala_read_changes);
Datum nyala_read_changes(PG_FUNCTION_ARGS) {
  nyala::cpp_call([&] { nyala::read_changes(fcinfo); });
  PG_RETURN_VOID();
}

}  // extern "C"
