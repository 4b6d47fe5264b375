#include "replication/copy/copy_source.h"

#include "replication/copy/copy_directory.h"
#include "replication/copy/replica_copy.pb.h"
#include "replication/rpc_methods.h"

namespace nyala {
namespace {

/// Twice what the most sessions have in flight.
constexpr size_t kMaxPendingChunkCount = 32 * kMaxCopySessionCount;
constexpr uint64_t kSessionExpiryTicks = 60 * kTicksPerFailureTimeout;

Result<std::string> read_chunk(const File& file, uint64_t offset, uint64_t size_bytes) {
  std::string response(sizeof(uint64_t) + size_bytes, '\0');
  const std::span<char> chunk = std::span(response).subspan(sizeof(uint64_t));
  RETURN_IF_ERROR(file.read_bytes(offset, chunk));
  const uint64_t checksum = hash_bytes({chunk.data(), chunk.size()});
  std::memcpy(response.data(), &checksum, sizeof checksum);
  return response;
}

Result<std::string> hash_chunk(const File& file, uint64_t offset, uint64_t size_bytes) {
  ASSIGN_OR_RETURN(const uint64_t hash, hash_file_range(file, offset, size_bytes));
  std::string response;
  ByteWriter(response).write_fixed(hash);
  return response;
}

void send_result(const RpcResponder& responder, Result<std::string> response) {
  if (!response) return responder.send_error(response.error());
  responder.send_shared_response(SharedBytes(*std::move(response)), TrafficClass::kBackground);
}

}  // namespace

CopySource::CopySource(HostContext& context, CheckpointProvider create_checkpoint)
    : context_(context),
      create_checkpoint_(std::move(create_checkpoint)),
      sent_bytes_(get_counter(context.environment.get_metrics(), "nyala_copy_sent_bytes_total",
                              "Bytes of checkpoints sent to other servers.")) {}

void CopySource::register_handlers(RpcServer& rpc_server) {
  for (const auto& [method, handle_request] : {std::pair(kBeginCopyMethod, &CopySource::begin_copy),
                                               {kFetchChunkMethod, &CopySource::fetch_chunk},
                                               {kEndCopyMethod, &CopySource::end_copy}}) {
    rpc_server.register_handler(
        method, PeerRole::kServer,
        [this, handle_request](SharedBytes request, RpcResponder responder) {
          const Result<void> started = (this->*handle_request)(request.get_view(), responder);
          if (!started) responder.send_error(started.error());
        });
  }
}

void CopySource::handle_tick() {
  std::erase_if(sessions_, [&](const auto& session) {
    return context_.tick_count - session.second.last_used_tick > kSessionExpiryTicks;
  });
}

Result<void> CopySource::begin_copy(std::string_view request_bytes, const RpcResponder& responder) {
  ASSIGN_OR_RETURN(const auto request, parse_message<pb::BeginCopyRequest>(request_bytes));
  if (request.source_server_id() != context_.options.server_id.value) {
    return make_error(ErrorCode::kNotFound, "begin_copy: wrong server: expected={} actual={}",
                      request.source_server_id(), context_.options.server_id);
  }
  const size_t session_count = sessions_.size() + pending_checkpoint_count_;
  if (session_count >= std::min(request.max_session_count(), kMaxCopySessionCount)) {
    return make_error(ErrorCode::kResourceExhausted, "too many copies: session_count={}",
                      session_count);
  }
  ++pending_checkpoint_count_;
  create_checkpoint_({request.tablet_id()}, [this, min_index = LogIndex{request.min_index()},
                                             responder](Result<ReplicaCheckpoint> source) {
    --pending_checkpoint_count_;
    if (!source) return responder.send_error(source.error());
    send_result(responder, open_session(*std::move(source), min_index));
  });
  return {};
}

Result<std::string> CopySource::open_session(ReplicaCheckpoint source, LogIndex min_index) {
  if (source.id.index < min_index) {
    return make_error(ErrorCode::kReplicaLagging, "checkpoint is too old: index={} min_index={}",
                      source.id.index, min_index);
  }
  pb::BeginCopyResponse response;
  response.set_session_id(context_.environment.get_random().draw_uint64());
  response.set_timestamp(context_.clock->get_last_timestamp().value);
  response.set_term(source.id.term.value);
  response.set_index(source.id.index.value);
  response.set_configuration(encode_configuration(source.configuration));
  response.set_metadata(std::move(source.checkpoint.metadata));
  for (const CheckpointFile& file : source.checkpoint.files) {
    pb::BeginCopyResponse::File& description = *response.add_files();
    description.set_name(file.name);
    description.set_size_bytes(file.size_bytes);
  }
  sessions_[response.session_id()] = {std::move(source.checkpoint.files), context_.tick_count};
  return response.SerializeAsString();
}

Result<void> CopySource::fetch_chunk(std::string_view request_bytes,
                                     const RpcResponder& responder) {
  ASSIGN_OR_RETURN(const auto request, parse_message<pb::FetchChunkRequest>(request_bytes));
  const auto found = sessions_.find(request.session_id());
  if (found == sessions_.end()) {
    return make_error(ErrorCode::kNotFound, "no copy has session_id={}", request.session_id());
  }
  Session& session = found->second;
  session.last_used_tick = context_.tick_count;
  const uint64_t offset = request.offset();
  const bool omits_bytes = request.omits_bytes();
  const uint64_t size_bytes =
      std::min(request.max_bytes(),
               omits_bytes ? kMaxHashedBytes : context_.copy_throttle.get_chunk_bytes());
  const CheckpointFile* file =
      request.file_index() < session.files.size() ? &session.files[request.file_index()] : nullptr;
  if (file == nullptr || offset > file->size_bytes || size_bytes > file->size_bytes - offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "chunk is out of range: file_index={} offset={} size_bytes={}",
                      request.file_index(), offset, size_bytes);
  }
  if (pending_chunks_.size() >= kMaxPendingChunkCount) {
    return make_error(ErrorCode::kResourceExhausted, "too many chunks are pending: chunk_count={}",
                      pending_chunks_.size());
  }
  pending_chunks_.push_back({file->file, offset, size_bytes, omits_bytes, responder});
  if (pending_chunks_.size() == 1) schedule_chunk();
  return {};
}

// Only one chunk has a reservation, so that a change of the limit takes effect at once.
void CopySource::schedule_chunk() {
  const PendingChunk& next = pending_chunks_.front();
  if (!next.omits_bytes) sent_bytes_.Increment(static_cast<double>(next.size_bytes));
  const Duration delay = context_.copy_throttle.reserve_bytes(
      CopyThrottle::Direction::kSend,
      next.size_bytes / (next.omits_bytes ? kHashedBytesPerSentByte : 1),
      context_.loop.get_monotonic_time());
  context_.loop.start_timer(delay, [this] {
    const PendingChunk chunk = std::move(pending_chunks_.front());
    pending_chunks_.pop_front();
    context_.run_blocking(
        kReplicaFilePriority,
        [file = chunk.file, offset = chunk.offset, size_bytes = chunk.size_bytes,
         make_response = chunk.omits_bytes ? hash_chunk : read_chunk] {
          return make_response(*file, offset, size_bytes);
        },
        std::bind_front(send_result, chunk.responder));
    if (!pending_chunks_.empty()) schedule_chunk();
  });
}

Result<void> CopySource::end_copy(std::string_view request_bytes, const RpcResponder&) {
  ASSIGN_OR_RETURN(const auto request, parse_message<pb::EndCopyRequest>(request_bytes));
  sessions_.erase(request.session_id());
  // The damage may be on the target's disk, so the source does not discard its replica unchecked.
  if (request.damaged_tablet_id() != 0 && context_.options.on_damaged_copy) {
    context_.options.on_damaged_copy({request.damaged_tablet_id()});
  }
  return {};
}

}  // namespace nyala
