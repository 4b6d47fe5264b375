#include "storage/format/write_run.h"

#include <algorithm>

#include "storage/format/compression.h"

namespace nyala::storage {

Result<void> RunWriter::add_section(RunSection section, std::string_view records) {
  encoded_.clear();
  ByteWriter output(encoded_);
  write_compressed(output, records, Compression::kLz4);
  ASSIGN_OR_RETURN(const Extent extent, writer_.append_extent(encoded_));
  section.location = {run_.section_bytes, extent.size, extent.checksum};
  run_.section_bytes += extent.size;
  run_.record_count += static_cast<uint32_t>(section.rows.size());
  run_.record_bytes += static_cast<uint32_t>(records.size());
  index_.push_back(std::move(section));
  return {};
}

Result<WriteRun> RunWriter::finish_run() {
  const Timestamp last_timestamp =
      std::ranges::max_element(index_, {}, &RunSection::last_timestamp)->last_timestamp;
  encoded_.clear();
  ByteWriter output(encoded_);
  output.write_varint(last_timestamp.value);
  output.write_varint(index_.size());
  for (const RunSection& section : index_) {
    output.write_varint(section.block_index);
    output.write_varint(section.location.size);
    output.write_fixed(section.location.checksum);
    output.write_varint(last_timestamp.value - section.last_timestamp.value);
    output.write_varint(section.rows.size());
    for (const uint16_t row : section.rows) output.write_fixed(row);
  }
  ASSIGN_OR_RETURN(run_.index, writer_.append_extent(encoded_));
  return run_;
}

Result<RunIndex> read_run_index(const WriteRun& run, size_t block_count,
                                const ExtentBuffer& buffer) {
  std::string scratch;
  ASSIGN_OR_RETURN(const std::string_view encoded, buffer.read_contents(run.index, scratch));
  ByteReader reader(encoded);
  const Timestamp last_timestamp = read_timestamp(reader);
  RunIndex index(reader.read_count());
  uint64_t offset = 0;
  uint64_t record_count = 0;
  size_t min_block_index = 0;
  for (RunSection& section : index) {
    section.block_index = read_uint32(reader);
    section.location = {static_cast<uint32_t>(offset), read_uint32(reader),
                        reader.read_fixed<uint32_t>()};
    section.last_timestamp = {last_timestamp.value - reader.read_varint()};
    section.rows.resize(reader.read_count());
    for (uint16_t& row : section.rows) row = reader.read_fixed<uint16_t>();
    if (section.block_index < min_block_index || section.block_index >= block_count ||
        section.rows.empty()) {
      reader.mark_failed();
    }
    min_block_index = size_t{section.block_index} + 1;
    offset += section.location.size;
    record_count += section.rows.size();
  }
  if (reader.has_failed() || !reader.is_at_end() || offset != run.section_bytes ||
      record_count != run.record_count) {
    return make_error(ErrorCode::kCorruption, "read_run_index: malformed index: path={} offset={}",
                      run.index.file->path, run.index.offset);
  }
  return index;
}

Result<void> read_section(const Extent& section, const ExtentBuffer& buffer, std::string& records) {
  std::string contents_scratch;
  std::string records_scratch;
  ASSIGN_OR_RETURN(const std::string_view contents,
                   buffer.read_contents(section, contents_scratch));
  ByteReader reader(contents);
  records += read_compressed(reader, records_scratch);
  if (!reader.has_failed() && reader.is_at_end()) return {};
  return make_error(ErrorCode::kCorruption, "read_section: malformed section: path={} offset={}",
                    section.file->path, section.offset);
}

void write_run_reference(ByteWriter& writer, const WriteRun& run) {
  write_extent(writer, run.index);
  writer.write_varint(run.section_bytes);
  writer.write_varint(run.record_count);
  writer.write_varint(run.record_bytes);
}

WriteRun read_run_reference(ByteReader& reader, const FileMap& files) {
  WriteRun run{read_extent(reader, files), read_uint32(reader), read_uint32(reader),
               read_uint32(reader)};
  if (!run.index || run.section_bytes > run.index.offset || run.get_size_bytes() > UINT32_MAX)
    reader.mark_failed();
  return run;
}

}  // namespace nyala::storage
