#include "exec/view/view_builder.h"

namespace nyala::exec {

ViewBuilder::ViewBuilder(std::shared_ptr<const CompiledPlan> plan, DirectoryList directories,
                         size_t memory_limit_bytes)
    : plan_(std::move(plan)),
      directories_(std::move(directories)),
      memory_limit_bytes_(memory_limit_bytes) {
  RangePruner pruner(*plan_);
  for (uint32_t index = 0; index < directories_.size(); ++index) {
    if (directories_[index] != nullptr) pruner.select_ranges(*directories_[index], index, ranges_);
  }
  std::vector<BlockVersion> versions;
  for (const SelectedRange& range : ranges_) {
    versions.resize(range.blocks.get_block_count());
    directories_[range.directory_index]->read_versions(range.blocks, {}, versions);
    for (const BlockVersion& version : versions) row_count_ += version.row_count;
  }
}

Result<void> ViewBuilder::merge_aggregation(std::unique_ptr<RetractableAggregation> aggregation) {
  while (true) {
    std::unique_lock lock(mutex_);
    if (merged_aggregation_ == nullptr) {
      merged_aggregation_ = std::move(aggregation);
      return {};
    }
    const auto other = std::move(merged_aggregation_);
    lock.unlock();
    std::string state;
    ByteWriter writer(state);
    other->write_state(writer);
    ByteReader reader(state);
    RETURN_IF_ERROR(aggregation->merge_state(reader));
  }
}

std::string ViewBuilder::encode_result() const {
  std::string result;
  ByteWriter writer(result);
  writer.write_varint(row_count_);
  merged_aggregation_->write_state(writer);
  return result;
}

ViewBuilder::Worker::Worker(ViewBuilder& builder)
    : builder_(builder),
      aggregation_(std::make_unique<RetractableAggregation>(builder.plan_->source, 0,
                                                            builder.memory_limit_bytes_)) {}

Result<bool> ViewBuilder::Worker::run_step(size_t max_block_count) {
  for (size_t block_count = 0; block_count < max_block_count; ++block_count) {
    if (cursor_ == nullptr) {
      const size_t claimed_count = ++builder_.claimed_range_count_;
      if (claimed_count > builder_.ranges_.size()) {
        RETURN_IF_ERROR(builder_.merge_aggregation(std::move(aggregation_)));
        return true;
      }
      // The newest rows are first, so that fewer replace the candidates for a maximum.
      const SelectedRange& range = builder_.ranges_[builder_.ranges_.size() - claimed_count];
      directory_index_ = range.directory_index;
      cursor_ = builder_.directories_[directory_index_]->open_cursor(range.blocks,
                                                                     /*reads_all_keys=*/true);
    }
    ASSIGN_OR_RETURN(const size_t row_count, cursor_->advance_block());
    if (row_count == 0) {
      cursor_.reset();
      continue;
    }
    RETURN_IF_ERROR(aggregation_->apply_block(*cursor_, row_count, 1, {}));
    RETURN_IF_ERROR(aggregation_->finish_update());
  }
  size_bytes_ = aggregation_->get_size_bytes();
  return false;
}

}  // namespace nyala::exec
