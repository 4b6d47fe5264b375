#include "tserver/maintenance/archive_copier.h"

#include <spdlog/spdlog.h>

#include "tablet/deduplication/producer_archive.h"

namespace nyala {
namespace {

constexpr uint64_t kChunkBytes = 256 << 10;
constexpr Duration kChunkTimeout = std::chrono::seconds(10);

Result<pb::ReadArchiveResponse> read_chunk(FileSystem& file_system, const std::string& path,
                                           const pb::ReadArchiveRequest& position) {
  ASSIGN_OR_RETURN(const auto names, file_system.list_directory(path));
  pb::ReadArchiveResponse chunk;
  if (position.file_index() >= names.size()) return chunk;
  chunk.set_file_name(names[position.file_index()]);
  ASSIGN_OR_RETURN(const auto file,
                   file_system.open_file(path + "/" + chunk.file_name(), OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size_bytes, file->get_size());
  const uint64_t remaining_bytes = size_bytes - std::min(size_bytes, position.offset());
  chunk.set_is_file_end(remaining_bytes <= kChunkBytes);
  chunk.mutable_data()->resize(std::min(remaining_bytes, kChunkBytes));
  RETURN_IF_ERROR(file->read_bytes(position.offset(), *chunk.mutable_data()));
  return chunk;
}

Result<void> write_chunk(FileSystem& file_system, const std::string& path,
                         const pb::ReadArchiveRequest& position,
                         const pb::ReadArchiveResponse& chunk) {
  if (position.file_index() == 0 && position.offset() == 0) {
    RETURN_IF_ERROR(file_system.remove_path(path));
    RETURN_IF_ERROR(file_system.create_directories(path));
  }
  if (chunk.file_name().empty()) return ProducerArchive::verify_archive(file_system, path);
  if (chunk.file_name().contains('/')) {
    return make_error(ErrorCode::kCorruption, "invalid file_name: {}", chunk.file_name());
  }
  const OpenMode mode = position.offset() == 0 ? OpenMode::kCreate : OpenMode::kReadWrite;
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path + "/" + chunk.file_name(), mode));
  RETURN_IF_ERROR(file->write_bytes(position.offset(), chunk.data()));
  return file->sync_data();
}

template <class Request>
std::string get_requested_path(const std::string& directory, const Request& request) {
  return get_archive_path(directory, {request.tablet_id()}, {request.close_timestamp()});
}

}  // namespace

ArchiveCopier::ArchiveCopier(Environment& environment, RpcServer& rpc_server, std::string directory,
                             RelayFinder find_relays)
    : environment_(environment), directory_(std::move(directory)), rpc_client_(environment) {
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(rpc_server.get_cluster_id()));
  rpc_client_.enable_relays(std::move(find_relays));
  rpc_server.register_handler(kReadArchiveMethod, PeerRole::kServer,
                              std::bind_front(&ArchiveCopier::handle_read, this));
}

void ArchiveCopier::handle_read(const SharedBytes& bytes, RpcResponder responder) {
  const auto position = parse_message<pb::ReadArchiveRequest>(bytes.get_view());
  if (!position) return responder.send_error(position.error());
  auto send_chunk = [this, position = *position, responder = std::move(responder)] {
    const std::string path = get_requested_path(directory_, position);
    environment_.get_loop().post_task(
        [responder, chunk = read_chunk(environment_.get_file_system(), path, position)] {
          if (!chunk) return responder.send_error(chunk.error());
          responder.send_response(chunk->SerializeAsString());
        });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(send_chunk));
}

void ArchiveCopier::start_copy(pb::CopyArchiveRequest request, RpcResponder responder) {
  const std::string path = get_requested_path(directory_, request);
  Copy& copy = copies_[{request.tablet_id()}];
  copy.position.set_tablet_id(request.tablet_id());
  copy.position.set_close_timestamp(request.close_timestamp());
  copy.request = std::move(request);
  copy.responder = std::move(responder);
  // The response to an earlier request may have been lost.
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this, &copy, path] {
    environment_.get_loop().post_task(
        [this, &copy,
         verified = ProducerArchive::verify_archive(environment_.get_file_system(), path)] {
          if (!verified && is_archive_lost(verified.error())) return request_chunk(copy);
          finish_copy(copy, verified);
        });
  });
}

void ArchiveCopier::request_chunk(Copy& copy) {
  const auto on_response = [this, &copy](const Result<SharedBytes>& bytes) {
    auto chunk = bytes.and_then([](const SharedBytes& body) {
      return parse_message<pb::ReadArchiveResponse>(body.get_view());
    });
    chunk ? store_chunk(copy, *std::move(chunk)) : use_next_source(copy, chunk.error());
  };
  rpc_client_.send_call(*copy.request.source_addresses().rbegin(), kReadArchiveMethod,
                        copy.position.SerializeAsString(), kChunkTimeout, on_response);
}

void ArchiveCopier::store_chunk(Copy& copy, pb::ReadArchiveResponse chunk) {
  auto store = [this, &copy, position = copy.position, chunk = std::move(chunk)]() mutable {
    const Result<void> written = write_chunk(
        environment_.get_file_system(), get_requested_path(directory_, position), position, chunk);
    environment_.get_loop().post_task([this, &copy, written, chunk = std::move(chunk)] {
      if (!written) return use_next_source(copy, written.error());
      if (chunk.file_name().empty()) return finish_copy(copy, {});
      pb::ReadArchiveRequest& next = copy.position;
      next.set_file_index(next.file_index() + chunk.is_file_end());
      next.set_offset(chunk.is_file_end() ? 0 : next.offset() + chunk.data().size());
      request_chunk(copy);
    });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(store));
}

void ArchiveCopier::use_next_source(Copy& copy, const Error& error) {
  auto& sources = *copy.request.mutable_source_addresses();
  spdlog::info("tablet {}: cannot copy the records of producers from {}: {}",
               copy.request.tablet_id(), *sources.rbegin(), error);
  if (!is_archive_lost(error)) copy.result = std::unexpected(error);
  sources.RemoveLast();
  if (sources.empty()) return finish_copy(copy, copy.result);
  copy.position.clear_file_index();
  copy.position.clear_offset();
  request_chunk(copy);
}

void ArchiveCopier::finish_copy(Copy& copy, const Result<void>& result) {
  result ? copy.responder.send_response({}) : copy.responder.send_error(result.error());
  copies_.erase({copy.request.tablet_id()});
}

}  // namespace nyala
