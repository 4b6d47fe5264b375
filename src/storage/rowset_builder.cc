#include "storage/rowset_builder.h"

#include "storage/block_flusher.h"
#include "storage/key_lookup.h"

namespace nyala::storage {
namespace {

/// The rows of a source up to this size count with their mean size. A row that would take an output
/// block past this size starts another one, so that no output is due for a split again.
constexpr int64_t kLargeBlockStringBytes = 2 * kMaxBlockStringBytes;

}  // namespace

Result<void> RowsetBuilder::add_rows(Block& block, std::span<const uint16_t> rows) {
  if (rows.empty()) return {};
  const auto source_index = static_cast<uint32_t>(sources_.size());
  StoreLock lock(state_.mutex);
  RETURN_IF_ERROR(sources_.emplace_back(state_, layout_, timestamp_).open_block(lock, block));
  // The summary omits the defaults of added columns, and is negative after they were overwritten.
  const int64_t string_bytes = std::max<int64_t>(block.summary.string_bytes, 0);
  int64_t max_string_bytes = string_bytes;
  for (const ColumnInfo& column : layout_.get_columns()) {
    max_string_bytes += block.summary.row_count * get_string_size(view_value(column.default_value));
  }
  const bool is_large = max_string_bytes > kLargeBlockStringBytes;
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
    ASSIGN_OR_RETURN(const Page page, sources_.back().read_page(column));
    for (SourceRow& row : rows) row.string_bytes += get_string_size(page.get_value(row.row));
  }
  return {};
}

void RowsetBuilder::charge_memory(size_t page_bytes) {
  const size_t batch_bytes = rows_.capacity() * sizeof(SourceRow) + keys_.get_size_bytes() +
                             sources_.size() * sizeof(BlockReader);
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
    outputs.push_back({remaining.first(row_count), state_.create_block(layout_)});
    outputs.back().pages.resize(layout_.get_slot_count());
    remaining = remaining.subspan(row_count);
  }
  return is_full;
}

Result<std::string> RowsetBuilder::write_batch(bool is_last) {
  std::ranges::sort(rows_, [](const SourceRow& left, const SourceRow& right) {
    return left.key_prefix != right.key_prefix ? left.key_prefix < right.key_prefix
                                               : left.key < right.key;
  });
  std::vector<OutputBlock> outputs;
  std::string resume_key;
  if (!cut_blocks(outputs) && !is_last && outputs.size() > 1) {
    resume_key = outputs.back().rows.front().key;
    outputs.pop_back();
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

Result<void> RowsetBuilder::copy_column(const ColumnInfo& column,
                                        std::vector<OutputBlock>& outputs) {
  std::vector<Page> source_pages;
  size_t page_bytes = 0;
  for (BlockReader& source : sources_) {
    ASSIGN_OR_RETURN(source_pages.emplace_back(), source.read_page(column));
    page_bytes += source_pages.back().get_size_bytes();
    charge_memory(page_bytes);
  }
  for (OutputBlock& output : outputs) {
    Page page(column.physical_type, column.dictionary.get(), output.rows.size());
    for (const SourceRow& source : output.rows) {
      const ValueView value = source_pages[source.source_index].get_value(source.row);
      output.stored.summary.string_bytes += get_string_size(value);
      page.append_value(value);
    }
    if (writer_ == nullptr) {
      output.block->add_dirty_page(column.slot, std::move(page));
      continue;
    }
    StoredPage& stored = output.pages[column.slot];
    stored.bounds = compute_bounds(page, output.rows.size());
    RETURN_IF_ERROR(write_base_page(*writer_, page, output.rows.size(), base_timestamp_, stored));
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
    output.stored.pages = StoredPageList(output.pages);
    output.block->restore_from(std::make_shared<const StoredBlock>(std::move(output.stored)));
  }
  if (rowsets_.empty() || rowsets_.back()->get_fullness(state_.context.options) >= 1) {
    rowsets_.emplace_back(std::make_shared<Rowset>(state_.accounts))->is_clustered = true;
  }
  rowsets_.back()->add_block(std::move(output.block));
  return {};
}

}  // namespace nyala::storage
