#include "exec/view/range_reader.h"

namespace nyala::exec {

Result<RangeReader> RangeReader::open_reader(const TabletSetSnapshot& snapshot,
                                             const CompiledPlan& plan) {
  RangeReader reader;
  RangePruner pruner(plan);
  for (uint32_t index = 0; index < snapshot.tablets.size(); ++index) {
    ASSIGN_OR_RETURN(
        reader.directories_.emplace_back(),
        snapshot.tablets[index]->open_directory(snapshot.schema_version, snapshot.timestamp));
    pruner.select_ranges(*reader.directories_.back(), index, reader.ranges_);
  }
  std::vector<BlockVersion> versions;
  for (const SelectedRange& range : reader.ranges_) {
    versions.resize(range.blocks.get_block_count());
    reader.directories_[range.directory_index]->read_versions(range.blocks, {}, versions);
    for (const BlockVersion& version : versions) reader.row_count_ += version.row_count;
  }
  return reader;
}

std::unique_ptr<BlockCursor> RangeReader::open_next_cursor() {
  if (ranges_.empty()) return nullptr;
  const SelectedRange range = ranges_.back();
  ranges_.pop_back();
  return directories_[range.directory_index]->open_cursor(range.blocks, /*reads_all_keys=*/true);
}

}  // namespace nyala::exec
