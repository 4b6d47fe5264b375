// A master's side of the write leases. docs/internals/replication.md has the argument.
#pragma once

#include <vector>

#include "master/membership/lease_probe.h"
#include "server/server_core.h"

namespace nyala {

/// Serves kRecordContactMethod from a ContactLog whose timestamps survive a restart. A master that
/// lacks them fetches a bound from the other masters.
///
/// Thread ownership: the event loop.
class DurableContactLog {
 public:
  /// Blocks. `core` must outlive this object.
  explicit DurableContactLog(ServerCore& core);

  /// Declares that this master may have received timestamps that its disk lacks. Until it has
  /// fetched their bound, it abstains if a caller suspects a server that it has not heard.
  void mark_incomplete();
  /// Asks the other masters if necessary. Requires that this master has joined them.
  void fetch_bound();
  /// True until the answers to the first such request are saved.
  bool is_fetch_pending() const { return is_fetch_pending_; }

 private:
  /// The contents of the file.
  struct State {
    Timestamp bound;
    bool is_incomplete = false;
  };

  void load_state();
  void handle_call(const SharedBytes& bytes, const RpcResponder& responder);
  void finish_fetch(const ProbeResponses& responses);
  /// Runs `on_saved` once the file has the current state_, or the attempt has failed.
  void save_state(Task on_saved);
  void start_next_save();

  ServerCore& core_;
  Environment& environment_;
  const std::string path_;
  /// No boot record showed at the start that the disk is current.
  const bool is_disk_unproven_;
  RpcClient rpc_client_;
  ContactLog log_;
  State state_;
  State saved_state_;
  bool is_saving_ = false;
  bool is_fetch_pending_ = false;
  /// Each with the bound that it awaits.
  std::vector<std::pair<Timestamp, Task>> save_waiters_;
};

}  // namespace nyala
