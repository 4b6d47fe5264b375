#include "tserver/load/build_job.h"

#include "exec/plan/feature_checks.h"
#include "storage/load/operation_packing.h"

namespace nyala {
namespace {

/// A job that takes longer fails, and a file that no entry names is removed after this time.
constexpr Duration kFileLifetime = std::chrono::minutes(5);
/// The writes that one step decompresses and validates.
constexpr size_t kStepBytes = 4 << 20;
/// Each change of the configuration needs another distribution, once this replica knows of it.
constexpr uint32_t kMaxDistributionCount = 5;
constexpr Duration kRedistributionDelay = std::chrono::milliseconds(200);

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
      descriptor_(tablet.get_descriptor()),
      load_files_(tablet.get_load_files()),
      callbacks_(std::move(callbacks)),
      writes_(std::move(writes)),
      command_{.file_id = {add_duration(context.target.host.read_clock(), kFileLifetime),
                           context.environment.get_random().draw_uint64()},
               .schema_version = descriptor_->schema->version},
      file_{tablet_id_, command_.file_id},
      configuration_(tablet.get_replica().get_status().configuration) {}

Result<Tablet*> BuildJob::find_tablet() const {
  Tablet* tablet = context_.target.registry.find_tablet(tablet_id_);
  if (tablet == nullptr || tablet->get_store()->get_instance_id() != store_id_) {
    return make_error(ErrorCode::kNotFound, "the replica of tablet_id={} has stopped", tablet_id_);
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
        if (self->file_.size_bytes == 0) return self->submit_step();
        std::exchange(self->callbacks_.on_built, nullptr)();
        self->distribute_file();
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
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, load_files_->open_file(file_.id));
  ASSIGN_OR_RETURN(file_.size_bytes, file->get_size());
  ASSIGN_OR_RETURN(file_.hash, LoadFiles::hash_file(*file));
  return {};
}

Result<void> BuildJob::add_write(LoadRowsRequest write) {
  ASSIGN_OR_RETURN(std::string operations,
                   storage::unpack_operations(write.write.operations.get_view(), write.size_bytes));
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
  const Result<Tablet*> tablet = find_tablet();
  if (!tablet) return abandon_file(tablet.error());
  configuration_ = (*tablet)->get_replica().get_status().configuration;
  ++distribution_count_;
  context_.transfer.distribute_file(
      file_, configuration_.members,
      std::bind_front(&BuildJob::propose_command, shared_from_this()));
}

void BuildJob::propose_command(const Result<void>& distributed) {
  if (!distributed) {
    const bool is_disk_full = distributed.error().code == ErrorCode::kDiskFull;
    return abandon_file(
        {is_disk_full ? ErrorCode::kDiskFull : ErrorCode::kReplicaLagging,
         fmt::format("a member has not received the load file: {}", distributed.error())});
  }
  for (const Member& member : configuration_.members) file_.holder_ids.insert(member.server_id);
  if (!has_unknown_attempt_) command_.first_attempt = context_.target.host.read_clock();
  for (AttachedWrite& write : command_.writes) callbacks_.renew_identity(write.identity);
  context_.proposer.propose_attach(tablet_id_, configuration_, command_,
                                   std::bind_front(&BuildJob::finish_command, shared_from_this()));
}

void BuildJob::finish_command(AttachResult result) {
  auto& [commit_timestamp, has_unknown_attempt] = result;
  has_unknown_attempt_ |= has_unknown_attempt;
  if (commit_timestamp || commit_timestamp.error().code == ErrorCode::kConflict)
    return callbacks_.on_done(std::move(commit_timestamp));
  if (commit_timestamp.error().code != ErrorCode::kReplicaLagging ||
      distribution_count_ == kMaxDistributionCount) {
    return abandon_file(std::move(commit_timestamp).error());
  }
  context_.target.loop.start_timer(kRedistributionDelay * distribution_count_,
                                   std::bind_front(&BuildJob::distribute_file, shared_from_this()));
}

void BuildJob::abandon_file(Error error) {
  writer_.reset();
  writes_.clear();
  if (callbacks_.on_built) std::exchange(callbacks_.on_built, nullptr)();
  if (has_unknown_attempt_) {
    error.code = ErrorCode::kOutcomeUnknown;
  } else {
    context_.transfer.remove_file(tablet_id_, command_.file_id, configuration_.members);
  }
  callbacks_.on_done(std::unexpected(std::move(error)));
}

}  // namespace nyala
