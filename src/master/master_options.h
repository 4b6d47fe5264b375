// The master's policies.
#pragma once

#include <optional>

#include "common/ids.h"
#include "master/placement/resource_usage.h"

namespace nyala {

struct MasterOptions {
  /// For tables that do not specify one.
  uint32_t replication_factor = 3;
  /// The number of Raft peers that placement aims to give each tablet server. Fewer peers cost
  /// fewer frames, and more peers repair faster: see journal/design/few-peers.md.
  uint32_t copyset_width = 4;
  /// A tablet server without a heartbeat for this long is not live, and receives no replicas.
  Duration liveness_timeout = std::chrono::seconds(3);
  /// The replicas of a server that is unresponsive for this long are replaced. It can be short,
  /// because the copies are cancelled if the server returns.
  Duration repair_grace_period = std::chrono::seconds(30);
  /// The same while every server of a rack is down, which is rarely permanent. Its repair would
  /// copy the rack's data into racks that have it, and back later.
  Duration rack_repair_grace_period = std::chrono::minutes(15);
  /// Balancing uses the sizes and write rates of tablets as averaged over about this long.
  Duration usage_averaging_period = std::chrono::minutes(5);
  /// Balancing compares the differences between servers with their mean usage, or with this if it
  /// is more, so that little data and few writes move no replica. Must be positive.
  ResourceUsage min_balance_scale = {.disk_bytes = 64 << 20, .write_bytes_per_second = 2 << 20};
  /// Balancing waits this long after a server has become live, in case more are starting.
  Duration balance_delay = std::chrono::seconds(5);
  /// Passes examine one unchanged tablet in this time. See ChangeTracker.
  Duration sweep_duration_per_tablet = std::chrono::milliseconds(1);
  /// Bounds the replicas that one server receives at a time.
  uint32_t max_copies_per_server = 4;
  /// A tablet whose latest rows exceed this size on disk is split.
  uint64_t max_tablet_bytes = uint64_t{4} << 30;
  /// From this size on, so is a tablet of a table that has fewer than the default for the cluster.
  uint64_t min_split_bytes = 32 << 20;
  /// Once this many tables have the default tablet count and few rows, further ones start small.
  /// The first ones thus never wait for splits: see journal/design/small-tables.md.
  size_t max_oversplit_table_count = 16;
  /// A small table is expanded once a tablet has this many rows, or the size of that many.
  uint64_t min_large_row_count = 1 << 17;
  /// How long a split tablet redirects clients, and answers the retries of its last transactions.
  Duration split_tablet_retention = std::chrono::minutes(2);
  /// Makes this master the only voter, and gives up the catalog changes that it has missed. It
  /// restores service after the permanent loss of a majority of the masters, and is off because it
  /// splits the cluster if they are only unreachable. It must equal the incarnation of this start,
  /// so that it cannot apply twice. See journal/design/server-identity.md.
  std::optional<uint64_t> recovery_incarnation;
};

}  // namespace nyala
