// The function of the servers' loads that every balancing move lowers, so that no sequence of moves
// returns to an earlier placement. Sans-IO. See journal/design/balancing-by-size.md.
#pragma once

#include "master/placement/cluster_load.h"

namespace nyala {

/// Two servers need no move while they differ by less than this fraction of the mean, or than the
/// other fractions of the scales.
inline constexpr double kMeanGap = 0.08;
inline constexpr double kBytesGap = 0.1;
inline constexpr double kWriteRateGap = 0.2;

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
  /// the measurements change by less than the margin. A swap has a `replica_count` of 0, and the
  /// difference of its replicas as `usage`.
  double compute_gain(const ServerLoad& source, const ServerLoad& target,
                      const ResourceUsage& usage, int replica_count = 1) const;

 private:
  double compute_space_term(const ServerLoad& server, double added_bytes) const;

  double count_scale_ = 1;
  ResourceUsage scale_;
};

/// The loads around their mean, between any two of which the balancer moves nothing.
class BalanceTolerance {
 public:
  BalanceTolerance(ClusterLoad& load, const MasterOptions& options);

  /// True if the move of a replica with `usage` leaves `source` above the least of those loads,
  /// and `target` below the greatest.
  bool allows_move(const ServerLoad& source, const ServerLoad& target,
                   const ResourceUsage& usage) const;

 private:
  struct Mean {
    double server_count = 0;
    double replica_count = 0;
    ResourceUsage usage;
  };

  /// `sign` is 1 for the target, and -1 for the source.
  bool allows_change(const ServerLoad& server, const ResourceUsage& usage, int sign) const;

  ResourceUsage scale_;
  Mean cluster_mean_;
  /// By rack index. Each rack is also balanced by itself.
  std::vector<Mean> rack_means_;
};

/// Returns the used fraction of the disk above the level from which free space matters, or 0.
double compute_disk_pressure(const ServerLoad& server, double added_bytes = 0);

}  // namespace nyala
