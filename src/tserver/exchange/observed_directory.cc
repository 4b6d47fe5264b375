#include "tserver/exchange/observed_directory.h"

#include "exec/plan/forwarding_directory.h"

namespace nyala {
namespace {

class ObservedCursor final : public BlockCursor {
 public:
  ObservedCursor(std::unique_ptr<BlockCursor> cursor, const CursorObserver& observer)
      : cursor_(std::move(cursor)), observer_(observer) {}

  Result<size_t> advance_block() override {
    Result<size_t> row_count = observe_result(cursor_->advance_block());
    if (row_count) observer_.on_block(*row_count);
    return row_count;
  }
  BlockStatistics get_statistics(ColumnId column) override {
    return cursor_->get_statistics(column);
  }
  void prefetch_columns(std::span<const ColumnId> columns) override {
    cursor_->prefetch_columns(columns);
  }
  void prefetch_rows(std::span<const ColumnId> columns, std::span<const uint16_t> rows) override {
    cursor_->prefetch_rows(columns, rows);
  }
  Result<const uint64_t*> read_visible_rows() override {
    return observe_result(cursor_->read_visible_rows());
  }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override {
    return observe_result(cursor_->read_column(column, selected_rows));
  }

 private:
  template <class T>
  Result<T> observe_result(Result<T> result) const {
    if (!result) observer_.on_error(result.error());
    return result;
  }

  const std::unique_ptr<BlockCursor> cursor_;
  const CursorObserver& observer_;
};

class ObservedDirectory final : public exec::ForwardingDirectory {
 public:
  ObservedDirectory(std::unique_ptr<BlockDirectory> directory, CursorObserver observer)
      : ForwardingDirectory(std::move(directory)), observer_(std::move(observer)) {}

  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override {
    return std::make_unique<ObservedCursor>(ForwardingDirectory::open_cursor(range, reads_all_keys),
                                            observer_);
  }

 private:
  const CursorObserver observer_;
};

}  // namespace

std::unique_ptr<BlockDirectory> observe_cursors(std::unique_ptr<BlockDirectory> directory,
                                                CursorObserver observer) {
  if (!directory) return nullptr;
  return std::make_unique<ObservedDirectory>(std::move(directory), std::move(observer));
}

}  // namespace nyala
