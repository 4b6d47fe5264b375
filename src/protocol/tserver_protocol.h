// The messages between clients and tablet servers. docs/internals/formats/tablet-protocol.md has
// the bytes.
//
// A request names tablets, and its response accounts for each of them exactly once. An RPC error
// applies to the whole request. Every response carries the server's hybrid logical clock.
#pragma once

#include <absl/container/inlined_vector.h>

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "common/bytes.h"
#include "common/data/row_change.h"
#include "common/data/row_operation.h"
#include "common/ids.h"
#include "common/result.h"
#include "io/rpc.h"
#include "protocol/request_origin.h"

namespace nyala {

inline constexpr RpcMethod kWriteMethod{100};           ///< Requires PeerRole::kReadWrite.
inline constexpr RpcMethod kLatestSnapshotMethod{101};  ///< This and the rest: kReadOnly.
inline constexpr RpcMethod kScanMethod{102};
inline constexpr RpcMethod kReadChunkMethod{103};
inline constexpr RpcMethod kSnapshotLeaseMethod{104};
inline constexpr RpcMethod kConsumerLeaseMethod{155};
inline constexpr RpcMethod kChecksumMethod{105};
inline constexpr RpcMethod kCheckVersionMethod{107};

/// Why a server did not serve one tablet.
///
///   kNotLeader          Retry at the hinted leader, or at another replica.
///   kNotFound           The server has no such replica, or it was split: refresh the routes.
///   kUnavailable        The replica is starting, being copied or failed: use another.
///   kReplicaLagging     The replica is behind the snapshot or the schema version: use another.
///   kResourceExhausted  Retry after retry_delay. So does kDiskFull.
///   kTimedOut           The request's timeout passed. A write may still apply.
///   kOutcomeUnknown     Leadership was lost after the append. A write may still apply.
///   kSnapshotNotConfirmed  See SnapshotMode::kLatest.
///   kSnapshotTooOld     This replica has discarded the history.
///   kSchemaMismatch     The client's table definition is stale: reload it.
///   kInvalidArgument, kLimitExceeded  Permanent.
///
/// Except with kTimedOut and kOutcomeUnknown, this attempt had no effect.
struct TabletError {
  TabletId tablet_id;
  Error error;
  ServerId leader_id;  ///< Zero if unknown.
  Address leader_address;
  Duration retry_delay{};
  /// If set, the tablet was split. Its halves have this ID and the next, and began on its servers.
  TabletId first_successor_id;
};

/// The result of a client's fetch from the timestamp tablet. All zero if the client has none, and
/// the server then fetches.
struct IssuedTimestamp {
  Timestamp timestamp;
  TabletId tablet_id;
  uint64_t fence_epoch = 0;
};

// Writes

/// A write whose log entry is later than its first_attempt plus this window gets kExpired.
inline constexpr Duration kRetryWindow = std::chrono::minutes(2);
/// How long a tablet remembers the sequence numbers of a restartable client after its last write.
inline constexpr Duration kRestartableClientWindow = std::chrono::days(7);

/// What makes a write exactly-once. On each tablet, a client's writes apply in sequence order.
struct WriteIdentity {
  ClientId client_id;
  /// Starts at 1. One sequence number may be used on many tablets, once on each.
  uint64_t sequence = 0;
  /// The client will not retry anything below it. At most `sequence`.
  uint64_t lowest_unfinished_sequence = 0;
  /// The client's previous write to this tablet if that is unfinished, or zero. Recompute it for
  /// each attempt. Applying this write fences every lower sequence that has not yet applied.
  uint64_t predecessor_sequence = 0;
  /// The greatest server_clock that the client had seen at the first attempt; never advanced by
  /// the client's own clock. It must not change while any attempt may still apply.
  Timestamp first_attempt;
  /// The application chose client_id and sequence, and may resend them after it restarts.
  bool is_restartable = false;
  /// A write without rows that binds the sequence to the fingerprint, in any order. One tablet
  /// holds a producer's bindings, which detect other rows even if those go to other tablets.
  bool is_binding = false;
  /// A nonzero hash of the whole submission if is_restartable. Zero in the logs of version 0.2.0.
  /// See write_fingerprint.h.
  uint64_t fingerprint = 0;
  /// The fingerprint that version 0.3.0 stored for the same submission, or for a table with a
  /// hidden key that of the other later format. Zero in the logs of 0.3.0 and earlier.
  uint64_t legacy_fingerprint = 0;
  /// A tablet that this one replaces may have applied the sequence, so this one must not.
  bool is_report_only = false;
  /// See WriteOptions.
  std::optional<Timestamp> applied_catalog_time;

  friend bool operator==(const WriteIdentity&, const WriteIdentity&) = default;
};

struct TabletWrite {
  TabletId tablet_id;
  WriteIdentity identity;
  /// An older version is accepted while the operations are valid in the current one.
  uint32_t schema_version = 0;
  /// Runs from OperationEncoder, with rows of this tablet only.
  SharedBytes operations;
};

struct WriteRequest {
  /// This long after the admission, the server responds with what it has, and kTimedOut for the
  /// other writes.
  Duration timeout{};
  /// Several may name one tablet; they are appended in this order.
  std::vector<TabletWrite> writes;
  /// The time until the client abandons the last of the writes. A request that the server cannot
  /// admit by then is rejected at once.
  Duration max_delay = std::chrono::minutes(1);
  /// Its fetch began after all of the writes did.
  IssuedTimestamp issued;
  std::optional<RequestOrigin> origin;
};

/// The values are part of the wire format: append only.
enum class WriteStatus : uint8_t {
  kApplied = 1,  ///< By this attempt or an earlier one, whose timestamp and outcomes are returned.
  /// The sequence is below a lowest_unfinished_sequence of this client, so its outcomes are gone.
  /// It was not applied again. With a fingerprint, an earlier attempt executed the same rows at or
  /// below commit_timestamp, and `outcomes` has one element for each, or one for all of them.
  kAlreadyFinished,
  kFenced,      ///< A higher sequence applied first. No attempt has applied or ever will.
  kOutOfOrder,  ///< The predecessor has not applied. Retry after it.
  /// first_attempt is older than the retry records. This attempt had no effect, and the outcome of
  /// earlier ones is unknown. If none was ambiguous, resend with a new first_attempt.
  kExpired,
  kFailed,          ///< See `failure`.
  kSequenceReused,  ///< The sequence has another fingerprint. Not applied.
  kPurged,          ///< The tablet no longer knows whether the sequence applied. Not applied now.
  /// Like kExpired, but only because time has stepped. No attempt has applied or ever will, so
  /// resend with a new first_attempt.
  kRenewable,
};

using RowOutcomes = absl::InlinedVector<RowOutcome, 16>;

/// False for a rejection.
inline bool is_delivered(RowOutcome outcome) {
  return is_applied(outcome) || outcome == RowOutcome::kSkipped || outcome == RowOutcome::kNotFound;
}

struct TabletWriteResult {
  WriteStatus status = WriteStatus::kFailed;
  Timestamp commit_timestamp;          ///< kApplied and kAlreadyFinished.
  RowOutcomes outcomes;                ///< With kApplied, one per row, in order.
  std::optional<TabletError> failure;  ///< kFailed only.
};

struct WriteResponse {
  Timestamp server_clock;
  /// One per write, in request order.
  std::vector<TabletWriteResult> results;
};

// Snapshots

/// Has a majority of each tablet confirm that the server leads it, and that it is not dropped. With
/// no tablets, this only reads the server's clock, as a first write needs.
struct LatestSnapshotRequest {
  Duration timeout{};
  std::vector<TabletId> tablets;
  /// Ignored. An overloaded server of 0.6.0 delays a request that has it.
  bool is_for_query = false;
};

struct LatestSnapshotResponse {
  /// At or above every write to `confirmed_tablets` acknowledged before the request was sent.
  Timestamp server_clock;
  std::vector<TabletId> confirmed_tablets;
  std::vector<TabletError> errors;
};

/// A tablet that has a newer schema version by `issued.timestamp` gives kSchemaMismatch. Any
/// replica answers.
struct CheckVersionRequest {
  Duration timeout{};
  IssuedTimestamp issued;
  uint32_t schema_version = 0;
  std::vector<TabletId> tablets;
};

struct CheckVersionResponse {
  Timestamp server_clock;
  std::vector<TabletId> covered_tablets;
  std::vector<TabletError> errors;
};

inline constexpr Duration kMaxLeaseDuration = std::chrono::minutes(10);

/// Takes or renews a lease on each tablet's leader. Idempotent. Until the lease expires, every
/// replica can serve `timestamp`. A tablet gives kSnapshotTooOld if `timestamp` is neither within
/// its history window nor leased.
struct SnapshotLeaseRequest {
  Duration timeout{};
  uint64_t lease_id = 0;  ///< Random.
  Timestamp timestamp;
  /// At most kMaxLeaseDuration, or kMaxConsumerRetention with kConsumerLeaseMethod, which requires
  /// PeerRole::kReadWrite. Zero releases the lease.
  Duration duration{};
  std::vector<TabletId> tablets;
};

/// The tablets without an error succeeded.
struct SnapshotLeaseResponse {
  Timestamp server_clock;
  std::vector<TabletError> errors;
  /// One per tablet, in request order, so that the client notices ranges that it has not leased.
  std::vector<uint32_t> schema_versions;
};

// Scans

/// The values are part of the wire format: append only.
enum class SnapshotMode : uint8_t {
  /// Any replica serves `timestamp`, after waiting until it is safe.
  kAtTimestamp = 1,
  /// The leader fetches one timestamp for all covered tablets.
  kLatest,
};

struct ScanRequest {
  /// The server abandons the scan after this long, or when the connection closes.
  Duration timeout{};
  SnapshotMode snapshot_mode = SnapshotMode::kAtTimestamp;
  Timestamp timestamp;  ///< Unused with kLatest.
  /// A tablet with a newer version gives kSchemaMismatch, which also exposes stale routes.
  uint32_t schema_version = 0;
  /// An encoded ScanPlan. Its `keys` may include keys of tablets that are not in the request.
  SharedBytes plan;
  /// Distinct, and all of one table.
  std::vector<TabletId> tablets;
  /// The fetch that returned `timestamp`. Empty if the user or a leader chose it.
  IssuedTimestamp issued;
  /// Ignored. An overloaded server of 0.6.0 rejects a request that has it.
  bool is_new_query = false;
  std::optional<RequestOrigin> origin;
};

struct TabletLeader {
  TabletId tablet_id;
  Address address;
};

/// An evaluation error such as kDivisionByZero is the RPC's error. So is kLimitExceeded if the
/// result is too large for one message: a plan without aggregation or limit should use chunks.
struct ScanResponse {
  Timestamp server_clock;
  Timestamp snapshot;
  std::vector<TabletId> covered_tablets;
  std::vector<TabletError> errors;
  /// One partial result for the merger, over exactly covered_tablets. Empty if there are none.
  SharedBytes partial_result;
  /// The latest commit timestamp of a transaction with DDL on these tablets. A gateway must not
  /// show its rows under an older catalog.
  Timestamp catalog_commit_time;
  /// See ScanResult::announced_key_bits.
  uint64_t announced_key_bits = 0;
  /// The server's time: until the snapshot was safe, then until a thread began, and from then on.
  Duration snapshot_wait{};
  Duration queue_wait{};
  Duration scan_time{};
  /// The leaders of the covered tablets that the server only follows.
  std::vector<TabletLeader> other_leaders;
  /// Set if the request has an origin.
  std::optional<Duration> attributed_cpu_time;
};

/// Reads the next rows of a row stream. The server keeps no state between requests.
struct ReadChunkRequest {
  /// Its plan has no aggregation and no sort keys. Its limit is left to the client.
  ScanRequest scan;
  /// One per tablet: the inclusive encoded key to resume at, or empty for the beginning.
  std::vector<std::string> start_keys;
  /// The size that the response should have. It can be exceeded by one key interval per thread.
  uint64_t target_bytes = 0;
  /// If set, the plan reads these changes instead of the rows of the snapshot, and has
  /// kChangeColumnId as a further projection. Requires SnapshotMode::kAtTimestamp.
  std::optional<ChangeSelection> changes;
};

/// All matching rows with keys in [start key, next_key), in any order.
struct TabletChunk {
  TabletId tablet_id;
  /// Nothing at the end of the tablet. It equals the start key if target_bytes was reached first,
  /// but at least one tablet of a response without errors makes progress.
  std::optional<std::string> next_key;
  /// Each for read_column_batch, with the plan's projections.
  std::vector<SharedBytes> batches;
};

struct ReadChunkResponse {
  Timestamp server_clock;
  Timestamp snapshot;
  std::vector<TabletChunk> chunks;
  std::vector<TabletError> errors;
  /// See ScanResponse.
  Timestamp catalog_commit_time;
  /// See ScanResult::announced_key_bits.
  uint64_t announced_key_bits = 0;
  /// See ScanResponse.
  std::optional<Duration> attributed_cpu_time;
};

/// Any replica answers. Replicas with equal rows and schema versions have equal checksums.
struct ChecksumRequest {
  Duration timeout{};
  Timestamp timestamp;
  std::vector<TabletId> tablets;
};

struct TabletChecksum {
  TabletId tablet_id;
  uint32_t schema_version = 0;
  uint64_t row_count = 0;
  uint64_t checksum = 0;

  friend bool operator==(const TabletChecksum&, const TabletChecksum&) = default;
};

struct ChecksumResponse {
  Timestamp server_clock;
  std::vector<TabletChecksum> checksums;
  std::vector<TabletError> errors;
};

// Encoding

/// Defined for every request and response above.
template <class Message>
std::string encode_message(const Message& message);

/// Decodes untrusted bytes, of which the result holds slices. Errors: kCorruption, and
/// kUnsupported for a newer format version.
template <class Message>
Result<Message> decode_message(const SharedBytes& encoded);

/// Sets the `origin` of an encoded request that has none.
void append_origin(std::string& encoded_request, const RequestOrigin& origin);

/// The encoding of a WriteIdentity, which log entries share. Reading marks `reader` failed if the
/// sequence numbers are inconsistent.
void write_identity(ByteWriter& writer, const WriteIdentity& identity);
WriteIdentity read_identity(ByteReader& reader);

}  // namespace nyala
