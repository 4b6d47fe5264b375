#include "tserver/view/view_service.h"

#include <algorithm>

#include "protocol/fence_record.h"
#include "raft/recovery_epoch.h"
#include "tserver/view/view_jobs.h"

namespace nyala {
namespace {

/// The successor of a split that a recovery creates again starts in epoch 0, as the lost one did.
/// Only the fence record shows that, so each tablet's epoch also counts the recoveries there, in
/// bits that no sum of epochs reaches. Other changes of the record discard no write.
uint64_t compute_epoch_offset(const pb::LoggedFence& logged) {
  pb::FenceRecord fence;
  if (!fence.ParseFromString(logged.contents())) return logged.epoch();
  const uint64_t abandoned_count =
      std::ranges::count(fence.servers(), kAbandonedEpoch, &pb::FenceRecord::Server::epoch);
  return (abandoned_count + fence.tablets_size() + fence.tables_size() +
          fence.min_registration_epoch())
         << 46;
}

}  // namespace

ViewService::ViewService(RpcServer& rpc_server, ReadService& reads, TabletRegistry& registry,
                         const TimestampMembership& membership)
    : reads_(reads), registry_(registry), membership_(membership) {
  rpc_server.register_handler(kBuildViewMethod, PeerRole::kReadOnly,
                              std::bind_front(&ViewService::handle_build_view, this));
  rpc_server.register_handler(kReadChangesMethod, PeerRole::kReadOnly,
                              std::bind_front(&ViewService::handle_read_changes, this));
}

void ViewService::handle_build_view(const SharedBytes& encoded, RpcResponder responder) {
  const Result<BuildViewRequest> request = decode_message<BuildViewRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  reads_.start_table_read(
      request->scan, std::move(responder),
      [this, request = *request](ReadInput input) {
        return create_build_job(reads_.get_resources(), std::move(input), request);
      },
      TableActivity::Kind::kViewUpdate);
}

void ViewService::handle_read_changes(const SharedBytes& encoded, RpcResponder responder) {
  const Result<ReadChangesRequest> request = decode_message<ReadChangesRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  reads_.get_warmer().observe_changes(*request);
  reads_.start_table_read(
      request->scan, std::move(responder),
      [this, request = *request](ReadInput input) {
        std::vector<uint64_t> recovery_epochs;
        const pb::LoggedFence& fence = membership_.get_adopted_fence();
        if (std::exchange(fence_epoch_, fence.epoch()) != fence.epoch()) {
          epoch_offset_ = compute_epoch_offset(fence);
        }
        for (const ReadTarget& target : input.targets) {
          const Tablet* tablet = registry_.find_tablet(target.tablet_id);
          recovery_epochs.push_back(
              epoch_offset_ + (tablet ? get_recovery_epoch(tablet->get_replica().get_term()) : 0));
        }
        return create_change_job(reads_.get_resources(), std::move(input), request,
                                 std::move(recovery_epochs));
      },
      TableActivity::Kind::kViewUpdate);
}

}  // namespace nyala
