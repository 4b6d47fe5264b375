#include "interchange/backup/backup_maintenance.h"

#include <fmt/ranges.h>

#include <atomic>
#include <mutex>

#include "interchange/parallel_tasks.h"

namespace nyala {
namespace {

/// For requests that mostly wait for object storage.
constexpr size_t kRequestThreadCount = 16;
constexpr size_t kMaxReportedErrorCount = 20;

Result<void> visit_directories(std::span<const PointDirectory> directories, std::string_view stage,
                               const ProgressObserver& observer,
                               const std::function<Result<void>(const PointDirectory&)>& visit) {
  return run_parallel_tasks(
      directories.size(), kRequestThreadCount,
      [&](const std::stop_token&) {
        return [&](size_t index) { return visit(directories[index]); };
      },
      std::bind_front(observer.report_progress, stage));
}

/// Calls `visit` with each manifest in any order, and for one at a time.
Result<void> visit_manifests(const BackupStore& store, const ProgressObserver& observer,
                             const std::function<Result<void>(const pb::BackupManifest&)>& visit) {
  RETURN_IF_ERROR(store.require_point(kMaxTimestamp));
  ASSIGN_OR_RETURN(const auto directories, store.list_directories());
  std::mutex mutex;
  return visit_directories(directories, "Reading manifests", observer,
                           [&](const PointDirectory& directory) -> Result<void> {
                             ASSIGN_OR_RETURN(const auto manifest, store.read_manifest(directory));
                             const std::lock_guard lock(mutex);
                             return manifest ? visit(*manifest) : Result<void>();
                           });
}

/// The objects of several points.
struct ObjectSet {
  Result<void> add_point(const BackupStore& store, const pb::BackupManifest& manifest) {
    if (manifest.has_ddl_log_object())
      by_name.emplace(manifest.ddl_log_object().name(), manifest.ddl_log_object());
    for (const pb::BackupManifest::Table& table : manifest.tables()) {
      for (const pb::BackupStorage* storage : {&table.storage(), &table.storage().next()}) {
        ASSIGN_OR_RETURN(const auto objects, store.list_objects(storage->chain(), chain_names));
        for (const pb::BackupObject& object : objects) by_name.emplace(object.name(), object);
      }
    }
    return {};
  }

  std::map<std::string, pb::BackupObject> by_name;
  std::set<std::string> chain_names;
};

}  // namespace

Result<std::vector<BackupSummary>> list_points(const BackupStore& store,
                                               const ProgressObserver& observer) {
  std::vector<BackupSummary> summaries;
  RETURN_IF_ERROR(visit_manifests(store, observer, [&](const pb::BackupManifest& manifest) {
    summaries.push_back(summarize_point(manifest));
    return Result<void>();
  }));
  std::ranges::sort(summaries, {}, &BackupSummary::snapshot_timestamp);
  return summaries;
}

Result<VerificationSummary> verify_points(const BackupStore& store, size_t job_count,
                                          const ProgressObserver& observer) {
  VerificationSummary summary;
  ObjectSet object_set;
  std::map<uint64_t, uint64_t> previous_by_snapshot;
  RETURN_IF_ERROR(visit_manifests(store, observer, [&](const pb::BackupManifest& manifest) {
    previous_by_snapshot[manifest.snapshot_timestamp()] = manifest.previous_timestamp();
    return object_set.add_point(store, manifest);
  }));
  summary.point_count = previous_by_snapshot.size();
  for (const auto& [earlier, later] : std::views::pairwise(previous_by_snapshot)) {
    if (later.second > earlier.first) return store.make_lost_point_error({later.second});
  }
  const std::vector objects(std::from_range, std::views::values(object_set.by_name));
  summary.object_count = objects.size();
  RETURN_IF_ERROR(check_objects(store, objects, /*checks_digests=*/true, job_count, observer));
  return summary;
}

Result<size_t> expire_points(const BackupStore& store, Timestamp time,
                             const ProgressObserver& observer) {
  ASSIGN_OR_RETURN(const auto directories, store.list_directories());
  ASSIGN_OR_RETURN(const std::optional<BackupPoint> first_kept,
                   store.find_point(directories, time));
  if (!first_kept)
    return store.require_point(kMaxTimestamp).transform([](const auto&) { return 0; });
  // A point inherits objects only from the one before it, so no later one needs other old objects.
  ObjectSet kept_objects;
  RETURN_IF_ERROR(kept_objects.add_point(store, first_kept->manifest));
  const std::set kept_names(std::from_range, std::views::keys(kept_objects.by_name));
  const std::span expired(
      directories.begin(),
      std::ranges::find(directories, first_kept->directory.prefix, &PointDirectory::prefix));
  std::atomic<size_t> point_count = 0;
  // No object is removed while a manifest refers to it.
  RETURN_IF_ERROR(visit_directories(
      expired, "Removing points", observer, [&](const PointDirectory& directory) -> Result<void> {
        ASSIGN_OR_RETURN(const bool is_removed, store.remove_manifest(directory));
        point_count += is_removed;
        return {};
      }));
  RETURN_IF_ERROR(visit_directories(expired, "Removing objects", observer,
                                    [&](const PointDirectory& directory) {
                                      return store.remove_objects(directory, kept_names);
                                    }));
  return point_count.load();
}

Result<void> check_objects(const BackupStore& store, std::span<const pb::BackupObject> objects,
                           bool checks_digests, size_t job_count,
                           const ProgressObserver& observer) {
  std::mutex mutex;
  std::set<std::string> messages;
  const auto check_object = [&](const std::stop_token& stop_token, size_t index) {
    const Result<void> checked = checks_digests ? store.verify_object(objects[index], stop_token)
                                                : store.check_object(objects[index]);
    if (checked || (checked.error().code != ErrorCode::kCorruption &&
                    checked.error().code != ErrorCode::kNotFound)) {
      return checked;
    }
    const std::lock_guard lock(mutex);
    messages.insert(checked.error().message);
    return Result<void>();
  };
  RETURN_IF_ERROR(run_parallel_tasks(
      objects.size(), checks_digests ? job_count : kRequestThreadCount,
      [&](const std::stop_token& stop_token) { return std::bind_front(check_object, stop_token); },
      std::bind_front(observer.report_progress, "Verifying")));
  if (messages.empty()) return {};
  return make_error(ErrorCode::kCorruption, "{} of {} objects are missing or damaged:\n{}",
                    messages.size(), objects.size(),
                    fmt::join(std::views::take(messages, kMaxReportedErrorCount), "\n"));
}

}  // namespace nyala
