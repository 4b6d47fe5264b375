// What one process knows of its cluster's version. docs/internals/versions.md has the protocol.
#pragma once

#include <atomic>
#include <functional>
#include <vector>

#include "common/feature.h"

namespace nyala {

/// Describes one release. A simulated process can run another one than this build.
struct ProgramVersion {
  /// Such as "0.5.0".
  std::string_view release;
  VersionRange supported_versions;
  /// These need a version above Feature::version in a simulated release.
  std::vector<Feature> postponed_features = {};
};

ProgramVersion get_build_version();

/// Invariant: oldest supported <= cluster version <= newest supported, and it never decreases.
/// Thread ownership: the event loop, but the const methods are thread-safe.
class VersionGate {
 public:
  explicit VersionGate(const ProgramVersion& program = get_build_version());

  const ProgramVersion& get_program() const { return program_; }
  /// A lower bound: each process starts at its oldest supported version.
  ClusterVersion get_cluster_version() const { return cluster_version_; }
  bool is_feature_enabled(Feature feature) const {
    return get_required_version(feature) <= cluster_version_;
  }
  /// Only a shortcut for checks of single features: it is false during every upgrade.
  bool are_all_features_enabled() const {
    return cluster_version_ == program_.supported_versions.newest;
  }
  /// Returns kUnsupported unless `feature` is enabled.
  Result<void> check_feature(Feature feature) const;
  /// Takes the cluster version that another process or the catalog has. A server does not go beyond
  /// its minimum version, so neither a client nor another cluster can enable a feature early.
  void observe_cluster_version(ClusterVersion version);

  /// The version that every program in the cluster must support.
  ClusterVersion get_min_version() const { return min_version_; }
  /// For servers. Requires that the data directory durably has `version`.
  void set_min_version(ClusterVersion version);
  /// Returns kPermissionDenied unless `caller` includes the minimum version.
  Result<void> check_caller(VersionRange caller) const;

  /// If set, it gets each error of another process's check_caller.
  std::function<void(const Error&)> on_rejection;

 private:
  ClusterVersion get_required_version(Feature feature) const;

  const ProgramVersion program_;
  std::atomic<ClusterVersion> cluster_version_;
  std::atomic<ClusterVersion> min_version_;
  ClusterVersion max_observable_version_;
};

}  // namespace nyala
