// The two ways to read tablets: one mergeable partial result per server, or one chunk per tablet.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "client/routing/fan_out.h"
#include "client/routing/tablet_selection.h"
#include "client/scan.h"

namespace nyala::client_internal {

struct ReadSettings {
  std::shared_ptr<const BoundPlan> plan;
  /// Except with kAtTimestamp, a failure gives kSnapshotNotConfirmed, and kLatest requires tablets
  /// with one presumed leader.
  SnapshotMode snapshot_mode = SnapshotMode::kAtTimestamp;
  Timestamp timestamp;
  ReplicaPreference replica_preference = ReplicaPreference::kLeader;
  Duration retry_timeout{};
  /// See ScanRequest.
  IssuedTimestamp issued;
  /// Only for a row stream.
  std::optional<ChangeSelection> changes;
  /// If set, it accumulates that of the responses, and must outlive the fan-outs.
  ScanMetadata* metadata = nullptr;
  /// See ScanOptions.
  std::optional<RequestOrigin> origin;
};

class ReadFanOut : public FanOut {
 public:
  ReadFanOut(Context& context, RpcMethod method, std::vector<RemoteTablet*> tablets,
             const ReadSettings& settings);

  /// With kLatest, valid once the fan-out has succeeded.
  Timestamp get_timestamp() const { return settings_.timestamp; }
  const std::optional<ChangeSelection>& get_changes() const { return settings_.changes; }

 protected:
  ScanRequest make_request(std::span<const uint32_t> positions, Duration timeout) const;
  /// Adopts or checks the timestamp of a response that served tablets.
  Result<void> accept_timestamp(Timestamp timestamp);
  void add_metadata(const auto& response) const {
    if (settings_.metadata != nullptr) settings_.metadata->add_metadata(response);
  }

 private:
  ReadSettings settings_;
};

/// For the methods that return a ScanResponse. Each tablet is in exactly one partial result.
class PartialResultRead : public ReadFanOut {
 public:
  /// An error ends the fan-out.
  using ResultHandler = std::function<Result<void>(const SharedBytes& partial_result)>;
  using RequestEncoder = std::function<std::string(ScanRequest)>;

  PartialResultRead(Context& context, std::vector<RemoteTablet*> tablets,
                    const ReadSettings& settings, ResultHandler add_result,
                    RpcMethod method = kScanMethod,
                    RequestEncoder encode_request = encode_message<ScanRequest>);

  /// Returns the tablets of the partial result that the running ResultHandler has got.
  std::vector<RemoteTablet*> list_covered_tablets();
  /// Requires that the fan-out has succeeded.
  const ScanTiming& get_timing() const { return timing_; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  void record_timing(const ScanResponse& response);

  const ResultHandler add_result_;
  const RequestEncoder encode_request_;
  std::span<const TabletId> covered_tablets_;
  ScanTiming timing_;
};

/// The unread rest of one tablet.
struct TabletCursor {
  std::shared_ptr<RemoteTablet> tablet;
  std::string start_key;
};

class ChunkRead : public ReadFanOut {
 public:
  /// `target_bytes` applies to each call.
  ChunkRead(Context& context, std::vector<TabletCursor> cursors, const ReadSettings& settings,
            size_t target_bytes);

  std::vector<TabletCursor>& get_cursors() { return cursors_; }
  /// Parallel to the cursors, once the fan-out has succeeded.
  std::vector<TabletChunk>& get_chunks() { return chunks_; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  std::vector<TabletCursor> cursors_;
  std::vector<TabletChunk> chunks_;
  size_t target_bytes_;
};

}  // namespace nyala::client_internal
