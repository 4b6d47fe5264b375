// A submission, divided into one encoded write per tablet.
#pragma once

#include <list>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "client/outdated_handles.h"
#include "client/routing/router.h"
#include "client/write.h"

namespace nyala::client_internal {

struct SessionState;
struct Submission;

/// The most log entries that one submission can make on one tablet.
inline constexpr uint64_t kMaxPartCount = 1 << 16;

enum class WriteState : uint8_t {
  kWaiting,        ///< Behind a failed write of its session and tablet, or failed itself.
  kQueued,         ///< In a server's queue, until the end of the loop iteration.
  kFetchingClock,  ///< Waits for the call call_id, which reads a clock for first_attempt.
  kInFlight,       ///< In the call call_id.
  kFinished,
};

/// One log entry's worth of rows.
struct PendingWrite {
  Submission* submission = nullptr;
  RemoteTablet* tablet = nullptr;
  /// The session's neighboring unfinished writes to the tablet.
  PendingWrite* previous = nullptr;
  PendingWrite* next = nullptr;
  /// Replaces the next two members in one of Submission::divided_writes.
  const std::string* divided_operations = nullptr;
  /// The position in Submission::operations.
  size_t operations_offset = 0;
  uint32_t operations_size = 0;
  /// The position in Submission::row_indexes.
  uint32_t first_row = 0;
  uint32_t row_count = 0;
  /// Added to Submission::first_sequence.
  uint16_t part_index = 0;
  WriteState state = WriteState::kWaiting;
  /// An attempt that gave no answer may have applied, or may still apply.
  bool is_ambiguous = false;
  /// See WritePipeline::redirect_write.
  bool was_redirected = false;
  /// These three are for producers. See WriteIdentity.
  bool is_report_only = false;
  /// No removed tablet with a lower ID than this origin ID has applied the write, unless
  /// is_report_only.
  TabletId min_possible_tablet_id;
  /// The running RemovedWriteLookup, during which the write is kQueued.
  std::shared_ptr<void> lookup;
  Timestamp first_attempt;
  uint64_t call_id = 0;
};

struct Submission : std::enable_shared_from_this<Submission> {
  explicit Submission(Scheduler& scheduler) : timeout_timer(scheduler) {}

  std::string_view get_operations(const PendingWrite& write) const {
    if (write.divided_operations != nullptr) return *write.divided_operations;
    return operations.get_view().substr(write.operations_offset, write.operations_size);
  }

  OperationId id;
  std::shared_ptr<SessionState> session;
  RoutesHandle routes;
  /// They own the tablets of the divided_writes that have moved to new ranges.
  std::vector<RoutesHandle> later_routes;
  /// Those of the batches. Empty with ClientOptions::ignores_sql_rules.
  std::vector<WriteSpec> checked_specs;
  WrittenDefinition definition;
  uint64_t first_sequence = 0;
  /// See WriteOptions.
  std::optional<Timestamp> applied_catalog_time;
  /// The greatest number of writes to one tablet.
  uint32_t part_count = 1;
  SharedBytes operations;
  /// See WriteIdentity.
  uint64_t fingerprint = 0;
  uint64_t legacy_fingerprint = 0;
  /// The unfinished write that binds a producer's sequence number to the fingerprint.
  std::shared_ptr<Submission> binding;
  /// The writes are in no queue yet, because this binding or an earlier one is unfinished, or
  /// because earlier writes have yet to be divided.
  bool is_held = false;
  /// The submission's row numbers, grouped by write.
  std::vector<uint32_t> row_indexes;
  /// The parts for one tablet are consecutive and in order.
  std::vector<PendingWrite> writes;
  /// Those that have replaced a write whose tablet got several successors, with their operations.
  /// Each keeps that write's sequence number, and has appended its rows to row_indexes.
  std::list<std::pair<PendingWrite, std::string>> divided_writes;
  size_t unfinished_write_count = 0;
  /// The greatest commit timestamp in its responses to kDeferredIssueWriteMethod.
  Timestamp max_deferred_timestamp;
  std::optional<Error> last_transient_error;
  WriteResult result;
  WriteCallback on_result;
  Timer timeout_timer;
};

/// Rejects a submission whose names, types or SQL rules are not those of `routes`.
Result<void> check_definition(const Submission& submission, const TableRoutes& routes);

/// Sets both fingerprints of an encoded submission. Submission::fingerprint depends neither on the
/// division into batches nor on the order of columns. `is_tagged` selects its format.
void set_fingerprints(Submission& submission, bool is_tagged);

/// Returns the outcomes of the rows of `write` among `outcomes`, which may be those of a tablet
/// from which its own was split. Returns nothing if no such tablet had that many of its rows.
/// It selects only the rows in `selected_subbucket`, which must lie within the write's tablet.
std::optional<RowOutcomes> select_outcomes(const PendingWrite& write, Subbucket selected_subbucket,
                                           const RowOutcomes& outcomes);

HashPosition get_binding_position(const TableRoutes& routes, ClientId client_id);
/// Returns the tablet that holds the producer's bindings: the oldest one at that hash position.
RemoteTablet& choose_binding_tablet(const TableRoutes& routes, ClientId client_id);

/// Validates, routes and encodes batches. Holds only reusable buffers.
class SubmissionEncoder {
 public:
  /// Fills the operations, row_indexes, writes and part_count of `submission` from its routes.
  /// With `is_restartable`, each row's part depends only on the arguments, the buckets and the
  /// ranges, and on no split.
  Result<void> encode_batches(std::span<const WriteBatch> batches, size_t max_write_bytes,
                              Submission& submission, bool is_restartable = false);

 private:
  Result<void> route_rows(const TableRoutes& routes);
  void group_rows(const TableRoutes& routes, std::vector<uint32_t>& row_indexes);
  void measure_rows(const Table& table, std::span<const WriteBatch> batches);
  /// Requires measure_rows.
  Result<void> assign_parts(const TableRoutes& routes, size_t max_write_bytes, bool is_restartable);
  void encode_rows(std::span<const uint32_t> rows, std::string& output);

  std::vector<OperationEncoder> encoders_;
  /// The submission's row number at which each batch starts, and the total.
  std::vector<uint32_t> batch_offsets_;
  std::vector<uint32_t> tablet_by_row_;
  /// Indexed by tablet, and zero between calls: first the row count, then the end of the group.
  std::vector<uint32_t> tablet_cursors_;
  std::vector<uint32_t> used_tablets_;
  std::vector<uint32_t> group_ends_;
  std::vector<uint32_t> row_sizes_;
  /// Empty if the whole submission fits into one write.
  std::vector<uint16_t> part_by_row_;
  std::vector<uint32_t> batch_rows_;
};

}  // namespace nyala::client_internal
