#include "master/catalog/checkpoint_store.h"

#include <algorithm>

namespace nyala {

void CheckpointStore::add_checkpoint(const pb::CatalogCheckpoint& checkpoint) {
  const pb::CatalogCheckpoint* stored = find_checkpoint(checkpoint.baseline_id());
  if (stored != nullptr && stored->position() > checkpoint.position()) return;
  std::erase_if(checkpoints_, [&](const pb::CatalogCheckpoint& other) {
    return other.baseline_id() == checkpoint.baseline_id();
  });
  if (checkpoints_.size() == kMaxBaselineCount) checkpoints_.erase(checkpoints_.begin());
  checkpoints_.push_back(checkpoint);
}

const pb::CatalogCheckpoint* CheckpointStore::find_checkpoint(uint64_t baseline_id) const {
  const auto stored =
      std::ranges::find(checkpoints_, baseline_id, &pb::CatalogCheckpoint::baseline_id);
  return stored == checkpoints_.end() ? nullptr : &*stored;
}

}  // namespace nyala
