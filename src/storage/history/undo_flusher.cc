#include "storage/history/undo_flusher.h"

#include "storage/allocation_scope.h"
#include "storage/format/compression.h"
#include "storage/read/block_reader.h"

namespace nyala::storage {
namespace {

constexpr size_t kTargetSegmentBytes = 256 << 10;

}  // namespace

std::span<const UndoSegment> UndoFlusher::get_expired(std::span<const UndoSegment> segments) const {
  return {segments.begin(), std::ranges::upper_bound(segments, target_.retained.horizon, {},
                                                     &UndoSegment::last_timestamp)};
}

bool UndoFlusher::must_thin(const UndoSegment& segment) const {
  // Timestamps before the horizon are only ever removed, so an equal count means an equal set.
  return segment.retained_timestamp_count == 0 || target_.must_move(segment.extent) ||
         segment.retained_timestamp_count !=
             target_.retained.count_earlier_below(segment.last_timestamp);
}

bool UndoFlusher::must_rewrite(std::span<const UndoSegment> segments) const {
  return std::ranges::any_of(segments, [&](const UndoSegment& segment) {
    return segment.last_timestamp <= target_.retained.horizon ? must_thin(segment)
                                                              : target_.must_move(segment.extent);
  });
}

Result<std::vector<UndoSegment>> UndoFlusher::flush_undo(std::span<const UndoSegment> segments,
                                                         std::span<const UndoChunk> chunks) {
  const TimestampSet& retained = target_.retained;
  const std::span<const UndoSegment> expired = get_expired(segments);
  seen_cells_.clear_cells();
  seen_timestamp_count_ = 0;
  // Records from memory can be thinned correctly only together with the ones before them.
  const bool has_expired_chunk = expired.size() == segments.size() && !chunks.empty() &&
                                 chunks.front().first_timestamp <= retained.horizon;
  const bool is_thinning = has_expired_chunk || must_rewrite(expired);
  std::string scratch;
  for (const UndoSegment& segment : segments) {
    const bool is_expired = segment.last_timestamp <= retained.horizon;
    if (is_expired && retained.count_earlier_below(segment.last_timestamp) == 0) continue;
    if (is_expired ? !is_thinning : !target_.must_move(segment.extent)) {
      RETURN_IF_ERROR(finish_segment());
      output_.push_back(segment);
      continue;
    }
    ASSIGN_OR_RETURN(const std::string_view records, read_undo_segment(segment, scratch));
    RETURN_IF_ERROR(is_expired ? thin_records(records)
                               : add_records(records, segment.last_timestamp, false));
  }
  for (const UndoChunk& chunk : chunks) {
    if (chunk.first_timestamp > target_.timestamp) break;
    std::string_view records = chunk.records.get_view();
    ASSIGN_OR_RETURN(const size_t flushed_size,
                     split_records(records, target_.timestamp, records_));
    records = records.substr(0, flushed_size);
    if (has_expired_chunk && chunk.first_timestamp <= retained.horizon) {
      ASSIGN_OR_RETURN(const size_t expired_size,
                       split_records(records, retained.horizon, records_));
      RETURN_IF_ERROR(thin_records(records.substr(0, expired_size)));
      records.remove_prefix(expired_size);
    }
    if (!records.empty()) RETURN_IF_ERROR(add_records(records, get_last_timestamp(records), false));
  }
  RETURN_IF_ERROR(finish_segment());
  return std::exchange(output_, {});
}

Result<void> UndoFlusher::thin_records(std::string_view records) {
  const TimestampSet& retained = target_.retained;
  if (retained.earlier_timestamps.empty()) return {};
  RETURN_IF_ERROR(split_records(records, retained.earlier_timestamps.front(), records_));
  for (const UndoRecord& record : records_) {
    const size_t timestamp_count = retained.count_earlier_below(record.timestamp);
    if (timestamp_count != seen_timestamp_count_) seen_cells_.clear_cells();
    seen_timestamp_count_ = timestamp_count;
    RETURN_IF_ERROR(seen_cells_.add_record(record, &builder_));
    if (!builder_.has_cells()) continue;
    RETURN_IF_ERROR(
        add_records(builder_.finish_record(record.timestamp, record.row), record.timestamp, true));
  }
  return {};
}

Result<void> UndoFlusher::add_records(std::string_view records, Timestamp last_timestamp,
                                      bool is_thinned) {
  const bool is_large = records.size() >= kTargetSegmentBytes;
  if (is_large || is_thinned != is_pending_thinned_ ||
      pending_records_.size() >= kTargetSegmentBytes) {
    RETURN_IF_ERROR(finish_segment());
  }
  pending_last_timestamp_ = last_timestamp;
  is_pending_thinned_ = is_thinned;
  if (is_large) return write_segment(records);
  pending_records_.append(records);
  return {};
}

Result<void> UndoFlusher::finish_segment() {
  if (pending_records_.empty()) return {};
  Result<void> written = write_segment(pending_records_);
  pending_records_.clear();
  return written;
}

Result<void> UndoFlusher::write_segment(std::string_view records) {
  AllocationScope::prepare_allocation(records.size());
  std::string encoded;
  ByteWriter writer(encoded);
  write_compressed(writer, records, Compression::kLz4);
  written_bytes_ += encoded.size();
  ASSIGN_OR_RETURN(Extent extent, target_.writer.append_extent(encoded));
  const size_t timestamp_count =
      is_pending_thinned_ ? target_.retained.count_earlier_below(pending_last_timestamp_) : 0;
  output_.push_back(
      {std::move(extent), pending_last_timestamp_, static_cast<uint32_t>(timestamp_count)});
  return {};
}

}  // namespace nyala::storage
