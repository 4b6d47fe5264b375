#include "client/write/submission.h"
#include "client/write/operation_division.h"
#include "client/write/sql_values.h"
#include "common/check.h"
#include "common/data/hidden_key.h"
#include "protocol/write_fingerprint.h"

#include <algorithm>
#include <ranges>

namespace nyala::client_internal {
namespace {

constexpr size_t kMaxSubmissionRowCount = size_t{1} << 31;
/// The size that splitting assumes for a value, in addition to any text or binary data.
constexpr size_t kNominalValueBytes = 8;

/// Omits the parameters of add_char_guard_program, so that a producer's sequence has the same parts
/// as in release 0.5.0.
std::span<const Column> get_measured_columns(const Table& table, const WriteBatch& batch) {
  const WriteSpec& spec = batch.spec;
  const std::span<const Column> columns = batch.rows.columns;
  const bool has_guard_parameters =
      !spec.parameter_types.empty() &&
      spec.program == make_char_guard_program(table.sql_rules, table.schema, spec);
  return columns.first(columns.size() - (has_guard_parameters ? spec.parameter_types.size() : 0));
}

size_t get_nominal_size(const Table& table, std::span<const WriteBatch> batches) {
  size_t size_bytes = 0;
  for (const WriteBatch& batch : batches) {
    for (const Column& column : get_measured_columns(table, batch)) {
      size_bytes += batch.rows.row_count * kNominalValueBytes + column.get_byte_data().size();
    }
  }
  return size_bytes;
}

/// Returns a hash of `spec` with its assignments in column order, and sets `value_indexes` to that
/// order. A program refers to values by position, so theirs stays.
uint64_t hash_spec(const Table& table, WriteSpec spec, std::vector<size_t>& value_indexes) {
  // The caller has not passed this program, and release 0.5.0 did not add it.
  if (spec.program == make_char_guard_program(table.sql_rules, table.schema, spec)) {
    spec.program.clear();
    spec.parameter_types.clear();
  }
  value_indexes.assign_range(std::views::iota(size_t{0}, spec.get_value_count()));
  if (spec.program.empty()) {
    std::ranges::stable_sort(value_indexes, {},
                             [&](size_t index) { return spec.assignments[index].column; });
    std::ranges::stable_sort(spec.assignments, {}, &Assignment::column);
  }
  return hash_bytes(encode_write_spec(spec));
}

/// Returns a hash of all that decides how a caller's columns and values become operations.
uint64_t hash_definitions(const Table& table) {
  std::string encoded;
  ByteWriter writer(encoded);
  for (const ColumnSchema& column : table.schema.columns) {
    writer.write_fixed(column.id);
    writer.write_string(column.name);
    write_type(writer, column.type);
  }
  write_sql_rules(writer, {.column_types = table.sql_rules.column_types});
  return hash_bytes(encoded);
}

}  // namespace

Result<void> check_definition(const Submission& submission, const TableRoutes& routes) {
  RETURN_IF_ERROR(submission.definition.check_table(*routes.table));
  return reject_affected_writes(routes.table->sql_rules, routes.table->schema,
                                submission.checked_specs);
}

void set_fingerprints(Submission& submission, bool is_tagged) {
  const Table& table = *submission.routes->table;
  // Hidden keys are numbered in the order of the rows.
  const size_t hidden_key_bytes =
      has_hidden_key(table.schema) ? kHiddenKeyColumns.size() * sizeof(int64_t) : 0;
  uint64_t rows_hash = 0;
  uint64_t visible_rows_hash = 0;
  uint64_t layout_hash = 0;
  OperationReader reader;
  std::vector<size_t> value_indexes;
  std::string encoded_row;
  for (const PendingWrite& write : submission.writes) {
    reader.reset_input(submission.get_operations(write));
    for (uint32_t position = write.first_row; reader.advance_run();) {
      const uint64_t spec_hash = hash_spec(table, reader.get_spec(), value_indexes);
      while (reader.advance_row()) {
        encoded_row.clear();
        ByteWriter writer(encoded_row);
        writer.write_string(reader.get_key());
        const size_t key_offset = encoded_row.size() - reader.get_key().size();
        for (const size_t index : value_indexes) write_value(writer, reader.get_values()[index]);
        rows_hash += hash_bytes(encoded_row, spec_hash);
        if (hidden_key_bytes != 0) {
          visible_rows_hash += hash_bytes(
              std::string_view(encoded_row).substr(key_offset + hidden_key_bytes), spec_hash);
        }
        writer.write_fixed(submission.row_indexes[position++]);
        writer.write_fixed(write.part_index);
        layout_hash += hash_bytes(encoded_row, spec_hash);
      }
    }
  }
  const uint64_t untagged = make_untagged_fingerprint(rows_hash, layout_hash);
  const uint64_t tagged = make_tagged_fingerprint(
      hidden_key_bytes != 0 ? visible_rows_hash : rows_hash, layout_hash, hash_definitions(table));
  submission.fingerprint = is_tagged ? tagged : untagged;
  if (hidden_key_bytes == 0) {
    submission.legacy_fingerprint = hash_bytes(submission.operations.get_view()) | 1;
  } else {
    // Version 0.3.0 had no hidden keys.
    submission.legacy_fingerprint = is_tagged ? untagged : tagged;
  }
}

std::optional<RowOutcomes> select_outcomes(const PendingWrite& write, Subbucket selected_subbucket,
                                           const RowOutcomes& outcomes) {
  const Submission& submission = *write.submission;
  const TableRoutes& routes = *submission.routes;
  const auto find_root = [&](const PendingWrite& other) {
    OperationReader reader;
    reader.reset_input(submission.get_operations(other));
    NYALA_CHECK(reader.advance_run() && reader.advance_row());
    return routes.intervals[*routes.find_tablet(reader.get_key())].root_index;
  };
  if (write.row_count == 0) return std::nullopt;
  const uint32_t root_index = find_root(write);
  // The row number and the hash offset of each row that the unsplit bucket would have got.
  std::vector<std::pair<uint32_t, uint32_t>> rows;
  for (const PendingWrite& other : submission.writes) {
    if (other.part_index != write.part_index || find_root(other) != root_index) continue;
    rows.append_range(std::views::zip(std::span(submission.row_indexes).subspan(other.first_row),
                                      list_hash_offsets(routes, submission.get_operations(other))));
  }
  std::ranges::sort(rows);
  // The subbuckets are nested, so two with equally many rows have the same ones.
  for (Subbucket subbucket = selected_subbucket; !subbucket.is_whole_bucket();) {
    subbucket = subbucket.get_parent();
    auto offsets = rows | std::views::values | std::views::filter([&](uint32_t offset) {
                     return subbucket.contains_offset(offset);
                   });
    if (std::ranges::distance(offsets) != std::ssize(outcomes)) continue;
    RowOutcomes selected;
    for (const auto [offset, outcome] : std::views::zip(offsets, outcomes)) {
      if (selected_subbucket.contains_offset(offset)) selected.push_back(outcome);
    }
    return selected;
  }
  return std::nullopt;
}

HashPosition get_binding_position(const TableRoutes& routes, ClientId client_id) {
  return {static_cast<uint32_t>(client_id.value % (routes.bucket_offsets.size() - 1)),
          static_cast<uint32_t>(hash_bytes("binding", client_id.value))};
}

RemoteTablet& choose_binding_tablet(const TableRoutes& routes, ClientId client_id) {
  const auto [bucket, offset] = get_binding_position(routes, client_id);
  RemoteTablet* oldest = nullptr;
  for (uint32_t root_index = routes.bucket_offsets[bucket];
       root_index < routes.bucket_offsets[bucket + 1];
       root_index = routes.intervals[root_index].end_index) {
    RemoteTablet* tablet = routes.tablets[routes.find_subbucket(root_index, offset)].get();
    if (oldest == nullptr || tablet->origin_id < oldest->origin_id) oldest = tablet;
  }
  NYALA_CHECK(oldest != nullptr, "bucket={}", bucket);
  return *oldest;
}

Result<void> SubmissionEncoder::encode_batches(std::span<const WriteBatch> batches,
                                               size_t max_write_bytes, Submission& submission,
                                               bool is_restartable) {
  const TableRoutes& routes = *submission.routes;
  encoders_.clear();
  batch_offsets_.assign(1, 0);
  for (const WriteBatch& batch : batches) {
    RETURN_IF_ERROR(validate_write_batch(routes.table->schema, batch));
    if (batch.rows.row_count >= kMaxSubmissionRowCount - batch_offsets_.back()) {
      return make_error(ErrorCode::kLimitExceeded, "too many rows in one submission: limit={}",
                        kMaxSubmissionRowCount);
    }
    encoders_.emplace_back(batch);
    batch_offsets_.push_back(batch_offsets_.back() + static_cast<uint32_t>(batch.rows.row_count));
  }
  RETURN_IF_ERROR(route_rows(routes));
  group_rows(routes, submission.row_indexes);
  const size_t nominal_size = get_nominal_size(*routes.table, batches);
  part_by_row_.clear();
  if (nominal_size > max_write_bytes) {
    measure_rows(*routes.table, batches);
    RETURN_IF_ERROR(assign_parts(routes, max_write_bytes, is_restartable));
  }

  std::string operations;
  operations.reserve(nominal_size + used_tablets_.size() * 64);
  submission.writes.reserve(used_tablets_.size());
  uint32_t first_row = 0;
  for (size_t group = 0; group < used_tablets_.size(); ++group) {
    while (first_row < group_ends_[group]) {
      std::span<const uint32_t> rows(&submission.row_indexes[first_row],
                                     group_ends_[group] - first_row);
      const uint32_t part_index = part_by_row_.empty() ? 0 : part_by_row_[rows[0]];
      if (!part_by_row_.empty()) {
        rows = {rows.begin(), std::ranges::partition_point(rows, [&](uint32_t row) {
                  return part_by_row_[row] == part_index;
                })};
      }
      const size_t offset = operations.size();
      encode_rows(rows, operations);
      submission.writes.push_back(
          {.submission = &submission,
           .tablet = routes.tablets[used_tablets_[group]].get(),
           .operations_offset = offset,
           .operations_size = static_cast<uint32_t>(operations.size() - offset),
           .first_row = first_row,
           .row_count = static_cast<uint32_t>(rows.size()),
           .part_index = static_cast<uint16_t>(part_index)});
      submission.part_count = std::max(submission.part_count, part_index + 1);
      first_row += static_cast<uint32_t>(rows.size());
    }
  }
  submission.operations = SharedBytes(std::move(operations));
  encoders_.clear();
  return {};
}

Result<void> SubmissionEncoder::route_rows(const TableRoutes& routes) {
  tablet_by_row_.resize(batch_offsets_.back());
  for (size_t batch = 0; batch < encoders_.size(); ++batch) {
    const uint32_t offset = batch_offsets_[batch];
    for (uint32_t row = offset; row < batch_offsets_[batch + 1]; ++row) {
      const std::optional<uint32_t> tablet =
          routes.find_tablet(encoders_[batch].get_key(row - offset));
      if (!tablet) {
        return make_error(ErrorCode::kNotFound, "no range partition of table {} covers row {}",
                          routes.table->name, row);
      }
      tablet_by_row_[row] = *tablet;
    }
  }
  return {};
}

// A stable counting sort whose cost does not depend on the number of tablets.
void SubmissionEncoder::group_rows(const TableRoutes& routes, std::vector<uint32_t>& row_indexes) {
  tablet_cursors_.resize(std::max(tablet_cursors_.size(), routes.tablets.size()));
  used_tablets_.clear();
  for (const uint32_t tablet : tablet_by_row_) {
    if (tablet_cursors_[tablet]++ == 0) used_tablets_.push_back(tablet);
  }
  group_ends_.clear();
  uint32_t end = 0;
  for (const uint32_t tablet : used_tablets_) {
    end += std::exchange(tablet_cursors_[tablet], end);
    group_ends_.push_back(end);
  }
  row_indexes.resize(tablet_by_row_.size());
  for (uint32_t row = 0; row < tablet_by_row_.size(); ++row) {
    row_indexes[tablet_cursors_[tablet_by_row_[row]]++] = row;
  }
  for (const uint32_t tablet : used_tablets_) tablet_cursors_[tablet] = 0;
}

void SubmissionEncoder::measure_rows(const Table& table, std::span<const WriteBatch> batches) {
  row_sizes_.clear();
  for (const WriteBatch& batch : batches) {
    const size_t offset = row_sizes_.size();
    const std::span<const Column> columns = get_measured_columns(table, batch);
    row_sizes_.resize(offset + batch.rows.row_count,
                      static_cast<uint32_t>(columns.size() * kNominalValueBytes));
    for (const Column& column : columns) {
      uint64_t previous_end = 0;
      for (size_t row = 0; const uint64_t end : column.get_end_offsets()) {
        row_sizes_[offset + row++] += static_cast<uint32_t>(end - std::exchange(previous_end, end));
      }
    }
  }
}

Result<void> SubmissionEncoder::assign_parts(const TableRoutes& routes, size_t max_write_bytes,
                                             bool is_restartable) {
  struct Part {
    uint32_t index = 0;
    size_t size_bytes = 0;
  };
  std::vector<Part> last_parts(routes.tablets.size());
  part_by_row_.resize(tablet_by_row_.size());
  for (size_t row = 0; row < tablet_by_row_.size(); ++row) {
    const uint32_t tablet = tablet_by_row_[row];
    Part& part = last_parts[is_restartable ? routes.intervals[tablet].root_index : tablet];
    if (part.size_bytes != 0 && part.size_bytes + row_sizes_[row] > max_write_bytes)
      part = {part.index + 1};
    if (part.index == kMaxPartCount) {
      return make_error(ErrorCode::kLimitExceeded,
                        "a submission has too many bytes for one tablet: limit={}",
                        kMaxPartCount * max_write_bytes);
    }
    part.size_bytes += row_sizes_[row];
    part_by_row_[row] = static_cast<uint16_t>(part.index);
  }
  return {};
}

void SubmissionEncoder::encode_rows(std::span<const uint32_t> rows, std::string& output) {
  if (encoders_.size() == 1) return encoders_[0].append_run(output, rows);
  for (size_t index = 0; index < rows.size();) {
    const auto batch_end = std::ranges::upper_bound(batch_offsets_, rows[index]);
    batch_rows_.clear();
    for (; index < rows.size() && rows[index] < *batch_end; ++index) {
      batch_rows_.push_back(rows[index] - *(batch_end - 1));
    }
    encoders_[batch_end - batch_offsets_.begin() - 1].append_run(output, batch_rows_);
  }
}

}  // namespace nyala::client_internal
