#include "exec/view/view_builder.h"

#include <absl/container/flat_hash_map.h>

#include "exec/plan/plan_validation.h"

namespace nyala::exec {
namespace {

using BlockSetMap = absl::flat_hash_map<RowsetId, BlockSet>;

/// Returns the blocks of both directories that have the same values of `columns` in both. Versions
/// rise meanwhile, so each is read once for both.
BlockSetMap find_equal_blocks(const BlockDirectory& later, const BlockDirectory& earlier,
                              std::span<const ColumnId> columns) {
  BlockSetMap earlier_blocks;
  for (const BlockRange& range : earlier.get_ranges()) {
    BlockSet& blocks = earlier_blocks[earlier.get_rowset_id(range.rowset_index)];
    for (uint32_t block = range.first_block; block < range.end_block; ++block) blocks.set(block);
  }
  BlockSetMap equal_blocks;
  std::vector<BlockVersion> versions;
  for (const BlockRange& range : later.get_ranges()) {
    const auto found = earlier_blocks.find(later.get_rowset_id(range.rowset_index));
    if (found == earlier_blocks.end()) continue;
    versions.resize(range.get_block_count());
    later.read_versions(range, columns, versions);
    BlockSet& blocks = equal_blocks[found->first];
    for (uint32_t block = range.first_block; block < range.end_block; ++block) {
      blocks[block] = found->second[block] &&
                      versions[block - range.first_block].changed_at <= earlier.get_timestamp();
    }
  }
  return equal_blocks;
}

std::string encode_state(const RetractableAggregation* aggregation) {
  std::string state;
  ByteWriter writer(state);
  if (aggregation != nullptr) aggregation->write_state(writer);
  return state;
}

}  // namespace

ViewBuilder::ViewBuilder(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
                         size_t memory_limit_bytes, DirectoryList earlier_directories)
    : plan_(std::move(plan)),
      directories_{std::move(directories), std::move(earlier_directories)},
      memory_limit_bytes_(memory_limit_bytes) {
  RangePruner pruner(*plan_);
  for (uint32_t index = 0; index < directories_[0].size(); ++index) add_ranges(index, pruner);
}

void ViewBuilder::add_ranges(uint32_t directory_index, RangePruner& pruner) {
  const std::array directories{
      directories_[0][directory_index].get(),
      directories_[1].empty() ? nullptr : directories_[1][directory_index].get()};
  BlockSetMap equal_blocks;
  if (directories[0] != nullptr && directories[1] != nullptr) {
    equal_blocks =
        find_equal_blocks(*directories[0], *directories[1], get_referenced_columns(plan_->source));
  }
  std::vector<BlockVersion> versions;
  for (uint32_t snapshot_index = 0; snapshot_index < 2; ++snapshot_index) {
    if (directories[snapshot_index] == nullptr) continue;
    const BlockDirectory& directory = *directories[snapshot_index];
    std::vector<SelectedRange> selected_ranges;
    pruner.select_ranges(directory, directory_index, selected_ranges);
    for (const SelectedRange& selected : selected_ranges) {
      const BlockRange& range = selected.blocks;
      versions.resize(range.get_block_count());
      directory.read_versions(range, {}, versions);
      const BlockSet skipped_blocks = equal_blocks[directory.get_rowset_id(range.rowset_index)];
      for (uint32_t block = range.first_block; block < range.end_block; ++block) {
        const uint32_t row_count = versions[block - range.first_block].row_count;
        if (snapshot_index == 0) covered_row_count_ += row_count;
        if (skipped_blocks[block]) continue;
        row_count_ += row_count;
        if (block == range.first_block || skipped_blocks[block - 1]) {
          ranges_.push_back({snapshot_index, directory_index, {range.rowset_index, block, block}});
        }
        ++ranges_.back().blocks.end_block;
      }
    }
  }
}

Result<void> ViewBuilder::merge_aggregations(AggregationPair aggregations) {
  for (size_t index = 0; index < aggregations.size(); ++index) {
    while (aggregations[index] != nullptr) {
      std::unique_lock lock(mutex_);
      const auto other = std::move(merged_aggregations_[index]);
      if (other == nullptr) {
        merged_aggregations_[index] = std::move(aggregations[index]);
        break;
      }
      lock.unlock();
      const std::string state = encode_state(other.get());
      ByteReader reader(state);
      RETURN_IF_ERROR(aggregations[index]->merge_state(reader, 1));
    }
  }
  return {};
}

std::string ViewBuilder::encode_result() const {
  std::string result;
  ByteWriter writer(result);
  writer.write_varint(covered_row_count_);
  for (const auto& aggregation : merged_aggregations_) {
    writer.write_string(encode_state(aggregation.get()));
  }
  return result;
}

ViewBuilder::Worker::Worker(ViewBuilder& builder) : builder_(builder) {}

Result<bool> ViewBuilder::Worker::run_step(size_t max_block_count) {
  for (size_t block_count = 0; block_count < max_block_count; ++block_count) {
    if (cursor_ == nullptr) {
      const size_t claimed_count = ++builder_.claimed_range_count_;
      if (claimed_count > builder_.ranges_.size()) {
        RETURN_IF_ERROR(builder_.merge_aggregations(std::move(aggregations_)));
        return true;
      }
      // The newest rows are first, so that fewer replace the candidates for a maximum.
      const Range& range = builder_.ranges_[builder_.ranges_.size() - claimed_count];
      snapshot_index_ = range.snapshot_index;
      directory_index_ = range.directory_index;
      cursor_ = builder_.directories_[snapshot_index_][directory_index_]->open_cursor(
          range.blocks, /*reads_all_keys=*/true);
    }
    ASSIGN_OR_RETURN(const size_t row_count, cursor_->advance_block());
    if (row_count == 0) {
      cursor_.reset();
      continue;
    }
    std::unique_ptr<RetractableAggregation>& aggregation = aggregations_[snapshot_index_];
    if (aggregation == nullptr) {
      aggregation = std::make_unique<RetractableAggregation>(builder_.plan_->source, 0,
                                                             builder_.memory_limit_bytes_);
    }
    RETURN_IF_ERROR(aggregation->apply_block(*cursor_, row_count, 1, {}));
    RETURN_IF_ERROR(aggregation->finish_update());
  }
  size_bytes_ = 0;
  for (const auto& aggregation : aggregations_) {
    if (aggregation != nullptr) size_bytes_ += aggregation->get_size_bytes();
  }
  return false;
}

}  // namespace nyala::exec
