// The messages of atomic commits. docs/internals/transactions.md describes the protocol, and
// docs/internals/formats/tablet-protocol.md the bytes.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/outcome_set.h"
#include "common/feature.h"
#include "common/transaction_id.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

/// Each takes a TransactionRequest. See get_step_method.
inline constexpr RpcMethod kTransactionMethod{110};  ///< Requires PeerRole::kReadWrite.
inline constexpr RpcMethod kDecisionMethod{111};     ///< The same, but under any load and catalog.
inline constexpr RpcMethod kRecoveryMethod{112};     ///< Requires PeerRole::kServer.
inline constexpr RpcMethod kCatalogPrepareMethod{113};  ///< Requires PeerRole::kAdmin, as DDL does.

/// Coordinators then set OperationGroup::commutes, and reserve such keys as sharable.
inline constexpr Feature kCommutingIncrementsFeature{.version = 7, .name = "commuting increments"};
/// OperationGroup::returned_columns.
inline constexpr Feature kReturnedRowsFeature{.version = 7, .name = "rows returned by a commit"};
/// TransactionHeader::is_one_round.
inline constexpr Feature kOneRoundCommitFeature{.version = 7, .name = "commits in one round"};

/// A tablet keeps TransactionReply::returned_values for retries, and rejects a row with more.
inline constexpr size_t kMaxReturnedBytes = 16 << 10;

/// A vote is not timely if TransactionHeader::min_commit_time is further ahead of its prepare, so
/// that a recovery can always have that timestamp issued.
inline constexpr Duration kMaxTimelyCommitDelay = std::chrono::milliseconds(200);

/// A participant resolves a transaction whose coordinator has been unresponsive for this long.
inline constexpr Duration kCoordinatorTimeout = std::chrono::milliseconds(700);
/// A participant discards staged chunks whose coordinator has been unresponsive for this long.
inline constexpr Duration kStagingTimeout = std::chrono::minutes(5);

/// Each step before kPing is one log entry on each tablet, and is idempotent. The values are part
/// of the wire and log formats: append only.
enum class TransactionStep : uint8_t {
  kStage = 1,  ///< Stores a chunk of operations, which holds nothing back.
  kPrepare,    ///< Votes. After a yes, the tablet holds back all later work until the decision.
  kExecute,    ///< The whole commit of a transaction with one tablet.
  /// The coordinator's decision, which a fenced tablet ignores. Answered after the execution.
  kCommit,
  kAbort,
  /// Makes the tablet ignore kCommit, and aborts the transaction unless it is prepared.
  kFence,
  kForceCommit,    ///< A decision that another participant or the masters have logged.
  kForget,         ///< Nobody will ask for the decision, so its record may expire.
  kRelease,        ///< Ends a reservation of keys. Decides nothing.
  kPing,           ///< Tells the server that the coordinator is running, and reads its clock.
  kQueryProgress,  ///< Asks the server for TransactionResponse::is_working.
};

/// True if a step carries rows, and is therefore subject to backpressure.
constexpr bool has_operations(TransactionStep step) { return step <= TransactionStep::kExecute; }

constexpr bool is_commit(TransactionStep step) {
  return step == TransactionStep::kCommit || step == TransactionStep::kForceCommit;
}

/// What is the same for all tablets of one step.
struct TransactionHeader {
  TransactionStep step = TransactionStep::kPing;
  TransactionId id;
  /// A server's clock at the start of the attempt. A tablet without a record of the attempt ignores
  /// its steps from kRetryWindow after this, and keeps a record until then.
  Timestamp attempt_time;
  /// The commit timestamp for kCommit and kForceCommit. Otherwise the attempt_time of the first
  /// attempt, which orders reservations.
  Timestamp timestamp;
  /// The sequence of the transaction's first attempt, under which its chunks are staged.
  uint64_t first_sequence = 0;
  bool reports_row_outcomes = false;
  bool is_decided_in_catalog = false;
  /// For kAbort and kRelease: another attempt may follow.
  bool keeps_staged_chunks = false;
  /// For kPrepare: the vote excludes all other work on the tablet until the decision.
  bool locks_all_keys = false;
  /// For kPrepare and kExecute: see CommitOptions::applied_catalog_time.
  std::optional<Timestamp> applied_catalog_time;
  /// For kPrepare with locks_all_keys: see CommitOptions::min_write_versions.
  std::map<TableId, uint32_t> min_write_versions;
  /// For kPrepare: the commit timestamp will not be lower, so earlier work and snapshots need not
  /// wait for the decision. It need not be issued yet. Zero if the operations have a MarkRequest.
  Timestamp min_commit_time;
  /// For kPrepare: the attempt commits at min_commit_time if all votes are timely, unless a tablet
  /// logs its abort. For kFence: pins the vote, except on the home. For kAbort: the votes may all
  /// be timely, so a tablet ignores the step once its vote is pinned.
  bool is_one_round = false;
};

constexpr RpcMethod get_step_method(const TransactionHeader& header) {
  const TransactionStep step = header.step;
  if (step == TransactionStep::kPrepare && header.is_decided_in_catalog)
    return kCatalogPrepareMethod;
  if (has_operations(step)) return kTransactionMethod;
  const bool is_recovery = step >= TransactionStep::kFence && step <= TransactionStep::kForget;
  return is_recovery ? kRecoveryMethod : kDecisionMethod;
}

/// What is particular to one tablet.
struct TabletStep {
  TabletId tablet_id;
  uint32_t schema_version = 0;
  /// The number of chunks that were staged before this step.
  uint32_t staged_chunk_count = 0;
  /// With has_operations, OperationGroups. For kAbort, the ReadWriteSet to reserve, or nothing.
  SharedBytes operations;
  /// For kPrepare, an encoded ParticipantList. Empty if the decision is in the catalog.
  SharedBytes participants;
  /// For kPrepare: the tablet serves nothing from the commit timestamp on.
  bool is_removed_by_commit = false;
};

struct TransactionRequest {
  Duration timeout{};
  TransactionHeader header;
  std::vector<TabletStep> steps;
  /// For kPrepare and kExecute. See WriteRequest::issued.
  IssuedTimestamp issued;
  std::optional<RequestOrigin> origin;
};

/// The values are part of the wire and file formats: append only.
enum class TransactionState : uint8_t {
  kOpen = 1,
  kPrepared,
  kCommitted,
  kAborted,
  /// The tablet has no record of the attempt, and will never prepare or execute it.
  kUnknown,
};

/// A row whose outcome would not have been among the allowed ones.
struct RowRejection {
  uint32_t batch_index = 0;
  std::string key;
  RowOutcome outcome{};
};

struct TransactionReply {
  TransactionState state = TransactionState::kUnknown;
  /// The prepare or commit timestamp. With kStaleCatalog, that of the last commit with DDL. With
  /// kUnknown, that of the step's log entry, or zero.
  Timestamp timestamp;
  /// Why the tablet voted no: a rejection, perhaps with the error of an expression, or only an
  /// error. kConflict means that another attempt may succeed.
  std::optional<RowRejection> rejection;
  std::optional<Error> error;
  /// After kAbort with a reservation: older work on the reserved keys is unfinished. After a
  /// vote with kConflict: the result depends on other work that shares its keys.
  bool is_contended = false;
  /// With is_contended, see WorkQueue::count_preceding_reservations. It is not saved or sent.
  uint8_t preceding_reservation_count = 0;
  /// With kPrepared: the vote is a yes to a prepare with is_one_round, and min_commit_time is a
  /// valid commit timestamp. Only the reply to a kFence without is_one_round may err toward true.
  bool is_timely = false;
  /// A recovery has counted the vote toward a commit, so the coordinator cannot retract it.
  bool is_pinned = false;
  /// After the execution: the number of rows by the value of their outcome, and the outcome of each
  /// row with reports_row_outcomes.
  std::vector<uint64_t> outcome_counts;
  RowOutcomes outcomes;
  /// If the row with returned_columns was inserted or updated: their new values, from write_value.
  std::string returned_values;
  /// For a prepare with locks_all_keys: no row has changed after this timestamp. It is not saved,
  /// and may differ between replicas.
  Timestamp last_write_time;
  /// The same for the writes of TabletStore::get_last_row_growth_time.
  Timestamp last_row_growth_time;
  /// The tablet still keeps its commit for other participants. It is not saved.
  bool is_unpurged = false;
};

/// A server sends this, with a retry_delay, instead of a reply with is_contended. Versions up to
/// 0.3.0 send the reply.
inline Error make_contention_error() {
  return {ErrorCode::kResourceExhausted, "concurrent work uses the same rows"};
}

struct TransactionResponse {
  Timestamp server_clock;
  /// Parallel to `replies`.
  std::vector<TabletId> tablets;
  std::vector<TransactionReply> replies;
  std::vector<TabletError> errors;
  /// For kQueryProgress: the server is advancing the dry run or the execution of the attempt.
  bool is_working = false;
};

/// Where a participant was when the transaction began.
struct Participant {
  TableId table_id;
  TabletId tablet_id;
  /// Indexes into ParticipantList::addresses, the leader first.
  std::vector<uint32_t> replica_indexes;
};

/// The first participant is the transaction's home, which resolves it if the coordinator fails. The
/// home stores all participants, and every other participant stores only the home.
struct ParticipantList {
  std::vector<Address> addresses;
  std::vector<Participant> participants;
};

/// True if `participants` is a valid ParticipantList of a home with other participants.
bool lists_other_participants(const SharedBytes& participants);

/// Rows of one batch for one tablet.
struct OperationGroup {
  uint32_t batch_index = 0;
  /// Nothing if every possible outcome is allowed.
  std::optional<OutcomeSet> allowed_outcomes;
  /// Runs from OperationEncoder.
  std::string_view operations;
  /// Other writes that delete no row can make its outcomes unacceptable only by an overflow. So it
  /// shares its keys with them. See tablet/apply/increment_bounds.h.
  bool commutes = false;
  /// Varint column IDs. Requires a kExecute step with only this group, which has one row.
  std::string_view returned_columns;

  /// Returns a copy with `other_operations`.
  OperationGroup replace_operations(std::string_view other_operations) const {
    OperationGroup group = *this;
    group.operations = other_operations;
    return group;
  }
};

std::string encode_returned_columns(std::span<const ColumnId> columns);
/// Errors: kInvalidArgument, and kSchemaMismatch for a column that `schema` lacks.
Result<std::vector<ColumnId>> decode_returned_columns(const Schema& schema,
                                                      std::string_view encoded);

void append_group(std::string& output, const OperationGroup& group);
/// Reads the next of concatenated groups. Marks `reader` failed if it is malformed.
OperationGroup read_group(ByteReader& reader);
/// For valid operations that a client encoded under an earlier schema. Returns kSchemaMismatch if
/// they are unchecked or commute although, with the columns that were added since, a row may be too
/// large.
Result<void> validate_stale_group(const Schema& schema, const OperationGroup& group);

}  // namespace nyala
