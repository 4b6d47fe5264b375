// A lineage names the history of one copy of a data directory.
//
// The boot record proves only that a disk has all that was written on this machine. So a start
// without that proof begins a new lineage, and the other voters store it before they verify the
// disk. From then on they refuse every copy that continues an earlier lineage.
//
// The high half counts the lineages of a server ID, and the low half is random. The first is 0.
#pragma once

#include <cstdint>

namespace nyala {

constexpr uint64_t make_next_lineage(uint64_t lineage, uint64_t random_bits) {
  return ((lineage >> 32) + 1) << 32 | random_bits >> 32;
}

/// True if `lineage` is neither `known_lineage` nor one that can have followed it.
constexpr bool is_lineage_outdated(uint64_t known_lineage, uint64_t lineage) {
  return lineage != known_lineage && lineage >> 32 <= known_lineage >> 32;
}

}  // namespace nyala
