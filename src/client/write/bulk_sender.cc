#include "client/write/bulk_sender.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"
#include "common/check.h"
#include "common/version_gate.h"
#include "storage/load/operation_packing.h"

namespace nyala::client_internal {
namespace {

/// Smaller entries compress worse, and cost the servers more per row.
constexpr size_t kMinEntryBytes = 64 << 10;
constexpr size_t kMaxEntryBytes = 256 << 10;
/// Beyond 3,072 tablets, the entries shrink instead.
constexpr size_t kMaxDefaultMemoryBytes = 384 << 20;
constexpr size_t kMaxRowCountBytes = 5;
constexpr size_t kMinStaggeredTabletCount = 256;
/// A full rowset of typical rows, compressed.
constexpr size_t kMaxFileBytesPerTablet = 40 << 20;

}  // namespace

BulkSender::BulkSender(Context& context, TableHandle table, std::unique_ptr<WriteSession> session,
                       size_t max_file_bytes)
    : context_(context),
      table_(std::move(table)),
      session_(std::move(session)),
      max_file_bytes_(max_file_bytes) {
  if (Result<void> checked = context_.router.check_cluster(*table_); !checked)
    failure_ = std::move(checked).error();
  set_routes(context_.router.resolve_table(table_));
  // A new process learns the cluster version from its first response.
  if (files_ && !routes_->tablets.empty() &&
      !context_.environment.get_version_gate().is_feature_enabled(kLoadFilesFeature))
    context_.router.refresh_table(*routes_->tablets.front()->table, {});
}

BulkSender::~BulkSender() { session_->cancel_writes(); }

void BulkSender::set_routes(RoutesHandle routes) {
  const bool has_same_tablets = routes_ != nullptr && routes_->tablets == routes->tablets;
  routes_ = std::move(routes);
  if (has_same_tablets) return;
  ++routes_generation_;
  for (const TabletBuffer& buffer : buffers_) earlier_write_count_ += buffer.unfinished_count;
  buffers_.assign(routes_->tablets.size(), {});
  if (max_file_bytes_ != 0) {
    files_.emplace(
        context_, *session_, routes_,
        std::min(max_file_bytes_, (buffers_.size() + 1) * kMaxFileBytesPerTablet),
        FileLoadSender::Callbacks{.on_applied =
                                      [this](uint32_t row_count, Timestamp commit_timestamp) {
                                        acknowledged_row_count_ += row_count;
                                        max_commit_timestamp_ =
                                            std::max(max_commit_timestamp_, commit_timestamp);
                                      },
                                  .on_returned = std::bind_front(&BulkSender::queue_entry, this)});
  }
  const size_t entry_count = 2 * std::max<size_t>(buffers_.size(), 1);
  max_buffered_bytes_ = std::max(context_.options.max_buffered_write_bytes,
                                 std::min(entry_count * kMinEntryBytes, kMaxDefaultMemoryBytes));
  entry_bytes_ = std::min(
      {max_buffered_bytes_ / entry_count, kMaxEntryBytes, context_.options.max_tablet_write_bytes});
}

bool BulkSender::has_capacity() const {
  return buffered_bytes_ + (files_ ? files_->get_uncompressed_bytes() : 0) < max_buffered_bytes_ &&
         (!files_ || files_->has_capacity()) && (!has_replaced_routes_ || !has_unsent_entries());
}

// The pipeline keeps the order of a session's writes across splits, once it has them.
bool BulkSender::update_routes() {
  const RoutesHandle& newest = context_.router.resolve_table(table_);
  if (newest == routes_) return true;
  has_replaced_routes_ = has_unsent_entries() && newest->tablets != routes_->tablets;
  has_replaced_routes_ ? flush_rows() : set_routes(newest);
  return !has_replaced_routes_;
}

Result<void> BulkSender::add_rows(const EncodedBatch& batch) {
  tablet_by_row_.resize(batch.row_count);
  for (size_t row = 0; row < batch.row_count; ++row) {
    const std::optional<uint32_t> tablet_index = routes_->find_tablet(batch.encoder.get_key(row));
    if (!tablet_index) {
      return make_error(ErrorCode::kNotFound, "no range partition of table {} covers row {}",
                        table_->name, row);
    }
    tablet_by_row_[row] = *tablet_index;
  }
  for (size_t row = 0; row < batch.row_count; ++row)
    append_row(tablet_by_row_[row], batch, batch.encoder.get_encoded_row(row));
  return {};
}

// Hashing fills the entries of all tablets at the same time, and that burst would fill the links'
// queues. So the first ones have different sizes.
size_t BulkSender::choose_entry_bytes(uint32_t tablet_index) {
  if (std::exchange(buffers_[tablet_index].has_had_entry, true) || !files_ ||
      buffers_.size() < kMinStaggeredTabletCount) {
    return entry_bytes_;
  }
  return entry_bytes_ * (tablet_index + 1) / buffers_.size();
}

void BulkSender::append_row(uint32_t tablet_index, const EncodedBatch& batch,
                            std::string_view row) {
  TabletBuffer& buffer = buffers_[tablet_index];
  BulkEntry& entry = buffer.open_entry;
  // With room for a new run, and for the row counts of that and the last one.
  const size_t max_added_bytes = batch.encoded_spec.size() + row.size() + 2 * kMaxRowCountBytes;
  if (entry.operations.size() + max_added_bytes > entry.charged_bytes) {
    finish_entry(tablet_index, /*is_full=*/true);
    entry.charged_bytes = std::max(choose_entry_bytes(tablet_index), max_added_bytes);
    entry.operations.reserve(entry.charged_bytes);
    buffered_bytes_ += entry.charged_bytes;
    ++unsent_entry_count_;
  }
  if (std::string_view(entry.operations).substr(buffer.run_offset, buffer.run_spec_bytes) !=
      batch.encoded_spec) {
    finish_run(buffer);
    buffer.run_offset = entry.operations.size();
    buffer.run_spec_bytes = batch.encoded_spec.size();
    entry.operations += batch.encoded_spec;
    entry.caller_specs.push_back(batch.caller_spec);
  }
  entry.operations += row;
  ++buffer.run_row_count;
  if (entry.charged_bytes > entry_bytes_) finish_entry(tablet_index, /*is_full=*/true);
}

void BulkSender::finish_run(TabletBuffer& buffer) {
  if (buffer.run_row_count == 0) return;
  std::string encoded_count;
  ByteWriter(encoded_count).write_varint(buffer.run_row_count);
  buffer.open_entry.operations.insert(
      std::exchange(buffer.run_offset, 0) + std::exchange(buffer.run_spec_bytes, 0), encoded_count);
  buffer.open_entry.row_count += std::exchange(buffer.run_row_count, 0);
}

bool BulkSender::should_use_file(uint32_t tablet_index, bool is_full) const {
  if (!files_ || files_->has_entries(tablet_index)) return files_.has_value();
  // A small table is about to be split.
  return is_full && earlier_write_count_ == 0 && !routes_->table->is_small &&
         files_->accepts_entries(tablet_index) &&
         context_.environment.get_version_gate().is_feature_enabled(kLoadFilesFeature);
}

void BulkSender::finish_entry(uint32_t tablet_index, bool is_full) {
  TabletBuffer& buffer = buffers_[tablet_index];
  if (buffer.run_row_count == 0) return;
  finish_run(buffer);
  BulkEntry entry = std::exchange(buffer.open_entry, {});
  buffered_bytes_ -= entry.charged_bytes;
  --unsent_entry_count_;
  if (!should_use_file(tablet_index, is_full)) return queue_entry(tablet_index, std::move(entry));
  if (const auto checked = create_submission(entry); !checked && !failure_)
    failure_ = checked.error();
  if (!failure_) files_->add_entry(tablet_index, std::move(entry), routes_->table->schema.version);
}

void BulkSender::queue_entry(uint32_t tablet_index, BulkEntry entry) {
  TabletBuffer& buffer = buffers_[tablet_index];
  buffered_bytes_ += entry.charged_bytes;
  ++unsent_entry_count_;
  buffer.full_entries.push_back(std::move(entry));
  if (buffer.unfinished_count++ == 0 && files_) files_->set_blocked(tablet_index, true);
  queue_tablet(tablet_index);
}

void BulkSender::flush_rows() {
  for (uint32_t index = 0; index < buffers_.size(); ++index) finish_entry(index, /*is_full=*/false);
  if (files_) files_->flush_entries();
}

void BulkSender::queue_tablet(uint32_t tablet_index) {
  ServerQueue& queue = queues_[routes_->tablets[tablet_index]->leader->index];
  queue.tablet_indexes.push_back(tablet_index);
  send_entries(queue);
}

void BulkSender::send_entries(ServerQueue& queue) {
  while (!failure_ && !queue.tablet_indexes.empty() && queue.window.has_capacity()) {
    const uint32_t tablet_index = queue.tablet_indexes.front();
    queue.tablet_indexes.pop_front();
    if (&queues_[routes_->tablets[tablet_index]->leader->index] != &queue) {
      queue_tablet(tablet_index);
      continue;
    }
    std::deque<BulkEntry>& entries = buffers_[tablet_index].full_entries;
    BulkEntry entry = std::move(entries.front());
    entries.pop_front();
    --unsent_entry_count_;
    if (Result<void> sent = send_entry(queue, tablet_index, std::move(entry)); !sent)
      failure_ = std::move(sent).error();
  }
}

Result<std::shared_ptr<Submission>> BulkSender::create_submission(const BulkEntry& entry) const {
  auto submission = std::make_shared<Submission>(context_.scheduler);
  submission->routes = routes_;
  std::vector<WriteBatch> runs;
  for (const auto& spec : entry.caller_specs) runs.emplace_back(*spec);
  submission->definition = {context_, table_, table_, runs};
  if (!context_.options.ignores_sql_rules)
    submission->checked_specs.append_range(std::views::transform(runs, &WriteBatch::spec));
  RETURN_IF_ERROR(check_definition(*submission, *routes_));
  return submission;
}

Result<void> BulkSender::send_entry(ServerQueue& queue, uint32_t tablet_index, BulkEntry entry) {
  ASSIGN_OR_RETURN(const std::shared_ptr<Submission> submission, create_submission(entry));
  if (entry.uncompressed_bytes != 0)
    entry.operations =
        check_ok(storage::unpack_operations(entry.operations, entry.uncompressed_bytes));
  submission->first_sequence = entry.sequence;
  const size_t write_bytes = entry.operations.size();
  submission->operations = SharedBytes(std::move(entry.operations));
  submission->row_indexes.assign_range(std::views::iota(uint32_t{0}, entry.row_count));
  // The entry may have waited for longer than kRetryWindow since the end of its build.
  const Timestamp first_attempt = std::max(
      entry.first_attempt, std::min(context_.clock.estimate_time(), entry.max_first_attempt));
  submission->writes.push_back({.submission = submission.get(),
                                .tablet = routes_->tablets[tablet_index].get(),
                                .operations_size = static_cast<uint32_t>(write_bytes),
                                .row_count = entry.row_count,
                                .is_ambiguous = entry.is_ambiguous,
                                .first_attempt = first_attempt});
  queue.window.start_write(write_bytes);
  auto on_result = [this, &queue, write_bytes, charged_bytes = entry.charged_bytes, tablet_index,
                    generation = routes_generation_,
                    start_time = context_.scheduler.get_time()](const WriteResult& result) {
    buffered_bytes_ -= charged_bytes;
    queue.window.finish_write(write_bytes, start_time, context_.scheduler.get_time());
    record_result(result);
    finish_write(tablet_index, generation);
    send_entries(queue);
  };
  context_.writes.submit_encoded_write(*session_, submission,
                                       lifetime_.guard_callback(std::move(on_result)));
  return {};
}

void BulkSender::finish_write(uint32_t tablet_index, uint64_t generation) {
  if (generation != routes_generation_) {
    --earlier_write_count_;
  } else if (--buffers_[tablet_index].unfinished_count == 0 && files_ && !failure_) {
    files_->set_blocked(tablet_index, false);
  }
}

void BulkSender::record_result(const WriteResult& result) {
  if (failure_) return;
  failure_ = result.error;
  const auto refused = std::ranges::find_if(result.outcomes, [](RowOutcome outcome) {
    return !is_applied(outcome) && outcome != RowOutcome::kSkipped &&
           outcome != RowOutcome::kNotFound;
  });
  if (refused == result.outcomes.end()) {
    acknowledged_row_count_ += result.outcomes.size();
    max_commit_timestamp_ = std::max(max_commit_timestamp_, result.max_commit_timestamp);
  } else if (!failure_) {
    failure_ = {ErrorCode::kConflict, fmt::format("the table refused a row: outcome={}", *refused)};
  }
}

}  // namespace nyala::client_internal
