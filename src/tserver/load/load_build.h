// The writes that a builder collects for one load file.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/load_protocol.h"
#include "tablet/tablet_descriptor.h"

namespace nyala {

/// Thread ownership: the event loop.
struct LoadBuild {
  /// A client with writes in the build.
  struct Participant {
    struct Waiter {
      RpcResponder responder;
      /// See RpcResponder::track_call.
      std::weak_ptr<void> token;
    };

    /// False if the client has died or given up. Its writes must then not apply long afterwards, or
    /// spoil the build by applying as rows.
    bool is_waiting(MonotonicTime now) const;

    size_t held_bytes = 0;
    bool has_requested_seal = false;
    /// The calls of kAwaitBuildMethod.
    std::vector<Waiter> waiters;
    /// Without one of those, it counts as waiting until then.
    MonotonicTime await_deadline;
    /// From the last call of kRenewBuildMethod.
    uint64_t last_renewed_sequence = 0;
    Timestamp renewed_first_attempt;
  };

  void add_write(LoadRowsRequest write, MonotonicTime now);
  /// Removes the client's writes, and returns its waiters.
  std::vector<Participant::Waiter> remove_client(ClientId client_id);
  /// Requires that the write's client is a participant.
  void renew_identity(WriteIdentity& identity) const;
  /// True if the clients that have requested a seal have half of the bytes, or if one has and no
  /// write has arrived for some time.
  bool is_seal_requested(MonotonicTime now) const;

  BuildId id;
  std::shared_ptr<const TabletDescriptor> descriptor;
  MonotonicTime creation_time;
  MonotonicTime last_write_time;
  /// Set once it has waited for a member that is not ready.
  std::optional<MonotonicTime> member_deadline;
  size_t max_row_count = 0;
  /// It takes no further write.
  bool is_sealed = false;
  /// In the order of their arrival. A running job has taken them.
  std::vector<LoadRowsRequest> writes;
  std::map<ClientId, Participant> participants;
  /// The memory of the writes, their size before compression, and their rows.
  size_t held_bytes = 0;
  size_t size_bytes = 0;
  size_t row_count = 0;
};

}  // namespace nyala
