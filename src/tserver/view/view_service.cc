#include "tserver/view/view_service.h"

#include "raft/recovery_epoch.h"
#include "tserver/view/view_jobs.h"

namespace nyala {

ViewService::ViewService(RpcServer& rpc_server, ReadService& reads, TabletRegistry& registry)
    : reads_(reads), registry_(registry) {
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
  reads_.start_table_read(
      request->scan, std::move(responder),
      [this, request = *request](ReadInput input) {
        std::vector<uint64_t> recovery_epochs;
        for (const ReadTarget& target : input.targets) {
          const Tablet* tablet = registry_.find_tablet(target.tablet_id);
          recovery_epochs.push_back(tablet ? get_recovery_epoch(tablet->get_replica().get_term())
                                           : 0);
        }
        return create_change_job(reads_.get_resources(), std::move(input), request,
                                 std::move(recovery_epochs));
      },
      TableActivity::Kind::kViewUpdate);
}

}  // namespace nyala
