#include "storage/rowset.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// Returns the index of the first element that is not below `prefix`, without a branch on the data.
size_t find_lower_bound(const std::vector<uint64_t>& prefixes, uint64_t prefix) {
  size_t first = 0;
  for (size_t count = prefixes.size(); count > 1; count -= count / 2) {
    first += prefixes[first + count / 2 - 1] < prefix ? count / 2 : 0;
  }
  return first + (prefixes[first] < prefix ? 1 : 0);
}

}  // namespace

Rowset::Rowset(MemoryAccounts& accounts, const ColumnLayout& layout, bool is_new)
    : keys(accounts.cache),
      statistics(*this, accounts.cache),
      accounts_(accounts),
      group_(accounts),
      pinned_charge_(accounts.metadata) {
  pinned_charge_.set_bytes(sizeof(Rowset));
  indexes.apply_layout(accounts, layout, is_new);
}

void Rowset::set_stored(std::shared_ptr<const StoredRowset> stored,
                        std::shared_ptr<const ColumnLayout> layout) {
  stored_ = std::move(stored);
  stored_layout_ = std::move(layout);
  group_.block_count = stored_->shape.block_count;
  group_.has_runs = !stored_->runs.empty();
  if (!is_loaded()) {
    row_count = stored_->shape.row_count;
    min_key = stored_->shape.min_key;
    max_key = stored_->shape.max_key;
  }
  pinned_charge_.set_bytes(sizeof(Rowset) + min_key.size() + max_key.size() +
                           stored_->get_size_bytes());
}

void Rowset::complete_fold(std::shared_ptr<const StoredRowset> stored,
                           std::shared_ptr<const ColumnLayout> layout) {
  set_stored(std::move(stored), std::move(layout));
  saved_writes_.reset();
  group_.deferred_read_count = 0;
}

void Rowset::complete_run_flush(std::shared_ptr<const StoredRowset> stored,
                                std::shared_ptr<const ColumnLayout> layout, const FlushedRuns& runs,
                                std::span<const BlockImage> images, Timestamp flush_timestamp) {
  set_stored(std::move(stored), std::move(layout));
  if (is_loaded()) {
    saved_writes_ = std::make_shared<const SavedWrites>(
        accounts_.cache, stored_, stored_layout_, saved_writes_.get(), runs.kept_count, runs.added);
  }
  for (size_t index = 0; index < blocks.size(); ++index) {
    blocks[index]->complete_run_flush(images.empty() ? BlockImage() : images[index], saved_writes_,
                                      flush_timestamp);
  }
  if (evicted_writes_ == nullptr) return;
  for (auto& writes : evicted_writes_->writes) discard_writes_through(writes, flush_timestamp);
  if (!has_deferred_write(kMaxTimestamp)) evicted_writes_.reset();
}

void Rowset::restore_blocks(std::vector<std::unique_ptr<Block>> stored_blocks,
                            std::shared_ptr<const SavedWrites> saved_writes) {
  row_count = 0;
  saved_writes_ = std::move(saved_writes);
  blocks.reserve(stored_blocks.size());
  for (std::unique_ptr<Block>& block : stored_blocks) {
    const size_t index = blocks.size();
    if (saved_writes_ != nullptr && saved_writes_->get_record_count(index) != 0)
      block->saved_writes = saved_writes_;
    if (evicted_writes_ != nullptr) block->deferred = std::move(evicted_writes_->writes[index]);
    add_block(std::move(block));
  }
  evicted_writes_.reset();
}

const DeferredWrites* Rowset::find_deferred_writes(size_t block_index) const {
  if (is_loaded()) return blocks[block_index]->deferred.get();
  return evicted_writes_ != nullptr ? evicted_writes_->writes[block_index].get() : nullptr;
}

bool Rowset::has_deferred_write(Timestamp timestamp) const {
  if (!is_loaded() && evicted_writes_ == nullptr) return false;
  for (size_t index = 0; index < get_block_count(); ++index) {
    const DeferredWrites* writes = find_deferred_writes(index);
    if (writes != nullptr && writes->get_first_timestamp() <= timestamp) return true;
  }
  return false;
}

PageSummary Rowset::get_evicted_summary(size_t slot_index) const {
  if (evicted_writes_ == nullptr) return {};
  for (const auto& [slot, summary] : evicted_writes_->slot_summaries) {
    if (slot == slot_index) return summary;
  }
  return {};
}

void Rowset::retain_deferred_writes() {
  if (!has_deferred_write(kMaxTimestamp)) return;
  evicted_writes_ = std::make_unique<EvictedWrites>(accounts_.undo);
  auto& [writes, summaries, charge] = *evicted_writes_;
  writes.reserve(blocks.size());
  for (const auto& block : blocks) {
    if (writes.emplace_back(std::move(block->deferred)) == nullptr) continue;
    writes.back()->visit_all_cells(
        [&](const ColumnInfo& column, const ValueView& value, Timestamp timestamp) {
          auto entry =
              std::ranges::find(summaries, column.slot, &std::pair<uint32_t, PageSummary>::first);
          if (entry == summaries.end()) entry = summaries.insert(entry, {column.slot, {}});
          entry->second.bounds.add_value(value);
          entry->second.updated_at = std::max(entry->second.updated_at, timestamp);
        });
  }
  charge.set_bytes(sizeof(EvictedWrites) + writes.capacity() * sizeof writes.front() +
                   summaries.capacity() * sizeof summaries.front());
}

void Rowset::age_blocks() {
  keys.age_cache();
  for (const auto& index : indexes.get_indexes()) index->age_runs();
  const auto is_in_use = [](const auto& block) {
    return block->has_slots() || block->stored_pages != nullptr ||
           block->keys.charge.get_bytes() != 0;
  };
  if (!usage.advance_age() || !is_loaded() || has_unsaved_blocks() ||
      pin_count.load(std::memory_order_acquire) != 0 || std::ranges::any_of(blocks, is_in_use)) {
    return;
  }
  statistics.clear_blocks();
  retain_deferred_writes();
  saved_writes_.reset();
  decltype(blocks)().swap(blocks);
  decltype(block_prefixes_)().swap(block_prefixes_);
  decltype(running_max_prefixes_)().swap(running_max_prefixes_);
}

RowsetShape Rowset::get_shape() const {
  std::vector<const BlockSummary*> summaries;
  if (has_unsaved_blocks()) {
    for (const auto& block : blocks) summaries.push_back(&block->summary);
  }
  RowsetShape shape = summaries.empty() ? stored_->shape : compute_shape(summaries);
  for (const auto& block : blocks) {
    if (block->summary.row_count <= 1) continue;
    shape.max_splittable_string_bytes =
        std::max(shape.max_splittable_string_bytes, block->get_max_string_bytes());
  }
  return shape;
}

Block& Rowset::add_block(std::unique_ptr<Block> block) {
  NYALA_CHECK(blocks.size() < KeyIndex::kMaxBlockCount);
  row_count += block->summary.row_count;
  block_prefixes_.emplace_back();
  running_max_prefixes_.emplace_back();
  block->join_rowset(group_, indexes, blocks.size());
  if (blocks.emplace_back(std::move(block))->summary.row_count != 0) update_key_bounds();
  return *blocks.back();
}

void Rowset::update_key_bounds() {
  const BlockSummary& summary = blocks.back()->summary;
  if (min_key.empty() || summary.min_key < min_key) min_key = summary.min_key;
  if (summary.max_key > max_key) max_key = summary.max_key;
  const uint64_t min = get_string_prefix(summary.min_key);
  const uint64_t max = get_string_prefix(summary.max_key);
  const size_t last = blocks.size() - 1;
  block_prefixes_[last] = {min, max, min};
  running_max_prefixes_[last] = std::max(max, last == 0 ? 0 : running_max_prefixes_[last - 1]);
  for (size_t index = last; index > 0 && block_prefixes_[index - 1].later_min > min; --index) {
    block_prefixes_[index - 1].later_min = min;
  }
}

void Rowset::append_key(const HashedKey& key) {
  Block& block = *blocks.back();
  BlockSummary& summary = block.summary;
  const size_t row = summary.row_count++;
  ++row_count;
  const bool is_least = row == 0 || key.key < summary.min_key;
  const bool is_greatest = key.key > summary.max_key;
  summary.is_sorted &= is_greatest;
  if (is_least) summary.min_key = key.key;
  if (is_greatest) summary.max_key = key.key;
  if (is_least || is_greatest) update_key_bounds();
  // The masters place replicas by their pinned memory, so the summary counts before it exists.
  if (row_count == 1) {
    constexpr size_t kKeyCopyCount = 5;
    pinned_charge_.set_bytes(sizeof(Rowset) + kKeyCopyCount * key.key.size() +
                             block.slots.size() * sizeof(StoredRowset::Column));
  }

  block.keys.add_key(key.hash, row);
  const bool had_index = static_cast<bool>(keys.index);
  keys.add_key(key.hash, (blocks.size() - 1) * kMaxBlockRows + row);
  // The index was dropped because it is full, so the next lookup builds a larger one.
  if (had_index && !keys.index) keys.excess_probe_count = 2 * row_count;
}

void Rowset::collect_segments(std::string_view key, std::vector<KeySegment>& segments) {
  // Probing a block costs about as much as indexing a row.
  if (keys.index || keys.excess_probe_count > row_count) return segments.push_back({this});
  __builtin_prefetch(&blocks.back());
  const uint64_t prefix = get_string_prefix(key);
  size_t probe_count = 0;
  for (size_t index = find_lower_bound(running_max_prefixes_, prefix);
       index < block_prefixes_.size() && block_prefixes_[index].later_min <= prefix; ++index) {
    const auto [min, max, later_min] = block_prefixes_[index];
    if (prefix - min > max - min) continue;
    ++probe_count;
    Block& block = *blocks[index];
    block.prefetch_write_state();
    if ((prefix != min || key >= block.summary.min_key) &&
        (prefix != max || key <= block.summary.max_key)) {
      segments.push_back({this, &block});
    }
  }
  keys.excess_probe_count += probe_count - std::min(probe_count, kMaxClusteredDepth);
}

double Rowset::get_fullness(const StorageOptions& options) const {
  int64_t string_bytes = is_loaded() ? 0 : stored_->shape.string_bytes;
  for (const auto& block : blocks) string_bytes += block->summary.string_bytes;
  const size_t max_block_count = std::clamp<size_t>(
      options.max_rowset_row_count / options.rows_per_block, 1, KeyIndex::kMaxBlockCount);
  return std::max(
      static_cast<double>(get_block_count()) / static_cast<double>(max_block_count),
      static_cast<double>(string_bytes) / static_cast<double>(options.max_rowset_string_bytes));
}

size_t RowsetVersion::get_row_count() const {
  size_t row_count = 0;
  for (const auto& rowset : rowsets_) row_count += rowset->row_count;
  return row_count;
}

void RowsetVersion::build_layers() {
  std::vector<Rowset*> rowsets;
  for (const auto& rowset : rowsets_) {
    if (rowset.get() != tail_) rowsets.push_back(rowset.get());
  }
  std::ranges::stable_sort(rowsets, {}, &Rowset::min_key);
  layers_.emplace();
  for (Rowset* rowset : rowsets) {
    const auto found = std::ranges::find_if(*layers_, [&](const Layer& candidate) {
      return candidate.rowsets.back()->max_key < rowset->min_key;
    });
    Layer& layer = found != layers_->end() ? *found : layers_->emplace_back();
    layer.rowsets.push_back(rowset);
    layer.min_key_prefixes.push_back(get_string_prefix(rowset->min_key));
    layer.max_key_prefixes.push_back(get_string_prefix(rowset->max_key));
  }
}

absl::InlinedVector<Rowset*, 16> RowsetVersion::find_rowsets(std::string_view key) {
  absl::InlinedVector<Rowset*, 16> rowsets;
  if (tail_ != nullptr) rowsets.push_back(tail_);
  if (!layers_) build_layers();
  const uint64_t prefix = get_string_prefix(key);
  for (const Layer& layer : *layers_) {
    size_t index = find_lower_bound(layer.max_key_prefixes, prefix);
    if (index < layer.rowsets.size() && layer.max_key_prefixes[index] == prefix) {
      const auto rowset = std::ranges::partition_point(
          layer.rowsets.begin() + static_cast<ptrdiff_t>(index), layer.rowsets.end(),
          [&](const Rowset* candidate) { return candidate->max_key < key; });
      index = rowset - layer.rowsets.begin();
    }
    if (index == layer.rowsets.size() || prefix < layer.min_key_prefixes[index]) continue;
    Rowset* rowset = layer.rowsets[index];
    if (prefix != layer.min_key_prefixes[index] || key >= rowset->min_key)
      rowsets.push_back(rowset);
  }
  return rowsets;
}

}  // namespace nyala::storage
