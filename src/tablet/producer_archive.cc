#include "tablet/producer_archive.h"

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string get_state_path(const std::string& directory) { return directory + "/state"; }

}  // namespace

Result<void> ProducerArchive::create_archive(FileSystem& file_system, const std::string& directory,
                                             ProducerCapture& capture) {
  const Result<std::string> existing =
      read_metadata_file(file_system, get_state_path(directory), kFormatVersion);
  if (existing) return {};
  RETURN_IF_ERROR(file_system.remove_path(directory));
  RETURN_IF_ERROR(file_system.create_directories(directory));
  for (const RecordFile& file : capture.files) {
    RETURN_IF_ERROR(file_system.link_file(capture.directory + "/" + file.get_name(),
                                          directory + "/" + file.get_name()));
  }
  std::string state;
  ByteWriter writer(state);
  capture.records.write_records(writer);
  ByteReader reader(state);
  RetryRecords records = RetryRecords::read_records(reader);
  ProducerFiles files(file_system, directory, capture.files);
  RETURN_IF_ERROR(records.spill_producers(files));
  state.clear();
  write_record_files(writer, files.list_files());
  records.capture_records().write_records(writer);
  return write_metadata_file(file_system, get_state_path(directory), kFormatVersion, state);
}

Result<ArchivedWrite> ProducerArchive::find_write(FileSystem& file_system,
                                                  const std::string& directory,
                                                  WriteIdentity identity, Timestamp close_time) {
  ASSIGN_OR_RETURN(const std::string state,
                   read_metadata_file(file_system, get_state_path(directory), kFormatVersion));
  ByteReader reader(state);
  const ProducerFiles files(file_system, directory, read_record_files(reader));
  RetryRecords records = RetryRecords::read_records(reader);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kCorruption, "malformed archive: directory={}", directory);
  }
  identity.first_attempt = close_time;
  identity.predecessor_sequence = 0;
  identity.is_report_only = false;
  RETURN_IF_ERROR(records.load_records(identity, files));
  return ArchivedWrite{records.check_write(identity, close_time),
                       records.has_record(identity.client_id)};
}

Result<std::map<ClientId, uint64_t>> list_highest_sequences(FileSystem& file_system,
                                                            const ProducerCapture& capture) {
  const ProducerFiles files(file_system, capture.directory, capture.files);
  ASSIGN_OR_RETURN(const auto stored_sequences, RetryRecords::list_highest_sequences(files));
  std::map<ClientId, uint64_t> sequences(std::from_range, stored_sequences);
  const ProducerHistories& histories = capture.records.get_histories();
  for (const ClientId client_id : histories.list_producers()) {
    sequences[client_id] = histories.get_highest_sequence(client_id);
  }
  return sequences;
}

}  // namespace nyala
