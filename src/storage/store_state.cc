#include "storage/store_state.h"

#include "storage/unique_id.h"

namespace nyala::storage {
namespace {

constexpr size_t kBlocksPerSweep = 16;

}  // namespace

StoreState::StoreState(SharedContext& context, std::string directory,
                       std::shared_ptr<const ColumnLayout> layout)
    : layout(layout),
      accounts(&context.accounts),
      live(std::make_shared<RowsetVersion>(RowsetList(), nullptr)),
      flush_layout(std::move(layout)),
      context(context),
      directory(std::move(directory)),
      member_handle_(context.add_cache_member(*this)) {}

StoreState::~StoreState() { context.remove_cache_member(member_handle_); }

bool StoreState::sweep_cache() {
  if (accounts.cache.get_bytes() == 0) return true;
  const StoreLock lock(mutex);
  const RowsetList& live_rowsets = live->get_rowsets();
  if (sweep_rowset_index_ >= retired.size() + live_rowsets.size()) {
    sweep_rowset_index_ = sweep_block_index_ = 0;
    return true;
  }
  Rowset& rowset = sweep_rowset_index_ < retired.size()
                       ? *retired[sweep_rowset_index_]
                       : *live_rowsets[sweep_rowset_index_ - retired.size()];
  const size_t end = std::min(sweep_block_index_ + kBlocksPerSweep, rowset.blocks.size());
  // The statistics keep the bounds of the slots that are evicted.
  rowset.statistics.refresh_changed_blocks();
  while (sweep_block_index_ < end) rowset.blocks[sweep_block_index_++]->age_pages();
  if (end == rowset.blocks.size()) {
    rowset.age_blocks();
    ++sweep_rowset_index_;
    sweep_block_index_ = 0;
  }
  return false;
}

std::unique_ptr<Block> StoreState::create_block(const ColumnLayout& block_layout) {
  auto block = std::make_unique<Block>(accounts, allocate_unique_id());
  block->add_slots(block_layout);
  return block;
}

std::unique_ptr<Block> StoreState::create_block(BlockImage image,
                                                const ColumnLayout& block_layout) {
  auto block = std::make_unique<Block>(accounts, allocate_unique_id());
  block->restore_from(std::move(image), block_layout);
  return block;
}

void StoreState::seal_tail() {
  Rowset* tail = live->get_tail();
  if (tail == nullptr) return;
  tail->is_clustered = tail->get_shape().overlap_depth <= kMaxClusteredDepth;
  if (tail->is_clustered && tail->keys.pin_count == 0) tail->keys.clear_cache();
  has_unordered_tail = false;
  live = std::make_shared<RowsetVersion>(live->get_rowsets(), nullptr);
}

void StoreState::alter_schema(Schema schema) {
  auto altered = context.layouts.get_layout(std::move(schema), get_writer_layout());
  const StoreLock lock(mutex);
  for (const auto& rowset : get_all_rowsets()) {
    has_unsaved_index_change |=
        rowset->indexes.apply_layout(accounts, *altered, /*is_rowset_empty=*/false);
    for (const auto& block : rowset->blocks) {
      if (block->has_slots()) block->add_slots(*altered);
    }
  }
  layout = std::move(altered);
}

RowsetList StoreState::get_all_rowsets() const {
  RowsetList rowsets = live->get_rowsets();
  rowsets.append_range(retired);
  return rowsets;
}

std::shared_ptr<DataFile> StoreState::create_file(FileKind kind) {
  return std::make_shared<DataFile>(context.open_files, directory, ++last_file_number, kind);
}

Result<void> StoreState::commit_file(DataFileWriter& writer) {
  RETURN_IF_ERROR(writer.commit_file());
  {
    const StoreLock lock(mutex);
    unreferenced_files.emplace(writer.get_file()->number, writer.get_file());
  }
  return context.environment.get_file_system().sync_directory(directory);
}

}  // namespace nyala::storage
