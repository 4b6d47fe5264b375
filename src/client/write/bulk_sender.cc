#include "client/write/bulk_sender.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// Smaller entries compress worse, and cost the servers more per row.
constexpr size_t kMinEntryBytes = 64 << 10;
constexpr size_t kMaxEntryBytes = 256 << 10;
/// Beyond 3,072 tablets, the entries shrink instead.
constexpr size_t kMaxDefaultMemoryBytes = 384 << 20;
constexpr size_t kMaxRowCountBytes = 5;

}  // namespace

BulkSender::BulkSender(Context& context, TableHandle table, std::unique_ptr<WriteSession> session)
    : context_(context), table_(std::move(table)), session_(std::move(session)) {
  if (Result<void> checked = context_.router.check_cluster(*table_); !checked)
    failure_ = std::move(checked).error();
  set_routes(context_.router.resolve_table(table_));
}

BulkSender::~BulkSender() { session_->cancel_writes(); }

void BulkSender::set_routes(RoutesHandle routes) {
  routes_ = std::move(routes);
  buffers_.resize(routes_->tablets.size());
  const size_t entry_count = 2 * std::max<size_t>(buffers_.size(), 1);
  max_buffered_bytes_ = std::max(context_.options.max_buffered_write_bytes,
                                 std::min(entry_count * kMinEntryBytes, kMaxDefaultMemoryBytes));
  entry_bytes_ = std::min(
      {max_buffered_bytes_ / entry_count, kMaxEntryBytes, context_.options.max_tablet_write_bytes});
}

bool BulkSender::has_capacity() const {
  return buffered_bytes_ < max_buffered_bytes_ &&
         (!has_replaced_routes_ || unsent_entry_count_ == 0);
}

// The pipeline keeps the order of a session's writes across splits, once it has them.
bool BulkSender::update_routes() {
  const RoutesHandle& newest = context_.router.resolve_table(table_);
  if (newest == routes_) return true;
  has_replaced_routes_ = unsent_entry_count_ != 0 && newest->tablets != routes_->tablets;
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

void BulkSender::append_row(uint32_t tablet_index, const EncodedBatch& batch,
                            std::string_view row) {
  TabletBuffer& buffer = buffers_[tablet_index];
  Entry& entry = buffer.open_entry;
  // With room for a new run, and for the row counts of that and the last one.
  const size_t max_added_bytes = batch.encoded_spec.size() + row.size() + 2 * kMaxRowCountBytes;
  if (entry.operations.size() + max_added_bytes > entry.charged_bytes) {
    finish_entry(tablet_index);
    entry.charged_bytes = std::max(entry_bytes_, max_added_bytes);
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
  if (entry.charged_bytes > entry_bytes_) finish_entry(tablet_index);
}

void BulkSender::finish_run(TabletBuffer& buffer) {
  if (buffer.run_row_count == 0) return;
  std::string encoded_count;
  ByteWriter(encoded_count).write_varint(buffer.run_row_count);
  buffer.open_entry.operations.insert(
      std::exchange(buffer.run_offset, 0) + std::exchange(buffer.run_spec_bytes, 0), encoded_count);
  buffer.open_entry.row_count += std::exchange(buffer.run_row_count, 0);
}

void BulkSender::finish_entry(uint32_t tablet_index) {
  TabletBuffer& buffer = buffers_[tablet_index];
  if (buffer.run_row_count == 0) return;
  finish_run(buffer);
  buffer.full_entries.push_back(std::exchange(buffer.open_entry, {}));
  queue_tablet(tablet_index);
}

void BulkSender::flush_rows() {
  for (uint32_t index = 0; index < buffers_.size(); ++index) finish_entry(index);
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
    std::vector<Entry>& entries = buffers_[tablet_index].full_entries;
    Entry entry = std::move(entries.front());
    entries.erase(entries.begin());
    --unsent_entry_count_;
    if (Result<void> sent = send_entry(queue, tablet_index, std::move(entry)); !sent)
      failure_ = std::move(sent).error();
  }
}

Result<void> BulkSender::send_entry(ServerQueue& queue, uint32_t tablet_index, Entry entry) {
  const auto submission = std::make_shared<Submission>(context_.scheduler);
  submission->routes = routes_;
  std::vector<WriteBatch> runs;
  for (const auto& spec : entry.caller_specs) runs.emplace_back(*spec);
  submission->definition = {context_, table_, table_, runs};
  if (!context_.options.ignores_sql_rules)
    submission->checked_specs.append_range(std::views::transform(runs, &WriteBatch::spec));
  RETURN_IF_ERROR(check_definition(*submission, *routes_));

  const size_t write_bytes = entry.operations.size();
  submission->operations = SharedBytes(std::move(entry.operations));
  submission->row_indexes.assign_range(std::views::iota(uint32_t{0}, entry.row_count));
  submission->writes.push_back({.submission = submission.get(),
                                .tablet = routes_->tablets[tablet_index].get(),
                                .operations_size = static_cast<uint32_t>(write_bytes),
                                .row_count = entry.row_count});
  queue.window.start_write(write_bytes);
  auto on_result = [this, &queue, write_bytes, charged_bytes = entry.charged_bytes,
                    start_time = context_.scheduler.get_time()](const WriteResult& result) {
    buffered_bytes_ -= charged_bytes;
    queue.window.finish_write(write_bytes, start_time, context_.scheduler.get_time());
    record_result(result);
    send_entries(queue);
  };
  context_.writes.submit_encoded_write(*session_, submission,
                                       lifetime_.guard_callback(std::move(on_result)));
  return {};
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
