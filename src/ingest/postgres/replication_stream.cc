#include "ingest/postgres/replication_stream.h"

namespace nyala {
namespace {

/// Below the size from which a commit stages its rows, which delays scans.
constexpr size_t kMaxPendingBytes = 4 << 20;
constexpr int kMaxStartAttemptCount = 30;
constexpr auto kStartRetryDelay = std::chrono::milliseconds(100);
constexpr auto kStatusInterval = std::chrono::milliseconds(200);

}  // namespace

Result<std::unique_ptr<ReplicationStream>> ReplicationStream::open_stream(
    const PostgresEndpoint& source, const StreamOptions& options) {
  ASSIGN_OR_RETURN(
      PostgresConnection connection,
      PostgresConnection::open_connection(source, PostgresConnection::Mode::kReplication));
  const std::string command =
      fmt::format("START_REPLICATION SLOT {} LOGICAL {} (proto_version '1', publication_names {})",
                  quote_identifier(options.slot_name), format_lsn(options.start_lsn),
                  quote_literal(quote_identifier(options.publication_name)));
  // The source's process for the previous stream can still hold the slot.
  Result<TextRows> result = connection.execute_sql(command);
  for (int count = 1;
       !result && result.error().code == ErrorCode::kUnavailable && count < kMaxStartAttemptCount;
       ++count) {
    std::this_thread::sleep_for(kStartRetryDelay);
    result = connection.execute_sql(command);
  }
  RETURN_IF_ERROR(result);
  return std::unique_ptr<ReplicationStream>(new ReplicationStream(std::move(connection), options));
}

ReplicationStream::ReplicationStream(PostgresConnection connection, const StreamOptions& options)
    : options_(options),

      connection_(std::move(connection)),
      received_lsn_(options.start_lsn),
      pending_batch_{.end_lsn = options.start_lsn},
      thread_([this](const std::stop_token& stop_token) {
        Result<void> result = receive_messages(stop_token);
        const std::lock_guard lock(mutex_);
        if (!result) error_ = std::move(result).error();
        state_changed_.notify_all();
      }) {}

Result<TransactionBatch> ReplicationStream::take_batch(Duration timeout) {
  std::unique_lock lock(mutex_);
  state_changed_.wait_for(lock, timeout, [&] {
    return error_ || !pending_batch_.transactions.empty() ||
           pending_batch_.end_lsn == options_.end_lsn;
  });
  if (error_ && pending_batch_.transactions.empty()) return std::unexpected(*error_);
  pending_bytes_ = 0;
  state_changed_.notify_all();
  return std::exchange(pending_batch_, {.end_lsn = pending_batch_.end_lsn});
}

bool ReplicationStream::has_transactions() {
  const std::lock_guard lock(mutex_);
  return !pending_batch_.transactions.empty();
}

Result<void> ReplicationStream::receive_messages(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested() && received_lsn_ != options_.end_lsn) {
    if (std::chrono::steady_clock::now() >= next_status_time_)
      RETURN_IF_ERROR(send_status_update());
    if (!is_in_transaction_) {
      std::unique_lock lock(mutex_);
      if (pending_bytes_ >= kMaxPendingBytes) {
        state_changed_.wait_for(lock, kStatusInterval);
        continue;
      }
    }
    ASSIGN_OR_RETURN(const auto data, connection_.read_copy_message());
    if (!data)
      return make_error(ErrorCode::kUnavailable, "the source has ended the replication stream");
    if (data->empty()) continue;
    ASSIGN_OR_RETURN(const StreamMessage message, decode_stream_message(std::string_view(*data)));
    RETURN_IF_ERROR(handle_message(message));
  }
  return {};
}

Result<void> ReplicationStream::send_status_update() {
  next_status_time_ = std::chrono::steady_clock::now() + kStatusInterval;
  // A later position would let a checkpoint remove the log that this connection has yet to read.
  const Lsn flushed_lsn = std::min(confirmed_lsn_.load(), decoded_lsn_);
  return connection_.send_copy_message(
      encode_status_update(decoded_lsn_, flushed_lsn, options_.end_lsn.has_value()));
}

Result<void> ReplicationStream::handle_message(const StreamMessage& message) {
  if (message.payload.empty()) {
    if (message.needs_reply) next_status_time_ = {};
    return is_in_transaction_ ? Result<void>() : advance_position(message.sent_lsn);
  }
  const PgoutputMessageKind kind = get_message_kind(message.payload);
  if (kind == PgoutputMessageKind::kBegin) {
    ASSIGN_OR_RETURN(const BeginMessage begin, decode_begin_message(message.payload));
    if (options_.end_lsn && begin.commit_lsn >= *options_.end_lsn)
      return advance_position(begin.commit_lsn);
    transaction_id_ = begin.transaction_id;
    is_in_transaction_ = true;
    return {};
  }
  if (kind == PgoutputMessageKind::kCommit) {
    ASSIGN_OR_RETURN(spooled_commit_, decode_commit_message(message.payload));
    is_in_transaction_ = false;
    return advance_position(spooled_commit_->end_lsn);
  }
  return spool_.append_message(message.payload);
}

Result<void> ReplicationStream::advance_position(Lsn lsn) {
  decoded_lsn_ = std::max(decoded_lsn_, lsn);
  received_lsn_ = std::max(received_lsn_, std::min(lsn, options_.end_lsn.value_or(lsn)));
  if (options_.merges_transactions && received_lsn_ != options_.end_lsn) return {};
  SpooledMessages messages;
  if (spooled_commit_) {
    ASSIGN_OR_RETURN(messages, spool_.take_messages());
  }
  const std::lock_guard lock(mutex_);
  if (spooled_commit_) {
    pending_bytes_ += messages.bytes.get_size() + sizeof(SourceTransaction);
    pending_batch_.transactions.push_back({std::move(messages), *spooled_commit_, transaction_id_});
    spooled_commit_.reset();
    state_changed_.notify_all();
  }
  pending_batch_.end_lsn = received_lsn_;
  return {};
}

}  // namespace nyala
