#include "storage/load/load_file_reader.h"

#include <ranges>

#include "storage/cache/page_loader.h"

namespace nyala::storage {

Result<LoadFileReader> LoadFileReader::open_reader(SharedContext& context,
                                                   std::shared_ptr<const ColumnLayout> layout,
                                                   const std::string& path) {
  LoadFileReader reader(context, layout);
  reader.file_ = std::make_shared<DataFile>(context.open_files, DataFile::ExplicitPath{path},
                                            kFirstFileNumber, FileKind::kFlush);
  ASSIGN_OR_RETURN(const Manifest manifest, read_manifest(context.open_files, {}, reader.file_));
  if (manifest.schema.version != layout->get_schema().version || manifest.files.size() != 1 ||
      std::ranges::contains(manifest.rowsets, nullptr, &RowsetEntry::stored)) {
    return make_error(ErrorCode::kCorruption,
                      "open_reader: not a load file of schema_version={}: path={}",
                      layout->get_schema().version, path);
  }
  for (const RowsetEntry& entry : manifest.rowsets) {
    ASSIGN_OR_RETURN(std::vector<BlockImage> blocks, read_directory(*entry.stored, layout));
    std::vector<Extent> extents;
    for (const BlockImage& image : blocks) extents.push_back(image.block->page_list);
    ExtentBuffer buffer(context.working_memory);
    RETURN_IF_ERROR(buffer.load_extents(extents, context.get_read_ahead_bytes()));
    for (BlockImage& image : blocks) {
      ASSIGN_OR_RETURN(image.pages,
                       read_page_list(*image.block, buffer, [](size_t, const PageSummary&) {}));
    }
    reader.rowsets_.push_back({std::move(blocks), entry.indexes});
  }
  return reader;
}

Result<ColumnBatch> LoadFileReader::read_columns(const BlockImage& block,
                                                 std::span<const ColumnInfo* const> columns) const {
  ColumnBatch batch{.row_count = block.block->summary.row_count};
  const ExtentBuffer buffer(context_->working_memory);
  for (const ColumnInfo* column : columns) {
    ASSIGN_OR_RETURN(const Page page,
                     read_stored_page(*context_, block, *column, batch.row_count, buffer));
    Column& values = batch.columns.emplace_back(column->type);
    for (size_t row = 0; row < batch.row_count; ++row) values.append_value(page.get_value(row));
  }
  return batch;
}

Result<std::vector<std::string>> LoadFileReader::read_keys(const BlockImage& block) const {
  ASSIGN_OR_RETURN(const ColumnBatch batch, read_columns(block, layout_->get_key_columns()));
  std::vector<std::string> keys(batch.row_count);
  for (size_t row = 0; row < keys.size(); ++row)
    append_row_key(keys[row], batch, batch.columns.size(), row);
  return keys;
}

Result<std::string> LoadFileReader::read_inserts(const BlockImage& block) const {
  const Schema& schema = layout_->get_schema();
  WriteBatch batch{.spec = {.kind = OperationKind::kInsert}};
  std::vector<const ColumnInfo*> columns(std::from_range, layout_->get_key_columns());
  for (const ColumnSchema& column : schema.columns) {
    if (schema.is_key_column(column.id)) continue;
    columns.push_back(layout_->find_column(column.id));
    batch.spec.assignments.push_back({.column = column.id});
  }
  ASSIGN_OR_RETURN(batch.rows, read_columns(block, columns));
  const std::vector<uint32_t> rows(std::from_range,
                                   std::views::iota(uint32_t{0}, block.block->summary.row_count));
  std::string operations;
  OperationEncoder(batch).append_run(operations, rows);
  return operations;
}

}  // namespace nyala::storage
