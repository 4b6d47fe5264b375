// A disk generation names the history of one copy of a data directory.
//
// The boot record proves only that a disk has all that was written on this machine. So a start
// without that proof begins a new disk generation, and the other voters store it before they verify
// the disk. From then on they reject every copy that continues an earlier disk generation.
//
// The high half counts the disk generations of a server ID, and the low half is random. The first
// is 0.
#pragma once

#include <cstdint>

namespace nyala {

constexpr uint64_t make_next_disk_generation(uint64_t disk_generation, uint64_t random_bits) {
  return ((disk_generation >> 32) + 1) << 32 | random_bits >> 32;
}

/// True if `disk generation` is neither `known_disk_generation` nor one that can have followed it.
constexpr bool is_disk_generation_stale(uint64_t known_disk_generation, uint64_t disk_generation) {
  return disk_generation != known_disk_generation &&
         disk_generation >> 32 <= known_disk_generation >> 32;
}

}  // namespace nyala
