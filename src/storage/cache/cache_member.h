// What the block cache's eviction visits.
#pragma once

namespace nyala::storage {

/// An owner of cached pages. The block cache has no table of its own: a cached page stays in its
/// block, where readers and the writer reach it without a lookup.
class CacheMember {
 public:
  /// Ages a few blocks and evicts what is old enough. Returns true after the last block, and then
  /// starts over.
  virtual bool sweep_cache() = 0;

 protected:
  ~CacheMember() = default;
};

}  // namespace nyala::storage
