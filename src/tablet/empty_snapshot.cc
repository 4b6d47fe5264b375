#include "tablet/empty_snapshot.h"

#include "common/check.h"

namespace nyala {
namespace {

class EmptyCursor final : public BlockCursor {
 public:
  Result<size_t> advance_block() override { return 0; }
  BlockStatistics get_statistics(ColumnId) override { fail_without_block(); }
  Result<const uint64_t*> read_visible_rows() override { fail_without_block(); }
  Result<Vector> read_column(ColumnId, std::span<const uint16_t>) override { fail_without_block(); }

 private:
  [[noreturn]] static void fail_without_block() { fail_check("the cursor is at a block"); }
};

class EmptySnapshot final : public TabletSnapshot {
 public:
  explicit EmptySnapshot(std::shared_ptr<const Schema> schema) : schema_(std::move(schema)) {}

  const Schema& get_schema() const override { return *schema_; }
  size_t get_row_count_bound() const override { return 0; }
  std::unique_ptr<BlockCursor> open_cursor(const RowSelection&, size_t, size_t) const override {
    return std::make_unique<EmptyCursor>();
  }
  std::unique_ptr<BlockDirectory> open_directory(const RowSelection&) const override {
    return nullptr;
  }
  Result<std::string> find_chunk_end(std::string_view, size_t) const override { return ""; }

 private:
  const std::shared_ptr<const Schema> schema_;
};

}  // namespace

std::shared_ptr<const TabletSnapshot> create_empty_snapshot(std::shared_ptr<const Schema> schema) {
  return std::make_shared<EmptySnapshot>(std::move(schema));
}

}  // namespace nyala
