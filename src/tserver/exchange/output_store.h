// The outputs of stages that a server retains for later stages.
#pragma once

#include <map>
#include <memory>
#include <mutex>

#include "exec/exchange/partitioned_run.h"
#include "io/environment.h"
#include "protocol/exchange_protocol.h"

namespace nyala {

/// The outputs are only in memory: a client that has lost one repeats its stage. Thread-safe.
class OutputStore {
 public:
  explicit OutputStore(Environment& environment) : environment_(environment) {}

  /// Does nothing if call_token has expired, since the release may have arrived too.
  void add_output(ExchangeId exchange_id, OutputId output_id,
                  std::shared_ptr<const exec::RunList> runs, const std::weak_ptr<void>& call_token);
  /// Returns null if there is no such output.
  std::shared_ptr<const exec::RunList> find_output(ExchangeId exchange_id, OutputId output_id);
  void update_retention(const RetentionRequest& request);
  void remove_expired_outputs();

 private:
  struct Exchange {
    MonotonicTime expiry_time;
    std::map<OutputId, std::shared_ptr<const exec::RunList>> outputs;
  };

  Environment& environment_;
  std::mutex mutex_;
  std::map<ExchangeId, Exchange> exchanges_;  ///< Guarded by mutex_.
};

/// Returns the page at request.position. It ends with the part that reaches page_bytes.
FetchResponse read_output_page(const exec::RunList& runs, const FetchRequest& request,
                               size_t page_bytes);

}  // namespace nyala
