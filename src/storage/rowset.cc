#include "storage/rowset.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// Distributes `segments` over as few sequences of disjoint, ascending segments as possible.
std::vector<std::vector<KeySegment>> partition_into_layers(std::vector<KeySegment> segments) {
  std::ranges::stable_sort(segments, {}, &KeySegment::get_min_key);
  std::vector<std::vector<KeySegment>> layers;
  for (const KeySegment& segment : segments) {
    const auto layer = std::ranges::find_if(layers, [&](const std::vector<KeySegment>& candidate) {
      return candidate.back().get_max_key() < segment.get_min_key();
    });
    (layer != layers.end() ? *layer : layers.emplace_back()).push_back(segment);
  }
  return layers;
}

/// Returns the index of the first element that is not below `prefix`, without a branch on the data.
size_t find_lower_bound(const std::vector<uint64_t>& prefixes, uint64_t prefix) {
  size_t first = 0;
  for (size_t count = prefixes.size(); count > 1; count -= count / 2) {
    first += prefixes[first + count / 2 - 1] < prefix ? count / 2 : 0;
  }
  return first + (prefixes[first] < prefix ? 1 : 0);
}

}  // namespace

Block& Rowset::add_block(std::unique_ptr<Block> block) {
  NYALA_CHECK(blocks.size() < KeyIndex::kMaxBlockCount);
  row_count += block->summary.row_count;
  block_prefixes_.emplace_back();
  if (blocks.emplace_back(std::move(block))->summary.row_count != 0) update_key_bounds();
  return *blocks.back();
}

void Rowset::update_key_bounds() {
  const BlockSummary& summary = blocks.back()->summary;
  if (min_key.empty() || summary.min_key < min_key) min_key = summary.min_key;
  if (summary.max_key > max_key) max_key = summary.max_key;
  block_prefixes_.back() = {get_string_prefix(summary.min_key), get_string_prefix(summary.max_key)};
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
  for (size_t index = 0; index < block_prefixes_.size(); ++index) {
    const auto [min, max] = block_prefixes_[index];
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

size_t Rowset::get_overlap_depth() const {
  std::vector<KeySegment> segments;
  for (const auto& block : blocks) segments.push_back({.block = block.get()});
  return partition_into_layers(std::move(segments)).size();
}

double Rowset::get_fullness(const StorageOptions& options) const {
  int64_t string_bytes = 0;
  for (const auto& block : blocks) string_bytes += block->summary.string_bytes;
  const size_t max_block_count = std::clamp<size_t>(
      options.max_rowset_row_count / options.rows_per_block, 1, KeyIndex::kMaxBlockCount);
  return std::max(
      static_cast<double>(blocks.size()) / static_cast<double>(max_block_count),
      static_cast<double>(string_bytes) / static_cast<double>(options.max_rowset_string_bytes));
}

size_t RowsetVersion::get_row_count() const {
  size_t row_count = 0;
  for (const auto& rowset : rowsets_) row_count += rowset->row_count;
  return row_count;
}

void RowsetVersion::build_layers() {
  std::vector<KeySegment> segments;
  for (const auto& rowset : rowsets_) {
    if (rowset.get() == tail_) continue;
    if (rowset->is_clustered) {
      for (const auto& block : rowset->blocks) segments.push_back({rowset.get(), block.get()});
    } else {
      segments.push_back({rowset.get()});
    }
  }
  layers_.emplace();
  for (std::vector<KeySegment>& layer_segments : partition_into_layers(std::move(segments))) {
    Layer& layer = layers_->emplace_back(Layer{.segments = std::move(layer_segments)});
    for (const KeySegment& segment : layer.segments) {
      layer.min_key_prefixes.push_back(get_string_prefix(segment.get_min_key()));
      layer.max_key_prefixes.push_back(get_string_prefix(segment.get_max_key()));
    }
  }
}

void RowsetVersion::collect_segments(std::string_view key, std::vector<KeySegment>& segments) {
  if (tail_ != nullptr) tail_->collect_segments(key, segments);
  if (!layers_) build_layers();
  const uint64_t prefix = get_string_prefix(key);
  for (const Layer& layer : *layers_) {
    size_t index = find_lower_bound(layer.max_key_prefixes, prefix);
    if (index < layer.segments.size() && layer.max_key_prefixes[index] == prefix) {
      const auto segment = std::ranges::partition_point(
          layer.segments.begin() + static_cast<ptrdiff_t>(index), layer.segments.end(),
          [&](const KeySegment& candidate) { return candidate.get_max_key() < key; });
      index = segment - layer.segments.begin();
    }
    if (index == layer.segments.size() || prefix < layer.min_key_prefixes[index]) continue;
    const KeySegment& segment = layer.segments[index];
    if (prefix == layer.min_key_prefixes[index] && key < segment.get_min_key()) continue;
    if (segment.block != nullptr) {
      segment.block->prefetch_write_state();
      segments.push_back(segment);
    } else {
      segment.rowset->collect_segments(key, segments);
    }
  }
}

}  // namespace nyala::storage
