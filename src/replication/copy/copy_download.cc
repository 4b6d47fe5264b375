#include "replication/copy/copy_download.h"

#include "replication/rpc_methods.h"

namespace nyala {
namespace {

/// A chunk takes 1 ms at the copy limit, so these cover a round trip and a write of 16 ms together.
constexpr size_t kMaxTransferCount = 16;
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
/// Failed calls are repeated until no call has succeeded for this long.
constexpr Duration kProgressTimeout = std::chrono::seconds(3);

Result<SharedBytes> verify_chunk(const Result<SharedBytes>& response, const FileRange& range,
                                 Environment& environment) {
  RETURN_IF_ERROR(response);
  ByteReader reader(response->get_view());
  const auto checksum = reader.read_fixed<uint64_t>();
  const std::string_view chunk = reader.get_remaining();
  if (chunk.empty() || chunk.size() > range.size_bytes || hash_bytes(chunk) != checksum ||
      environment.should_inject_fault("replication.damaged_chunk")) {
    return make_error(ErrorCode::kCorruption, "chunk is damaged: file_index={} offset={}",
                      range.file_index, range.offset);
  }
  return response->make_slice(chunk);
}

}  // namespace

CopyDownload::CopyDownload(HostContext& context, RpcClient& rpc_client, TabletId tablet_id,
                           Source source, std::string path, std::function<bool()> is_needed,
                           Callback on_done)
    : context_(context),
      rpc_client_(rpc_client),
      tablet_id_(tablet_id),
      source_(std::move(source)),
      path_(std::move(path)),
      is_needed_(std::move(is_needed)),
      on_done_(std::move(on_done)) {
  context_.run_blocking(
      kReplicaFilePriority,
      [this] {
        std::vector<CheckpointFile> files;
        for (const pb::BeginCopyResponse::File& file : source_.manifest.files()) {
          files.push_back({.name = file.name(), .size_bytes = file.size_bytes()});
        }
        return CopyDirectory::open_directory(context_.environment.get_file_system(), path_,
                                             std::move(files));
      },
      [this](Result<CopyDirectory> directory) {
        if (!directory) return finish_download(std::unexpected(directory.error()));
        directory_ = *std::move(directory);
        pending_ranges_.assign_range(directory_->get_initial_ranges());
        progress_time_ = context_.loop.get_monotonic_time();
        start_transfers();
      });
}

void CopyDownload::start_transfers() {
  if (!is_needed_()) error_ = Error{ErrorCode::kCancelled, "the copy is no longer needed"};
  while (!error_ && !pending_ranges_.empty() && transfer_count_ < kMaxTransferCount) {
    ++transfer_count_;
    const FileRange range = take_range();
    if (!range.is_present) {
      fetch_range(range);
      continue;
    }
    context_.run_blocking(
        kReplicaFilePriority, [this, range] { return directory_->hash_range(range); },
        [this, range](const Result<uint64_t>& hash) {
          hash ? compare_range(range, *hash) : fail_transfer(hash.error());
        });
  }
  if (transfer_count_ > 0) return;
  error_ ? finish_download(std::unexpected(*error_)) : install_checkpoint();
}

FileRange CopyDownload::take_range() {
  FileRange& pending = pending_ranges_.front();
  uint64_t max_bytes = context_.copy_throttle.get_chunk_bytes();
  if (pending.is_present)
    max_bytes = std::min(max_bytes * kHashedBytesPerSentByte, kMaxHashedBytes);
  if (context_.environment.should_inject_fault("replication.small_chunk")) max_bytes = 100;
  FileRange range = pending;
  range.size_bytes = std::min(pending.size_bytes, max_bytes);
  pending.offset += range.size_bytes;
  pending.size_bytes -= range.size_bytes;
  if (pending.size_bytes == 0) pending_ranges_.pop_front();
  return range;
}

pb::FetchChunkRequest CopyDownload::make_request(const FileRange& range) const {
  pb::FetchChunkRequest request;
  request.set_session_id(source_.manifest.session_id());
  request.set_file_index(range.file_index);
  request.set_offset(range.offset);
  request.set_max_bytes(range.size_bytes);
  request.set_omits_bytes(range.is_present);
  return request;
}

void CopyDownload::compare_range(FileRange range, uint64_t local_hash) {
  rpc_client_.send_call(
      source_.address, kFetchChunkMethod, make_request(range).SerializeAsString(), kCopyCallTimeout,
      [=, this](const Result<SharedBytes>& response) mutable {
        if (!response) return retry_transfer(range, response.error());
        progress_time_ = context_.loop.get_monotonic_time();
        range.is_present = false;
        if (ByteReader(response->get_view()).read_fixed<uint64_t>() != local_hash) {
          pending_ranges_.push_front(range);
        }
        finish_transfer({});
      });
}

void CopyDownload::fetch_range(const FileRange& range) {
  rpc_client_.send_call(source_.address, kFetchChunkMethod, make_request(range).SerializeAsString(),
                        kCopyCallTimeout, [this, range](const Result<SharedBytes>& response) {
                          Result<SharedBytes> chunk =
                              verify_chunk(response, range, context_.environment);
                          if (!chunk) return retry_transfer(range, chunk.error());
                          write_chunk(range, *std::move(chunk));
                        });
}

void CopyDownload::write_chunk(const FileRange& range, SharedBytes chunk) {
  const uint64_t size_bytes = chunk.get_size();
  if (size_bytes < range.size_bytes) {
    pending_ranges_.push_front(
        {range.file_index, range.offset + size_bytes, range.size_bytes - size_bytes});
  }
  const MonotonicTime now = progress_time_ = context_.loop.get_monotonic_time();
  const MonotonicTime next_fetch_time =
      now +
      context_.copy_throttle.reserve_bytes(CopyThrottle::Direction::kReceive, size_bytes, now);
  context_.run_blocking(
      kReplicaFilePriority,
      [this, range, chunk = std::move(chunk)] {
        return directory_->write_chunk(range.file_index, range.offset, chunk.get_view());
      },
      [this, next_fetch_time](const Result<void>& written) {
        if (!written) return fail_transfer(written.error());
        finish_transfer(next_fetch_time - context_.loop.get_monotonic_time());
      });
}

void CopyDownload::retry_transfer(const FileRange& range, const Error& error) {
  if (error.code == ErrorCode::kNotFound ||
      context_.loop.get_monotonic_time() - progress_time_ > kProgressTimeout) {
    return fail_transfer({ErrorCode::kUnavailable,
                          fmt::format("the source {} has failed: {}", source_.address, error)});
  }
  context_.loop.start_timer(kRetryDelay, [this, range] {
    pending_ranges_.push_front(range);
    finish_transfer({});
  });
}

void CopyDownload::finish_transfer(Duration delay) {
  if (delay > Duration()) {
    context_.loop.start_timer(delay, [this] { finish_transfer({}); });
    return;
  }
  --transfer_count_;
  start_transfers();
}

void CopyDownload::fail_transfer(Error error) {
  // After a failed local write or sync, the files must not be kept as those of an interrupted copy.
  if (!error_ || error_->code == ErrorCode::kUnavailable) error_ = std::move(error);
  finish_transfer({});
}

void CopyDownload::install_checkpoint() {
  context_.run_blocking(
      kReplicaFilePriority,
      [this]() -> Result<void> {
        RETURN_IF_ERROR(directory_->sync_files(context_.environment.get_file_system()));
        return context_.factory.install_checkpoint(tablet_id_, path_, {source_.manifest.index()},
                                                   source_.manifest.metadata());
      },
      std::bind_front(&CopyDownload::finish_download, this));
}

void CopyDownload::finish_download(Result<void> result) {
  pb::EndCopyRequest request;
  request.set_session_id(source_.manifest.session_id());
  if (!result && result.error().code == ErrorCode::kCorruption) {
    request.set_damaged_tablet_id(tablet_id_.value);
  }
  rpc_client_.send_message(source_.address, kEndCopyMethod, request.SerializeAsString());
  context_.loop.defer_task([on_done = std::move(on_done_), result = std::move(result)]() mutable {
    on_done(std::move(result));
  });
}

}  // namespace nyala
