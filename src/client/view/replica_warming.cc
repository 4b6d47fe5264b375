#include "client/view/replica_warming.h"

#include "client/context.h"
#include "protocol/view_protocol.h"

namespace nyala::client_internal {

void warm_servers_without_leaders(Context& context, const ChangeFeed& feed, const FeedStep& step) {
  constexpr Duration kTimeout = std::chrono::seconds(1);
  const std::vector<RemoteTablet*>& tablets = feed.get_tablets().tablets;
  std::vector<bool> has_request(context.servers.get_server_count());
  for (const RemoteTablet* tablet : tablets) has_request[tablet->leader->index] = true;
  for (const RemoteTablet* tablet : tablets) {
    for (RemoteServer* server : tablet->replicas) {
      if (has_request[server->index]) continue;
      has_request[server->index] = true;
      // Calls to a paused server would accumulate.
      if (context.servers.is_unresponsive(*server) || context.servers.is_silent(*server)) continue;
      ReadChangesRequest request{
          .scan = feed.make_read_settings({}, step.snapshot)
                      .plan->make_request({tablet->id}, {}, SnapshotMode::kAtTimestamp,
                                          step.snapshot.timestamp, kTimeout),
          .earlier_timestamp = step.snapshot.timestamp};
      request.scan.issued = step.snapshot;
      for (const Expression& column : step.columns) request.columns.push_back(column.column);
      context.servers.send_call(*server, kReadChangesMethod, encode_message(request),
                                [](const Result<SharedBytes>&) {});
    }
  }
}

}  // namespace nyala::client_internal
