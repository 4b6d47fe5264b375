#include "ingest/postgres/truncation.h"

namespace nyala {
namespace {

constexpr int64_t kMaxDeletedRowCount = 1'000'000;

}  // namespace

Result<void> stage_deletion_of_all_rows(ChangeSink& sink, const TableHandle& table) {
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(table->schema, table->schema.key_columns));
  const auto scanner = sink.get_client().open_scanner(table, std::move(plan));
  while (true) {
    ASSIGN_OR_RETURN(std::optional<ColumnBatch> keys, sink.get_client().read_batch(*scanner));
    if (!keys) return {};
    RETURN_IF_ERROR(sink.stage_batch(table, {{.kind = OperationKind::kDelete}, *std::move(keys)}));
  }
}

bool has_truncation(const SourceTransaction& transaction) {
  for (ByteReader reader(transaction.messages.bytes.get_view()); !reader.is_at_end();) {
    if (get_message_kind(reader.read_string()) == PgoutputMessageKind::kTruncate) return true;
  }
  return false;
}

bool is_truncation(const SourceTransaction& transaction) {
  for (ByteReader reader(transaction.messages.bytes.get_view()); !reader.is_at_end();) {
    if (is_row_change(get_message_kind(reader.read_string()))) return false;
  }
  return has_truncation(transaction);
}

Result<bool> has_many_rows(ChangeSink& sink, std::span<const TargetTable* const> tables) {
  const ScanPlan plan{.aggregates = {{AggregateKind::kCount}}, .is_aggregation = true};
  int64_t row_count = 0;
  for (const TargetTable* table : tables) {
    ASSIGN_OR_RETURN(const ScanResult result,
                     sink.get_client().collect_rows(table->get_table(), plan));
    row_count += result.batches.at(0).columns[0].get_int64(0);
  }
  return row_count > kMaxDeletedRowCount;
}

Result<void> commit_truncation(const PostgresEndpoint& gateway, ChangeSink& sink, StateStore& store,
                               std::span<const TargetTable* const> tables, Lsn position) {
  ASSIGN_OR_RETURN(PostgresConnection connection, PostgresConnection::open_connection(gateway));
  std::string statements = "BEGIN;";
  for (const TargetTable* table : tables)
    statements += fmt::format("TRUNCATE {};", table->get_source().get_sql_name());
  return store.commit_position_in_sql(position, [&](const std::string& update) -> Result<void> {
    ASSIGN_OR_RETURN(const TextRows rows, connection.execute_sql(statements + update));
    if (rows.empty())
      return make_error(ErrorCode::kUnavailable, "another process has claimed the stream");
    for (const TargetTable* table : tables) {
      ASSIGN_OR_RETURN(const TableHandle named_table, sink.open_table(table->get_table()->name));
      if (named_table->id != table->get_table()->id)
        return make_error(ErrorCode::kUnavailable, "table {:?} was replaced", named_table->name);
    }
    RETURN_IF_ERROR(connection.execute_sql("COMMIT"));
    return {};
  });
}

}  // namespace nyala
