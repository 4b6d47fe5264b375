#include "replication/copy_target.h"

#include <algorithm>

#include "replication/replica_copy.pb.h"
#include "replication/rpc_methods.h"

namespace nyala {
namespace {

constexpr size_t kMaxDownloadCount = 4;
/// Dirty pages are written steadily, so that WAL syncs do not queue behind a whole file.
constexpr uint64_t kSyncIntervalBytes = 4 << 20;
constexpr Duration kCallTimeout = std::chrono::seconds(10);
constexpr Duration kRetryDelay = std::chrono::milliseconds(250);
constexpr size_t kMaxRetryCount = 8;

bool is_file_name_valid(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

/// Has one operation in progress at any time, and is destroyed only between operations. So its
/// callbacks may capture `this`, and an executor task has the members to itself.
class CopyTarget::Download {
 public:
  Download(CopyTarget& target, CopyRequest request)
      : target_(target), context_(target.context_), request_(std::move(request)) {}

  /// Tries the next source. `previous_error` is the result if there is none.
  void begin_session(const Error& previous_error) {
    if (!request_.is_needed()) return cancel_download();
    if (next_source_index_ == request_.sources.size()) return fail_download(previous_error);
    const ServerId source = request_.sources[next_source_index_++];
    if (!context_.transport->is_peer_up(source)) return begin_session(previous_error);
    address_ = context_.transport->get_peer_address(source);
    pb::BeginCopyRequest request;
    request.set_source_server_id(source.value);
    request.set_tablet_id(request_.tablet_id.value);
    request.set_min_index(request_.min_index.value);
    target_.rpc_client_.send_call(address_, kBeginCopyMethod, request.SerializeAsString(),
                                  kCallTimeout, [this](Result<SharedBytes> response) {
                                    const Result<void> accepted = accept_manifest(response);
                                    if (!accepted) return begin_session(accepted.error());
                                    run_step([this] { return create_directory(); });
                                  });
  }

 private:
  Result<void> accept_manifest(const Result<SharedBytes>& response) {
    RETURN_IF_ERROR(response);
    ASSIGN_OR_RETURN(manifest_, parse_message<pb::BeginCopyResponse>(response->get_view()));
    ASSIGN_OR_RETURN(copied_.configuration, decode_configuration(manifest_.configuration()));
    if (!std::ranges::all_of(manifest_.files(), is_file_name_valid,
                             &pb::BeginCopyResponse::File::name) ||
        copied_.configuration.index.value > manifest_.index() ||
        manifest_.timestamp() > kMaxTimestamp.value) {
      return make_error(ErrorCode::kCorruption, "{} sent an invalid checkpoint manifest", address_);
    }
    context_.clock->observe_timestamp({manifest_.timestamp()});
    copied_.id = {{manifest_.term()}, {manifest_.index()}};
    copied_.directory_id = context_.draw_directory_id();
    directory_ = context_.get_replica_directory(request_.tablet_id, copied_.directory_id);
    return {};
  }

  /// Runs `step` on the executor, and then continues with the next chunk.
  template <class Step>
  void run_step(Step step) {
    context_.run_blocking(kReplicaFilePriority, std::move(step), [this](Result<void> result) {
      if (!result) return fail_download(result.error());
      if (file_index_ == manifest_.files_size()) return finish_download(std::move(copied_));
      retry_count_ = 0;
      schedule_fetch(std::max(Duration(), next_fetch_time_ - context_.loop.get_monotonic_time()));
    });
  }

  Result<void> create_directory() {
    RETURN_IF_ERROR(context_.environment.get_file_system().create_directories(directory_));
    return advance_file();
  }

  Result<void> write_chunk(std::string_view chunk) {
    RETURN_IF_ERROR(file_->write_bytes(offset_, chunk));
    const uint64_t previous_offset = std::exchange(offset_, offset_ + chunk.size());
    if (offset_ / kSyncIntervalBytes != previous_offset / kSyncIntervalBytes) {
      RETURN_IF_ERROR(file_->sync_data());
    }
    return advance_file();
  }

  /// Moves past the files that are complete. After the last one, installs the checkpoint.
  Result<void> advance_file() {
    FileSystem& file_system = context_.environment.get_file_system();
    for (; file_index_ < manifest_.files_size(); ++file_index_) {
      const pb::BeginCopyResponse::File& description = manifest_.files(file_index_);
      if (!file_) {
        const std::string path = fmt::format("{}/{}", directory_, description.name());
        ASSIGN_OR_RETURN(file_, file_system.open_file(path, OpenMode::kCreate));
      }
      if (offset_ < description.size_bytes()) return {};
      RETURN_IF_ERROR(file_->sync_data());
      file_.reset();
      offset_ = 0;
    }
    RETURN_IF_ERROR(file_system.sync_directory(directory_));
    return context_.factory.install_checkpoint(request_.tablet_id, directory_, copied_.id.index,
                                               manifest_.metadata());
  }

  void schedule_fetch(Duration delay) {
    if (!request_.is_needed()) return cancel_download();
    context_.loop.start_timer(delay, [this] { fetch_chunk(); });
  }

  void fetch_chunk() {
    const uint64_t max_bytes =
        std::min(manifest_.files(file_index_).size_bytes() - offset_,
                 context_.environment.should_inject_fault("replication.small_chunk")
                     ? 100
                     : context_.copy_throttle.get_chunk_bytes());
    pb::FetchChunkRequest request;
    request.set_session_id(manifest_.session_id());
    request.set_file_index(file_index_);
    request.set_offset(offset_);
    request.set_max_bytes(max_bytes);
    target_.rpc_client_.send_call(
        address_, kFetchChunkMethod, request.SerializeAsString(), kCallTimeout,
        [this, max_bytes](Result<SharedBytes> response) {
          Result<SharedBytes> chunk = verify_chunk(response, max_bytes);
          if (!chunk) return retry_fetch(chunk.error());
          const MonotonicTime now = context_.loop.get_monotonic_time();
          next_fetch_time_ = now + context_.copy_throttle.reserve_bytes(
                                       CopyThrottle::Direction::kReceive, chunk->get_size(), now);
          run_step([this, chunk = *std::move(chunk)] { return write_chunk(chunk.get_view()); });
        });
  }

  Result<SharedBytes> verify_chunk(const Result<SharedBytes>& response, uint64_t max_bytes) {
    RETURN_IF_ERROR(response);
    ByteReader reader(response->get_view());
    const auto checksum = reader.read_fixed<uint64_t>();
    const std::string_view chunk = reader.get_remaining();
    if (chunk.empty() || chunk.size() > max_bytes || hash_bytes(chunk) != checksum ||
        context_.environment.should_inject_fault("replication.damaged_chunk")) {
      return make_error(ErrorCode::kCorruption, "chunk is damaged: file_index={} offset={}",
                        file_index_, offset_);
    }
    return response->make_slice(chunk);
  }

  void retry_fetch(const Error& error) {
    if (error.code == ErrorCode::kNotFound || ++retry_count_ > kMaxRetryCount) {
      return fail_download(error);
    }
    schedule_fetch(kRetryDelay);
  }

  void cancel_download() { fail_download({ErrorCode::kCancelled, "the copy is no longer needed"}); }

  void fail_download(const Error& error) {
    if (!directory_.empty()) context_.remove_directory(directory_);
    finish_download(std::unexpected(error));
  }

  void finish_download(Result<CopiedReplica> result) {
    if (manifest_.session_id() != 0) {
      pb::EndCopyRequest request;
      request.set_session_id(manifest_.session_id());
      target_.rpc_client_.send_message(address_, kEndCopyMethod, request.SerializeAsString());
    }
    context_.loop.defer_task([this, result = std::move(result)]() mutable {
      request_.on_done(std::move(result));
      target_.finish_download(*this);
    });
  }

  CopyTarget& target_;
  HostContext& context_;
  CopyRequest request_;
  size_t next_source_index_ = 0;
  Address address_;
  pb::BeginCopyResponse manifest_;
  CopiedReplica copied_;
  std::string directory_;
  int file_index_ = 0;
  std::shared_ptr<File> file_;
  uint64_t offset_ = 0;
  MonotonicTime next_fetch_time_;
  size_t retry_count_ = 0;
};

CopyTarget::CopyTarget(HostContext& context)
    : context_(context), rpc_client_(context.environment) {}

CopyTarget::~CopyTarget() = default;

void CopyTarget::start_copy(CopyRequest request) {
  queued_requests_.push_back(std::move(request));
  start_downloads();
}

void CopyTarget::start_downloads() {
  while (!queued_requests_.empty() && downloads_.size() < kMaxDownloadCount) {
    downloads_.push_back(std::make_unique<Download>(*this, std::move(queued_requests_.front())));
    queued_requests_.pop_front();
    downloads_.back()->begin_session({ErrorCode::kUnavailable, "no source is reachable"});
  }
}

void CopyTarget::finish_download(Download& download) {
  std::erase_if(downloads_, [&](const auto& other) { return other.get() == &download; });
  start_downloads();
}

}  // namespace nyala
