#include "tablet/transaction/sorted_chunk.h"

#include <algorithm>

#include "storage/format/value_bounds.h"

namespace nyala {
namespace {

/// A task can end only between two results of encode_rows, and each row may load a page of 4 MiB.
constexpr size_t kMaxEncodedRowCount = 64;

}  // namespace

SortedChunk::SortedChunk(SharedBytes groups, absl::FunctionRef<bool(std::string_view)> is_selected)
    : groups_(std::move(groups)) {
  thread_local OperationReader operations;
  size_t first_unsorted_row = 0;
  uint32_t original_index = 0;
  for (ByteReader reader(groups_.get_view()); !reader.is_at_end();) {
    const OperationGroup group = read_group(reader);
    operations.reset_input(group.operations);
    while (operations.advance_run()) {
      std::string_view spec = operations.get_encoded_spec();
      if (!runs_.empty() && runs_.back().encoded_spec == spec) {
        spec = runs_.back().encoded_spec;
      } else {
        sort_rows_from(std::exchange(first_unsorted_row, rows_.size()));
      }
      runs_.push_back({spec, group.batch_index, group.allowed_outcomes});
      for (; operations.advance_row(); ++original_index) {
        if (!is_selected(operations.get_key())) continue;
        const std::string_view row = operations.get_encoded_row();
        rows_.push_back({storage::get_string_prefix(operations.get_key()),
                         static_cast<uint32_t>(row.data() - groups_.get_view().data()),
                         static_cast<uint32_t>(row.size()), original_index,
                         static_cast<uint32_t>(runs_.size() - 1)});
      }
    }
  }
  sort_rows_from(first_unsorted_row);
}

void SortedChunk::sort_rows_from(size_t first_row) {
  const auto is_before = [this](const Row& left, const Row& right) {
    if (left.key_prefix != right.key_prefix) return left.key_prefix < right.key_prefix;
    return std::pair(get_key(left), left.offset) < std::pair(get_key(right), right.offset);
  };
  const std::span rows = std::span(rows_).subspan(first_row);
  if (!std::ranges::is_sorted(rows, is_before)) std::ranges::sort(rows, is_before);
}

std::string_view SortedChunk::encode_rows(size_t first_row) {
  const auto get_spec = [&](size_t row) { return runs_[rows_[row].run_index].encoded_spec; };
  const size_t max_end_row = std::min(first_row + kMaxEncodedRowCount, rows_.size());
  size_t end_row = first_row;
  while (end_row < max_end_row && get_spec(end_row).data() == get_spec(first_row).data()) ++end_row;
  thread_local std::string operations;
  operations.clear();
  ByteWriter writer(operations);
  writer.write_raw(get_spec(first_row));
  writer.write_varint(end_row - first_row);
  for (size_t row = first_row; row < end_row; ++row) writer.write_raw(get_encoded_row(rows_[row]));
  return operations;
}

std::optional<RowRejection> SortedChunk::find_rejection(size_t row, RowOutcome outcome) const {
  const Run& run = runs_[rows_[row].run_index];
  if (!run.allowed_outcomes || run.allowed_outcomes->has_outcome(outcome)) return std::nullopt;
  return RowRejection{run.batch_index, std::string(get_key(rows_[row])), outcome};
}

}  // namespace nyala
