#include "master/placement/balance_potential.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

/// Below this used fraction, a larger disk attracts no data: scans need the CPUs equally.
constexpr double kDiskPressureStart = 0.7;
/// At a used fraction of 0.8, the space term outweighs all others even for an empty server.
constexpr double kSpaceWeight = 32;
/// A move must be a gain even if the difference of the two servers is lower by these fractions of
/// the scales.
constexpr double kBytesMargin = 0.025;
constexpr double kWriteRateMargin = 0.05;
/// And even if the source's disk is emptier, and the target's fuller, by this fraction.
constexpr double kSpaceMargin = 0.025;

/// Returns the decrease of source^2 + target^2 if `amount` moves and they differ by `difference`.
double compute_square_decrease(double difference, double amount) {
  return 2 * amount * (difference - amount);
}

}  // namespace

BalancePotential::BalancePotential(std::span<ServerLoad* const> servers,
                                   const MasterOptions& options) {
  double mean_count = 0;
  ResourceUsage mean;
  for (const ServerLoad* server : servers) {
    const double weight = 1.0 / static_cast<double>(servers.size());
    mean_count += weight * server->total.replica_count;
    mean.add_usage(server->usage, weight);
  }
  count_scale_ = std::max(1.0, mean_count);
  scale_ = {
      std::max(mean.disk_bytes, options.min_balance_scale.disk_bytes),
      std::max(mean.write_bytes_per_second, options.min_balance_scale.write_bytes_per_second)};
}

double BalancePotential::compute_gain(const ServerLoad& source, const ServerLoad& target,
                                      const ResourceUsage& usage, int replica_count) const {
  const auto compute_usage_gain = [&](double ResourceUsage::* resource, double margin) {
    const double difference = source.usage.*resource - target.usage.*resource;
    const double amount = usage.*resource / scale_.*resource;
    return compute_square_decrease(difference / scale_.*resource - std::copysign(margin, amount),
                                   amount);
  };
  const auto compute_space_gain = [&](const ServerLoad& server, double sign) {
    const double margin_bytes = sign * kSpaceMargin * server.disk_capacity_bytes;
    return compute_space_term(server, margin_bytes) -
           compute_space_term(server, margin_bytes + sign * usage.disk_bytes);
  };
  const int count_difference = source.total.replica_count - target.total.replica_count;
  return compute_square_decrease(count_difference, replica_count) / (count_scale_ * count_scale_) +
         compute_usage_gain(&ResourceUsage::disk_bytes, kBytesMargin) +
         compute_usage_gain(&ResourceUsage::write_bytes_per_second, kWriteRateMargin) +
         compute_space_gain(source, -1) + compute_space_gain(target, 1);
}

double BalancePotential::compute_space_term(const ServerLoad& server, double added_bytes) const {
  const double pressure = compute_disk_pressure(server, added_bytes);
  // With this factor, a byte costs the same on all disks that are equally full.
  return kSpaceWeight * server.disk_capacity_bytes / scale_.disk_bytes * pressure * pressure;
}

BalanceTolerance::BalanceTolerance(ClusterLoad& load, const MasterOptions& options)
    : rack_means_(load.get_servers().size() + 1) {
  const std::vector<ServerLoad*> servers = load.list_assignable_servers();
  scale_ = BalancePotential(servers, options).get_scale();
  for (const ServerLoad* server : servers) ++rack_means_[server->rack_index].server_count;
  cluster_mean_.server_count = static_cast<double>(servers.size());
  for (const ServerLoad* server : servers) {
    for (Mean* mean : {&cluster_mean_, &rack_means_[server->rack_index]}) {
      mean->replica_count += server->total.replica_count / mean->server_count;
      mean->usage.add_usage(server->usage, 1 / mean->server_count);
    }
  }
}

bool BalanceTolerance::allows_move(const ServerLoad& source, const ServerLoad& target,
                                   const ResourceUsage& usage) const {
  return allows_change(source, usage, -1) && allows_change(target, usage, 1) &&
         compute_disk_pressure(target, usage.disk_bytes) == 0;
}

bool BalanceTolerance::allows_change(const ServerLoad& server, const ResourceUsage& usage,
                                     int sign) const {
  const auto is_near = [&](const Mean& mean) {
    const auto is_usage_near = [&](double ResourceUsage::* resource, double gap) {
      const double excess = sign * (server.usage.*resource - mean.usage.*resource);
      return usage.*resource == 0 || excess + usage.*resource <= gap / 2 * scale_.*resource;
    };
    return sign * (server.total.replica_count - mean.replica_count) + 1 <=
               kMeanGap / 2 * mean.replica_count &&
           is_usage_near(&ResourceUsage::disk_bytes, kBytesGap) &&
           is_usage_near(&ResourceUsage::write_bytes_per_second, kWriteRateGap);
  };
  const Mean& rack_mean = rack_means_[server.rack_index];
  return is_near(cluster_mean_) && (rack_mean.server_count == 1 || is_near(rack_mean));
}

double compute_disk_pressure(const ServerLoad& server, double added_bytes) {
  const double used_bytes = server.usage.disk_bytes + added_bytes;
  if (used_bytes <= kDiskPressureStart * server.disk_capacity_bytes) return 0;
  return used_bytes / std::max(1.0, server.disk_capacity_bytes) - kDiskPressureStart;
}

}  // namespace nyala
