#include "tablet/deduplication/producer_archive.h"

#include "io/file/file_copy.h"

#include "common/data/outcome_set.h"

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;

std::string get_state_path(const std::string& directory) { return directory + "/state"; }

}  // namespace

std::string get_archive_path(const std::string& parent_directory, TabletId tablet_id,
                             Timestamp close_time) {
  return fmt::format("{}/{}-{}", parent_directory, tablet_id.value, close_time.value);
}

Result<void> open_captured_files(FileSystem& file_system, ProducerCapture& capture) {
  for (const RecordFile& file : capture.files) {
    ASSIGN_OR_RETURN(auto handle, file_system.open_file(capture.directory + "/" + file.get_name(),
                                                        OpenMode::kRead));
    capture.open_files.push_back(std::move(handle));
  }
  return {};
}

bool is_never_rejected(const Schema& schema, std::string_view operations) {
  using enum RowOutcome;
  if (!validate_operations(schema, operations)) return false;
  OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    // A column may have been NOT NULL before it was dropped or altered.
    if (schema.version > 1 && reader.get_spec().kind != OperationKind::kDelete) return false;
    if (!OutcomeSet{kInserted, kUpdated, kDeleted, kSkipped, kNotFound}.has_all(
            find_possible_outcomes(schema, reader))) {
      return false;
    }
  }
  return true;
}

Result<void> ProducerArchive::create_archive(FileSystem& file_system, const std::string& directory,
                                             ProducerCapture& capture) {
  const Result<void> existing = verify_archive(file_system, directory);
  if (existing) return {};
  if (const ErrorCode code = existing.error().code;
      code != ErrorCode::kNotFound && code != ErrorCode::kCorruption) {
    return std::unexpected(existing.error());
  }
  RETURN_IF_ERROR(file_system.remove_path(directory));
  const Result<void> written = write_archive(file_system, directory, capture);
  // A full disk needs the space.
  if (!written) std::ignore = file_system.remove_path(directory);
  return written;
}

Result<void> ProducerArchive::write_archive(FileSystem& file_system, const std::string& directory,
                                            ProducerCapture& capture) {
  RETURN_IF_ERROR(file_system.create_directories(directory));
  for (size_t index = 0; index < capture.files.size(); ++index) {
    const std::string name = "/" + capture.files[index].get_name();
    const Result<void> linked = file_system.link_file(capture.directory + name, directory + name);
    if (linked) continue;
    const ErrorCode code = linked.error().code;
    if (code != ErrorCode::kNotFound && code != ErrorCode::kUnsupported) return linked;
    RETURN_IF_ERROR(copy_file(file_system, *capture.open_files.at(index), directory + name));
  }
  std::string state;
  ByteWriter writer(state);
  capture.records.write_records(writer);
  ByteReader reader(state);
  RetryRecords records = RetryRecords::read_records(reader);
  ProducerFiles files(file_system, directory, capture.files);
  RETURN_IF_ERROR(records.spill_producers(files));
  RETURN_IF_ERROR(write_metadata_file(file_system, directory + "/schema", kFormatVersion,
                                      capture.encoded_schema));
  state.clear();
  write_record_files(writer, files.list_files());
  records.capture_records().write_records(writer);
  return write_metadata_file(file_system, get_state_path(directory), kFormatVersion, state);
}

Result<void> ProducerArchive::verify_archive(FileSystem& file_system,
                                             const std::string& directory) {
  ASSIGN_OR_RETURN(const std::string state,
                   read_metadata_file(file_system, get_state_path(directory), kFormatVersion));
  RETURN_IF_ERROR(read_metadata_file(file_system, directory + "/schema", kFormatVersion));
  ByteReader reader(state);
  const ProducerFiles files(file_system, directory, read_record_files(reader));
  RETURN_IF_ERROR(RetryRecords::list_highest_sequences(files));
  // Its writer may have failed at its last sync.
  return file_system.sync_directory(directory);
}

Result<ArchivedWrite> ProducerArchive::find_write(FileSystem& file_system,
                                                  const std::string& directory,
                                                  WriteIdentity identity, Timestamp close_time,
                                                  std::string_view operations) {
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
  bool has_no_rejection = false;
  if (!operations.empty()) {
    ASSIGN_OR_RETURN(const Schema schema,
                     read_metadata_file(file_system, directory + "/schema", kFormatVersion)
                         .and_then(decode_schema));
    has_no_rejection = is_never_rejected(schema, operations);
  }
  return ArchivedWrite{records.check_write(identity, close_time, has_no_rejection),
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
