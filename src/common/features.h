// The table of features and the cluster versions that enable them.
// docs/internals/versions.md says how to add one.
#pragma once

#include <array>
#include <string_view>

#include "common/cluster_version.h"

namespace nyala {

/// A message, a stored format or a behavior that no process may produce before every process of
/// its cluster supports it. The values index kFeatures, and are neither sent nor stored.
enum class Feature : uint8_t {
  kScalarExpressions,
  kTextExpressions,
  kBasicAggregates,
  kKafkaPositionDetails,
  kTombstoneReplacement,
  kKnownMasters,
  kTabletAdoption,
  kLoggedDiskGenerations,
  kTableTimestampBounds,
  kReusedNameChecks,
  kLoggedSchemaVersions,
  kTableChangeReads,
  kTaggedFingerprints,
  kMarkEviction,
  kRestoredLogParts,
  kLostProducerRecords,
  kTableObjects,
  kConsumerInvalidation,
};

struct FeatureDefinition {
  Feature feature;
  ClusterVersion version;
  /// For error messages.
  std::string_view name;
};

inline constexpr auto kFeatures = std::to_array<FeatureDefinition>({
    {Feature::kScalarExpressions, 5, "scalar expressions"},
    {Feature::kTextExpressions, 5, "text expressions"},
    {Feature::kBasicAggregates, 5, "basic aggregates"},
    {Feature::kKafkaPositionDetails, 6, "details of Kafka positions"},
    {Feature::kTombstoneReplacement, 6, "replacement of a tombstone of the same version"},
    {Feature::kKnownMasters, 6, "masters that a tablet server knows"},
    {Feature::kTabletAdoption, 6, "recoveries of unlisted tablets"},
    {Feature::kLoggedDiskGenerations, 6, "logged disk generations"},
    {Feature::kTableTimestampBounds, 6, "timestamp bounds of tables"},
    {Feature::kReusedNameChecks, 6, "checks of reused names"},
    {Feature::kLoggedSchemaVersions, 6, "logged schema versions"},
    {Feature::kTableChangeReads, 6, "reads of the table changes in the DDL log"},
    {Feature::kTaggedFingerprints, 6, "fingerprints with a definition tag"},
    {Feature::kMarkEviction, 6, "logged evictions of row marks"},
    {Feature::kRestoredLogParts, 6, "restores of a DDL log above 100 MiB"},
    {Feature::kLostProducerRecords, 6, "ranges whose records of producers are lost"},
    {Feature::kTableObjects, 6, "partitions and foreign keys in a restore of tables"},
    {Feature::kConsumerInvalidation, 6, "invalidation of consumers by the entry of a recovery"},
});

using FeatureTable = std::remove_const_t<decltype(kFeatures)>;

}  // namespace nyala
