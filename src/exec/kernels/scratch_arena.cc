#include "exec/kernels/scratch_arena.h"

#include <algorithm>

namespace nyala::exec {

void ScratchArena::advance_chunk(size_t min_size_bytes) {
  constexpr size_t kMinChunkBytes = 8 << 10;
  constexpr size_t kMaxGrowthBytes = 1 << 20;
  const size_t padded_bytes = min_size_bytes + kVectorPaddingBytes;
  while (used_chunk_count_ < chunks_.size() &&
         chunks_[used_chunk_count_].size_bytes < padded_bytes) {
    ++used_chunk_count_;
  }
  if (used_chunk_count_ == chunks_.size()) {
    const size_t chunk_bytes =
        std::max(padded_bytes, std::clamp(size_bytes_, kMinChunkBytes, kMaxGrowthBytes));
    chunks_.push_back({std::make_unique_for_overwrite<std::byte[]>(chunk_bytes), chunk_bytes});
    size_bytes_ += chunk_bytes;
  }
  const Chunk& chunk = chunks_[used_chunk_count_++];
  void* start = chunk.bytes.get();
  remaining_bytes_ = chunk.size_bytes;
  next_ = static_cast<std::byte*>(
      std::align(kVectorPaddingBytes, min_size_bytes, start, remaining_bytes_));
}

}  // namespace nyala::exec
