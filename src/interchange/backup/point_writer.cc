#include "interchange/backup/point_writer.h"

#include <ranges>

#include "client/table_identity.h"
#include "interchange/parallel_tasks.h"
#include "protocol/master_conversion.h"

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;

/// The rows or stored bytes that repay an object of their own.
constexpr uint64_t kPartRowCount = 250'000;
constexpr uint64_t kPartBytes = 32 << 20;
/// A restore spends about as long on opening an object as on reading this much.
constexpr uint64_t kObjectOverheadBytes = 64 << 10;
/// A table gets a new base once its changes exceed the old one by this much. That bounds both the
/// work of a restore and the bytes that bases add, each to twice the minimum.
constexpr uint64_t kMinRebaseBytes = 4 << 20;
/// Later points refer to a longer chain, instead of repeating it.
constexpr int kMaxInheritedObjectCount = 32;
constexpr int kMaxPartAttemptCount = 20;
constexpr Clock::duration kProgressInterval = std::chrono::seconds(1);

Result<uint64_t> count_rows(BlockingClient& client, const TableHandle& table,
                            const Snapshot& snapshot) {
  ASSIGN_OR_RETURN(const ScanResult result,
                   client.collect_rows(
                       table, {.aggregates = {Aggregate()}, .is_aggregation = true},
                       {.snapshot = snapshot, .is_snapshot_leased = true, .allows_views = false}));
  return result.batches.at(0).columns.at(0).get_int64(0);
}

void add_object(const BackupPart& part, const pb::BackupObject& object,
                pb::BackupStorage& storage) {
  const uint64_t size_bytes = object.size_bytes() + kObjectOverheadBytes;
  part.has_since() ? storage.set_change_bytes(storage.change_bytes() + size_bytes)
                   : storage.set_base_bytes(storage.base_bytes() + size_bytes);
  *storage.mutable_chain()->add_objects() = object;
}

void remove_parts(pb::BackupProgress& progress, const auto& is_removed) {
  auto& parts = *progress.mutable_pending_parts();
  parts.erase(std::remove_if(parts.begin(), parts.end(), is_removed), parts.end());
}

}  // namespace

PointWriter::PointWriter(const Context& context, PointDirectory directory,
                         const BackupSource& source)
    : context_(context), directory_(std::move(directory)), source_(source) {
  *progress_.mutable_manifest() = source.manifest;
}

pb::BackupManifest::Table& PointWriter::get_table(uint32_t index) {
  return *progress_.mutable_manifest()->mutable_tables(static_cast<int>(index));
}

const pb::BackupManifest::Table* PointWriter::find_previous_table(uint32_t index) const {
  if (context_.previous == nullptr) return nullptr;
  const auto& tables = context_.previous->tables();
  const auto table =
      std::ranges::find(tables, source_.tables[index]->id.value,
                        [](const auto& previous) { return previous.definition().table_id(); });
  return table == tables.end() ? nullptr : &*table;
}

Result<void> PointWriter::plan_parts(std::span<const std::string> urgent_names) {
  // The tables that DDL is likely to change come first, which shortens the time in which that can
  // interrupt the backup, and the work that it wastes.
  std::vector<uint32_t> indexes(std::from_range,
                                std::views::iota(size_t{0}, source_.tables.size()));
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) {
    const Table& table = *source_.tables[index];
    return std::tuple(std::ranges::count(urgent_names, table.name),
                      table.partition_schema.range_key_index.has_value());
  });
  for (const uint32_t index : indexes) {
    failed_table_name_ = source_.tables[index]->name;
    RETURN_IF_ERROR(plan_table(index));
  }
  failed_table_name_.clear();
  return {};
}

void PointWriter::adopt_progress(pb::BackupProgress progress) {
  progress_ = std::move(progress);
  may_have_unused_objects_ = true;
  has_progress_file_ = true;
}

Result<void> PointWriter::plan_table(uint32_t index) {
  const TableHandle& table = source_.tables[index];
  for (const auto& [range, generation] : list_storage_generations(*table)) {
    pb::BackupStorage::Generation& entry = *get_table(index).mutable_storage()->add_generations();
    *entry.mutable_range() = convert_to_message(range);
    entry.set_generation(generation.value);
  }
  const pb::BackupManifest::Table* previous = find_previous_table(index);
  auto state = HeldHistory::State::kNotHeld;
  if (context_.history != nullptr) {
    const Timestamp since{previous != nullptr ? context_.previous->snapshot_timestamp() : 0};
    ASSIGN_OR_RETURN(state,
                     context_.history->hold_snapshot(table, since, source_.snapshot.timestamp));
  }
  is_snapshot_held_ &= state != HeldHistory::State::kNotHeld;
  const BackupOptions& options = context_.options;
  if (previous != nullptr && state == HeldHistory::State::kContinued) {
    const pb::BackupStorage& storage = previous->storage();
    const bool is_base_due =
        options.is_full ||
        (!storage.has_next() && storage.change_bytes() > storage.base_bytes() + kMinRebaseBytes);
    const bool may_spread = options.spreads_bases && count_parts(index) > options.job_count;
    if ((!is_base_due || may_spread) && plan_changes(index, *previous)) {
      plan_next_base(index, is_base_due);
      return {};
    }
  } else if (previous != nullptr && !options.is_full) {
    context_.observer.report_notice(fmt::format(
        "table \"{}\" gets a new base: the cluster has not held the last point, or was recovered",
        table->name));
  }
  plan_base(index);
  return {};
}

void PointWriter::plan_next_base(uint32_t index, bool is_new) {
  pb::BackupStorage& storage = *get_table(index).mutable_storage();
  auto& parts = *storage.mutable_unsaved_parts();
  if (is_new) {
    storage.mutable_next()->Clear();
    const auto all_parts = divide_table(*source_.tables[index], {.part_count = count_parts(index)});
    parts.Assign(all_parts.begin(), all_parts.end());
  }
  const BackupOptions& options = context_.options;
  for (size_t count = 0; !parts.empty() && (count < options.job_count || !options.spreads_bases);
       ++count) {
    BackupPart& part = *progress_.add_pending_parts() = *parts.rbegin();
    part.set_table_index(index);
    parts.RemoveLast();
  }
}

size_t PointWriter::count_parts(uint32_t index) const {
  if (context_.history == nullptr) return 1;
  const pb::TableStatistics& statistics = source_.statistics[index];
  return std::max<uint64_t>(
      {1, statistics.row_count() / kPartRowCount, statistics.disk_bytes() / kPartBytes});
}

void PointWriter::plan_base(uint32_t index) {
  pb::BackupStorage& storage = *get_table(index).mutable_storage();
  pb::BackupStorage empty_storage;
  *empty_storage.mutable_generations() = storage.generations();
  storage = std::move(empty_storage);
  for (BackupPart& part : divide_table(*source_.tables[index],
                                       {.table_index = index, .part_count = count_parts(index)})) {
    *progress_.add_pending_parts() = std::move(part);
  }
}

bool PointWriter::plan_changes(uint32_t index, const pb::BackupManifest::Table& previous) {
  pb::BackupStorage storage = previous.storage();
  *storage.mutable_generations() = get_table(index).storage().generations();
  PartPlan plan{.table_index = index,
                .since = Timestamp{context_.previous->snapshot_timestamp()},
                .part_count = std::min(count_parts(index), context_.options.job_count)};
  for (const pb::BackupStorage::Generation& entry : previous.storage().generations()) {
    if (std::ranges::contains(storage.generations(), entry.generation(),
                              &pb::BackupStorage::Generation::generation)) {
      plan.continued_ranges.push_back(convert_from_message(entry.range()));
      continue;
    }
    pb::BackupStorage::RemovedRange& removed = *storage.add_removed_ranges();
    *removed.mutable_range() = entry.range();
    removed.set_timestamp(source_.snapshot.timestamp.value);
    storage.set_change_bytes(storage.change_bytes() + kObjectOverheadBytes);
    if (storage.has_next()) *storage.mutable_next()->add_removed_ranges() = removed;
  }
  if (plan.continued_ranges.empty()) return false;
  *get_table(index).mutable_storage() = std::move(storage);
  for (BackupPart& part : divide_table(*source_.tables[index], plan))
    *progress_.add_pending_parts() = std::move(part);
  return true;
}

Result<void> PointWriter::add_ddl_log() {
  pb::BackupManifest& manifest = *progress_.mutable_manifest();
  if (!context_.options.includes_ddl_log() || manifest.has_ddl_log_object()) return {};
  const pb::BackupManifest* previous = context_.previous;
  if (previous != nullptr && previous->has_ddl_log_object() && !context_.options.is_full &&
      previous->ddl_position() == manifest.ddl_position() &&
      previous->recovery_position() == manifest.recovery_position()) {
    *manifest.mutable_ddl_log_object() = previous->ddl_log_object();
    return {};
  }
  ASSIGN_OR_RETURN(pb::BackupDdlLog log, fetch_ddl_log(context_.client, manifest));
  if (directory_.is_top()) {
    ddl_log_ = std::move(log);
    return {};
  }
  ASSIGN_OR_RETURN(
      pb::BackupObject object,
      context_.store.write_message(
          name_object(directory_, pb::BackupObject::DDL_LOG, {}, source_.snapshot.timestamp), log));
  *manifest.mutable_ddl_log_object() = std::move(object);
  return {};
}

Result<pb::BackupManifest> PointWriter::save_point() {
  RETURN_IF_ERROR(add_ddl_log());
  // At the top, only this file shows that the others are those of a backup.
  has_new_progress_ = directory_.is_top();
  RETURN_IF_ERROR(write_progress(/*may_wait=*/false));
  while (!progress_.pending_parts().empty()) {
    if (const Result<void> saved = save_pending_parts(); !saved) {
      std::ignore = write_progress(/*may_wait=*/false);
      return std::unexpected(saved.error());
    }
    for (const auto& [index, reason] : std::exchange(lost_histories_, {})) {
      context_.observer.report_notice(
          fmt::format("table \"{}\" gets a new base: {}", source_.tables[index]->name, reason));
      remove_parts(progress_, [&](const BackupPart& part) { return part.table_index() == index; });
      plan_base(index);
      may_have_unused_objects_ = true;
    }
  }
  for (uint32_t index = 0; index < source_.tables.size(); ++index) {
    const Result<void> completed = complete_table(index);
    if (completed) continue;
    if (!is_interrupted_by_ddl(context_.client, source_, completed.error()))
      return std::unexpected(completed.error());
    RETURN_IF_ERROR(accept_removal(index));
  }

  pb::BackupManifest manifest = progress_.manifest();
  manifest.mutable_ddl_log()->Swap(ddl_log_.mutable_entries());
  // Without a lock, the objects may be those of a process that has resumed the same point.
  if (may_have_unused_objects_ && context_.store.is_local()) {
    std::set<std::string> names = {manifest.ddl_log_object().name()};
    for (const pb::BackupManifest::Table& table : manifest.tables()) {
      names.insert_range(std::views::keys(collect_listed_objects(table.storage())));
    }
    RETURN_IF_ERROR(context_.store.remove_objects(directory_, names));
  }
  RETURN_IF_ERROR(context_.store.write_manifest(directory_, manifest));
  if (has_progress_file_) std::ignore = context_.store.remove_progress(directory_);
  for (const TableHandle& table : source_.tables) {
    if (context_.history != nullptr)
      context_.history->release_previous_snapshot(table, source_.snapshot.timestamp);
  }
  return manifest;
}

Result<void> PointWriter::save_pending_parts() {
  const std::vector<BackupPart> parts(std::from_range, progress_.pending_parts());
  const auto create_runner = [&](const std::stop_token& stop_token) -> TaskRunner {
    ConnectOptions options = context_.client.get_options();
    options.is_interrupted = [stop_token] { return stop_token.stop_requested(); };
    return [&, client = BlockingClient::create_client(options)](size_t index) -> Result<void> {
      if (!client) return std::unexpected(client.error());
      const BackupPart& part = parts[index];
      return record_part(part, save_remaining_rows(**client, part));
    };
  };
  return run_parallel_tasks(parts.size(), context_.options.job_count, create_runner,
                            [&](double fraction) -> Result<void> {
                              RETURN_IF_ERROR(write_progress(/*may_wait=*/true));
                              return context_.observer.report_progress("Saving", fraction);
                            });
}

Result<std::optional<SavedPart>> PointWriter::save_remaining_rows(BlockingClient& client,
                                                                  const BackupPart& part) const {
  TableHandle table = source_.tables[part.table_index()];
  for (int attempt_count = 1;; ++attempt_count) {
    Result<SavedPart> saved = save_part(client, context_.store, directory_, source_.manifest, table,
                                        source_.snapshot, part);
    if (saved || !may_stem_from_ddl(saved.error()) || attempt_count == kMaxPartAttemptCount)
      return saved;
    const Result<TableHandle> current = client.open_table(table->id);
    if (!current && current.error().code == ErrorCode::kNotFound) return std::nullopt;
    if (!current || (*current)->schema.version == table->schema.version) return saved;
    table = *current;
  }
}

Result<void> PointWriter::accept_removal(uint32_t index) {
  failed_table_name_ = source_.tables[index]->name;
  if (!is_snapshot_held_) {
    return make_error(ErrorCode::kSnapshotTooOld, "table \"{}\" has lost rows or columns",
                      failed_table_name_);
  }
  progress_.mutable_manifest()->set_is_intermediate(true);
  return {};
}

Result<void> PointWriter::record_part(const BackupPart& part,
                                      Result<std::optional<SavedPart>> saved) {
  const std::lock_guard lock(mutex_);
  const uint32_t index = part.table_index();
  if (!saved && saved.error().code == ErrorCode::kSnapshotTooOld && part.since() != 0) {
    lost_histories_.emplace(index, saved.error().message);
    return {};
  }
  if (!saved) {
    const std::string& name = source_.tables[index]->name;
    if (failed_table_name_.empty()) failed_table_name_ = name;
    return add_context(saved.error(), fmt::format("table \"{}\"", name));
  }
  if (!*saved || !(*saved)->is_exact) RETURN_IF_ERROR(accept_removal(index));
  pb::BackupStorage& storage = *get_table(index).mutable_storage();
  if (!*saved) storage.clear_generations();
  for (const pb::BackupObject& object : saved->value_or(SavedPart()).objects) {
    if (storage.has_next()) add_object(part, object, *storage.mutable_next());
    if (part.has_since() || !storage.has_next()) add_object(part, object, storage);
  }
  remove_parts(progress_, [&](const BackupPart& pending) {
    return pending.table_index() == index && pending.number() == part.number() &&
           pending.has_since() == part.has_since();
  });
  has_new_progress_ = true;
  return {};
}

Result<void> PointWriter::write_progress(bool may_wait) {
  const Clock::time_point start_time = Clock::now();
  if (may_wait && start_time < next_progress_time_) return {};
  std::unique_lock lock(mutex_);
  if (std::exchange(has_new_progress_, false)) {
    const pb::BackupProgress progress = progress_;
    lock.unlock();
    has_progress_file_ = true;
    RETURN_IF_ERROR(context_.store.write_progress(directory_, progress));
  }
  next_progress_time_ = start_time + std::max(kProgressInterval, 20 * (Clock::now() - start_time));
  return {};
}

Result<void> PointWriter::complete_table(uint32_t index) {
  pb::BackupManifest::Table& table = get_table(index);
  const Timestamp snapshot = source_.snapshot.timestamp;
  const auto& objects = table.storage().chain().objects();
  if (objects.empty() || objects[0].timestamp() == snapshot.value) {
    table.set_row_count(0);
    for (const pb::BackupObject& object : objects) {
      if (object.kind() == pb::BackupObject::BASE)
        table.set_row_count(table.row_count() + object.row_count());
    }
    return {};
  }
  // The next point's check of the consumer also covers these changes.
  if (progress_.manifest().is_intermediate()) return {};
  // A restore compares it with the rows that the objects give.
  ASSIGN_OR_RETURN(const uint64_t row_count,
                   count_rows(context_.client, source_.tables[index], source_.snapshot));
  table.set_row_count(row_count);
  ASSIGN_OR_RETURN(const bool is_held,
                   context_.history->is_snapshot_held(source_.tables[index], snapshot));
  if (!is_held) {
    return make_error(ErrorCode::kConflict,
                      "a recovery or another backup has changed the consumer of table \"{}\"; "
                      "repeat the command",
                      source_.tables[index]->name);
  }
  pb::BackupStorage& storage = *table.mutable_storage();
  if (storage.has_next() && storage.unsaved_parts().empty()) {
    pb::BackupStorage next = storage.next();
    *next.mutable_generations() = storage.generations();
    storage = std::move(next);
  }
  if (storage.has_next())
    RETURN_IF_ERROR(shorten_chain(index, *storage.mutable_next()->mutable_chain()));
  return shorten_chain(index, *storage.mutable_chain());
}

Result<void> PointWriter::shorten_chain(uint32_t index, pb::BackupChain& chain) {
  const Timestamp snapshot = source_.snapshot.timestamp;
  auto& objects = *chain.mutable_objects();
  const auto first_own = std::ranges::find(objects, snapshot.value, &pb::BackupObject::timestamp);
  if (first_own - objects.begin() <= kMaxInheritedObjectCount) return {};
  pb::BackupChain inherited;
  inherited.mutable_objects()->Assign(objects.begin(), first_own);
  BackupPart part;
  part.set_table_index(index);
  pb::BackupObject reference = name_object(directory_, pb::BackupObject::CHAIN, part, snapshot);
  reference.set_timestamp(context_.previous->snapshot_timestamp());
  ASSIGN_OR_RETURN(objects[0], context_.store.write_message(std::move(reference), inherited));
  objects.erase(objects.begin() + 1, first_own);
  return {};
}

}  // namespace nyala
