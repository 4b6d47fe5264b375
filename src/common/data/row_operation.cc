#include "common/data/row_operation.h"

#include <array>
#include <cmath>

#include "common/data/key_encoding.h"
#include "common/data/value_codec.h"

namespace nyala {
namespace {

// An assignment is one varint: the column ID, then these fields in the low bits.
constexpr int kGuardShift = 2;
constexpr int kSetsOnInsertShift = 4;
constexpr int kColumnShift = 5;
constexpr uint64_t kEnumMask = 3;

// The flags above the kind, in the first byte of a run. Version 0.2.0 wrote neither.
constexpr uint8_t kLimitsRowSizeFlag = 0x10;
constexpr uint8_t kHasProgramFlag = 0x20;
/// Since version 0.4.0. A byte with the flags below follows, and then WriteSpec::inserted_by.
constexpr uint8_t kHasExtensionFlag = 0x40;

constexpr uint8_t kRewriteFlag = 1;
constexpr uint8_t kLocksSkippedRowFlag = 2;
constexpr uint8_t kChecksLocksFlag = 4;
constexpr uint8_t kChecksPurgedKeysFlag = 8;
/// OperationReader::get_negative_zero_mask follows each key.
constexpr uint8_t kHasNegativeZerosFlag = 16;
/// WriteSpec::mark follows WriteSpec::inserted_by.
constexpr uint8_t kHasMarkFlag = 32;
/// Since cluster version 6.
constexpr uint8_t kReplacesEqualTombstoneFlag = 64;
/// Since cluster version 7.
constexpr uint8_t kUsesProvisionalTombstonesFlag = 128;

std::string encode_spec(const WriteSpec& spec, bool has_negative_zeros) {
  std::string encoded;
  ByteWriter writer(encoded);
  const bool has_program = !spec.program.empty();
  const uint8_t flags = (spec.is_rewrite ? kRewriteFlag : 0) |
                        (spec.locks_skipped_row ? kLocksSkippedRowFlag : 0) |
                        (spec.checks_locks ? kChecksLocksFlag : 0) |
                        (spec.checks_purged_keys ? kChecksPurgedKeysFlag : 0) |
                        (spec.replaces_equal_tombstone ? kReplacesEqualTombstoneFlag : 0) |
                        (spec.uses_provisional_tombstones ? kUsesProvisionalTombstonesFlag : 0) |
                        (spec.mark.action != MarkAction::kNone ? kHasMarkFlag : 0) |
                        (has_negative_zeros ? kHasNegativeZerosFlag : 0);
  const bool has_extension = flags != 0 || spec.inserted_by;
  writer.write_fixed<uint8_t>(
      std::to_underlying(spec.kind) | (spec.allows_oversized_row ? 0 : kLimitsRowSizeFlag) |
      (has_program ? kHasProgramFlag : 0) | (has_extension ? kHasExtensionFlag : 0));
  if (has_extension) {
    writer.write_fixed(flags);
    writer.write_varint(spec.inserted_by.value);
  }
  if ((flags & kHasMarkFlag) != 0) {
    writer.write_fixed(std::to_underlying(spec.mark.action));
    writer.write_fixed<uint8_t>(2 * std::to_underlying(spec.mark.intent) +
                                (spec.mark.can_wait ? 1 : 0));
    writer.write_fixed(spec.mark.owner_id);
    writer.write_varint(spec.mark.write_time.value);
  }
  writer.write_varint(spec.unchanged_since.value);
  writer.write_varint(spec.assignments.size());
  for (const Assignment& assignment : spec.assignments) {
    writer.write_varint(uint64_t{assignment.column.value} << kColumnShift |
                        uint64_t{assignment.sets_on_insert} << kSetsOnInsertShift |
                        uint64_t{std::to_underlying(assignment.guard)} << kGuardShift |
                        std::to_underlying(assignment.update_action));
  }
  if (!has_program) return encoded;
  writer.write_string(spec.program);
  writer.write_varint(spec.parameter_types.size());
  for (const Type type : spec.parameter_types) write_type(writer, type);
  return encoded;
}

void read_spec(ByteReader& reader, WriteSpec& spec, bool& has_negative_zeros) {
  const auto header = reader.read_fixed<uint8_t>();
  spec.kind = static_cast<OperationKind>(
      header & ~(kLimitsRowSizeFlag | kHasProgramFlag | kHasExtensionFlag));
  spec.allows_oversized_row = (header & kLimitsRowSizeFlag) == 0;
  const bool has_extension = (header & kHasExtensionFlag) != 0;
  const uint8_t flags = has_extension ? reader.read_fixed<uint8_t>() : 0;
  spec.is_rewrite = (flags & kRewriteFlag) != 0;
  spec.locks_skipped_row = (flags & kLocksSkippedRowFlag) != 0;
  spec.checks_locks = (flags & kChecksLocksFlag) != 0;
  spec.checks_purged_keys = (flags & kChecksPurgedKeysFlag) != 0;
  spec.replaces_equal_tombstone = (flags & kReplacesEqualTombstoneFlag) != 0;
  spec.uses_provisional_tombstones = (flags & kUsesProvisionalTombstonesFlag) != 0;
  has_negative_zeros = (flags & kHasNegativeZerosFlag) != 0;
  spec.inserted_by = {has_extension ? reader.read_varint() : 0};
  spec.mark = {};
  if ((flags & kHasMarkFlag) != 0) {
    const auto action = static_cast<MarkAction>(reader.read_fixed<uint8_t>());
    const auto mark_flags = reader.read_fixed<uint8_t>();
    spec.mark = {.action = action,
                 .can_wait = mark_flags % 2 != 0,
                 .intent = static_cast<MarkIntent>(mark_flags / 2),
                 .owner_id = reader.read_fixed<uint64_t>(),
                 .write_time = {reader.read_varint()}};
    if (spec.mark.action > MarkAction::kProbe || spec.mark.intent > MarkIntent::kDelete)
      return reader.mark_failed();
  }
  spec.unchanged_since = {reader.read_varint()};
  const size_t assignment_count = reader.read_count();
  if (assignment_count > kMaxAssignmentCount) return reader.mark_failed();
  spec.assignments.resize(assignment_count);
  for (Assignment& assignment : spec.assignments) {
    const uint64_t packed = reader.read_varint();
    assignment = {.column = {static_cast<uint32_t>(packed >> kColumnShift)},
                  .update_action = static_cast<UpdateAction>(packed & kEnumMask),
                  .sets_on_insert = (packed >> kSetsOnInsertShift & 1) != 0,
                  .guard = static_cast<VersionGuard>(packed >> kGuardShift & kEnumMask)};
  }
  spec.program.clear();
  spec.parameter_types.clear();
  if ((header & kHasProgramFlag) == 0) return;
  spec.program = reader.read_string();
  const size_t parameter_count = reader.read_count();
  if (spec.program.empty() || parameter_count > kMaxColumnCount) return reader.mark_failed();
  spec.parameter_types.resize(parameter_count);
  for (Type& type : spec.parameter_types) type = read_type(reader);
}

char* encode_cell(char* output, const Column& column, size_t row) {
  if (column.is_null(row)) return value_codec::encode_null(output);
  switch (get_physical_type(column.get_type())) {
    case PhysicalType::kInt64:
      return value_codec::encode_value(output, column.get_int64(row));
    case PhysicalType::kDouble:
      return value_codec::encode_value(output, column.get_double(row));
    case PhysicalType::kInt128:
      return value_codec::encode_value(output, column.get_int128(row));
    case PhysicalType::kBytes:
      return value_codec::encode_value(output, column.get_bytes(row));
  }
  std::unreachable();
}

/// Returns the mask of each row, or nothing if no row that may be inserted has -0 in its key.
std::vector<uint32_t> list_negative_zero_masks(const WriteBatch& batch, size_t key_column_count) {
  static_assert(kMaxKeyColumnCount <= 32);
  std::vector<uint32_t> masks;
  if (batch.spec.kind > OperationKind::kUpsert) return masks;
  for (size_t index = 0; index < key_column_count; ++index) {
    const Column& column = batch.rows.columns[index];
    if (get_physical_type(column.get_type()) != PhysicalType::kDouble) continue;
    for (size_t row = 0; row < batch.rows.row_count; ++row) {
      if (const double value = column.get_double(row); value != 0 || !std::signbit(value)) continue;
      masks.resize(batch.rows.row_count);
      masks[row] |= uint32_t{1} << index;
    }
  }
  return masks;
}

}  // namespace

uint64_t get_key_bit(std::string_view key) { return uint64_t{1} << hash_bytes(key) % 64; }

std::string encode_write_spec(const WriteSpec& spec) { return encode_spec(spec, false); }

std::string_view format_as(RowOutcome outcome) {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"invalid", "inserted", "updated", "deleted", "skipped", "duplicate_key", "not_found",
       "conflict", "null_violation", "overflow", "not_applied", "unknown", "row_too_large",
       "check_violation", "division_by_zero", "datetime_overflow"});
  const size_t index = std::to_underlying(outcome);
  return kNames[index < kNames.size() ? index : 0];
}

void append_row_key(std::string& key, const ColumnBatch& rows, size_t key_column_count,
                    size_t row) {
  for (size_t index = 0; index < key_column_count; ++index) {
    append_key_column(key, rows.columns[index].get_value(row));
  }
}

// The rows are encoded here in row order, which reads every column sequentially. A run then copies
// whole rows, instead of taking a cache miss per cell of the rows that belong to its tablet.
OperationEncoder::OperationEncoder(const WriteBatch& batch) {
  const auto value_columns = std::span(batch.rows.columns).last(batch.spec.get_value_count());
  const size_t key_column_count = batch.rows.columns.size() - value_columns.size();
  const std::vector<uint32_t> masks = list_negative_zero_masks(batch, key_column_count);
  encoded_spec_ = encode_spec(batch.spec, !masks.empty());
  std::vector<const Column*> bytes_columns;
  for (const Column& column : value_columns) {
    if (!column.get_byte_data().empty()) bytes_columns.push_back(&column);
  }
  const size_t max_fixed_bytes = value_columns.size() * value_codec::kMaxFixedBytes;
  encoded_rows_.reserve(get_size_bytes(batch.rows) + max_fixed_bytes + batch.rows.row_count);
  row_offsets_.reserve(batch.rows.row_count + 1);

  ByteWriter writer(encoded_rows_);
  std::string key;
  for (size_t row = 0; row < batch.rows.row_count; ++row) {
    row_offsets_.push_back(encoded_rows_.size());
    key.clear();
    append_row_key(key, batch.rows, key_column_count, row);
    writer.write_string(key);
    if (!masks.empty()) writer.write_varint(masks[row]);
    size_t max_size = max_fixed_bytes;
    for (const Column* column : bytes_columns) max_size += column->get_bytes(row).size();
    writer.write_in_place(max_size, [&](char* output) {
      for (const Column& column : value_columns) output = encode_cell(output, column, row);
      return output;
    });
  }
  row_offsets_.push_back(encoded_rows_.size());
}

void OperationEncoder::append_run(std::string& output,
                                  std::span<const uint32_t> row_indexes) const {
  ByteWriter writer(output);
  writer.write_raw(encoded_spec_);
  writer.write_varint(row_indexes.size());
  size_t size = 0;
  for (const uint32_t row : row_indexes) size += get_encoded_row(row).size();
  writer.write_in_place(size, [&](char* end) {
    for (const uint32_t row : row_indexes) end += get_encoded_row(row).copy(end, size);
    return end;
  });
}

void OperationReader::reset_input(std::string_view encoded) {
  reader_ = ByteReader(encoded);
  remaining_row_count_ = 0;
}

bool OperationReader::advance_run() {
  if (reader_.is_at_end()) return false;
  const char* spec_start = reader_.get_remaining().data();
  read_spec(reader_, spec_, has_negative_zeros_);
  if (reader_.has_failed()) return false;
  encoded_spec_ = {spec_start, reader_.get_remaining().data()};
  values_.resize(spec_.get_value_count());
  remaining_row_count_ = reader_.read_count();
  return !reader_.has_failed();
}

bool OperationReader::advance_row() {
  if (remaining_row_count_ == 0) return false;
  --remaining_row_count_;
  // A local copy stays in registers, whereas the member may alias the values.
  ByteReader reader = reader_;
  row_start_ = reader.get_remaining().data();
  key_ = reader.read_string();
  negative_zero_mask_ = has_negative_zeros_ ? static_cast<uint32_t>(reader.read_varint()) : 0;
  for (ValueView& value : values_) value_codec::decode_value(reader, value);
  reader_ = reader;
  return !reader.has_failed();
}

}  // namespace nyala
