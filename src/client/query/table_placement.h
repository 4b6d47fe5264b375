// Which server reads which tablets of a TableNode.
#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "client/table.h"

namespace nyala::client_internal {

/// RemoteServer::index.
using ServerIndex = size_t;

/// The hashes [first, end) of leading key columns. Equal values have one hash in all tables.
struct HashInterval {
  uint64_t first = 0;
  uint64_t end = 0;

  friend auto operator<=>(const HashInterval&, const HashInterval&) = default;
};

HashInterval get_hash_interval(const PartitionSchema& schema, const Partition& partition);

struct ServerShare {
  std::vector<TabletId> tablets;
  /// Those of the tablets, sorted.
  std::vector<HashInterval> intervals;
};

bool has_common_hashes(const ServerShare& left, const ServerShare& right);

struct TablePlacement {
  /// True if rows with equal hashed columns are read by one server.
  bool has_disjoint_shares() const;

  TableHandle table;
  /// Empty if no tablet can have a row.
  std::map<ServerIndex, ServerShare> shares;
};

}  // namespace nyala::client_internal
