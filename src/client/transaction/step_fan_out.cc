#include "client/transaction/step_fan_out.h"

#include <map>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

constexpr Duration kRefreshInterval = std::chrono::milliseconds(50);

}  // namespace

StepFanOut::StepFanOut(Context& context, TabletSet tablets, StepOptions options)
    : FanOut(context, std::move(tablets),
             {.method = get_step_method(options.header),
              .retry_timeout = options.retry_timeout,
              .waits_in_queue = options.header.step == TransactionStep::kAbort,
              .split_handling = options.header.step == TransactionStep::kCommit
                                    ? SplitHandling::kFollowFirst
                                    : SplitHandling::kRetry}),
      step_options_(std::move(options)) {
  if (step_options_.header.is_one_round && step_options_.header.step == TransactionStep::kPrepare)
    open_prepare_counts_.resize(get_tablet_set().tablets.size());
}

bool StepFanOut::has_unprepared_tablet() const {
  return std::ranges::contains(open_prepare_counts_, 0);
}

void StepFanOut::record_ineffective_request(uint32_t position) {
  if (!open_prepare_counts_.empty()) --open_prepare_counts_[position];
}

std::string StepFanOut::encode_request(std::span<const uint32_t> positions, Duration timeout) {
  TransactionRequest request{timeout, step_options_.header};
  request.issued = step_options_.issued;
  request.steps.reserve(positions.size());
  for (const uint32_t position : positions) {
    if (!open_prepare_counts_.empty()) ++open_prepare_counts_[position];
    // The tablet is asked again later, so a coordinator that dies has reached only some.
    if (context_.environment.should_inject_fault("client.omit_step")) continue;
    TabletStep& step = request.steps.emplace_back(get_tablet_set().tablets[position]->id);
    if (step_options_.fill_step) step_options_.fill_step(position, step);
  }
  ++pending_call_count_;
  return encode_message(request);
}

bool StepFanOut::resolve_unknown_commit(uint32_t position, TransactionReply& reply) {
  const TransactionHeader& header = step_options_.header;
  if (header.step != TransactionStep::kCommit || header.is_decided_in_catalog ||
      reply.state != TransactionState::kUnknown) {
    return true;
  }
  RemoteTablet& tablet = *get_tablet_set().tablets[position];
  if (tablet.is_split()) return false;
  if (reply.error && !tablet.is_deleted) {
    // Only the routes tell whether the deleted tablet was split.
    context_.router.refresh_table(*tablet.table, kRefreshInterval);
    return false;
  }
  // The split tablet is closed, and its commit would not have expired on this successor yet.
  if (position != get_initial_position(position) && reply.timestamp &&
      reply.timestamp <= add_duration(header.attempt_time, kRetryWindow)) {
    reply = {.state = TransactionState::kAborted};
  }
  return true;
}

Result<bool> StepFanOut::handle_reply(uint32_t position, TransactionReply& reply) {
  // That includes a split tablet whose successor is being asked.
  if (is_served(position)) return true;
  if (!resolve_unknown_commit(position, reply)) return false;
  Result<bool> is_final = step_options_.accept_reply
                              ? step_options_.accept_reply(get_initial_position(position), reply)
                              : true;
  if (!is_final.value_or(true)) return false;
  // After a claim, FanOut takes an error as final.
  RETURN_IF_ERROR(claim_tablets({&get_tablet_set().tablets[position]->id, 1}));
  return is_final;
}

std::optional<TransactionReply> StepFanOut::convert_failure(RemoteTablet& tablet,
                                                            const TabletError& failure) {
  const TransactionStep step = step_options_.header.step;
  const bool carries_rows = has_operations(step);
  // The tablet's record says that it was closed before this attempt.
  if (failure.first_successor_id)
    return TransactionReply{.state = TransactionState::kAborted, .error = failure.error};
  if (tablet.is_split()) {
    // A successor tells whether the tablet has committed the attempt before its split.
    if (step == TransactionStep::kCommit) return std::nullopt;
    return TransactionReply{.error = make_deletion_error(tablet)};
  }
  // The rows were checked against stale SQL rules, so repeating the step cannot help.
  const bool is_stale = carries_rows && failure.error.code == ErrorCode::kSchemaMismatch;
  if (!is_stale && (carries_rows || !tablet.is_deleted)) return std::nullopt;
  context_.router.refresh_table(*tablet.table, {});
  return TransactionReply{.error = failure.error};
}

Result<std::vector<TabletError>> StepFanOut::handle_response(const Result<SharedBytes>& bytes) {
  --pending_call_count_;
  const std::vector<RemoteTablet*>& tablets = get_tablet_set().tablets;
  const std::span<const uint32_t> positions = get_current_positions();
  auto response = context_.servers.decode_response<TransactionResponse>(bytes);
  std::vector<TabletError> errors;
  if (response) {
    errors = std::move(response->errors);
  } else {
    has_ambiguous_call_ |= bytes.has_value();
    for (const uint32_t position : positions) {
      errors.push_back({tablets[position]->id, response.error()});
    }
  }
  for (const TabletError& failure : errors) {
    has_ambiguous_call_ |= is_ambiguous(failure.error.code);
    last_error_ = failure.error;
  }
  // Replies and errors each keep the order of the request.
  size_t reply_index = 0;
  size_t error_index = 0;
  const size_t error_count = errors.size();
  for (const uint32_t position : positions) {
    RemoteTablet& tablet = *tablets[position];
    if (response && reply_index < response->tablets.size() &&
        response->tablets[reply_index] == tablet.id) {
      // A deleted tablet, or one that no longer admits the attempt.
      if (response->replies[reply_index].state == TransactionState::kUnknown)
        record_ineffective_request(position);
      ASSIGN_OR_RETURN(const bool is_final,
                       handle_reply(position, response->replies[reply_index++]));
      if (is_final) continue;
      last_error_ = make_contention_error();
      errors.push_back({tablet.id, *last_error_});
    } else if (error_index < error_count && errors[error_index].tablet_id == tablet.id) {
      const TabletError& failure = errors[error_index++];
      if (!is_ambiguous(failure.error.code) && (response || !bytes))
        record_ineffective_request(position);
      context_.router.observe_split(tablet, failure);
      std::optional<TransactionReply> reply = convert_failure(tablet, failure);
      if (reply) RETURN_IF_ERROR(handle_reply(position, *reply));
    }
  }
  if (errors.empty()) return errors;
  last_error_time_ = context_.scheduler.get_time();
  if (are_retries_stopped_ &&
      (!may_have_effect() || last_error_->code == ErrorCode::kResourceExhausted)) {
    // FanOut would repeat the step after a transient code, such as kCancelled.
    return make_error(ErrorCode::kTransactionFenced, "the step is not repeated");
  }
  return errors;
}

void send_step_once(Context& context, std::span<RemoteTablet* const> tablets,
                    const TransactionHeader& header,
                    const std::function<void(const Result<SharedBytes>&)>& on_response) {
  std::map<size_t, std::pair<RemoteServer*, TransactionRequest>> requests;
  for (const RemoteTablet* tablet : tablets) {
    auto& [server, request] = requests[tablet->leader->index];
    server = tablet->leader;
    if (header.step < TransactionStep::kPing) request.steps.push_back({tablet->id});
  }
  for (auto& [server, request] : requests | std::views::values) {
    request.timeout = kCoordinatorTimeout;
    request.header = header;
    context.servers.send_call(*server, kDecisionMethod, encode_message(request),
                              [on_response](const Result<SharedBytes>& bytes) {
                                if (on_response) on_response(bytes);
                              });
  }
}

}  // namespace nyala::client_internal
