#include "storage/maintenance/rowset_builder.h"

#include "exec/plan/index_filter.h"
#include "storage/allocation_scope.h"
#include "storage/index/key_lookup.h"
#include "storage/maintenance/block_flusher.h"

namespace nyala::storage {
namespace {

/// The rows of a source up to this size count with their mean size.
constexpr int64_t kSmallSourceStringBytes = 1 << 20;
/// A row that would take an output block past this size starts another one. The mean sizes can be
/// wrong for a source at each end of the block.
constexpr int64_t kLargeBlockStringBytes = kMaxBuiltBlockStringBytes - 2 * kSmallSourceStringBytes;

/// Returns a copy of the kString `page` in which the rows other than `rows` are NULL.
Page select_strings(const Page& page, std::span<const uint16_t> rows) {
  std::vector<std::string_view> strings(page.get_row_count());
  RowBitmap nulls{};
  for (size_t row = 0; row < strings.size(); ++row) set_bit(nulls.data(), row);
  for (const uint16_t row : rows) {
    if (page.is_null(row)) continue;
    clear_bit(nulls.data(), row);
    strings[row] = page.get_string(row);
  }
  return Page::create_strings(strings, nulls.data());
}

/// Returns a long default as the column's own view, so that the rows of an output share it.
class SourcePage {
 public:
  SourcePage(const ColumnInfo& column, Page page) : column_(column), page_(std::move(page)) {}

  ValueView get_value(size_t row) {
    const ValueView value = page_.get_value(row);
    if (!is_long_string(value)) return value;
    const char* const address = std::get<std::string_view>(value).data();
    if (address != default_address_ && !column_.is_long_default(value)) return value;
    default_address_ = address;
    return column_.default_value;
  }

 private:
  const ColumnInfo& column_;
  Page page_;
  /// Spares the rows that share the default its comparison.
  const char* default_address_ = nullptr;
};

/// For a value from a SourcePage.
bool is_shared_default(const ColumnInfo& column, const ValueView& value) {
  return is_long_string(value) && column.has_long_default() &&
         std::get<std::string_view>(value).data() ==
             std::get<std::string_view>(column.default_value).data();
}

int64_t get_own_size(const ColumnInfo& column, const ValueView& value) {
  return is_shared_default(column, value) ? 0 : get_string_size(value);
}

}  // namespace

Result<void> RowsetBuilder::add_rows(Block& block, std::span<const uint16_t> rows) {
  if (rows.empty()) return {};
  AllocationScope allocation_scope(state_.context);
  const auto source_index = static_cast<uint32_t>(sources_.size());
  StoreLock lock(state_.mutex);
  RETURN_IF_ERROR(sources_.emplace_back(state_, layout_, timestamp_).open_block(lock, block));
  const int64_t string_bytes = std::max<int64_t>(block.summary.string_bytes, 0);
  const bool is_large = block.get_max_string_bytes() > kSmallSourceStringBytes;
  const int64_t mean_bytes = is_large ? 0 : string_bytes / block.summary.row_count;
  ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state_, lock, layout_, block));
  lock.unlock();
  for (const uint16_t row : rows) {
    const std::string_view key = keys_.store_string(keys.read_key(row));
    rows_.push_back({get_string_prefix(key), key, source_index, row, mean_bytes});
  }
  charge_memory(0);
  if (!is_large) return {};
  return measure_rows(std::span(rows_).last(rows.size()));
}

Result<void> RowsetBuilder::measure_rows(std::span<SourceRow> rows) {
  for (const ColumnInfo& column : layout_.get_columns()) {
    if (column.physical_type != PhysicalType::kBytes) continue;
    ASSIGN_OR_RETURN(Page page, sources_.back().read_page(column));
    SourcePage source(column, std::move(page));
    for (SourceRow& row : rows) row.string_bytes += get_own_size(column, source.get_value(row.row));
  }
  return {};
}

void RowsetBuilder::charge_memory(size_t page_bytes) {
  // For each index, a hash in its output block and an entry of the last rowset.
  const size_t index_bytes = (sizeof(uint32_t) + sizeof(IndexEntry)) *
                             std::ranges::count_if(layout_.get_columns(), &ColumnInfo::is_indexed);
  const size_t batch_bytes = rows_.capacity() * (sizeof(SourceRow) + index_bytes) +
                             keys_.get_size_bytes() + sources_.size() * sizeof(BlockReader);
  state_.context.charge_working_memory(
      working_memory_,
      batch_bytes + page_bytes + (writer_ != nullptr ? DataFileWriter::kMaxBufferBytes : 0));
}

bool RowsetBuilder::cut_blocks(std::vector<OutputBlock>& outputs) const {
  bool is_full = true;
  for (std::span<const SourceRow> remaining = rows_; !remaining.empty();) {
    size_t row_count = 0;
    int64_t string_bytes = 0;
    do {
      string_bytes += remaining[row_count++].string_bytes;
      is_full = row_count == state_.context.options.rows_per_block ||
                string_bytes >= kMaxBlockStringBytes ||
                (row_count < remaining.size() &&
                 string_bytes + remaining[row_count].string_bytes > kLargeBlockStringBytes);
    } while (!is_full && row_count < remaining.size());
    outputs.push_back({remaining.first(row_count)});
    remaining = remaining.subspan(row_count);
  }
  return is_full;
}

size_t RowsetBuilder::count_fitting_blocks(std::span<const OutputBlock> outputs) const {
  if (writer_ == nullptr) return outputs.size();
  size_t count = 0;
  for (size_t string_bytes = 0;
       count < outputs.size() && string_bytes <= state_.context.options.max_rowset_string_bytes;
       ++count) {
    for (const SourceRow& row : outputs[count].rows) string_bytes += row.string_bytes;
  }
  return count;
}

Result<std::string> RowsetBuilder::write_batch(bool is_last) {
  std::ranges::sort(rows_, [](const SourceRow& left, const SourceRow& right) {
    return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                               : left.key < right.key;
  });
  std::vector<OutputBlock> outputs;
  const bool has_partial_block = !cut_blocks(outputs) && !is_last && outputs.size() > 1;
  const size_t fitting_count = count_fitting_blocks(outputs);
  const size_t output_count = std::min(fitting_count, outputs.size() - (has_partial_block ? 1 : 0));
  preferred_row_count_ =
      fitting_count < outputs.size()
          ? 2 * static_cast<size_t>(outputs[fitting_count].rows.data() - rows_.data())
          : SIZE_MAX;
  std::string resume_key;
  if (output_count < outputs.size()) resume_key = outputs[output_count].rows.front().key;
  outputs.resize(output_count);
  for (OutputBlock& output : outputs) {
    output.block = state_.create_block(layout_);
    output.pages.resize(layout_.get_slot_count());
  }
  for (const ColumnInfo& column : layout_.get_columns()) {
    RETURN_IF_ERROR(copy_column(column, outputs));
  }
  for (OutputBlock& output : outputs) RETURN_IF_ERROR(finish_block(output));
  sources_.clear();
  rows_.clear();
  keys_.clear_strings();
  return resume_key;
}

Result<std::vector<Page>> RowsetBuilder::read_source_pages(const ColumnInfo& column,
                                                           std::span<const OutputBlock> outputs) {
  std::vector<Page> pages;
  std::vector<std::vector<uint16_t>> rows_by_source;
  size_t page_bytes = 0;
  std::vector<Block*> blocks;
  for (const BlockReader& source : sources_) blocks.push_back(&source.get_block());
  ReadAhead read_ahead(state_);
  for (BlockReader& source : sources_) {
    read_ahead.count_block();
    ASSIGN_OR_RETURN(Page page, source.read_page(column, [&](StoreLock& lock) {
      const auto next_blocks = std::span(blocks).subspan(pages.size());
      return read_ahead.load_page(
          lock, next_blocks.first(std::min(next_blocks.size(), ReadAhead::kMaxBlockCount)), column);
    }));
    // With unordered keys, a batch has a few rows of every block of the inputs.
    if (page.get_kind() == PageKind::kString &&
        page_bytes + page.get_size_bytes() > state_.context.options.max_rowset_string_bytes / 4) {
      if (rows_by_source.empty()) {
        rows_by_source.resize(sources_.size());
        for (const OutputBlock& output : outputs) {
          for (const SourceRow& row : output.rows)
            rows_by_source[row.source_index].push_back(row.row);
        }
      }
      const std::vector<uint16_t>& rows = rows_by_source[pages.size()];
      if (rows.size() < page.get_row_count()) page = select_strings(page, rows);
    }
    page_bytes += page.get_size_bytes();
    pages.push_back(std::move(page));
    charge_memory(page_bytes);
  }
  return pages;
}

Result<void> RowsetBuilder::copy_column(const ColumnInfo& column,
                                        std::vector<OutputBlock>& outputs) {
  AllocationScope allocation_scope(state_.context);
  ASSIGN_OR_RETURN(std::vector<Page> pages, read_source_pages(column, outputs));
  std::vector<SourcePage> source_pages;
  for (Page& page : pages) source_pages.emplace_back(column, std::move(page));
  const bool is_key = std::ranges::contains(layout_.get_key_columns(), &column);
  std::vector<ValueView> values;
  for (OutputBlock& output : outputs) {
    values.clear();
    for (const SourceRow& source : output.rows) {
      values.push_back(source_pages[source.source_index].get_value(source.row));
      output.stored.summary.string_bytes += get_own_size(column, values.back());
    }
    if (column.id == kDeletedColumnId) {
      output.stored.summary.deleted_row_count =
          std::ranges::count_if(values, [](const ValueView& flag) { return !is_null(flag); });
    }
    if (column.is_indexed) {
      std::vector<IndexEntry>& entries = output.index_entries[column.id];
      for (size_t row = 0; row < values.size(); ++row) {
        if (is_null(values[row])) continue;
        entries.push_back(make_index_entry(exec::hash_indexed_value(values[row]), 0, row));
      }
    }
    // A page that is not stored has the default in every row.
    if (writer_ != nullptr && !is_key &&
        std::ranges::all_of(values, std::bind_front(is_shared_default, std::cref(column))))
      continue;
    Page page = column.create_page(values);
    if (writer_ == nullptr) {
      output.block->add_dirty_page(column.slot, std::move(page));
      continue;
    }
    StoredPage& stored = output.pages[column.slot];
    stored.bounds = compute_bounds(page, output.rows.size());
    RETURN_IF_ERROR(write_base_page(state_.context.environment, *writer_, page, output.rows.size(),
                                    base_timestamp_, stored));
    if (state_.context.has_spare_cache()) output.block->cache_page(column.slot, std::move(page));
  }
  return {};
}

Result<void> RowsetBuilder::finish_block(OutputBlock& output) {
  BlockSummary& summary = output.stored.summary;
  summary.row_count = static_cast<uint32_t>(output.rows.size());
  summary.min_key = output.rows.front().key;
  summary.max_key = output.rows.back().key;
  if (writer_ == nullptr) {
    output.block->summary = std::move(summary);
  } else {
    std::vector<uint64_t> hashes;
    for (const SourceRow& row : output.rows) hashes.push_back(hash_bytes(row.key));
    ASSIGN_OR_RETURN(output.stored.bloom_filter,
                     writer_->append_extent(build_bloom_filter(hashes)));
    auto pages = std::make_shared<const StoredPageList>(output.pages);
    output.stored.page_shares = pages->get_file_shares();
    output.stored.layout = shared_layout_;
    output.block->restore_from(
        {std::make_shared<const StoredBlock>(std::move(output.stored)), std::move(pages)}, layout_);
  }
  if (rowsets_.empty() || rowsets_.back()->get_fullness(state_.context.options) >= 1) {
    RETURN_IF_ERROR(write_indexes());
    rowsets_.push_back(std::make_shared<Rowset>(state_.accounts, layout_, /*is_new=*/true));
    rowsets_.back()->is_clustered = true;
  }
  rowsets_.back()->add_block(std::move(output.block));
  index_last_block(output);
  return {};
}

void RowsetBuilder::index_last_block(const OutputBlock& output) {
  const Rowset& rowset = *rowsets_.back();
  const size_t block_index = rowset.blocks.size() - 1;
  for (const auto& [column, entries] : output.index_entries) {
    if (writer_ == nullptr) {
      RowsetIndex& index = *rowset.indexes.find_index(column);
      for (const IndexEntry entry : entries) {
        index.add_entry(make_index_entry(get_entry_hash(entry), block_index));
      }
      continue;
    }
    std::vector<IndexEntry>& saved_entries = index_entries_[column];
    for (const IndexEntry entry : entries) {
      saved_entries.push_back(
          make_index_entry(get_entry_hash(entry), block_index, get_entry_row(entry)));
    }
  }
}

Result<void> RowsetBuilder::write_indexes() {
  for (auto& [column, entries] : std::exchange(index_entries_, {})) {
    StoredIndex stored{.column = column};
    ASSIGN_OR_RETURN(
        stored.base,
        write_index_run(*writer_, entries, are_indexed_rows_enabled(state_.context.environment)));
    rowsets_.back()->indexes.find_index(column)->complete_flush(stored);
  }
  return {};
}

Result<RowsetList> RowsetBuilder::finish_rowsets() {
  RETURN_IF_ERROR(write_indexes());
  return std::move(rowsets_);
}

}  // namespace nyala::storage
