// What the servers have answered to one execution of a stage, and the outputs that they retain.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "client/scheduler.h"
#include "client/server_pool.h"
#include "protocol/exchange_protocol.h"

namespace nyala::client_internal {

struct Context;

/// It renews the outputs while it exists, and releases them when it is destroyed.
class StageResult {
 public:
  struct Part {
    RemoteServer* server = nullptr;
    /// The buckets of the covered tablets, or the partitions of the source.
    std::vector<uint32_t> partitions;
    StageResponse response;
  };

  explicit StageResult(Context& context);
  ~StageResult() { send_retention(/*is_released=*/true); }

  ExchangeId get_exchange_id() const { return exchange_id_; }
  /// Declares that `server` may retain an output, even if its response is not used.
  void add_server(RemoteServer& server);
  void add_part(Part part) { parts_.push_back(std::move(part)); }
  void clear_parts() { parts_.clear(); }

  const std::vector<Part>& get_parts() const { return parts_; }
  uint64_t get_output_bytes() const;
  /// The least StageResponse::max_input_bytes, or a default if that is less.
  uint64_t get_max_input_bytes() const;
  ExchangeLocation describe_location() const;

 private:
  void send_retention(bool is_released);
  void schedule_renewal();

  Context& context_;
  const ExchangeId exchange_id_;
  /// By RemoteServer::index.
  std::map<size_t, RemoteServer*> servers_;
  std::vector<Part> parts_;
  Timer renewal_timer_;
};

/// Returns the error that tells a DistributedScanner to repeat its stages.
Error make_lost_input_error(const Error& cause);
bool is_lost_input_error(const Error& error);

}  // namespace nyala::client_internal
