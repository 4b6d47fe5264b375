#include "gateway/ddl/table/tombstone_copy.h"

#include <algorithm>

#include "client/tombstones.h"
#include "gateway/backend_client.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/write/executor/statement_writes.h"

namespace nyala {
namespace {

bool keeps_tombstone_columns(const Schema& old_schema, const Schema& schema, List* conversions) {
  const std::vector<ColumnId> columns = list_tombstone_columns(old_schema);
  foreach_node(TargetEntry, conversion, conversions) {
    if (std::ranges::contains(columns, get_column_id(conversion->resno))) return false;
  }
  return columns == list_tombstone_columns(schema);
}

}  // namespace

void check_tombstones_are_stored(Relation relation) {
  if (get_relation_table(relation)->schema.version_column &&
      get_transaction().get_writes().has_writes(RelationGetRelid(relation))) {
    throw_unsupported(
        "cannot rewrite a table with a version column that this transaction has written",
        "Commit first.");
  }
}

void copy_tombstones(const TableHandle& old_table, Relation relation, List* conversions) {
  const Schema& old_schema = old_table->schema;
  if (!old_schema.version_column) return;
  BlockingClient& client = get_backend_client();
  const std::unique_ptr<Scanner> scanner = client.open_scanner(
      old_table, get_or_throw(make_projection_plan(old_schema, list_tombstone_columns(old_schema))),
      {.changes = kAllTombstones});
  StatementWrites writes(relation, /*is_immediate=*/false);
  while (std::optional<ColumnBatch> rows = get_or_throw(client.read_batch(*scanner))) {
    if (!keeps_tombstone_columns(old_schema, writes.get_schema(), conversions)) {
      return pg_call([&] {
        ereport(WARNING, errmsg("table \"%s\" loses the versions of its deleted rows, because its "
                                "key or its version column changes",
                                RelationGetRelationName(relation)));
      });
    }
    BatchBuilder deletions(writes.get_schema(),
                           {OperationKind::kDelete, {{.column = old_schema.version_column}}}, {});
    rows->columns.pop_back();
    deletions.batch.rows = *std::move(rows);
    writes.buffer_validated_rows(std::move(deletions), /*needs_prediction=*/false);
  }
}

}  // namespace nyala
