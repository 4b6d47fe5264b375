#include "ingest/postgres/target_catalog.h"

#include <fmt/ranges.h>

#include <ranges>
#include <set>

#include "interchange/backup/backup_manifest.h"
#include "interchange/table_names.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

/// Covers an election of the masters.
constexpr std::chrono::seconds kPollTimeout(5);

/// Returns the schema and the relation. Requires that the latter has no dot.
std::pair<std::string, std::string> split_table_name(const std::string& name) {
  const size_t dot_index = name.rfind('.');
  if (dot_index == std::string::npos) return {"public", name};
  return {name.substr(0, dot_index), name.substr(dot_index + 1)};
}

std::string make_create_statement(const SourceTable& table, std::string_view name,
                                  std::string_view key_name) {
  std::vector<std::string> elements;
  for (const SourceColumn& column : table.columns)
    elements.push_back(quote_identifier(column.name) + ' ' + column.target_type);
  if (!table.key_names.empty()) {
    elements.push_back(fmt::format(
        "{} PRIMARY KEY ({})",
        key_name.size() > kMaxIdentifierBytes ? "" : "CONSTRAINT " + quote_identifier(key_name),
        fmt::join(std::views::transform(table.key_names, quote_identifier), ", ")));
  }
  return fmt::format("CREATE TABLE {} ({})", table.qualify_name(name), fmt::join(elements, ", "));
}

std::unexpected<Error> make_lost_table_error(const Table& table) {
  return make_error(ErrorCode::kUnavailable, "table {:?} was renamed or dropped in Nyala",
                    table.name);
}

}  // namespace

Result<TableHandle> TargetCatalog::open_table(TableId id) {
  Result<TableHandle> table =
      sink_.retry_operation([&] { return sink_.get_client().open_table(id); });
  if (!table && table.error().code == ErrorCode::kNotFound)
    table.error().code = ErrorCode::kUnavailable;
  return table;
}

Result<TextRows> TargetCatalog::execute_sql(const std::string& statements,
                                            const std::function<Result<void>()>& on_wait) {
  if (!connection_) {
    ASSIGN_OR_RETURN(connection_, PostgresConnection::open_connection(gateway_));
  }
  return connection_->execute_sql(statements, on_wait);
}

Result<TableHandle> TargetCatalog::create_staging_table(const SourceTable& table,
                                                        uint64_t generation) {
  const auto existing_table = sink_.open_table(join_table_name(table.schema_name, table.name));
  if (existing_table) {
    return make_error(ErrorCode::kAlreadyExists,
                      "table {} exists in Nyala, and is not a table that this stream has created: "
                      "drop or rename it",
                      table.get_sql_name());
  }
  if (existing_table.error().code != ErrorCode::kNotFound)
    return std::unexpected(existing_table.error());

  // IF NOT EXISTS would need the privilege to create the schema.
  ASSIGN_OR_RETURN(const TextRows schemas, execute_sql("SELECT FROM pg_namespace WHERE nspname = " +
                                                       quote_literal(table.schema_name)));
  if (schemas.empty())
    RETURN_IF_ERROR(
        execute_sql("CREATE SCHEMA IF NOT EXISTS " + quote_identifier(table.schema_name)));
  const std::string name = fmt::format("{}{}", names_.make_prefix(generation), table.oid);
  // A renamed predecessor of the table can still have the usual name of the primary key.
  Result<TextRows> result = execute_sql(make_create_statement(table, name, table.name + "_pkey"));
  if (!result && !is_transient_error(result.error()))
    result = execute_sql(make_create_statement(table, name, name + "_pkey"));
  if (!result) return add_context(result.error(), "creating table " + table.get_sql_name());
  return sink_.open_table(join_table_name(table.schema_name, name));
}

Result<TableHandle> TargetCatalog::add_staging_columns(const ReplicatedTable& table,
                                                       const SourceTable& current,
                                                       uint64_t generation) {
  for (const SourceColumn& column : current.columns) {
    if (table.source.find_column(column.number) != nullptr) continue;
    const Result<TextRows> result = execute_sql(fmt::format(
        "ALTER TABLE {} ADD COLUMN {}{} {} DEFAULT {}", current.get_sql_name(),
        names_.make_prefix(generation), column.number, column.target_type, column.initial_value));
    if (result) continue;
    return add_context(result.error(), fmt::format("adding column \"{}\" to table {}", column.name,
                                                   current.get_sql_name()));
  }
  return open_table({table.target_id});
}

std::string TargetCatalog::make_column_recovery(const IngestState& state, const SourceTable& source,
                                                const Table& table) const {
  std::string statements;
  for (const ColumnSchema& column : table.schema.columns) {
    const std::optional<uint64_t> generation = names_.parse_generation(column.name);
    if (!generation || *generation >= state.generation) continue;
    const auto copied =
        std::ranges::find(source.columns, column.name, [&](const SourceColumn& entry) {
          return fmt::format("{}{}", names_.make_prefix(state.copy_generation), entry.number);
        });
    const std::string name = quote_identifier(column.name);
    statements += copied == source.columns.end()
                      ? fmt::format("ALTER TABLE {} DROP COLUMN {};", source.get_sql_name(), name)
                      : fmt::format("ALTER TABLE {} RENAME COLUMN {} TO {};", source.get_sql_name(),
                                    name, quote_identifier(copied->name));
  }
  return statements;
}

Result<uint64_t> TargetCatalog::fetch_catalog_version(Duration timeout) {
  pb::GetTableRequest request;
  request.set_table_id(sink_.get_position_table().id.value);
  return call_master(sink_.get_client(), kGetTableMethod, request, timeout)
      .transform(&pb::GetTableResponse::catalog_version);
}

Result<void> TargetCatalog::check_names_on_tablets(std::span<const TableHandle> tables) {
  BlockingClient& client = sink_.get_client();
  for (const TableHandle& table : tables) {
    // Unlike a write, a scan needs the newest version, so it waits until the client has that.
    RETURN_IF_ERROR(
        sink_.retry_operation([&] { return client.collect_rows(table, {.limit = 1}); }));
    if (client.get_async_client().get_newest_table(table)->name != table->name)
      return make_lost_table_error(*table);
  }
  return {};
}

Result<bool> TargetCatalog::find_names_on_gateway(std::span<const TableHandle> tables) {
  std::set<std::string> sql_names;
  for (const TableHandle& table : tables) {
    const auto [schema_name, name] = split_table_name(table->name);
    sql_names.insert(quote_literal(quote_identifier(schema_name) + '.' + quote_identifier(name)));
  }
  const auto deadline = std::chrono::steady_clock::now() + kPollTimeout;
  const Result<TextRows> missing_names =
      execute_sql(fmt::format("SELECT FROM unnest(ARRAY[{}]) name WHERE to_regclass(name) IS NULL",
                              fmt::join(sql_names, ", ")),
                  [&] -> Result<void> {
                    if (std::chrono::steady_clock::now() < deadline) return {};
                    return make_error(ErrorCode::kTimedOut, "the gateway has not answered in {}s",
                                      kPollTimeout.count());
                  });
  if (!missing_names) connection_.reset();
  return missing_names.transform([](const TextRows& rows) { return rows.empty(); });
}

Result<void> TargetCatalog::check_names_without_masters(
    const std::map<uint32_t, TableHandle>& tables, std::span<const TableHandle> written_tables) {
  if (written_tables.empty()) return {};
  // The tablets show a reused name. A rename succeeds once the gateways have applied it, even if no
  // tablet is reachable.
  RETURN_IF_ERROR(check_names_on_tablets(written_tables));
  ASSIGN_OR_RETURN(const bool has_names, sink_.retry_operation([&] -> Result<bool> {
    Result<bool> found = find_names_on_gateway(written_tables);
    if (found || found.error().code == ErrorCode::kCancelled) return found;
    if (fetch_catalog_version(kPollTimeout)) return false;
    return make_error(ErrorCode::kUnavailable, "no master answers, and {}", found.error().message);
  }));
  return has_names ? Result<void>() : check_table_names(tables);
}

Result<void> TargetCatalog::poll_table_names(const std::map<uint32_t, TableHandle>& tables,
                                             std::span<const TableHandle> written_tables) {
  constexpr std::chrono::milliseconds kProbeWait(20);
  if (tables.empty()) return {};
  BlockingClient& client = sink_.get_client();
  if (!pending_probe_.expired()) {
    const auto deadline = std::chrono::steady_clock::now() + kProbeWait;
    client.wait_until(
        [&] { return pending_probe_.expired() || std::chrono::steady_clock::now() >= deadline; });
    if (!pending_probe_.expired()) return check_names_without_masters(tables, written_tables);
  }
  const Result<uint64_t> version = fetch_catalog_version(kPollTimeout);
  if (!version && is_transient_error(version.error())) {
    const auto probe = std::make_shared<bool>();
    pending_probe_ = probe;
    client.get_async_client().open_table(sink_.get_position_table().id,
                                         [probe](const Result<TableHandle>&) {});
    return check_names_without_masters(tables, written_tables);
  }
  RETURN_IF_ERROR(version);
  return *version == checked_catalog_version_ ? Result<void>() : check_table_names(tables);
}

Result<void> TargetCatalog::check_table_names(const std::map<uint32_t, TableHandle>& tables) {
  if (tables.empty()) return {};
  ASSIGN_OR_RETURN(const uint64_t version,
                   sink_.retry_operation([&] { return fetch_catalog_version(kCatalogTimeout); }));
  if (version == checked_catalog_version_) return {};
  BlockingClient& client = sink_.get_client();
  ASSIGN_OR_RETURN(const pb::ListTablesResponse response, sink_.retry_operation([&] {
    return call_master(client, kListTablesMethod, pb::ListTablesRequest(), kCatalogTimeout);
  }));
  std::map<TableId, const pb::TableDefinition*> definitions;
  for (const auto& entry : response.tables())
    definitions[{entry.table().table_id()}] = &entry.table();
  for (const TableHandle& table : tables | std::views::values) {
    const pb::TableDefinition* const definition = definitions[table->id];
    if (definition == nullptr || definition->name() != table->name)
      return make_lost_table_error(*table);
    // With an earlier version, check_names_on_tablets would wait for the masters.
    if (client.get_async_client().get_newest_table(table)->schema.version <
        read_schema_version(definition->schema())) {
      RETURN_IF_ERROR(open_table(table->id));
    }
  }
  checked_catalog_version_ = version;
  return {};
}

Result<std::map<uint32_t, TableHandle>> TargetCatalog::recover_tables(const IngestState& state) {
  std::map<TableId, const SourceTable*> sources;
  for (const auto& [oid, table] : state.tables) sources[{table.target_id}] = &table.source;
  // The DDL of a killed process can still commit. So an error counts only if nothing has changed.
  std::string previous_statements;
  Result<TextRows> previous_result;
  while (true) {
    ASSIGN_OR_RETURN(const auto summaries,
                     sink_.retry_operation([&] { return sink_.get_client().list_tables(); }));
    std::map<uint32_t, TableHandle> tables;
    std::string statements;
    for (const TableSummary& summary : summaries) {
      const auto [schema_name, name] = split_table_name(summary.name);
      const SourceTable* const source = sources[summary.id];
      if (source != nullptr && summary.name == join_table_name(source->schema_name, source->name)) {
        ASSIGN_OR_RETURN(tables[source->oid], open_table(summary.id));
        if (tables[source->oid]->name != summary.name)
          return make_lost_table_error(*tables[source->oid]);
        statements += make_column_recovery(state, *source, *tables[source->oid]);
      } else if (names_.parse_generation(name).value_or(state.generation) < state.generation) {
        const std::string sql_name = quote_identifier(schema_name) + '.' + quote_identifier(name);
        statements += source == nullptr ? fmt::format("DROP TABLE {};", sql_name)
                                        : fmt::format("ALTER TABLE {} RENAME TO {};", sql_name,
                                                      quote_identifier(source->name));
      }
    }
    if (statements.empty()) return tables;
    if (statements == previous_statements) {
      RETURN_IF_ERROR(previous_result);
      return make_error(ErrorCode::kInternal, "the gateway's DDL had no effect: {}", statements);
    }
    previous_result = execute_sql(statements);
    previous_statements = std::move(statements);
  }
}

}  // namespace nyala
