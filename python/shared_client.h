// A BlockingClient that Python threads share, with Arrow as its row format. Nothing here uses the
// Python API, so every call may run without the GIL.
#pragma once

#include <unistd.h>

#include <arrow/type_fwd.h>

#include <mutex>

#include "client/blocking_client.h"
#include "interchange/arrow/arrow_writes.h"

namespace nyala {

class PythonClient : public std::enable_shared_from_this<PythonClient> {
 public:
  explicit PythonClient(std::unique_ptr<BlockingClient> client) : client_(std::move(client)) {}

  /// Calls `function` with exclusive use of the client.
  template <class Function>
  std::invoke_result_t<Function, BlockingClient&> use_client(Function function) {
    ASSIGN_OR_RETURN(const auto lock, lock_client());
    retired_objects_.clear_objects();
    return function(*client_);
  }

  /// Takes a scanner, session, transaction or lease. The result keeps this client alive, and may be
  /// destroyed on any thread without blocking.
  template <class Object>
  std::shared_ptr<Object> adopt_object(std::unique_ptr<Object> object) {
    return {object.release(), [self = shared_from_this()](Object* released) {
              // Its destructor would use the connections of the parent process.
              if (self->is_inherited()) return;
              self->retired_objects_.add_object(std::shared_ptr<Object>(released));
              // A garbage collection may run this while the lock's holder waits for the GIL.
              if (const std::unique_lock lock(self->mutex_, std::try_to_lock); lock)
                self->retired_objects_.clear_objects();
            }};
  }

  /// Converts and validates all of `rows` before it sends any. With a `sequence` they are one
  /// submission; otherwise they are pipelined.
  Result<WriteResult> write_rows(WriteSession& session, const TableHandle& table,
                                 const arrow::Table& rows, const ArrowWriteOptions& options,
                                 std::optional<uint64_t> sequence);

 private:
  bool is_inherited() const { return getpid() != process_id_; }
  /// Fails after an interrupt, and in a forked child.
  Result<std::unique_lock<std::recursive_timed_mutex>> lock_client();

  class RetiredObjects {
   public:
    void add_object(std::shared_ptr<void> object) {
      const std::lock_guard lock(mutex_);
      objects_.push_back(std::move(object));
    }
    void clear_objects() {
      const std::lock_guard lock(mutex_);
      objects_.clear();
    }

   private:
    std::mutex mutex_;
    std::vector<std::shared_ptr<void>> objects_;
  };

  /// Recursive, because a signal check inside a call may run a handler or collect garbage.
  std::recursive_timed_mutex mutex_;
  const pid_t process_id_ = getpid();
  std::unique_ptr<BlockingClient> client_;
  RetiredObjects retired_objects_;
};

/// Returns the slices of `rows` as validated and normalized batches.
Result<std::vector<WriteBatch>> convert_rows(const Table& table, const arrow::Table& rows,
                                             const ArrowWriteOptions& options);

/// Returns `error`, with which the client rejected batches[index]. A row that no range partition
/// covers gets its index among the rows of all `batches`.
Error describe_batch_error(BlockingClient& client, const TableHandle& table,
                           std::span<const WriteBatch> batches, size_t index, Error error);

/// One condition of a scan: `column`, an operator of Python's Table.scan, and its operands.
struct ScanFilter {
  std::string column;
  std::string operator_name;
  std::shared_ptr<arrow::Array> operands;
};

Result<std::vector<ColumnId>> find_columns(const Schema& schema,
                                           std::span<const std::string> names);
Result<ScanPlan> make_scan_plan(const Table& table, std::span<const std::string> column_names,
                                std::span<const ScanFilter> filters);

}  // namespace nyala
