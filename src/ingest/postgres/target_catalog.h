// The DDL on the target tables, which runs on a gateway.
#pragma once

#include "ingest/postgres/ingest_state.h"
#include "ingest/postgres/object_names.h"

namespace nyala {

/// A new table or column has a staging name until its copy has committed with the state, so no
/// query sees a part of its values under its own name. The arguments must outlive the object.
class TargetCatalog {
 public:
  TargetCatalog(ChangeSink& sink, const PostgresEndpoint& gateway, const ObjectNames& names)
      : sink_(sink), gateway_(gateway), names_(names) {}

  /// Fails if a table has the final name.
  Result<TableHandle> create_staging_table(const SourceTable& table, uint64_t generation);
  /// Adds the columns of `current` that `table` lacks.
  Result<TableHandle> add_staging_columns(const ReplicatedTable& table, const SourceTable& current,
                                          uint64_t generation);
  /// Renames the staging objects of a committed copy, and drops those of abandoned ones. Returns
  /// the target tables by source OID, without those that a user has dropped or renamed.
  Result<std::map<uint32_t, TableHandle>> recover_tables(const IngestState& state);
  /// kUnavailable if a user has dropped or renamed one of `tables`.
  Result<void> check_table_names(const std::map<uint32_t, TableHandle>& tables);
  /// The same, but while the masters are unavailable, it checks only `written_tables`, and waits
  /// only if the definition of one has changed, or if the gateway is unavailable too.
  Result<void> poll_table_names(const std::map<uint32_t, TableHandle>& tables,
                                std::span<const TableHandle> written_tables = {});

 private:
  Result<void> check_names_on_tablets(std::span<const TableHandle> tables);
  /// False if the gateway's catalog lacks the name of one of `tables`.
  Result<bool> find_names_on_gateway(std::span<const TableHandle> tables);
  Result<void> check_names_without_masters(const std::map<uint32_t, TableHandle>& tables,
                                           std::span<const TableHandle> written_tables);
  Result<uint64_t> fetch_catalog_version(Duration timeout);
  /// kUnavailable if a user has dropped it.
  Result<TableHandle> open_table(TableId id);
  /// Runs `statements` in one transaction.
  Result<TextRows> execute_sql(const std::string& statements,
                               const std::function<Result<void>()>& on_wait = {});
  /// Names the primary key after the table's final name, unless that name is in use.
  Result<std::string> make_constraint_clause(const SourceTable& table);
  std::string make_column_recovery(const IngestState& state, const SourceTable& source,
                                   const Table& table) const;

  ChangeSink& sink_;
  const PostgresEndpoint& gateway_;
  const ObjectNames& names_;
  /// Opened on demand, because the stream needs no gateway while the masters are available.
  std::optional<PostgresConnection> connection_;
  /// That of the last successful check_table_names.
  std::optional<uint64_t> checked_catalog_version_;
  /// A call that waits for unavailable masters. Its callback owns this, so it expires with the
  /// call.
  std::weak_ptr<void> pending_probe_;
};

}  // namespace nyala
