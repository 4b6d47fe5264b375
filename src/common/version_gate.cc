#include "common/version_gate.h"

#include <algorithm>

namespace nyala {

ProgramVersion get_build_version() { return {NYALA_VERSION, kSupportedVersions}; }

VersionGate::VersionGate(const ProgramVersion& program)
    : program_(program),
      cluster_version_(program.supported_versions.oldest),
      min_version_(program.supported_versions.oldest),
      max_observable_version_(program.supported_versions.newest) {}

ClusterVersion VersionGate::get_required_version(Feature feature) const {
  const auto postponed =
      std::ranges::find(program_.postponed_features, feature.name, &Feature::name);
  return postponed == program_.postponed_features.end() ? feature.version : postponed->version;
}

Result<void> VersionGate::check_feature(Feature feature) const {
  if (is_feature_enabled(feature)) return {};
  return make_error(ErrorCode::kUnsupported,
                    "the feature \"{}\" needs cluster version {}, and the cluster has version {}: "
                    "see `nyala upgrade finalize`",
                    feature.name, get_required_version(feature), get_cluster_version());
}

void VersionGate::observe_cluster_version(ClusterVersion version) {
  version = std::min(version, max_observable_version_);
  if (version > cluster_version_) cluster_version_ = version;
}

void VersionGate::set_min_version(ClusterVersion version) {
  min_version_ = max_observable_version_ = std::max(get_min_version(), version);
}

Result<void> VersionGate::check_caller(VersionRange caller) const {
  const ClusterVersion version = min_version_;
  if (caller.oldest <= version && version <= caller.newest) return {};
  return make_error(ErrorCode::kPermissionDenied,
                    "the cluster requires version {}, and this program supports {}: {}", version,
                    caller,
                    caller.newest < version
                        ? "upgrade this program"
                        : "upgrade the cluster one release at a time, and finalize each upgrade");
}

}  // namespace nyala
