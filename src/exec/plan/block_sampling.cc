#include "exec/plan/block_sampling.h"

#include <vector>

#include "common/random.h"
#include "exec/plan/forwarding_directory.h"

namespace nyala::exec {
namespace {

class SampledDirectory final : public ForwardingDirectory {
 public:
  SampledDirectory(std::unique_ptr<BlockDirectory> directory, uint32_t factor, uint64_t seed)
      : ForwardingDirectory(std::move(directory)) {
    Random random(seed);
    // These two count the blocks of all ranges.
    uint64_t range_start = 0;
    uint64_t next_block = random.draw_below(factor);
    for (const BlockRange& range : ForwardingDirectory::get_ranges()) {
      while (next_block < range_start + range.get_block_count()) {
        const auto block = static_cast<uint32_t>(range.first_block + next_block - range_start);
        ranges_.push_back({range.rowset_index, block, block + 1});
        next_block = (next_block / factor + 1) * factor + random.draw_below(factor);
      }
      range_start += range.get_block_count();
    }
  }

  std::span<const BlockRange> get_ranges() const override { return ranges_; }

 private:
  std::vector<BlockRange> ranges_;
};

}  // namespace

std::unique_ptr<BlockDirectory> sample_blocks(std::unique_ptr<BlockDirectory> directory,
                                              uint32_t factor, uint64_t seed) {
  if (!directory || factor == 1) return directory;
  return std::make_unique<SampledDirectory>(std::move(directory), factor, seed);
}

}  // namespace nyala::exec
