#include "tserver/exchange/observed_directory.h"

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

class ObservedDirectory final : public BlockDirectory {
 public:
  ObservedDirectory(std::unique_ptr<BlockDirectory> directory, CursorObserver observer)
      : directory_(std::move(directory)), observer_(std::move(observer)) {}

  Timestamp get_timestamp() const override { return directory_->get_timestamp(); }
  std::span<const BlockRange> get_ranges() const override { return directory_->get_ranges(); }
  RowsetId get_rowset_id(uint32_t rowset_index) const override {
    return directory_->get_rowset_id(rowset_index);
  }
  BlockStatistics get_statistics(BlockRange range, ColumnId column,
                                 StringScratch& scratch) const override {
    return directory_->get_statistics(range, column, scratch);
  }
  void read_versions(BlockRange range, std::span<const ColumnId> columns,
                     std::span<BlockVersion> versions) const override {
    directory_->read_versions(range, columns, versions);
  }
  bool is_indexed(ColumnId column) const override { return directory_->is_indexed(column); }
  bool search_index(uint32_t rowset_index, ColumnId column, std::span<const uint32_t> hashes,
                    IndexAccess access, IndexMatches& matches) const override {
    return directory_->search_index(rowset_index, column, hashes, access, matches);
  }
  std::unique_ptr<BlockCursor> open_cursor(BlockRange range, bool reads_all_keys) const override {
    return std::make_unique<ObservedCursor>(directory_->open_cursor(range, reads_all_keys),
                                            observer_);
  }

 private:
  const std::unique_ptr<BlockDirectory> directory_;
  const CursorObserver observer_;
};

}  // namespace

std::unique_ptr<BlockDirectory> observe_cursors(std::unique_ptr<BlockDirectory> directory,
                                                CursorObserver observer) {
  if (!directory) return nullptr;
  return std::make_unique<ObservedDirectory>(std::move(directory), std::move(observer));
}

}  // namespace nyala
