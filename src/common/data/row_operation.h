// Write operations: their description, their outcomes and their encoding in requests and the log.
//
// Encoded operations are a sequence of runs. A run is a WriteSpec, a row count and the rows; a row
// is its encoded key and one value per assignment and parameter. Runs concatenate, and apply in
// order.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/column_batch.h"
#include "common/data/schema.h"
#include "common/ids.h"
#include "common/limits.h"

namespace nyala {

enum class OperationKind : uint8_t {
  kInsert = 1,  ///< kDuplicateKey if the row exists.
  kUpsert,      ///< Inserts, or applies the update actions if the row exists.
  kUpdate,      ///< kNotFound if the row is absent.
  kDelete,      ///< kNotFound if the row is absent.
};

/// What an assignment does to an existing row.
enum class UpdateAction : uint8_t {
  kKeep,
  kSet,
  kIncrement,  ///< Integer, decimal and floating-point columns. NULL on either side gives NULL.
};

/// A comparison of the assignment's value (left) with the stored value (right) that an existing
/// row must satisfy.
enum class VersionGuard : uint8_t {
  kNone,
  kGreater,  ///< As in SQL, this and the next fail if either value is NULL. Failure is kSkipped.
  kGreaterOrEqual,
  /// The values must be identical: NULL equals NULL, every NaN is equal, and -0 differs from 0.
  /// Failure is kConflict. These guards are checked before the others.
  kUnchanged,
};

/// The use of one value per row. A non-key column may have several assignments, of which at most
/// one sets it on insert and at most one changes it on update. A floating-point key column may be
/// set on update to a value that equals the key's, which changes only the sign of a zero.
struct Assignment {
  ColumnId column;
  UpdateAction update_action = UpdateAction::kSet;
  bool sets_on_insert = true;
  VersionGuard guard = VersionGuard::kNone;

  friend bool operator==(const Assignment&, const Assignment&) = default;
};

/// One for the insert, one for the update and one for a guard, per column.
inline constexpr size_t kMaxAssignmentCount = 3 * kMaxColumnCount;

/// What a transaction does with an operation's key. See tablet/transaction/row_marks.h.
/// The values are part of the formats: append only.
enum class MarkAction : uint8_t {
  kNone,
  kCheck,  ///< A mark of another owner after MarkRequest::write_time gives kConflict.
  /// These three add a mark, which conflicts with a deletion, with any write, or with any but an
  /// update.
  kMarkExistence,
  kMarkValues,
  kMarkAbsence,
  /// These two apply at the commit, to the owner's marks after MarkRequest::write_time. The first
  /// only ends their priority.
  kRelease,
  kRemove,
  /// The check of a write that is still uncommitted, whose kind is in MarkRequest::intent. With
  /// can_wait it changes no priority, and gives kNotApplied during a conflicting mark's first one.
  kProbe,
};

constexpr MarkAction get_last_value(MarkAction) { return MarkAction::kProbe; }

constexpr bool is_release(MarkAction action) {
  return action == MarkAction::kRelease || action == MarkAction::kRemove;
}

/// What the statement of a new mark may do to an existing row. See
/// tablet/transaction/intent_filter.h.
enum class MarkIntent : uint8_t { kNone, kUpdate, kDelete };

/// Returns the element that stands for the encoded `key` in a set of 64 bits.
uint64_t get_key_bit(std::string_view key);

struct MarkRequest {
  MarkAction action = MarkAction::kNone;
  /// A new mark gives kNotApplied while another owner's mark of the key has priority.
  bool can_wait = false;
  MarkIntent intent = MarkIntent::kNone;
  /// Identifies a session.
  uint64_t owner_id = 0;
  /// For a check: a timestamp that was issued before the operation's statement returned.
  Timestamp write_time;

  friend bool operator==(const MarkRequest&, const MarkRequest&) = default;
};

struct WriteSpec {
  OperationKind kind = OperationKind::kUpsert;
  std::vector<Assignment> assignments;
  /// If set, an existing row that was last written after this timestamp gives kConflict.
  Timestamp unchanged_since;
  /// Empty, or the result of encode_row_program. It runs on an existing row that passes the guards.
  std::string program;
  /// The types of further values per row, which only the program uses. At most kMaxColumnCount.
  std::vector<Type> parameter_types;
  /// Lets the stored row grow past kMaxRowBytes, to restore a row that version 0.2.0 let grow.
  bool allows_oversized_row = false;
  /// An update that has nothing to set gives kUpdated instead of kSkipped, and counts as a write.
  bool is_rewrite = false;
  /// The outcome kSkipped records the operation's timestamp as the row's last lock. An absent row
  /// counts for checks_locks as inserted and deleted at that timestamp.
  bool locks_skipped_row = false;
  /// unchanged_since also gives kConflict for a later lock, and for an absent row that was inserted
  /// after it. The latter can be forgotten: see storage/history/deleted_rows.h. It requires an
  /// update that changes nothing, and a dry run ignores the locks and deletions of its own
  /// operations.
  bool checks_locks = false;
  /// With checks_locks, every absent row gives kConflict if the tablet has forgotten a key that was
  /// inserted after unchanged_since. ScanPlan::absent_since then tells whether it was this one.
  bool checks_purged_keys = false;
  /// An insert or upsert is not skipped for a tombstone of its own version. Requires
  /// kTombstoneReplacementFeature.
  bool replaces_equal_tombstone = false;
  /// A deletion without a version leaves a provisional tombstone, which a deletion with its version
  /// replaces. An insert or upsert of that version gives kConflict, and replaces_equal_tombstone
  /// replaces only such a tombstone. Requires kProvisionalTombstonesFeature.
  bool uses_provisional_tombstones = false;
  /// If set, an update or delete gives kNotFound for a row that was inserted after this snapshot.
  Timestamp inserted_by;
  /// Ignored outside transactions.
  MarkRequest mark;

  /// Returns the number of values per row, without the key.
  size_t get_value_count() const { return assignments.size() + parameter_types.size(); }

  friend bool operator==(const WriteSpec&, const WriteSpec&) = default;
};

/// Returns the bytes with which a run of `spec` begins.
std::string encode_write_spec(const WriteSpec& spec);

/// Rows that share one WriteSpec.
struct WriteBatch {
  WriteSpec spec;
  /// The key columns in key order, then one column per assignment and per parameter.
  ColumnBatch rows;
};

/// Only the first three change the row. The values are part of the formats: append only.
enum class RowOutcome : uint8_t {
  kInserted = 1,
  kUpdated,
  kDeleted,
  /// A guard failed, the version was outdated, or an update of an existing row had nothing to set.
  kSkipped,
  kDuplicateKey,
  kNotFound,
  kConflict,
  kNullViolation,  ///< A NOT NULL column would be NULL.
  kOverflow,       ///< An increment or a number in the program left its type's range.
  kNotApplied,     ///< Set by the client: the write failed and certainly had no effect.
  kUnknown,        ///< Set by the client: the write failed after an ambiguous attempt.
  kRowTooLarge,    ///< The row or a computed value would exceed its limit.
  // Only a program gives the next three.
  kCheckViolation,
  kDivisionByZero,
  kDatetimeOverflow,
};

constexpr bool is_applied(RowOutcome outcome) { return outcome <= RowOutcome::kDeleted; }
std::string_view format_as(RowOutcome outcome);

/// Checks the spec, column types, every value and the size limits. Errors name row and column.
Result<void> validate_write_batch(const Schema& schema, const WriteBatch& batch);

/// Appends the encoded key of `row`, from the first `key_column_count` columns of `rows`.
void append_row_key(std::string& key, const ColumnBatch& rows, size_t key_column_count, size_t row);

/// Holds the encoded rows of one validated batch. Construct it once and use it for every tablet.
class OperationEncoder {
 public:
  explicit OperationEncoder(const WriteBatch& batch);

  /// Appends one run with the rows at `row_indexes`, in that order.
  void append_run(std::string& output, std::span<const uint32_t> row_indexes) const;
  /// Returns the encoded key of `row`.
  std::string_view get_key(size_t row) const {
    return ByteReader(get_encoded_row(row)).read_string();
  }
  /// Returns the bytes that `row` adds to a run.
  std::string_view get_encoded_row(size_t row) const {
    return {encoded_rows_.data() + row_offsets_[row], row_offsets_[row + 1] - row_offsets_[row]};
  }

 private:
  std::string encoded_spec_;
  std::string encoded_rows_;
  std::vector<size_t> row_offsets_;
};

/// Decodes operations without allocating per row. Reuse one reader for many inputs.
///
///   reader.reset_input(encoded);
///   while (reader.advance_run())
///     while (reader.advance_row()) apply(reader.get_spec(), reader.get_key(),
///     reader.get_values());
class OperationReader {
 public:
  /// `encoded` must outlive the keys and values that are read from it.
  void reset_input(std::string_view encoded);
  /// Requires that the rows of the previous run were read. False at the end or on failure.
  bool advance_run();
  bool advance_row();
  bool has_failed() const { return reader_.has_failed(); }

  const WriteSpec& get_spec() const { return spec_; }
  /// The bytes of the current spec, and of the current row.
  std::string_view get_encoded_spec() const { return encoded_spec_; }
  std::string_view get_encoded_row() const { return {row_start_, reader_.get_remaining().data()}; }
  size_t get_remaining_row_count() const { return remaining_row_count_; }
  std::string_view get_key() const { return key_; }
  /// Bit N is set if key column N of an inserted row is -0, which the encoded key does not tell.
  uint32_t get_negative_zero_mask() const { return negative_zero_mask_; }
  /// The encoded size of the current row.
  size_t get_row_size() const { return reader_.get_remaining().data() - key_.data(); }
  /// One value per assignment and parameter, overwritten by the next row.
  std::span<const ValueView> get_values() const { return values_; }

 private:
  ByteReader reader_{{}};
  WriteSpec spec_;
  std::string_view encoded_spec_;
  size_t remaining_row_count_ = 0;
  const char* row_start_ = nullptr;
  std::string_view key_;
  bool has_negative_zeros_ = false;
  uint32_t negative_zero_mask_ = 0;
  std::vector<ValueView> values_;
};

/// Checks untrusted operations as validate_write_batch does, and returns the row count. A leader
/// calls it before it appends, so apply may trust the log. `validate_key`, unless it is null,
/// checks each key once that is known to be well formed.
Result<size_t> validate_operations(
    const Schema& schema, std::string_view encoded,
    const std::function<Result<void>(std::string_view)>& validate_key = nullptr);

}  // namespace nyala
