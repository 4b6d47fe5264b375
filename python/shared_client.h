// A BlockingClient that Python threads share, with Arrow as its row format. Nothing here uses the
// Python API, so every call may run without the GIL.
#pragma once

#include <arrow/type_fwd.h>

#include <mutex>

#include "client/blocking_client.h"
#include "interchange/arrow_writes.h"

namespace nyala {

class SharedClient : public std::enable_shared_from_this<SharedClient> {
 public:
  explicit SharedClient(std::unique_ptr<BlockingClient> client) : client_(std::move(client)) {}

  /// Calls `function` with exclusive use of the client.
  template <class Function>
  auto use_client(Function function) {
    const std::lock_guard lock(mutex_);
    retired_objects_.clear_objects();
    return function(*client_);
  }

  /// Takes a scanner, session, transaction or lease. The result keeps this client alive, and may be
  /// destroyed on any thread without blocking.
  template <class Object>
  std::shared_ptr<Object> adopt_object(std::unique_ptr<Object> object) {
    return {object.release(), [self = shared_from_this()](Object* released) {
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

  /// Recursive, because a signal check inside a call may collect garbage on the same thread.
  std::recursive_mutex mutex_;
  std::unique_ptr<BlockingClient> client_;
  RetiredObjects retired_objects_;
};

/// Returns the slices of `rows` as validated and normalized batches.
Result<std::vector<WriteBatch>> convert_rows(const Table& table, const arrow::Table& rows,
                                             const ArrowWriteOptions& options);

/// One condition of a scan: `column`, an operator of Python's Table.scan, and its operands.
struct ScanFilter {
  std::string column;
  std::string operator_name;
  std::shared_ptr<arrow::Array> operands;
};

Result<std::vector<ColumnId>> find_columns(const Schema& schema,
                                           std::span<const std::string> names);
Result<ScanPlan> make_scan_plan(const Schema& schema, std::span<const std::string> column_names,
                                std::span<const ScanFilter> filters);

}  // namespace nyala
