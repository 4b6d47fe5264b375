#include "tablet/deduplication/record_file.h"

namespace nyala {
namespace {

constexpr size_t kBlockBytes = 2 << 10;
constexpr size_t kOutputBytes = 256 << 10;
/// The level and the checksum.
constexpr size_t kTrailerBytes = sizeof(uint8_t) + sizeof(uint64_t);

}  // namespace

std::string RecordFile::get_name() const { return fmt::format("{}{}", kRecordFilePrefix, number); }

Result<void> RecordFileWriter::append_record(const RecordKey& key, std::string_view value) {
  append_to_level(0, key, value);
  return output_.size() < kOutputBytes ? Result<void>() : write_output();
}

void RecordFileWriter::append_to_level(size_t level, const RecordKey& key, std::string_view value) {
  if (level == blocks_.size()) blocks_.emplace_back();
  if (blocks_[level].bytes.size() >= kBlockBytes) {
    const RecordKey last_key = blocks_[level].last_key;
    append_to_level(level + 1, last_key, finish_block(level));
  }
  Block& block = blocks_[level];
  ByteWriter writer(block.bytes);
  writer.write_fixed(key.kind);
  writer.write_varint(key.client_id.value ^ block.last_key.client_id.value);
  writer.write_varint(key.sequence ^ block.last_key.sequence);
  writer.write_string(value);
  block.last_key = key;
}

std::string RecordFileWriter::finish_block(size_t level) {
  std::string bytes = std::exchange(blocks_[level], {}).bytes;
  const uint64_t offset = written_bytes_ + output_.size();
  ByteWriter writer(bytes);
  writer.write_fixed(static_cast<uint8_t>(level));
  writer.write_fixed(hash_bytes(bytes, offset));
  output_ += bytes;
  std::string location;
  ByteWriter(location).write_varint(offset);
  ByteWriter(location).write_varint(bytes.size());
  return location;
}

Result<void> RecordFileWriter::write_output() {
  RETURN_IF_ERROR(file_->write_bytes(written_bytes_, output_));
  written_bytes_ += output_.size();
  output_.clear();
  return {};
}

Result<RecordFile> RecordFileWriter::finish_file(uint64_t number) {
  for (size_t level = 0; level + 1 < blocks_.size(); ++level) {
    const RecordKey last_key = blocks_[level].last_key;
    append_to_level(level + 1, last_key, finish_block(level));
  }
  const uint64_t root_offset = written_bytes_ + output_.size();
  finish_block(blocks_.size() - 1);
  RETURN_IF_ERROR(write_output());
  RETURN_IF_ERROR(file_->sync_data());
  return RecordFile{number, root_offset, written_bytes_};
}

Result<RecordCursor> RecordCursor::open_cursor(std::shared_ptr<File> file,
                                               const RecordFile& location, const RecordKey& key) {
  RecordCursor cursor;
  cursor.file_ = std::move(file);
  RETURN_IF_ERROR(
      cursor.enter_block(location.root_offset, location.size_bytes - location.root_offset));
  RETURN_IF_ERROR(cursor.seek_record(key));
  return cursor;
}

Result<void> RecordCursor::enter_block(uint64_t offset, uint64_t size_bytes) {
  std::string bytes(std::max<uint64_t>(size_bytes, kTrailerBytes), '\0');
  RETURN_IF_ERROR(file_->read_bytes(offset, bytes));
  const SharedBytes block(std::move(bytes));
  ByteReader reader(block.get_view());
  const std::string_view records = reader.read_raw(block.get_size() - kTrailerBytes);
  const bool is_leaf = reader.read_fixed<uint8_t>() == 0;
  const uint64_t checksum = hash_bytes(block.get_view().substr(0, records.size() + 1), offset);
  if (reader.read_fixed<uint64_t>() != checksum) {
    return make_error(ErrorCode::kCorruption, "producer records: checksum mismatch: offset={}",
                      offset);
  }
  path_.push_back({block, is_leaf, records});
  return {};
}

Result<void> RecordCursor::seek_record(const RecordKey& key) {
  while (!path_.empty()) {
    Position& position = path_.back();
    if (position.remaining.empty()) {
      path_.pop_back();
      continue;
    }
    ByteReader reader(position.remaining);
    position.key.kind = reader.read_fixed<RecordKind>();
    position.key.client_id.value ^= reader.read_varint();
    position.key.sequence ^= reader.read_varint();
    position.value = reader.read_string();
    position.remaining = reader.get_remaining();
    if (reader.has_failed()) {
      return make_error(ErrorCode::kCorruption, "producer records: malformed block");
    }
    if (position.key < key) continue;
    if (position.is_leaf) break;
    ByteReader location(position.value);
    const uint64_t offset = location.read_varint();
    RETURN_IF_ERROR(enter_block(offset, location.read_varint()));
  }
  return {};
}

}  // namespace nyala
