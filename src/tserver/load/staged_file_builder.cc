#include "tserver/load/staged_file_builder.h"

#include <spdlog/spdlog.h>

#include <ranges>

#include "storage/load_file.h"
#include "tablet/load/staged_files.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 200ms;
/// The longest that builds delay a prepare, while writes to its keys wait.
constexpr Duration kMaxPrepareDelay = 20s;
/// The chunks that one step reads.
constexpr size_t kStepBytes = 4 << 20;

/// True if the operations have the same effect on any store that lacks their keys.
bool can_become_files(const StagedSummary& summary, const Schema& schema) {
  return !summary.has_updates_or_deletions && !summary.checks_locks && !summary.max_compared_time &&
         !schema.version_column;
}

}  // namespace

/// One thread uses it at a time.
struct StagedFileBuilder::FileJob {
  /// Sets is_complete at the last step.
  Result<void> run_step(StorageContext& storage, TabletStore& store) {
    if (writer == nullptr) {
      RETURN_IF_ERROR(load_files->prepare_file(size_bytes));
      writer = LoadFileWriter::create_writer(storage, *schema, path);
    }
    for (size_t read_bytes = 0; body.next_chunk_index < body.chunks.size();) {
      if (read_bytes >= kStepBytes) return {};
      read_bytes += body.get_next_chunk_bytes();
      ASSIGN_OR_RETURN(const SharedBytes groups,
                       body.load_groups(staging, body.next_chunk_index++));
      for (ByteReader reader(groups.get_view()); !reader.is_at_end();)
        writer->add_write(std::string(read_group(reader).operations));
    }
    ASSIGN_OR_RETURN(is_complete, writer->run_step());
    if (!is_complete) return {};
    row_count = std::exchange(writer, nullptr)->get_row_count();
    ASSIGN_OR_RETURN(const bool has_new_keys, store.check_load_file(path));
    if (has_new_keys) return {};
    return make_error(ErrorCode::kConflict, "a key of the load file is in use");
  }

  /// Has only the chunks of the file.
  TransactionBody body;
  uint32_t first_chunk_index = 0;
  uint64_t size_bytes = 0;
  StagingDirectory staging;
  std::shared_ptr<const Schema> schema;
  std::shared_ptr<LoadFiles> load_files;
  std::string path;
  std::unique_ptr<LoadFileWriter> writer;
  bool is_complete = false;
  uint64_t row_count = 0;
};

StagedFileBuilder::StagedFileBuilder(Environment& environment, TabletRegistry& registry,
                                     StorageContext& storage, const LoadLimits& limits)
    : environment_(environment),
      registry_(registry),
      storage_(storage),
      limits_(limits),
      built_rows_(get_counter(environment.get_metrics(), "nyala_load_staged_rows_total",
                              "Rows of transactions that replicas have written as files.")) {}

void StagedFileBuilder::observe_tablet(Tablet& tablet) {
  const TabletState* state = tablet.find_idle_state();
  if (state == nullptr || tablet.get_summary().staged_bytes < limits_.min_build_bytes) return;
  const TransactionTable& table = state->get_transactions();
  for (const auto& [coordinator_id, body] : table.get_staged_bodies()) {
    if (body.files == nullptr) continue;
    auto found = builds_by_files_.find(body.files.get());
    if (found == builds_by_files_.end()) {
      if (!can_become_files(*body.summary, *tablet.get_descriptor()->schema)) continue;
      if (builds_.empty())
        environment_.get_loop().start_timer(kPollInterval, [this] { poll_builds(); });
      builds_.push_back({tablet.get_tablet_id(), tablet.get_store()->get_instance_id(),
                         coordinator_id, body.files, tablet.get_load_files()});
      found = builds_by_files_.emplace(body.files.get(), &builds_.back()).first;
    }
    update_build(tablet, table, body, *found->second);
    // This may be inside a call of the tablet.
    if (update_status(*found->second) && !found->second->is_running &&
        has_next_file(*found->second)) {
      environment_.get_loop().defer_task([this] { start_jobs(); });
    }
  }
}

void StagedFileBuilder::update_build(const Tablet& tablet, const TransactionTable& table,
                                     const TransactionBody& body, Build& build) const {
  const StagedSummary& summary = *body.summary;
  build.has_failed |= body.is_discarded() || summary.row_count == 0 ||
                      !can_become_files(summary, *tablet.get_descriptor()->schema);
  if (build.has_failed) return;
  build.remainder.file = body.file;
  for (size_t index = build.taken_chunk_count + build.remainder.chunks.size();
       index < body.staged_chunk_count; ++index) {
    // It is in memory if the disk is full.
    build.has_failed |= !body.chunks[index].location;
    build.remainder.chunks.push_back(body.chunks[index]);
    build.remaining_bytes += body.chunks[index].get_size();
  }
  // The margin keeps rows that are smaller than the mean from starting a second rowset.
  const double rowset_bytes = 0.97 * static_cast<double>(limits_.max_build_row_count) *
                              static_cast<double>(body.file.size_bytes) /
                              static_cast<double>(summary.row_count);
  build.max_file_bytes = std::min(limits_.max_build_bytes, static_cast<size_t>(rowset_bytes));
  const auto& reservations = table.get_queue().get_reservations();
  // An open transaction with DDL has reserved the tablet under an earlier sequence.
  if (const auto reserved = reservations.find(build.coordinator_id);
      !build.deadline && reserved != reservations.end() &&
      reserved->second.id.sequence >= body.first_sequence) {
    build.deadline = environment_.get_loop().get_monotonic_time() + kMaxPrepareDelay;
  }
  build.expects_new_keys = !summary.has_upserts || build.taken_chunk_count != 0 ||
                           tablet.get_store()->get_status().row_count_bound == 0;
}

Tablet* StagedFileBuilder::find_tablet(const Build& build) const {
  Tablet* tablet = registry_.find_tablet(build.tablet_id);
  return tablet != nullptr && tablet->get_store()->get_instance_id() == build.store_id ? tablet
                                                                                       : nullptr;
}

bool StagedFileBuilder::can_continue(const Build& build) const {
  return !build.has_failed && !build.files->is_executing() && build.files.use_count() > 1 &&
         find_tablet(build) != nullptr;
}

bool StagedFileBuilder::has_next_file(const Build& build) const {
  return build.remaining_bytes >= std::max<size_t>(limits_.min_build_bytes, 1) &&
         (build.remaining_bytes >= build.max_file_bytes ||
          (build.deadline && build.expects_new_keys));
}

bool StagedFileBuilder::update_status(Build& build) const {
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  // The reply to a reservation is computed before this object sees it.
  const bool may_get_last_file =
      build.expects_new_keys &&
      build.remaining_bytes >= std::max<size_t>(limits_.min_build_bytes, 1);
  const bool is_incomplete = can_continue(build) &&
                             now < build.deadline.value_or(MonotonicTime::max()) &&
                             (build.is_running || may_get_last_file || has_next_file(build));
  build.files->set_incomplete(is_incomplete);
  return is_incomplete;
}

void StagedFileBuilder::start_jobs() {
  // The coordinator waits only for leaders, and so do most reads.
  for (const bool is_leader : {true, false}) {
    for (Build& build : builds_) {
      if (build.is_running || !has_next_file(build) || !can_continue(build)) continue;
      const Tablet& tablet = *find_tablet(build);
      if (tablet.get_replica().is_leader() != is_leader) continue;
      if (running_count_ != 0 &&
          (running_count_ > environment_.get_executor().get_thread_count() ||
           running_bytes_ + std::min(build.remaining_bytes, build.max_file_bytes) >
               limits_.max_running_bytes)) {
        return;
      }
      start_job(build, tablet);
    }
  }
}

void StagedFileBuilder::start_job(Build& build, const Tablet& tablet) {
  const LoadFileId id =
      build.file_ids.emplace_back(kMaxTimestamp, environment_.get_random().draw_uint64());
  const auto job = std::make_shared<FileJob>(
      FileJob{.body = {.file = build.remainder.file},
              .first_chunk_index = build.taken_chunk_count,
              .staging = {environment_.get_file_system(), tablet.get_directory()},
              .schema = tablet.get_descriptor()->schema,
              .load_files = build.load_files,
              .path = build.load_files->get_temporary_path(id)});
  auto& chunks = build.remainder.chunks;
  for (const TransactionBody::Chunk& chunk : chunks) {
    if (job->size_bytes != 0 && job->size_bytes + chunk.get_size() > build.max_file_bytes) break;
    // Only a chunk of the present version is known to be valid.
    build.has_failed |= chunk.schema_version != job->schema->version;
    job->size_bytes += chunk.get_size();
    job->body.chunks.push_back(chunk);
  }
  chunks.erase(chunks.begin(), chunks.begin() + std::ssize(job->body.chunks));
  build.taken_chunk_count += job->body.chunks.size();
  build.remaining_bytes -= job->size_bytes;
  build.expects_new_keys = true;
  build.is_running = true;
  ++running_count_;
  running_bytes_ += job->size_bytes;
  submit_step(build, job);
}

void StagedFileBuilder::submit_step(Build& build, const std::shared_ptr<FileJob>& job) {
  if (!can_continue(build))
    return finish_job(build, *job, make_error(ErrorCode::kCancelled, "the file is not needed"));
  registry_.get_long_work().record_file_step(build.coordinator_id);
  Tablet& tablet = *find_tablet(build);
  tablet.run_directory_work(
      [this, job = job.get(), store = tablet.get_store()] {
        return job->run_step(storage_, *store);
      },
      [this, &build, job](const Result<void>& result) {
        result && !job->is_complete ? submit_step(build, job) : finish_job(build, *job, result);
      });
}

void StagedFileBuilder::finish_job(Build& build, const FileJob& job, const Result<void>& result) {
  build.is_running = false;
  --running_count_;
  running_bytes_ -= job.size_bytes;
  if (result) {
    build.files->add_file(job.first_chunk_index,
                          {build.taken_chunk_count, job.schema->version, job.row_count, job.path});
    built_rows_.Increment(static_cast<double>(job.row_count));
  } else {
    spdlog::debug("tablet {}: staged rows have no file: {}", build.tablet_id, result.error());
    build.has_failed = true;
  }
  if (Tablet* tablet = find_tablet(build); !update_status(build) && tablet != nullptr)
    tablet->repeat_summary();
  environment_.get_loop().defer_task([this] { start_jobs(); });
}

void StagedFileBuilder::poll_builds() {
  builds_.remove_if([this](Build& build) {
    update_status(build);
    if (build.is_running || build.files.use_count() > 1) return false;
    builds_by_files_.erase(build.files.get());
    // A file that stays is removed when the replica is opened or deleted.
    if (Tablet* tablet = find_tablet(build); tablet != nullptr && !build.file_ids.empty()) {
      tablet->run_directory_work(
          [files = build.load_files, ids = std::move(build.file_ids)] -> Result<void> {
            for (const LoadFileId id : ids) RETURN_IF_ERROR(files->remove_file(id));
            return {};
          },
          [](const Result<void>&) {});
    }
    return true;
  });
  start_jobs();
  if (!builds_.empty())
    environment_.get_loop().start_timer(kPollInterval, [this] { poll_builds(); });
}

}  // namespace nyala
