// nyala._native: the bindings under the Python package. Rows cross as Arrow C streams in capsules.
#include <cxxabi.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <absl/cleanup/cleanup.h>
#include <arrow/api.h>
#include <arrow/c/bridge.h>
#include <nanobind/nanobind.h>
#include <nanobind/stl/optional.h>
#include <nanobind/stl/pair.h>
#include <nanobind/stl/shared_ptr.h>
#include <nanobind/stl/string.h>
#include <nanobind/stl/tuple.h>
#include <nanobind/stl/vector.h>

#include <map>
#include <ranges>

#include "client/enum_labels.h"
#include "client/outdated_handles.h"
#include "common/data/hidden_key.h"
#include "common/process/machine_resources.h"
#include "interchange/export/change_export.h"
#include "interchange/key_description.h"
#include "interchange/table_names.h"
#include "interchange/text/text_conversion.h"
#include "shared_client.h"

namespace nyala {
namespace {

namespace nb = nanobind;

using FilterArguments = std::vector<std::tuple<std::string, std::string, nb::object>>;
using Names = std::vector<std::string>;

/// During finalization, Python ends a daemon thread that takes the GIL with pthread_exit. Unwinding
/// further would abort the process, so the thread waits for the exit instead.
template <class Function>
auto block_if_finalizing(Function function) {
  try {
    return function();
  } catch (const abi::__forced_unwind&) {
    while (true) pause();
  }
}

/// Raises a pending KeyboardInterrupt, or nyala.Error. Requires the GIL.
template <class T>
T get_or_raise(Result<T> result) {
  if (PyErr_Occurred() != nullptr) throw nb::python_error();
  if (!result) {
    block_if_finalizing([&] {
      const nb::object error_class = nb::module_::import_("nyala.errors").attr("Error");
      PyErr_SetObject(
          error_class.ptr(),
          error_class(std::string(get_error_name(result.error().code)), result.error().message)
              .ptr());
    });
    throw nb::python_error();
  }
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

template <class Function>
auto run_without_gil(Function function) {
  return get_or_raise([&] {
    const absl::Cleanup take_gil = [state = PyEval_SaveThread()] {
      block_if_finalizing([&] { PyEval_RestoreThread(state); });
    };
    return function();
  }());
}

template <class Function>
auto call_client(PythonClient& client, Function function) {
  return run_without_gil([&] { return client.use_client(function); });
}

/// Leaves the exception of a signal handler pending, for get_or_raise.
bool check_signals() {
  // The client polls often, and another thread may hold the GIL for milliseconds.
  thread_local std::chrono::steady_clock::time_point next_check_time;
  const auto now = std::chrono::steady_clock::now();
  // Only the main thread runs signal handlers.
  if (now < next_check_time || syscall(SYS_gettid) != getpid()) return false;
  const nb::gil_scoped_acquire acquire;
  if (PyErr_Occurred() != nullptr || PyErr_CheckSignals() != 0) return true;
  next_check_time = now + std::chrono::milliseconds(100);
  return false;
}

std::shared_ptr<arrow::Table> import_table(const nb::object& table) {
  const auto capsule = nb::cast<nb::capsule>(
      block_if_finalizing([&] { return table.attr("__arrow_c_stream__")(); }));
  const auto reader = get_or_raise(convert_result(
      arrow::ImportRecordBatchReader(static_cast<ArrowArrayStream*>(capsule.data()))));
  return run_without_gil([&] { return convert_result(reader->ToTable()); });
}

/// Rows that pyarrow.table() can import.
struct ExportedRows {
  std::shared_ptr<arrow::Schema> schema;
  arrow::RecordBatchVector batches;

  nb::capsule export_stream(const nb::object& requested_schema) const {
    auto stream = std::make_unique<ArrowArrayStream>();
    const auto reader =
        get_or_raise(convert_result(arrow::RecordBatchReader::Make(batches, schema)));
    get_or_raise(convert_result(arrow::ExportRecordBatchReader(reader, stream.get())));
    return {
        stream.release(), "arrow_array_stream", [](void* pointer) noexcept {
          const std::unique_ptr<ArrowArrayStream> owned(static_cast<ArrowArrayStream*>(pointer));
          if (owned->release != nullptr) owned->release(owned.get());
        }};
  }

  Result<void> append_batch(ColumnBatch batch, const EnumLabelDecoder& labels) {
    labels.decode_batch(batch);
    ASSIGN_OR_RETURN(batches.emplace_back(), convert_to_arrow(std::move(batch), schema));
    return {};
  }
};

struct NativeScanner {
  std::shared_ptr<PythonClient> client;
  std::shared_ptr<Scanner> scanner;
  std::shared_ptr<arrow::Schema> schema;
  EnumLabelDecoder labels;

  /// Returns no batch at the end.
  ExportedRows read_rows() const {
    return call_client(*client, [&](BlockingClient& blocking) -> Result<ExportedRows> {
      ExportedRows rows{schema};
      ASSIGN_OR_RETURN(auto batch, blocking.read_batch(*scanner));
      if (batch) RETURN_IF_ERROR(rows.append_batch(*std::move(batch), labels));
      return rows;
    });
  }
};

NativeScanner open_scanner(PythonClient& client, ScanPart part) {
  std::vector<ColumnId> columns;
  for (const Expression& projection : part.plan.projections) columns.push_back(projection.column);
  return call_client(client, [&](BlockingClient& blocking) -> Result<NativeScanner> {
    if (!std::ranges::all_of(columns,
                             [&](ColumnId id) { return part.table->schema.find_column(id); })) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the scan part has a projection that is not a column");
    }
    Schema schema = part.table->schema;
    if (part.options.changes) {
      schema = add_change_column(std::move(schema));
      columns.push_back(kChangeColumnId);
    }
    return NativeScanner{
        client.shared_from_this(),
        client.adopt_object(blocking.open_scanner(part.table, std::move(part.plan), part.options)),
        make_arrow_schema(schema, columns),
        EnumLabelDecoder(part.table->sql_rules, schema, columns)};
  });
}

bool has_changed_type(const Table& earlier, const Table& newest) {
  const std::vector<ColumnId> columns(
      std::from_range, earlier.schema.columns | std::views::transform(&ColumnSchema::id));
  return client_internal::has_changed_type(earlier, newest, columns);
}

struct NativeSession {
  std::shared_ptr<WriteSession> session;
};

struct NativeLease {
  std::shared_ptr<SnapshotLease> lease;
};

struct NativeTable {
  std::shared_ptr<PythonClient> client;
  TableHandle table;

  /// Returns the newest version that the client knows.
  TableHandle get_newest_table() const {
    return call_client(*client, [&](BlockingClient& blocking) -> Result<TableHandle> {
      return blocking.get_async_client().get_newest_table(table);
    });
  }

  /// Returns `table` with the present SQL types of its columns, and the values of its enum types.
  TableHandle refresh_column_types() const {
    const auto is_enum = [](const SqlRules::ColumnType& type) {
      return type.type_name.starts_with("enum");
    };
    const bool has_enum = std::ranges::any_of(table->sql_rules.column_types, is_enum);
    const TableHandle latest =
        has_enum
            ? call_client(*client, [&](auto& blocking) { return blocking.open_table(table->id); })
            : get_newest_table();
    if (!has_enum && !has_changed_type(*table, *latest)) return table;
    auto refreshed = std::make_shared<Table>(*table);
    std::vector<SqlRules::ColumnType>& types = refreshed->sql_rules.column_types;
    std::erase_if(types, [&](const auto& type) { return latest->schema.find_column(type.column); });
    types.append_range(latest->sql_rules.column_types);
    return refreshed;
  }

  /// Returns a version that has every column of the snapshot at `timestamp`. Needs the masters only
  /// if the table has changed, or has an enum type.
  TableHandle fetch_current_table(Timestamp timestamp) const {
    refresh_column_types();
    // A tablet makes the client fetch a newer version.
    call_client(*client, [&](BlockingClient& blocking) {
      return blocking.collect_rows(table, {.limit = 1}, {.snapshot = Snapshot{timestamp}});
    });
    return get_newest_table();
  }

  /// The filters may use the column names of `current` or of `table`.
  ScanPart make_scan_part(const TableHandle& current, const Names& columns,
                          const FilterArguments& filter_arguments) const {
    std::vector<ScanFilter> filters;
    for (const auto& [name, operator_name, operands] : filter_arguments) {
      const auto batch =
          get_or_raise(convert_result(import_table(operands)->CombineChunksToBatch()));
      const ColumnSchema* column = table->schema.find_column(name);
      const ColumnSchema* renamed = column && !current->schema.find_column(name)
                                        ? current->schema.find_column(column->id)
                                        : nullptr;
      filters.push_back({renamed ? renamed->name : name, operator_name, batch->column(0)});
    }
    return {current, get_or_raise(make_scan_plan(*current, columns, filters))};
  }

  NativeScanner scan_rows(const Names& columns, const FilterArguments& filters,
                          std::optional<uint64_t> timestamp,
                          std::optional<std::pair<uint64_t, bool>> changes,
                          uint32_t max_staleness_ms) const {
    // A consumer must not acknowledge a batch that lacks an added column.
    const TableHandle current = changes && timestamp && columns.empty()
                                    ? fetch_current_table({*timestamp})
                                    : refresh_column_types();
    ScanPart part = make_scan_part(current, columns, filters);
    if (changes) part.options.changes = ChangeSelection{{changes->first}, changes->second};
    if (timestamp) part.options.snapshot = Snapshot{{*timestamp}};
    part.options.max_staleness = std::chrono::milliseconds(max_staleness_ms);
    return open_scanner(*client, std::move(part));
  }

  nb::list split_rows(const Names& columns, const FilterArguments& filters, uint64_t timestamp,
                      size_t part_count) const {
    nb::list parts;
    const ScanPart scan = make_scan_part(refresh_column_types(), columns, filters);
    for (const std::string& part :
         get_or_raise(split_scan(*scan.table, scan.plan, {{timestamp}}, part_count))) {
      parts.append(nb::bytes(part.data(), part.size()));
    }
    return parts;
  }

  std::pair<uint64_t, NativeLease> lease_latest_snapshot() const {
    return call_client(
        *client, [&](BlockingClient& blocking) -> Result<std::pair<uint64_t, NativeLease>> {
          ASSIGN_OR_RETURN(const Snapshot snapshot, get_whole_table_snapshot(blocking, table));
          ASSIGN_OR_RETURN(auto lease, blocking.acquire_lease({table}, snapshot.timestamp));
          return std::pair(snapshot.timestamp.value,
                           NativeLease{client->adopt_object(std::move(lease))});
        });
  }

  ExportedRows get_rows(const nb::object& key_table, const Names& column_names,
                        uint32_t max_staleness_ms) const {
    const auto keys = import_table(key_table);
    const TableHandle current = refresh_column_types();
    return call_client(*client, [&](BlockingClient& blocking) -> Result<ExportedRows> {
      ASSIGN_OR_RETURN(const auto columns, find_columns(table->schema, column_names));
      ASSIGN_OR_RETURN(const auto key_rows, convert_result(keys->CombineChunksToBatch()));
      // Without a version column, a deletion consists of exactly the key columns.
      Schema key_schema{.key_columns = table->schema.key_columns};
      for (const ColumnId id : key_schema.key_columns)
        key_schema.columns.push_back(*table->schema.find_column(id));
      ASSIGN_OR_RETURN(const auto converter,
                       ArrowWriteConverter::create_converter(key_schema, *keys->schema(),
                                                             {OperationKind::kDelete}));
      ASSIGN_OR_RETURN(const WriteBatch key_batch,
                       converter.convert_batch(*key_rows, 0, current->sql_rules));
      ASSIGN_OR_RETURN(
          ScanResult result,
          blocking.get_rows(table, key_batch.rows, columns,
                            {.max_staleness = std::chrono::milliseconds(max_staleness_ms)}));
      ExportedRows rows{make_arrow_schema(table->schema, columns)};
      const EnumLabelDecoder labels(current->sql_rules, table->schema, columns);
      for (ColumnBatch& batch : result.batches)
        RETURN_IF_ERROR(rows.append_batch(std::move(batch), labels));
      return rows;
    });
  }

  /// Returns the outcome codes, the commit timestamp, was_already_delivered and the error.
  nb::tuple write_rows(const NativeSession& session, const nb::object& row_table, uint8_t kind,
                       std::optional<std::string> guard, Names increments,
                       std::optional<uint64_t> sequence) const {
    const auto rows = import_table(row_table);
    const ArrowWriteOptions options{OperationKind{kind}, std::move(guard), std::move(increments)};
    const auto write_converted_rows = [&](const TableHandle& current) {
      return run_without_gil(
          [&] { return client->write_rows(*session.session, current, *rows, options, sequence); });
    };
    const TableHandle current = refresh_column_types();
    WriteResult result = write_converted_rows(current);
    // A producer reports the rows that it has not sent as unknown.
    const RowOutcome unsent_outcome = sequence ? RowOutcome::kUnknown : RowOutcome::kNotApplied;
    if (result.error && result.error->code == ErrorCode::kSchemaMismatch &&
        std::ranges::count(result.outcomes, unsent_outcome) == std::ssize(result.outcomes) &&
        has_changed_type(*current, *get_newest_table())) {
      result = write_converted_rows(refresh_column_types());
    }
    std::optional<std::pair<std::string, std::string>> error;
    if (result.error) error.emplace(get_error_name(result.error->code), result.error->message);
    return nb::make_tuple(nb::bytes(result.outcomes.data(), result.outcomes.size()),
                          result.max_commit_timestamp.value, result.was_already_delivered, error);
  }
};

struct NativeTransaction {
  std::shared_ptr<PythonClient> client;
  std::shared_ptr<Transaction> transaction;
  std::map<TableId, TableHandle> tables;

  void add_writes(const NativeTable& target, const nb::object& row_table, uint8_t kind,
                  std::optional<std::string> guard, Names increments, bool requires_applied) {
    const auto rows = import_table(row_table);
    const ArrowWriteOptions options{OperationKind{kind}, std::move(guard), std::move(increments)};
    const TableHandle current = target.refresh_column_types();
    const std::vector<WriteBatch> batches =
        run_without_gil([&] { return convert_rows(*current, *rows, options); });
    tables[target.table->id] = target.table;
    const OutcomeSet allowed_outcomes = requires_applied ? kAppliedOutcomes : kSuccessfulOutcomes;
    call_client(*client, [&](BlockingClient& blocking) -> Result<void> {
      for (size_t index = 0; index < batches.size(); ++index) {
        const Result<void> added =
            blocking.add_writes(*transaction, current, batches[index], allowed_outcomes);
        if (!added)
          return std::unexpected(
              describe_batch_error(blocking, target.table, batches, index, added.error()));
      }
      return {};
    });
  }

  /// Returns the outcome codes with their counts, the commit timestamp, and the outcome code,
  /// table name and key of a rejected row.
  nb::tuple commit_writes() {
    const CommitResult result = call_client(
        *client, [&](BlockingClient& blocking) { return blocking.commit_writes(*transaction); });
    std::vector<std::pair<int, uint64_t>> counts;
    for (uint8_t code = 0; code < OutcomeCounts::kOutcomeLimit; ++code) {
      if (const uint64_t count = result.outcome_counts.get_count(RowOutcome{code}); count > 0)
        counts.emplace_back(code, count);
    }
    std::optional<std::tuple<int, std::string, std::string>> rejection;
    if (const auto& row = result.rejected_row) {
      const Table& table = *tables.at(row->table_id);
      rejection.emplace(std::to_underlying(row->outcome), table.name,
                        describe_key(table.schema, row->key));
    }
    return nb::make_tuple(counts, result.commit_timestamp.value, rejection);
  }
};

std::shared_ptr<PythonClient> connect_client(const std::optional<std::string>& directory,
                                             Names masters, std::string credentials,
                                             double timeout_seconds, bool ignores_sql_rules) {
  retain_freed_memory();
  ConnectOptions options{.client = {std::move(masters)},
                         .credentials_directory = std::move(credentials)};
  if (directory) options = get_or_raise(read_cluster_directory(*directory));
  options.client.default_timeout =
      std::chrono::duration_cast<Duration>(std::chrono::duration<double>(timeout_seconds));
  options.client.ignores_sql_rules = ignores_sql_rules;
  options.client.trusts_sql_values = true;  // convert_rows normalizes them.
  options.is_interrupted = check_signals;
  return std::make_shared<PythonClient>(
      get_or_raise(BlockingClient::create_client(std::move(options))));
}

NativeTable create_table(PythonClient& client, const std::string& name,
                         const nb::object& empty_table, const Names& primary_key,
                         uint32_t tablet_count, const std::optional<std::string>& version_column,
                         int64_t tombstone_retention_ms) {
  CreateTable request{
      remove_public_schema(name),
      get_or_raise(make_table_schema(*import_table(empty_table)->schema(), primary_key))};
  request.partition_schema.bucket_count = tablet_count;
  if (version_column) {
    request.schema.version_column =
        get_or_raise(find_columns(request.schema, {&*version_column, 1})).front();
    request.schema.tombstone_retention = std::chrono::milliseconds(tombstone_retention_ms);
  }
  return {client.shared_from_this(), call_client(client, [&](BlockingClient& blocking) {
            return blocking.create_table(std::move(request));
          })};
}

/// Returns what a text column stores for each value of the only column of `table`.
std::vector<std::optional<std::string>> format_values(const nb::object& table) {
  std::vector<std::optional<std::string>> texts;
  const auto values = import_table(table)->column(0);
  for (const auto& chunk : values->chunks()) {
    const auto column = convert_assigned_values(chunk, {TypeKind::kText});
    if (!column) throw nb::value_error(column.error().error.message.c_str());
    for (size_t row = 0; row < column->get_row_count(); ++row)
      column->is_null(row) ? texts.emplace_back() : texts.emplace_back(column->get_bytes(row));
  }
  return texts;
}

void define_client(nb::module_& module) {
  module.def("format_values", &format_values);
  module.def("connect_client", &connect_client, nb::arg().none(), nb::arg(), nb::arg(), nb::arg(),
             nb::arg());
  nb::class_<PythonClient>(module, "Client")
      .def("create_table", &create_table, nb::arg(), nb::arg(), nb::arg(), nb::arg(),
           nb::arg().none(), nb::arg())
      .def("open_table",
           [](PythonClient& client, const std::string& name) {
             return NativeTable{
                 client.shared_from_this(), call_client(client, [&](BlockingClient& blocking) {
                   return fetch_table_name(blocking, name).and_then([&](std::string resolved) {
                     return blocking.open_table(std::move(resolved));
                   });
                 })};
           })
      .def("drop_table",
           [](PythonClient& client, const std::string& name) {
             call_client(client, [&](BlockingClient& blocking) {
               return fetch_table_name(blocking, name).and_then([&](std::string resolved) {
                 return blocking.drop_table(std::move(resolved));
               });
             });
           })
      .def("set_tablet_count",
           [](PythonClient& client, const std::string& name, uint32_t tablet_count) {
             call_client(client, [&](BlockingClient& blocking) {
               return fetch_table_name(blocking, name).and_then([&](std::string resolved) {
                 return blocking.set_tablet_count(std::move(resolved), tablet_count);
               });
             });
           })
      .def("list_tables",
           [](PythonClient& client) {
             Names names;
             for (TableSummary& table : call_client(
                      client, [](BlockingClient& blocking) { return blocking.list_tables(); })) {
               names.push_back(std::move(table.name));
             }
             return names;
           })
      .def("create_session",
           [](PythonClient& client, uint64_t client_id) {
             return call_client(client, [&](BlockingClient& blocking) -> Result<NativeSession> {
               return NativeSession{client.adopt_object(blocking.create_session({client_id}))};
             });
           })
      .def("create_transaction",
           [](PythonClient& client) {
             return call_client(client, [&](BlockingClient& blocking) -> Result<NativeTransaction> {
               return NativeTransaction{client.shared_from_this(),
                                        client.adopt_object(blocking.create_transaction())};
             });
           })
      .def("scan_part", [](PythonClient& client, const nb::bytes& part) {
        return open_scanner(client, get_or_raise(decode_scan_part({part.c_str(), part.size()})));
      });
}

/// Calls `method` of the blocking client with the table and `arguments`.
auto call_with_table(const NativeTable& self, auto method, const auto&... arguments) {
  return call_client(*self.client, [&](BlockingClient& blocking) {
    return std::invoke(method, blocking, self.table, arguments...);
  });
}

void define_consumer_methods(nb::class_<NativeTable>& table_class) {
  table_class
      .def("create_consumer",
           [](const NativeTable& self, const std::string& name, int64_t retention_ms) {
             call_with_table(self, &BlockingClient::create_consumer, name,
                             std::chrono::milliseconds(retention_ms));
           })
      .def("drop_consumer",
           [](const NativeTable& self, const std::string& name) {
             call_with_table(self, &BlockingClient::drop_consumer, name,
                             std::vector<TableHandle>());
           })
      .def("list_consumers",
           [](const NativeTable& self) {
             std::vector<std::tuple<std::string, uint64_t, int64_t>> consumers;
             for (const auto& [name, position, retention] :
                  call_with_table(self, &BlockingClient::list_consumers)) {
               consumers.emplace_back(name, position.value, retention.count());
             }
             return consumers;
           })
      .def("open_change_batch",
           [](const NativeTable& self, const std::string& name) {
             const ChangeBatch batch = call_with_table(self, &BlockingClient::open_change_batch,
                                                       name, std::vector<TableHandle>());
             return std::pair(batch.since.value, batch.until.value);
           })
      .def("acknowledge_change_batch",
           [](const NativeTable& self, const std::string& name, uint64_t until) {
             call_with_table(self, &BlockingClient::acknowledge_change_batch, name,
                             Timestamp{until}, std::vector<TableHandle>());
           });
}

}  // namespace

NB_MODULE(_native, module) {
  // The objects of a daemon thread are never freed.
  nb::set_leak_warnings(false);
  define_client(module);
  const nb::class_<NativeSession> session_class(module, "Session");
  const nb::class_<NativeLease> lease_class(module, "Lease");
  nb::class_<ExportedRows>(module, "Rows")
      .def("__arrow_c_stream__", &ExportedRows::export_stream,
           nb::arg("requested_schema") = nb::none());
  nb::class_<NativeScanner>(module, "Scanner").def("read_rows", &NativeScanner::read_rows);
  nb::class_<NativeTransaction>(module, "Transaction")
      .def("add_writes", &NativeTransaction::add_writes, nb::arg(), nb::arg(), nb::arg(),
           nb::arg().none(), nb::arg())
      .def("commit_writes", &NativeTransaction::commit_writes);
  nb::class_<NativeTable> table_class(module, "Table");
  define_consumer_methods(table_class);
  table_class
      .def("get_empty_rows",
           [](const NativeTable& self) {
             return ExportedRows{make_arrow_schema(self.table->schema)};
           })
      .def("get_primary_key",
           [](const NativeTable& self) {
             Names names;
             for (const ColumnId id : get_primary_key(self.table->schema))
               names.push_back(self.table->schema.find_column(id)->name);
             return names;
           })
      .def("scan_rows", &NativeTable::scan_rows, nb::arg(), nb::arg(), nb::arg().none(),
           nb::arg().none(), nb::arg())
      .def("split_rows", &NativeTable::split_rows)
      .def("lease_latest_snapshot", &NativeTable::lease_latest_snapshot)
      .def("get_rows", &NativeTable::get_rows)
      .def("write_rows", &NativeTable::write_rows, nb::arg(), nb::arg(), nb::arg(),
           nb::arg().none(), nb::arg(), nb::arg().none());
}

}  // namespace nyala
