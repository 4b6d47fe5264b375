#include "storage/write/saved_writes.h"

#include <algorithm>

#include "storage/cache/shared_context.h"
#include "storage/write/deferred_writes.h"

namespace nyala::storage {
namespace {

/// Unlike std::ranges::contains, this loop is vectorized.
bool contains_row(std::span<const uint16_t> rows, size_t row,
                  uint16_t ignored_bits = RunSection::kDeletionBit) {
  const auto expected = static_cast<uint16_t>(row | RunSection::kDeletionBit);
  uint16_t has_match = 0;
  for (const uint16_t other : rows)
    has_match |= static_cast<uint16_t>(other | ignored_bits) == expected ? 1 : 0;
  return has_match != 0;
}

/// Returns the first timestamp.
Result<Timestamp> validate_records(std::string_view encoded, const SavedBlockWrites& block) {
  std::vector<UndoRecord> records;
  ASSIGN_OR_RETURN(const size_t skipped_bytes, split_records(encoded, {}, records));
  const ColumnLayout& layout = block.writes->get_layout();
  bool is_valid = skipped_bytes == 0 && !records.empty() &&
                  std::ranges::is_sorted(records, {}, &UndoRecord::timestamp);
  for (const UndoRecord& record : records) {
    const bool is_well_formed = visit_cells(record.cells, [&](ColumnId id, const ValueView& value) {
      const ColumnInfo* column = layout.find_column(id);
      is_valid &=
          column != nullptr &&
          (is_null(value) || value.index() == 1 + static_cast<size_t>(column->physical_type));
    });
    is_valid &= is_well_formed && record.row < block.row_count;
  }
  if (is_valid) return records.front().timestamp;
  return make_error(ErrorCode::kCorruption,
                    "read_records: malformed records in a write run: block_index={} size={}",
                    block.block_index, encoded.size());
}

}  // namespace

SavedWrites::SavedWrites(MemoryAccount& account, std::shared_ptr<const StoredRowset> rowset,
                         std::shared_ptr<const ColumnLayout> layout, const SavedWrites* previous,
                         size_t kept_count, std::span<const RunIndex> added)
    : rowset_(std::move(rowset)), layout_(std::move(layout)), charge_(account) {
  NYALA_CHECK(kept_count + added.size() == rowset_->runs.size());
  size_t record_count = 0;
  for (const WriteRun& run : rowset_->runs) record_count += run.record_count;
  rows_.reserve(record_count);
  blocks_.reserve(rowset_->shape.block_count + 1);
  std::vector<size_t> next_sections(added.size());
  for (size_t block_index = 0; block_index <= rowset_->shape.block_count; ++block_index) {
    BlockEntry& block = blocks_.emplace_back(static_cast<uint32_t>(sections_.size()),
                                             static_cast<uint32_t>(rows_.size()));
    if (block_index == rowset_->shape.block_count) break;
    if (kept_count != 0) {
      // An added run has every record of the runs that it replaces.
      block.last_timestamp = previous->get_last_timestamp(block_index);
      std::span<const uint16_t> rows = previous->get_rows(block_index);
      for (const Section& section : previous->get_sections(block_index)) {
        if (section.run_index >= kept_count) break;
        add_section(section.run_index, section.location, rows.first(section.record_count));
        rows = rows.subspan(section.record_count);
      }
    }
    for (size_t index = 0; index < added.size(); ++index) {
      if (next_sections[index] == added[index].size()) continue;
      const RunSection& section = added[index][next_sections[index]];
      if (section.block_index != block_index) continue;
      add_section(kept_count + index, section.location, section.rows);
      block.last_timestamp = section.last_timestamp;
      ++next_sections[index];
    }
  }
  sections_.shrink_to_fit();
  charge_.set_bytes(sizeof(SavedWrites) + blocks_.size() * sizeof(BlockEntry) +
                    sections_.size() * sizeof(Section) + rows_.size() * sizeof(uint16_t));
}

void SavedWrites::add_section(size_t run_index, SectionLocation location,
                              std::span<const uint16_t> rows) {
  sections_.push_back(
      {location, static_cast<uint32_t>(run_index), static_cast<uint32_t>(rows.size())});
  rows_.append_range(rows);
}

Result<std::shared_ptr<const SavedWrites>> SavedWrites::read_indexes(
    SharedContext& context, MemoryAccount& account, std::shared_ptr<const StoredRowset> rowset,
    std::shared_ptr<const ColumnLayout> layout) {
  if (rowset->runs.empty()) return nullptr;
  std::vector<Extent> extents;
  for (const WriteRun& run : rowset->runs) extents.push_back(run.index);
  ExtentBuffer buffer(context.working_memory);
  RETURN_IF_ERROR(buffer.load_extents(extents, context.get_read_ahead_bytes()));
  std::vector<RunIndex> indexes;
  for (const WriteRun& run : rowset->runs) {
    ASSIGN_OR_RETURN(indexes.emplace_back(),
                     read_run_index(run, rowset->shape.block_count, buffer));
  }
  return std::make_shared<const SavedWrites>(account, std::move(rowset), std::move(layout), nullptr,
                                             0, indexes);
}

bool SavedWrites::has_row(size_t block_index, size_t row) const {
  return contains_row(get_rows(block_index), row);
}

bool SavedWrites::has_deletion_flag(size_t block_index, size_t row) const {
  return contains_row(get_rows(block_index), row, /*ignored_bits=*/0);
}

void SavedWrites::collect_sections(size_t block_index, std::optional<size_t> row,
                                   std::vector<Extent>& extents) const {
  std::span<const uint16_t> rows = get_rows(block_index);
  for (const Section& section : get_sections(block_index)) {
    if (!row || contains_row(rows.first(section.record_count), *row))
      extents.push_back(section.location.get_extent(rowset_->runs[section.run_index]));
    rows = rows.subspan(section.record_count);
  }
}

SavedWriteReader::SavedWriteReader(SharedContext& context)
    : context_(context), buffer_(context.working_memory) {}

Result<void> SavedWriteReader::load_sections(std::span<const Extent> sections) {
  return buffer_.load_extents(sections, context_.get_read_ahead_bytes());
}

Result<UndoChunk> SavedWriteReader::read_records(const SavedBlockWrites& block,
                                                 std::optional<size_t> row) {
  const SavedWrites& writes = *block.writes;
  std::vector<Extent> extents;
  writes.collect_sections(block.block_index, row, extents);
  const size_t section_count = extents.size();
  context_.metrics.run_section_reads.Increment(static_cast<double>(section_count));
  const auto is_buffered = [&](const Extent& extent) { return buffer_.contains_extent(extent); };
  if (!std::ranges::all_of(extents, is_buffered)) {
    if (!row && last_id_ == writes.id && last_block_index_ != block.block_index) {
      // The index of a descending scan wraps around after block 0.
      const size_t step = block.block_index > last_block_index_ ? 1 : SIZE_MAX;
      for (size_t index = block.block_index + step; index < writes.get_block_count(); index += step)
        writes.collect_sections(index, std::nullopt, extents);
    }
    RETURN_IF_ERROR(load_sections(extents));
  }
  last_id_ = writes.id;
  last_block_index_ = block.block_index;
  std::string records;
  for (const Extent& section : std::span(extents).first(section_count))
    RETURN_IF_ERROR(read_section(section, buffer_, records));
  ASSIGN_OR_RETURN(const Timestamp first_timestamp, validate_records(records, block));
  return UndoChunk{SharedBytes(std::move(records)), first_timestamp};
}

Result<void> SavedRow::read_row(SavedWriteReader& reader, const SavedBlockWrites& block,
                                size_t row) {
  ASSIGN_OR_RETURN(const UndoChunk chunk, reader.read_records(block, row));
  std::string cells;
  for (const UndoRecord& record : split_chunks({&chunk, 1}, {}, kMaxTimestamp)) {
    if (record.row == row) cells += record.cells;
  }
  cells_.swap(cells);
  id_ = block.writes->id;
  block_index_ = block.block_index;
  row_ = row;
  return {};
}

std::optional<ValueView> SavedRow::find_value(ColumnId column) const {
  std::optional<ValueView> result;
  visit_cells(cells_, [&](ColumnId id, const ValueView& value) {
    if (id == column) result = value;
  });
  return result;
}

}  // namespace nyala::storage
