// BackupWriter of backup.h.
#include "interchange/backup/backup.h"

#include <fmt/ranges.h>

#include <atomic>
#include <random>

#include "common/version_gate.h"
#include "interchange/backup/point_time.h"
#include "interchange/backup/point_writer.h"
#include "interchange/table_names.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

/// Until then, the previous release must be able to restore a backup.
constexpr Feature kIncrementalBackupsFeature{.version = 7, .name = "incremental backups"};
constexpr int kMaxAttemptCount = 20;

/// The errors after which the snapshot of an unfinished point is of no use.
bool is_snapshot_lost(const Error& error) {
  constexpr std::array kCodes = {ErrorCode::kSnapshotTooOld, ErrorCode::kNotFound,
                                 ErrorCode::kSchemaMismatch, ErrorCode::kConflict};
  return std::ranges::contains(kCodes, error.code);
}

class PointSequence final : public BackupWriter {
 public:
  PointSequence(BlockingClient& client, FileSystem& file_system, BackupOptions options,
                const ProgressObserver& observer)
      : client_(client),
        options_(std::move(options)),
        store_(file_system, options_.directory),
        observer_(observer) {}

  Result<BackupSummary> add_point() override {
    // After an error, a write may have taken effect or not.
    if (!std::exchange(is_state_current_, false)) RETURN_IF_ERROR(read_state());
    RETURN_IF_ERROR(write_latest_point());
    is_state_current_ = true;
    return summarize_point(*previous_);
  }

  Timestamp get_last_snapshot() const override { return last_snapshot_; }

 private:
  PointWriter::Context get_writer_context() {
    return {client_,
            store_,
            options_,
            observer_,
            history_ ? &*history_ : nullptr,
            previous_ ? &*previous_ : nullptr};
  }

  void accept_point(pb::BackupManifest manifest) {
    last_snapshot_ = Timestamp{manifest.is_intermediate() ? manifest.previous_timestamp()
                                                          : manifest.snapshot_timestamp()};
    manifest.clear_ddl_log();
    previous_ = std::move(manifest);
  }

  /// Reads the last point, and finishes or discards what later attempts have left.
  Result<void> read_state() {
    ASSIGN_OR_RETURN(const auto directories, store_.list_directories());
    ASSIGN_OR_RETURN(std::optional<BackupPoint> last, store_.find_last_manifest(directories));
    std::span<const PointDirectory> unfinished = directories;
    while (last && !unfinished.empty() && unfinished.front().snapshot <= last->directory.snapshot)
      unfinished = unfinished.subspan(1);
    std::optional<pb::BackupProgress> progress;
    // A damaged one only costs the work that it records.
    if (!unfinished.empty()) progress = store_.read_progress(unfinished.back()).value_or(progress);

    previous_.reset();
    last_snapshot_ = Timestamp();
    if (last) accept_point(std::move(last->manifest));
    RETURN_IF_ERROR(choose_identity(progress));
    if (progress && history_) {
      const Result<bool> is_finished = resume_point(unfinished.back(), *std::move(progress));
      if (!is_finished && !is_snapshot_lost(is_finished.error()))
        return std::unexpected(is_finished.error());
      if (is_finished.value_or(false)) unfinished = unfinished.first(unfinished.size() - 1);
    }
    for (const PointDirectory& directory : unfinished) {
      // Without a lock, another process may be writing it. An expiry removes it later.
      if (store_.is_local() || directory.is_top())
        RETURN_IF_ERROR(store_.remove_objects(directory, {}));
    }
    return {};
  }

  Result<void> choose_identity(const std::optional<pb::BackupProgress>& progress) {
    pb::ListTablesRequest request;
    request.set_omits_definitions(true);
    // The response has the ID and the version of the cluster.
    RETURN_IF_ERROR(call_master(client_, kListTablesMethod, request, kCatalogTimeout));
    identity_.Clear();
    identity_.set_cluster_id(*client_.get_options().client.cluster_pin);
    identity_.set_is_tables_only(!options_.includes_ddl_log());
    const std::set names(std::from_range,
                         std::views::transform(options_.table_names, remove_public_schema));
    identity_.mutable_table_names()->Assign(names.begin(), names.end());
    if (previous_) {
      RETURN_IF_ERROR(check_previous_point());
      identity_.set_backup_id(previous_->identity().backup_id());
    } else if (progress && progress->manifest().has_identity()) {
      identity_.set_backup_id(progress->manifest().identity().backup_id());
    } else {
      std::random_device random;
      identity_.set_backup_id(std::uniform_int_distribution<uint64_t>(1)(random));
    }
    history_.reset();
    if (client_.get_async_client().get_master_client().get_version_gate().is_feature_enabled(
            kIncrementalBackupsFeature)) {
      history_.emplace(client_, identity_.backup_id(), options_.history_duration, observer_);
    }
    return {};
  }

  Result<void> check_previous_point() const {
    const pb::BackupManifest::Identity& identity = previous_->identity();
    std::string contents;
    if (!previous_->has_identity()) {
      contents = "from before cluster version 7";
    } else if (identity.cluster_id() != identity_.cluster_id()) {
      contents = "of another cluster";
    } else if (identity.is_tables_only() != identity_.is_tables_only() ||
               !std::ranges::equal(identity.table_names(), identity_.table_names())) {
      contents = !identity.table_names().empty()
                     ? fmt::format("of the tables {}", identity.table_names())
                 : identity.is_tables_only() ? "with --tables-only"
                                             : "of all tables and definitions";
    } else {
      return {};
    }
    return make_error(ErrorCode::kAlreadyExists,
                      "{} is not empty: it has a backup {}; choose a new directory",
                      store_.get_directory(), contents);
  }

  /// Returns false if the point cannot be continued.
  Result<bool> resume_point(const PointDirectory& directory, pb::BackupProgress progress) {
    if (options_.is_full ||
        progress.manifest().identity().SerializeAsString() != identity_.SerializeAsString()) {
      return false;
    }
    ASSIGN_OR_RETURN(const BackupSource source, reopen_source(client_, progress.manifest()));
    for (const TableHandle& table : source.tables) {
      ASSIGN_OR_RETURN(const bool is_held,
                       history_->is_snapshot_held(table, source.snapshot.timestamp));
      if (!is_held) return false;
    }
    observer_.report_notice(fmt::format("resuming the point at {}, which lacks {} parts",
                                        format_point_time(source.snapshot.timestamp),
                                        progress.pending_parts_size()));
    PointWriter writer(get_writer_context(), directory, source);
    writer.adopt_progress(std::move(progress));
    ASSIGN_OR_RETURN(pb::BackupManifest manifest, writer.save_point());
    accept_point(std::move(manifest));
    return true;
  }

  Result<void> write_latest_point() {
    if (previous_ && !history_) RETURN_IF_ERROR(check_previous_point());
    std::vector<std::string> interrupted_names;
    for (int attempt_count = 1;; ++attempt_count) {
      ASSIGN_OR_RETURN(
          BackupSource source,
          open_source(client_, options_, {previous_ ? previous_->snapshot_timestamp() : 0}));
      if (attempt_count == 1 && !previous_ && !options_.includes_ddl_log())
        observer_.report_notice(fmt::format("a backup of tables alone omits {}", kSqlDefinitions));
      if (history_) *source.manifest.mutable_identity() = identity_;
      source.manifest.set_previous_timestamp(get_last_snapshot().value);
      // The names at the top are fixed, which only a lock makes safe.
      const bool is_top = !history_ || (!previous_ && store_.is_local());
      const PointDirectory directory =
          is_top ? PointDirectory()
                 : PointDirectory::create_for_snapshot(source.snapshot.timestamp);
      PointWriter writer(get_writer_context(), directory, source);
      Result<pb::BackupManifest> manifest =
          writer.plan_parts(interrupted_names).and_then([&] { return writer.save_point(); });
      if (manifest) {
        options_.is_full = false;
        accept_point(*manifest);
        if (!previous_->is_intermediate()) return {};
      } else if (is_interrupted_by_ddl(client_, source, manifest.error())) {
        RETURN_IF_ERROR(store_.remove_objects(directory, {}));
      } else {
        return std::unexpected(manifest.error());
      }
      const std::string cause =
          fmt::format("DDL has changed table \"{}\"", writer.get_failed_table_name());
      if (attempt_count == kMaxAttemptCount) {
        return add_context(manifest.error_or(Error{ErrorCode::kSnapshotTooOld, cause}),
                           fmt::format("DDL has interrupted {} attempts; pause it", attempt_count));
      }
      observer_.report_notice(fmt::format("{}, so the backup {} at a new snapshot", cause,
                                          manifest ? "continues" : "restarts"));
      interrupted_names.push_back(writer.get_failed_table_name());
    }
  }

  BlockingClient& client_;
  BackupOptions options_;
  const BackupStore store_;
  const ProgressObserver& observer_;
  std::atomic<Timestamp> last_snapshot_;
  /// The fields below describe the backup's files.
  bool is_state_current_ = false;
  pb::BackupManifest::Identity identity_;
  /// Absent before kIncrementalBackupsFeature.
  std::optional<HeldHistory> history_;
  /// The last manifest, without its DDL log.
  std::optional<pb::BackupManifest> previous_;
};

}  // namespace

Result<std::unique_ptr<BackupWriter>> BackupWriter::create_writer(
    BlockingClient& client, FileSystem& file_system, BackupOptions options,
    const ProgressObserver& observer) {
  if (BackupStore(file_system, options.directory).is_local()) {
    RETURN_IF_ERROR(file_system.create_directories(options.directory));
    RETURN_IF_ERROR(file_system.lock_directory(options.directory));
  }
  return std::make_unique<PointSequence>(client, file_system, std::move(options), observer);
}

}  // namespace nyala
