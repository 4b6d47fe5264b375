// The state machine of the timestamp tablet. The tablet has no rows: its voters issue timestamps,
// and its log holds the fence record and the masters' WAL positions.
//
// The catalog has committed whatever an entry holds, and no part of the state ever decreases. So an
// entry may take effect as soon as it is logged, even if it is later overwritten.
#pragma once

#include <functional>
#include <optional>

#include "protocol/master_client.h"
#include "replication/replica_host.h"
#include "server/fence/timestamp_tablet.pb.h"

namespace nyala {

inline constexpr ProtobufMethod<pb::LogFenceRequest, pb::LogFenceResponse> kLogFenceMethod{
    {248}, PeerRole::kServer};

/// Raises each part of `state` to that of `update`. Returns whether `state` has changed.
bool merge_timestamp_state(pb::TimestampTabletState& state, const pb::TimestampTabletState& update);

/// Returns the payload of an entry, or the metadata of a new replica.
std::string encode_timestamp_state(const pb::TimestampTabletState& state);
/// Returns nothing for the payloads and metadata of data tablets, after comparing a few bytes.
std::optional<pb::TimestampTabletState> decode_timestamp_state(std::string_view bytes);

/// True for a replica of the current timestamp tablet or of a replaced one.
bool is_timestamp_replica(Replica& replica);

/// Creates and opens the replicas of timestamp tablets, and passes all others to `data_factory`.
class TimestampTabletFactory final : public StateMachineFactory {
 public:
  using StateCallback = std::function<void(const pb::TimestampTabletState&)>;

  /// `on_open` gets the stored state of each replica that starts, on the event loop.
  /// `get_saved_epoch` is that of FenceStore. The references must outlive this object.
  TimestampTabletFactory(Environment& environment, StateMachineFactory& data_factory,
                         StateCallback on_open, std::function<uint64_t()> get_saved_epoch)
      : environment_(environment),
        data_factory_(data_factory),
        on_open_(std::move(on_open)),
        get_saved_epoch_(std::move(get_saved_epoch)) {}

  Result<void> create_state(TabletId tablet_id, const std::string& directory,
                            std::string_view metadata) override;
  Result<void> install_checkpoint(TabletId tablet_id, const std::string& directory, LogIndex index,
                                  std::string_view metadata) override;
  Result<std::unique_ptr<StateMachine>> open_state(TabletId tablet_id,
                                                   const std::string& directory) override;
  bool is_system_state(std::string_view metadata) const override {
    return decode_timestamp_state(metadata).has_value();
  }
  std::string get_linked_directory(std::string_view metadata) const override {
    return data_factory_.get_linked_directory(metadata);
  }

 private:
  Environment& environment_;
  StateMachineFactory& data_factory_;
  const StateCallback on_open_;
  const std::function<uint64_t()> get_saved_epoch_;
};

}  // namespace nyala
