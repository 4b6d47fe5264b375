#include "client/client.h"

#include <algorithm>

#include "client/context.h"
#include "client/query/distributing_scanner.h"
#include "client/scan/sql_comparisons.h"
#include "client/scan/table_scanner.h"
#include "client/snapshot/latest_snapshot.h"
#include "client/write/sql_values.h"
#include "common/data/hidden_key.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/master_conversion.h"
#include "protocol/timestamp_protocol.h"

namespace nyala {
namespace {

using client_internal::Context;

uint32_t get_milliseconds(Duration duration) {
  return static_cast<uint32_t>(
      std::min<int64_t>(duration / std::chrono::milliseconds(1), INT32_MAX));
}

/// Registers calls to the master as an operation. They cannot be stopped, so a cancellation only
/// discards their result.
template <class T, class Start>
OperationId start_master_operation(Context& context, Callback<T> on_result, Start start) {
  return context.operations.start_operation(std::move(on_result), [&](Callback<T> on_done) {
    start(std::move(on_done));
    return nullptr;
  });
}

template <class T>
OperationId start_failed_operation(Context& context, Callback<T> on_result, const Error& error) {
  return context.operations.start_operation(std::move(on_result), [&](Callback<T> on_done) {
    auto timer = std::make_shared<client_internal::Timer>(context.scheduler);
    timer->start_timer(Duration::zero(), [on_done = std::move(on_done), error] mutable {
      on_done(std::unexpected(error));
    });
    return timer;
  });
}

OperationId fetch_table(Context& context, const pb::GetTableRequest& request,
                        Callback<TableHandle> on_result) {
  return start_master_operation(context, std::move(on_result), [&](Callback<TableHandle> on_done) {
    context.router.fetch_table(request, context.options.default_timeout, std::move(on_done));
  });
}

void change_table(Context& context, pb::TableChange change,
                  Callback<pb::ChangeCatalogResponse> on_response) {
  pb::ChangeCatalogRequest request;
  request.set_request_id(context.environment.get_random().draw_uint64() | 1);
  *request.add_changes() = std::move(change);
  context.master.send_call(kChangeCatalogMethod, request, context.options.default_timeout,
                           std::move(on_response));
}

pb::TableChange make_creation(const CreateTable& request) {
  pb::TableChange change;
  change.set_table_name(request.name);
  pb::CreateTable& creation = *change.mutable_create_table();
  creation.set_schema(encode_schema(request.schema));
  *creation.mutable_partition_schema() = convert_to_message(request.partition_schema);
  for (const KeyRange& range : request.ranges) *creation.add_ranges() = convert_to_message(range);
  creation.set_history_window_ms(request.history_window / std::chrono::milliseconds(1));
  creation.set_replication_factor(request.replication_factor);
  return change;
}

Result<ScanPlan> prepare_plan(const Context& context, const Table& table, ScanPlan plan) {
  if (context.options.trusts_sql_values) return plan;
  return rewrite_sql_comparisons(table.sql_rules, table.schema, std::move(plan));
}

Result<ScanPlan> make_lookup_plan(const Context& context, const Table& table,
                                  const ColumnBatch& given_keys,
                                  std::span<const ColumnId> columns) {
  const Schema& schema = table.schema;
  // A deletion consists of exactly the key columns, so its validation is that of a key list.
  RETURN_IF_ERROR(check_keyless_operation(schema, OperationKind::kDelete));
  const WriteBatch deletion{{.kind = OperationKind::kDelete}, given_keys};
  std::vector<WriteBatch> normalized;
  if (!context.options.trusts_sql_values) {
    ASSIGN_OR_RETURN(normalized, normalize_sql_values(table.sql_rules, schema, {&deletion, 1}));
  }
  const WriteBatch& stored_deletion = normalized.empty() ? deletion : normalized[0];
  RETURN_IF_ERROR(validate_write_batch(schema, stored_deletion));
  const ColumnBatch& keys = stored_deletion.rows;
  ASSIGN_OR_RETURN(ScanPlan plan, make_projection_plan(schema, columns));
  std::vector<std::string>& encoded_keys = plan.keys.emplace(keys.row_count);
  for (size_t row = 0; row < keys.row_count; ++row) {
    append_row_key(encoded_keys[row], keys, keys.columns.size(), row);
  }
  std::ranges::sort(encoded_keys);
  encoded_keys.erase(std::ranges::unique(encoded_keys).begin(), encoded_keys.end());
  return plan;
}

std::unique_ptr<client_internal::PollableScanner> open_table_scanner(Context& context,
                                                                     TableHandle table,
                                                                     Result<ScanPlan> plan,
                                                                     ScanOptions options) {
  if (plan && client_internal::may_need_distribution(context, *plan, options)) {
    return client_internal::open_distributing_scanner(
        context, table, *std::move(plan), std::move(options),
        [&context, table](ScanPlan scan_plan, ScanOptions scan_options) {
          return std::make_unique<client_internal::TableScanner>(
              context, table, std::move(scan_plan), std::move(scan_options));
        });
  }
  return std::make_unique<client_internal::TableScanner>(context, std::move(table), std::move(plan),
                                                         std::move(options));
}

OperationId start_collection(Context& context, TableHandle table, Result<ScanPlan> plan,
                             ScanOptions options, Callback<ScanResult> on_result) {
  return context.operations.start_operation(
      std::move(on_result), [&](Callback<ScanResult> on_done) -> std::shared_ptr<void> {
        if (plan && client_internal::may_need_distribution(context, *plan, options)) {
          return client_internal::collect_batches(
              open_table_scanner(context, std::move(table), std::move(plan), std::move(options)),
              std::move(on_done));
        }
        return std::make_shared<client_internal::RowCollector>(
            context, std::move(table), std::move(plan), std::move(options), std::move(on_done));
      });
}

OperationId start_table_change(Context& context, pb::TableChange change, Callback<void> on_result) {
  return start_master_operation(context, std::move(on_result), [&](Callback<void> on_done) {
    change_table(context, std::move(change),
                 [on_done = std::move(on_done)](const auto& response) mutable {
                   on_done(response.transform([](const auto&) {}));
                 });
  });
}

}  // namespace

Client::Client(Environment& environment, ClientOptions options)
    : context_(std::make_unique<Context>(environment, std::move(options))) {}

Client::~Client() = default;

void Client::cancel_operation(OperationId operation) {
  if (!context_->operations.cancel_operation(operation)) {
    context_->writes.cancel_submission(operation);
  }
}

ClientStatistics Client::get_statistics() const {
  ClientStatistics statistics = context_->statistics;
  statistics.call_count = context_->servers.get_call_count();
  statistics.delayed_scan_count = context_->admission.get_delayed_count();
  statistics.last_confirmed_call = context_->servers.get_last_confirmed_call();
  statistics.catalog_commit_time = context_->servers.get_catalog_commit_time();
  return statistics;
}

OperationId Client::open_table(std::string name, Callback<TableHandle> on_result) {
  pb::GetTableRequest request;
  request.set_name(std::move(name));
  return fetch_table(*context_, request, std::move(on_result));
}

OperationId Client::open_table(TableId id, Callback<TableHandle> on_result) {
  pb::GetTableRequest request;
  request.set_table_id(id.value);
  return fetch_table(*context_, request, std::move(on_result));
}

OperationId Client::list_tables(Callback<std::vector<TableSummary>> on_result) {
  const auto summarize_tables = [](const pb::ListTablesResponse& response) {
    std::vector<TableSummary> summaries;
    for (const auto& entry : response.tables()) {
      summaries.push_back({{entry.table().table_id()},
                           entry.table().name(),
                           entry.statistics().row_count(),
                           entry.statistics().disk_bytes()});
    }
    return summaries;
  };
  return start_master_operation(*context_, std::move(on_result), [&](auto on_done) {
    context_->master.send_call(
        kListTablesMethod, {}, context_->options.default_timeout,
        [summarize_tables, on_done = std::move(on_done)](const auto& response) mutable {
          on_done(response.transform(summarize_tables));
        });
  });
}

OperationId Client::create_table(CreateTable request, Callback<TableHandle> on_result) {
  Context& context = *context_;
  if (request.schema.key_columns.empty()) add_hidden_key(request.schema);
  if (const Result<void> valid = validate_sql_names(request.name, request.schema); !valid)
    return start_failed_operation(context, std::move(on_result), valid.error());
  return start_master_operation(context, std::move(on_result), [&](Callback<TableHandle> on_done) {
    auto on_created = [&context, on_done = std::move(on_done)](
                          const Result<pb::ChangeCatalogResponse>& response) mutable {
      if (!response) return on_done(std::unexpected(response.error()));
      pb::GetTableRequest lookup;
      for (const auto& applied : response->entry().changes()) {
        if (applied.change().has_create_table()) lookup.set_table_id(applied.table().table_id());
      }
      lookup.set_wait_ms(get_milliseconds(context.options.default_timeout / 2));
      context.router.fetch_table(lookup, context.options.default_timeout, std::move(on_done));
    };
    change_table(context, make_creation(request), std::move(on_created));
  });
}

OperationId Client::drop_table(std::string name, Callback<void> on_result) {
  pb::TableChange change;
  change.set_table_name(std::move(name));
  change.mutable_drop_table();
  return start_table_change(*context_, std::move(change), std::move(on_result));
}

OperationId Client::set_tablet_count(std::string name, uint32_t tablet_count,
                                     Callback<void> on_result) {
  pb::TableChange change;
  change.set_table_name(std::move(name));
  change.set_set_tablet_count(tablet_count);
  return start_table_change(*context_, std::move(change), std::move(on_result));
}

MasterClient& Client::get_master_client() { return context_->master; }

TableHandle Client::get_newest_table(const TableHandle& table) {
  return context_->router.resolve_table(table)->table;
}

TableHandle Client::get_current_routes(const TableHandle& table) {
  return context_->router.get_current_routes(table);
}

std::unique_ptr<WriteSession> Client::create_session(ClientId client_id) {
  return context_->writes.create_session(client_id);
}

std::unique_ptr<WriteSession> Client::create_fencing_session(std::string_view name) {
  return context_->writes.create_fencing_session(name);
}

bool Client::has_write_capacity() const { return context_->writes.has_capacity(); }

OperationId Client::get_latest_snapshot(std::span<const SnapshotTarget> targets,
                                        Callback<Snapshot> on_result) {
  for (const SnapshotTarget& target : targets) {
    if (const Result<void> checked = context_->router.check_cluster(*target.table); !checked)
      return start_failed_operation(*context_, std::move(on_result), checked.error());
  }
  return context_->operations.start_operation(
      std::move(on_result), [&](Callback<Snapshot> on_done) {
        return std::make_shared<client_internal::LatestSnapshotOperation>(
            *context_, targets,
            [&context = *context_, on_done = std::move(on_done)](Result<Snapshot> result) mutable {
              if (result) context.timestamps.get_recent_snapshots().record_read(result->timestamp);
              on_done(std::move(result));
            });
      });
}

std::optional<Snapshot> Client::find_stale_snapshot(std::span<const TableHandle> tables,
                                                    Duration max_staleness,
                                                    Timestamp min_timestamp) {
  for (const TableHandle& table : tables) {
    if (!context_->router.check_cluster(*table)) return std::nullopt;
    const Table& newest = *context_->router.resolve_table(table)->table;
    min_timestamp = std::max({min_timestamp, newest.earliest_snapshot, newest.name_reuse_time});
  }
  client_internal::RecentSnapshots& recent = context_->timestamps.get_recent_snapshots();
  const auto bound = recent.make_bound(max_staleness, min_timestamp);
  const auto issued = bound ? recent.choose_snapshot(*bound) : std::nullopt;
  if (!issued) return std::nullopt;
  recent.record_read(issued->timestamp);
  return Snapshot{.timestamp = issued->timestamp,
                  .issued = std::make_shared<IssuedTimestamp>(*issued)};
}

OperationId Client::confirm_generation(const TableHandle& table, Callback<void> on_result) {
  return context_->operations.start_operation(std::move(on_result), [&](Callback<void> on_done) {
    context_->router.resolve_table(table);
    return context_->timestamps.fetch_snapshot(
        {}, context_->options.default_timeout,
        [on_done = std::move(on_done)](const Result<IssuedTimestamp>& issued) mutable {
          on_done(issued.transform([](const IssuedTimestamp&) {}));
        });
  });
}

OperationId Client::check_generation(const Address& address, Callback<void> on_result) {
  return context_->operations.start_operation(std::move(on_result), [&](Callback<void> on_done) {
    context_->servers.send_call(
        context_->servers.get_server(address), kProxyFetchMethod,
        pb::TimestampRequest().SerializeAsString(),
        [generation = context_->servers.get_gateway_generation(),
         on_done = std::move(on_done)](const Result<SharedBytes>& response) mutable {
          on_done(response.and_then([&](const SharedBytes& bytes) -> Result<void> {
            ASSIGN_OR_RETURN(const auto result,
                             parse_message<pb::FetchedTimestamp>(bytes.get_view()));
            return check_gateway_generation(generation, result.gateway_fence());
          }));
        });
    return nullptr;
  });
}

std::unique_ptr<Scanner> Client::open_scanner(TableHandle table, ScanPlan plan,
                                              ScanOptions options) {
  Result<ScanPlan> prepared = prepare_plan(*context_, *table, std::move(plan));
  return open_table_scanner(*context_, std::move(table), std::move(prepared), std::move(options));
}

OperationId Client::collect_rows(TableHandle table, ScanPlan plan, ScanOptions options,
                                 Callback<ScanResult> on_result) {
  Result<ScanPlan> prepared = prepare_plan(*context_, *table, std::move(plan));
  return start_collection(*context_, std::move(table), std::move(prepared), std::move(options),
                          std::move(on_result));
}

OperationId Client::get_rows(TableHandle table, const ColumnBatch& keys,
                             std::span<const ColumnId> columns, ScanOptions options,
                             Callback<ScanResult> on_result) {
  Result<ScanPlan> plan = make_lookup_plan(*context_, *table, keys, columns);
  return start_collection(*context_, std::move(table), std::move(plan), std::move(options),
                          std::move(on_result));
}

OperationId Client::acquire_lease(std::vector<TableHandle> tables, Timestamp timestamp,
                                  Callback<std::unique_ptr<SnapshotLease>> on_result) {
  for (const TableHandle& table : tables) {
    if (const Result<void> checked = context_->router.check_cluster(*table); !checked)
      return start_failed_operation(*context_, std::move(on_result), checked.error());
  }
  return client_internal::acquire_lease(*context_, std::move(tables), timestamp,
                                        std::move(on_result));
}

std::unique_ptr<SnapshotLease> Client::schedule_lease(std::vector<TableHandle> tables,
                                                      Timestamp timestamp) {
  return context_->start_lease(
      client_internal::describe_lease(*context_, std::move(tables), timestamp));
}

}  // namespace nyala
