// The function of the servers' loads that every balancing move lowers, so that no sequence of moves
// returns to an earlier placement. Sans-IO. See journal/design/balancing-by-size.md.
#pragma once

#include "master/placement/cluster_load.h"

namespace nyala {

/// The sum, over the servers, of the squares of their replica counts, disk bytes and write rates,
/// each divided by its scale, and of a steep term for nearly full disks.
class BalancePotential {
 public:
  /// No move among `servers` changes the scales.
  BalancePotential(std::span<ServerLoad* const> servers, const MasterOptions& options);

  /// The mean usage of a server, or the options' minimum if that is more.
  const ResourceUsage& get_scale() const { return scale_; }

  /// Returns by how much the move of a replica with `usage` lowers the potential, less a margin for
  /// errors of measurement. So if it is positive, that of the reverse move stays negative while
  /// the measurements change by less than the margin.
  double compute_gain(const ServerLoad& source, const ServerLoad& target,
                      const ResourceUsage& usage) const;

 private:
  double compute_space_term(const ServerLoad& server, double added_bytes) const;

  double count_scale_ = 1;
  ResourceUsage scale_;
};

/// Returns the used fraction of the disk above the level from which free space matters, or 0.
double compute_disk_pressure(const ServerLoad& server, double added_bytes = 0);

}  // namespace nyala
