#include "tserver/load/build_job.h"

#include "exec/plan/feature_checks.h"
#include "storage/format/compression.h"

namespace nyala {
namespace {

/// A job that takes longer fails, and a file that no entry names is removed after this time.
constexpr Duration kFileLifetime = std::chrono::minutes(1);
/// The writes that one step decompresses and validates.
constexpr size_t kStepBytes = 4 << 20;

}  // namespace

void BuildJob::start_job(const BuildContext& context, Tablet& tablet,
                         std::vector<LoadRowsRequest> writes, Callbacks callbacks) {
  const auto job =
      std::make_shared<BuildJob>(context, tablet, std::move(writes), std::move(callbacks));
  context.target.loop.defer_task([job] { job->submit_step(); });
}

BuildJob::BuildJob(const BuildContext& context, Tablet& tablet, std::vector<LoadRowsRequest> writes,
                   Callbacks callbacks)
    : context_(context),
      tablet_id_(tablet.get_tablet_id()),
      store_id_(tablet.get_store()->get_instance_id()),
      term_(tablet.get_replica().get_term()),
      descriptor_(tablet.get_descriptor()),
      load_files_(tablet.get_load_files()),
      configuration_(tablet.get_replica().get_status().configuration),
      callbacks_(std::move(callbacks)),
      writes_(std::move(writes)),
      command_{.file_id = {add_duration(context.target.host.read_clock(), kFileLifetime),
                           context.environment.get_random().draw_uint64()},
               .schema_version = descriptor_->schema->version},
      file_{tablet_id_, command_.file_id} {}

Result<Tablet*> BuildJob::find_tablet() const {
  Tablet* tablet = context_.target.registry.find_tablet(tablet_id_);
  if (tablet == nullptr || tablet->get_store()->get_instance_id() != store_id_ ||
      tablet->get_replica().get_term() != term_ || !tablet->get_replica().is_leader()) {
    return make_error(ErrorCode::kNotLeader, "the leader of tablet_id={} has changed", tablet_id_);
  }
  if (tablet->get_descriptor() == descriptor_) return tablet;
  return make_error(ErrorCode::kSchemaMismatch, "the schema of tablet_id={} has changed",
                    tablet_id_);
}

void BuildJob::submit_step() {
  const Result<Tablet*> tablet = find_tablet();
  if (!tablet) return abandon_file(tablet.error());
  (*tablet)->run_directory_work(
      [this, store = (*tablet)->get_store()] { return write_file(*store); },
      [self = shared_from_this()](const Result<void>& written) {
        if (!written) return self->abandon_file(written.error());
        self->file_.file ? self->distribute_file() : self->submit_step();
      });
}

Result<void> BuildJob::write_file(TabletStore& store) {
  if (writer_ == nullptr) {
    uint64_t size_bytes = 0;
    for (const LoadRowsRequest& write : writes_) size_bytes += write.size_bytes;
    RETURN_IF_ERROR(load_files_->prepare_file(size_bytes));
    writer_ = LoadFileWriter::create_writer(context_.storage, *descriptor_->schema,
                                            load_files_->get_path(file_.id));
  }
  for (size_t size_bytes = 0; command_.writes.size() < writes_.size();) {
    if (size_bytes >= kStepBytes) return {};
    LoadRowsRequest& write = writes_[command_.writes.size()];
    size_bytes += write.size_bytes;
    RETURN_IF_ERROR(add_write(std::move(write)));
  }
  ASSIGN_OR_RETURN(const bool is_complete, writer_->run_step());
  if (!is_complete) return {};
  writer_.reset();
  ASSIGN_OR_RETURN(const bool has_new_keys, store.check_load_file(load_files_->get_path(file_.id)));
  if (!has_new_keys) return make_error(ErrorCode::kConflict, "a key of the load file is in use");
  RETURN_IF_ERROR(load_files_->commit_built_file());
  ASSIGN_OR_RETURN(std::shared_ptr<File> file, load_files_->open_file(file_.id));
  ASSIGN_OR_RETURN(file_.size_bytes, file->get_size());
  ASSIGN_OR_RETURN(file_.hash, LoadFiles::hash_file(*file));
  file_.file = std::move(file);
  return {};
}

Result<void> BuildJob::add_write(LoadRowsRequest write) {
  ByteReader reader(write.write.operations.get_view());
  std::string operations;
  if (const std::string_view bytes = storage::read_compressed(reader, operations);
      bytes.data() != operations.data()) {
    operations = bytes;
  }
  if (reader.has_failed()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the operations do not decompress: size_bytes={}", write.size_bytes);
  }
  ASSIGN_OR_RETURN(const size_t row_count, validate_tablet_operations(*descriptor_, operations));
  if (row_count != write.row_count) {
    return make_error(ErrorCode::kInvalidArgument, "wrong row count: expected={} actual={}",
                      write.row_count, row_count);
  }
  RETURN_IF_ERROR(check_operation_features(context_.environment.get_version_gate(), operations));
  writer_->add_write(std::move(operations));
  command_.writes.push_back({write.write.identity, write.row_count});
  return {};
}

void BuildJob::distribute_file() {
  std::exchange(callbacks_.on_built, nullptr)();
  if (const Result<Tablet*> tablet = find_tablet(); !tablet) return abandon_file(tablet.error());
  context_.transfer.distribute_file(
      std::move(file_), configuration_.members, [self = shared_from_this()](Result<void> result) {
        if (!result) {
          return self->abandon_file(
              {ErrorCode::kUnavailable,
               fmt::format("a member has not received the load file: {}", result.error())});
        }
        self->context_.target.timestamps.admit_write(
            {}, [] { return false; }, std::bind_front(&BuildJob::propose_command, self));
      });
}

void BuildJob::propose_command(Result<void> admitted) {
  if (!admitted) return abandon_file({ErrorCode::kUnavailable, admitted.error().message});
  const Result<Tablet*> tablet = find_tablet();
  if (!tablet) return abandon_file(tablet.error());
  Replica& replica = (*tablet)->get_replica();
  // A member that is added after the entry starts from a checkpoint of one that has the file.
  if (const ReplicaStatus status = replica.get_status();
      status.has_pending_configuration || status.configuration.index != configuration_.index) {
    return abandon_file({ErrorCode::kUnavailable, "the members have changed"});
  }
  const Result<void> proposed = (*tablet)->propose_command(
      encode_command(command_), std::bind_front(&BuildJob::finish_command, shared_from_this()));
  if (!proposed) abandon_file(proposed.error());
}

void BuildJob::finish_command(const CommandResult& result) {
  if (!result) return callbacks_.on_done(std::unexpected(result.error()));
  TimestampSource& timestamps = context_.target.timestamps;
  // See WriteService::has_single_voter.
  timestamps.wait_until_issued(
      result->commit_timestamp,
      configuration_.count_voters() == 1 ? timestamps.start_fetch() : FetchNumber{},
      [self = shared_from_this(),
       timestamp = result->commit_timestamp](const Result<void>& issued) {
        if (issued) return self->callbacks_.on_done(timestamp);
        self->callbacks_.on_done(
            make_error(ErrorCode::kOutcomeUnknown, "{}", issued.error().message));
      });
}

void BuildJob::abandon_file(Error error) {
  writer_.reset();
  writes_.clear();
  if (callbacks_.on_built) std::exchange(callbacks_.on_built, nullptr)();
  context_.transfer.remove_file(tablet_id_, command_.file_id, configuration_.members);
  callbacks_.on_done(std::unexpected(std::move(error)));
}

}  // namespace nyala
