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
#include "gateway/changes/policy_snapshots.h"
#include "gateway/changes/row_security_filter.h"
#include "gateway/context/settings.h"
#include "gateway/context/statement_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/row_buffer.h"
#include "gateway/transaction/chosen_reads.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <catalog/pg_namespace.h>
#include <funcapi.h>
#include <utils/acl.h>
#include <utils/array.h>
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
  /// `snapshots` is null without row security.
  ChangeWriter(Relation relation, std::vector<ColumnId> output_columns,
               const PolicySnapshots* snapshots, const ReturnSetInfo& result)
      : relation_(relation),
        local_table_(get_relation_table(relation)),
        output_columns_(std::move(output_columns)),
        snapshots_(snapshots),
        result_(result),
        policy_plan_(pg_call([&] { return plan_row_security(relation); })),
        slot_(pg_call([&] {
          return MakeSingleTupleTableSlot(CreateTupleDescCopy(RelationGetDescr(relation)),
                                          &TTSOpsVirtual);
        })) {
    // A policy may use any column.
    if (policy_plan_ != nullptr) scanned_columns_ = local_table_->schema.key_columns;
    for (const ColumnSchema& column : local_table_->schema.columns) {
      if (is_hidden_column(column.id) || std::ranges::contains(scanned_columns_, column.id))
        continue;
      if (policy_plan_ != nullptr || std::ranges::contains(output_columns_, column.id))
        scanned_columns_.push_back(column.id);
    }
    for (const ColumnId column : scanned_columns_) {
      if (is_hidden_column(column)) continue;
      slot_indexes_.push_back(get_attribute_number(column) - 1);
      if (!std::ranges::contains(output_columns_, column))
        omitted_indexes_.push_back(slot_indexes_.back());
    }
    std::fill_n(slot_->tts_isnull, slot_->tts_tupleDescriptor->natts, true);
    // This checks the policies' functions and views even if no row has changed.
    if (policy_plan_ != nullptr)
      pg_call([&] { filter_visible_rows(policy_plan_, relation_, {}, nullptr); });
    if (!needs_all_rows()) return;
    get_mutable_statement_context().policy_read_timestamp = snapshots_->get_until();
    later_policy_plan_ = pg_call([&] { return plan_row_security(relation); });
  }

  ScanPlan make_plan() const {
    if (scanned_columns_.empty()) return {};
    return get_or_throw(make_projection_plan(local_table_->schema, scanned_columns_));
  }
  /// An update can hide a row from the role, which must then see a deletion.
  bool needs_replaced_rows() const { return policy_plan_ != nullptr; }
  /// True if the policies can show or hide a row that has not changed.
  bool needs_all_rows() const {
    return policy_plan_ != nullptr && snapshots_->get_since() != snapshots_->get_until();
  }

  void write_changes(ColumnBatch batch) {
    const Column scanned_labels = std::move(batch.columns.back());
    batch.columns.pop_back();
    std::vector<std::string_view> labels(batch.row_count);
    for (size_t row = 0; row < batch.row_count; ++row) labels[row] = scanned_labels.get_bytes(row);
    if (policy_plan_ != nullptr) apply_policies(evaluate_policies(batch), labels);
    write_rows(std::move(batch), labels);
  }

  /// Takes rows of the later snapshot, after write_changes has got all changes.
  void write_visibility_changes(ColumnBatch batch) {
    const std::vector<RowVisibility> rows = evaluate_policies(batch);
    std::vector<std::string_view> labels(batch.row_count);
    for (size_t index = 0; index < rows.size(); ++index) {
      const RowVisibility& row = rows[index];
      if (row.was_visible != row.is_visible && !changed_keys_.contains(row.key))
        labels[index] = row.is_visible ? kUpsertChange : kDeleteChange;
    }
    write_rows(std::move(batch), labels);
  }

 private:
  struct RowVisibility {
    std::string key;
    /// At the earlier and the later snapshot.
    bool was_visible = false;
    bool is_visible = false;
  };

  /// Omits the rows whose label is empty.
  void write_rows(ColumnBatch batch, std::span<const std::string_view> labels) {
    rows_.set_batch(std::move(batch));
    for (const std::string_view label : labels) {
      pg_call([&] {
        rows_.store_row(slot_indexes_, ExecClearTuple(slot_));
        if (!label.empty()) write_row(label);
      });
    }
  }

  /// Removes a hidden key from `batch`.
  std::vector<RowVisibility> evaluate_policies(ColumnBatch& batch) {
    const Schema& schema = local_table_->schema;
    std::vector<RowVisibility> rows(batch.row_count);
    for (size_t row = 0; row < batch.row_count; ++row)
      append_row_key(rows[row].key, batch, schema.key_columns.size(), row);
    if (has_hidden_key(schema))
      batch.columns.erase(batch.columns.begin(), batch.columns.begin() + kHiddenKeyColumns.size());
    rows_.set_rows({&batch, 0, batch.row_count});
    for (size_t row = 0; row < batch.row_count;)
      row += pg_call([&] { return evaluate_group(std::span(rows).subspan(row)); });
    return rows;
  }

  /// Clears the labels of the rows that the role must not see.
  void apply_policies(std::span<const RowVisibility> rows, std::span<std::string_view> labels) {
    absl::flat_hash_set<std::string_view> upserted_keys;
    for (size_t index = 0; index < rows.size(); ++index) {
      const RowVisibility& row = rows[index];
      const bool is_upsert = labels[index] == kUpsertChange;
      if (is_upsert && row.was_visible != row.is_visible) changed_keys_.insert(row.key);
      if (is_upsert && row.is_visible) upserted_keys.insert(row.key);
      if (!(is_upsert ? row.is_visible : row.was_visible)) labels[index] = {};
    }
    if (has_hidden_key(local_table_->schema)) return;
    for (size_t index = 0; index < rows.size(); ++index) {
      if (labels[index] == kReplacedChange)
        labels[index] = upserted_keys.contains(rows[index].key) ? "" : kDeleteChange;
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
  size_t evaluate_group(std::span<RowVisibility> results) {
    MemoryContextReset(group_memory_);
    auto* rows =
        static_cast<Datum*>(MemoryContextAlloc(group_memory_, results.size() * sizeof(Datum)));
    size_t row_count = 0;
    for (size_t size_bytes = 0; row_count < results.size() && size_bytes < kMaxGroupBytes;) {
      rows_.store_row(slot_indexes_, ExecClearTuple(slot_));
      const HeapTuple row = form_row();
      rows[row_count++] = HeapTupleGetDatum(row);
      size_bytes += row->t_len;
    }
    const auto filter_rows = [&](PlannedStmt* plan, Timestamp timestamp) {
      get_mutable_statement_context().policy_read_timestamp = timestamp;
      bool* flags = palloc0_array(bool, row_count);
      filter_visible_rows(plan, relation_, {rows, row_count}, flags);
      return flags;
    };
    const MemoryContext caller_memory = MemoryContextSwitchTo(group_memory_);
    const bool* was_visible = filter_rows(policy_plan_, snapshots_->get_since());
    const bool* is_visible =
        needs_all_rows() ? filter_rows(later_policy_plan_, snapshots_->get_until()) : was_visible;
    MemoryContextSwitchTo(caller_memory);
    for (size_t row = 0; row < row_count; ++row) {
      results[row].was_visible = was_visible[row];
      results[row].is_visible = is_visible[row];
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
  const PolicySnapshots* const snapshots_;
  const ReturnSetInfo& result_;
  /// Null without row security. With it, the scanned columns begin with the key.
  PlannedStmt* const policy_plan_;
  /// For the later snapshot, if needs_all_rows.
  PlannedStmt* later_policy_plan_ = nullptr;
  TupleTableSlot* const slot_;
  const MemoryContext group_memory_ = create_memory_context();
  std::vector<ColumnId> scanned_columns_;
  /// The positions in slot_ of the scanned columns, and of those among them that are not returned.
  std::vector<int> slot_indexes_;
  std::vector<int> omitted_indexes_;
  /// Of the upserts that write_visibility_changes would otherwise report again.
  absl::flat_hash_set<std::string> changed_keys_;
  RowBuffer rows_{create_memory_context()};
};

void scan_rows(const TableHandle& table, ScanPlan plan, ScanOptions options,
               absl::FunctionRef<void(ColumnBatch)> consume_batch) {
  const Timestamp timestamp = options.snapshot->timestamp;
  if (get_settings().prefers_followers) options.replica_preference = ReplicaPreference::kFollower;
  BlockingClient& client = get_backend_client();
  const std::unique_ptr<Scanner> scanner =
      client.open_scanner(table, std::move(plan), std::move(options));
  while (true) {
    Result<std::optional<ColumnBatch>> batch = client.read_batch(*scanner);
    check_read_catalog(timestamp);
    std::optional<ColumnBatch> rows = get_or_throw(std::move(batch));
    if (!rows) return;
    consume_batch(*std::move(rows));
  }
}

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
  reserve_checked_tablets(RelationGetRelid(relation), table->id);
  record_change_scan(RelationGetRelid(relation), table, until);
  const NestedContext context;
  std::optional<PolicySnapshots> snapshots;
  if (pg_call([&] { return check_enable_rls(RelationGetRelid(relation), InvalidOid, true); }) ==
      RLS_ENABLED) {
    context->policy_snapshots = &snapshots.emplace(relation, since, until);
    context->policy_snapshot = earliest_snapshot;
    context->policy_read_timestamp = snapshots->get_since();
  }

  pg_call([&] { InitMaterializedSRF(fcinfo, 0); });
  ChangeWriter writer(relation, columns, snapshots ? &*snapshots : nullptr,
                      *castNode(ReturnSetInfo, fcinfo->resultinfo));
  const std::unique_ptr<SnapshotLease> lease =
      writer.needs_all_rows() ? get_backend_client().schedule_lease({table}, until) : nullptr;
  scan_rows(table, writer.make_plan(),
            {.snapshot = Snapshot{until},
             .changes = ChangeSelection{since, writer.needs_replaced_rows()}},
            [&](ColumnBatch batch) { writer.write_changes(std::move(batch)); });
  if (!writer.needs_all_rows()) return;
  scan_rows(table, writer.make_plan(), {.snapshot = Snapshot{until}},
            [&](ColumnBatch batch) { writer.write_visibility_changes(std::move(batch)); });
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
