// Sends one step of a transaction to the leaders of its tablets, until each has replied.
#pragma once

#include <functional>
#include <optional>

#include "client/routing/fan_out.h"
#include "protocol/transaction_protocol.h"

namespace nyala::client_internal {

struct StepOptions {
  TransactionHeader header;
  Duration retry_timeout{};
  /// Gets the tablet's position and a step with only its ID. May be null.
  std::function<void(uint32_t, TabletStep&)> fill_step;
  /// Returns false to repeat the step on that tablet after a delay. An error ends the fan-out.
  /// May be null.
  std::function<Result<bool>(uint32_t, TransactionReply&)> accept_reply;
  /// See TransactionRequest.
  IssuedTimestamp issued;
};

/// A tablet that the catalog no longer lists replies kUnknown to a step without operations: it
/// resolves its transactions by itself before it is deleted.
class StepFanOut : public FanOut {
 public:
  StepFanOut(Context& context, TabletSet tablets, StepOptions options);

  /// True if a request is unanswered, or has had an unknown outcome.
  bool may_have_effect() const { return pending_call_count_ != 0 || has_ambiguous_call_; }
  bool has_ambiguous_call() const { return has_ambiguous_call_; }
  /// For a step with is_one_round: true if no request so far can have prepared one of the tablets.
  bool has_unprepared_tablet() const;
  const std::optional<Error>& get_last_error() const { return last_error_; }
  MonotonicTime get_last_error_time() const { return last_error_time_; }
  /// Makes the fan-out end with kTransactionFenced at the next rejection that leaves the step
  /// without effect, or that shows that the tablet will not accept a repetition soon.
  void stop_retries() { are_retries_stopped_ = true; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;
  /// Returns the reply that `failure` stands for, or nothing if the step must be repeated.
  std::optional<TransactionReply> convert_failure(RemoteTablet& tablet, const TabletError& failure);
  /// Turns a successor's kUnknown reply to kCommit into kAborted, if that follows from it. Returns
  /// false if the step must be repeated, because a successor may know more.
  bool resolve_unknown_commit(uint32_t position, TransactionReply& reply);
  void record_ineffective_request(uint32_t position);
  /// Returns false if the step must be repeated.
  Result<bool> handle_reply(uint32_t position, TransactionReply& reply);

  const StepOptions step_options_;
  size_t pending_call_count_ = 0;
  bool has_ambiguous_call_ = false;
  /// By position, the requests that may have prepared the tablet. Empty for other steps.
  std::vector<uint32_t> open_prepare_counts_;
  std::optional<Error> last_error_;
  MonotonicTime last_error_time_;
  bool are_retries_stopped_ = false;
};

/// Sends the step to each presumed leader once. `on_response` may be null.
void send_step_once(Context& context, std::span<RemoteTablet* const> tablets,
                    const TransactionHeader& header,
                    const std::function<void(const Result<SharedBytes>&)>& on_response = nullptr);

}  // namespace nyala::client_internal
