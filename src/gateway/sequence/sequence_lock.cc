#include "client/master_call.h"

#include "gateway/sequence/sequence_lock.h"

#include <chrono>
#include <utility>

#include "gateway/backend_client.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/sequence/sequence_values.h"
#include "gateway/shared_state.h"
#include "gateway/transaction/commit.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/ddl_entry.h"
#include "protocol/sequence_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// As long as a transaction may block the replay of another gateway's DDL.
constexpr auto kLockTimeout = 3s;
constexpr auto kReleaseTimeout = 2s;
constexpr int kPollMicroseconds = 20'000;

uint64_t fetch_lock_position(uint64_t cluster_sequence_id) {
  pb::ReadSequencesRequest request;
  request.set_sequence_id(cluster_sequence_id);
  return get_or_throw(
             call_master(get_backend_client(), kReadSequencesMethod, request, get_commit_timeout()))
      .lock_position();
}

}  // namespace

Result<pb::SequenceLock> lock_sequence(uint64_t cluster_sequence_id) {
  pb::ChangeCatalogRequest request;
  try {
    request.set_request_id(generate_request_id());
  } catch (const SqlError& error) {
    return make_error(ErrorCode::kInternal, "{}", error.message);
  }
  request.set_reader_id(get_shared_state().reader_id);
  request.set_locked_sequence_id(cluster_sequence_id);
  const Result<pb::ChangeCatalogResponse> response =
      call_master(get_backend_client(), kChangeCatalogMethod, request, get_commit_timeout());
  if (!response) return add_context(response.error(), "lock the sequence on all gateways");
  pb::SequenceLock lock;
  lock.set_sequence_id(cluster_sequence_id);
  lock.set_position(response->entry().position());
  return lock;
}

Result<void> store_locked_state(const pb::SequenceLock& lock, SequenceState state) {
  ++get_shared_state().get_sequence_lock_count(lock.sequence_id());
  pb::UpdateSequenceRequest request;
  request.mutable_expected()->set_sequence_id(lock.sequence_id());
  request.set_required_lock_position(lock.position());
  request.set_new_value(state.last_value);
  request.set_is_new_value_unused(!state.is_called);
  ASSIGN_OR_RETURN(
      const pb::UpdateSequenceResponse response,
      call_master(get_backend_client(), kUpdateSequenceMethod, request, get_commit_timeout()));
  if (response.is_updated()) return {};
  return make_error(ErrorCode::kConflict,
                    "another gateway has used the sequence after this transaction called setval");
}

Result<SequenceState> fetch_counter(uint64_t cluster_sequence_id, SequenceState first_state) {
  pb::ReadSequencesRequest request;
  request.set_sequence_id(cluster_sequence_id);
  ASSIGN_OR_RETURN(
      const pb::ReadSequencesResponse response,
      call_master(get_backend_client(), kReadSequencesMethod, request, kReleaseTimeout));
  if (response.sequences().empty() || !response.sequences(0).has_value()) return first_state;
  return SequenceState{response.sequences(0).value(), !response.sequences(0).is_unused()};
}

void release_sequence_lock(uint64_t cluster_sequence_id, uint64_t lock_position) {
  pb::UpdateSequenceRequest request;
  request.mutable_expected()->set_sequence_id(cluster_sequence_id);
  request.set_released_lock_position(lock_position);
  std::ignore = call_master(get_backend_client(), kUpdateSequenceMethod, request, kReleaseTimeout);
}

void wait_for_sequence_lock(uint64_t cluster_sequence_id) {
  uint64_t previous_position = 0;
  std::chrono::steady_clock::time_point deadline;
  while (const uint64_t position = fetch_lock_position(cluster_sequence_id)) {
    if (position == kEndOfDdlLog) return wait_for_committed_ddl();
    if (std::exchange(previous_position, position) != position) {
      deadline = std::chrono::steady_clock::now() + kLockTimeout;
    } else if (std::chrono::steady_clock::now() > deadline) {
      release_sequence_lock(cluster_sequence_id, position);
    }
    pg_call([] {
      pg_usleep(kPollMicroseconds);
      CHECK_FOR_INTERRUPTS();
    });
  }
}

}  // namespace nyala
