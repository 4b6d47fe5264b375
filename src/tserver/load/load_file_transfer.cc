#include "tserver/load/load_file_transfer.h"

#include "protocol/load_protocol.h"
#include "tserver/load/load_file_transfer.pb.h"

namespace nyala {
namespace {

using Request = pb::TransferLoadFileRequest;

/// A step waits for the threads and links of both ends. close_connection ends it sooner.
constexpr Duration kStepTimeout = std::chrono::minutes(2);

Request make_request(TabletId tablet_id, LoadFileId id, Request::Step step) {
  Request request;
  request.set_tablet_id(tablet_id.value);
  request.set_expiry(id.expiry.value);
  request.set_nonce(id.nonce);
  request.set_step(step);
  return request;
}

Result<SharedBytes> read_chunk(const LoadFiles& files, LoadFileId id, const Request& request) {
  ASSIGN_OR_RETURN(const std::shared_ptr<File> file, files.open_file(id));
  const auto buffer = std::make_shared_for_overwrite<char[]>(request.chunk_bytes());
  RETURN_IF_ERROR(file->read_bytes(request.offset(), {buffer.get(), request.chunk_bytes()}));
  return SharedBytes(buffer, {buffer.get(), request.chunk_bytes()});
}

Result<SharedBytes> run_file_step(LoadFiles& files, TabletStore& store, const Request& request,
                                  std::string_view chunk) {
  const LoadFileId id{{request.expiry()}, request.nonce()};
  switch (request.step()) {
    case Request::READ:
      return read_chunk(files, id, request);
    case Request::FETCH:
      if (request.offset() == 0) RETURN_IF_ERROR(files.prepare_file(request.size_bytes()));
      RETURN_IF_ERROR(files.write_chunk(id, request.offset(), chunk));
      break;
    case Request::COMMIT:
      RETURN_IF_ERROR(files.commit_copy(id, request.hash()));
      break;
    case Request::CONFIRM:
      RETURN_IF_ERROR(files.open_file(id));
      // A follower may be behind, so only the entry decides.
      std::ignore = store.check_load_file(files.get_path(id));
      break;
    default:
      RETURN_IF_ERROR(files.remove_file(id));
  }
  return SharedBytes();
}

Result<void> check_request(const Request& request) {
  if (Request::Step_IsValid(request.step()) && request.offset() <= request.size_bytes() &&
      request.chunk_bytes() <= LoadFileTransfer::kMaxChunkBytes) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "invalid step of a load file: step={} offset={} chunk_bytes={}",
                    int{request.step()}, request.offset(), request.chunk_bytes());
}

/// Returns a callback of a step that passes only its status to `on_done`.
auto discard_response(CompletionCallback on_done) {
  return [on_done = std::move(on_done)](const Result<SharedBytes>& response) mutable {
    on_done(response.transform([](const SharedBytes&) {}));
  };
}

}  // namespace

struct LoadFileTransfer::Distribution {
  BuiltFile file;
  std::vector<Member> members;
  CompletionCallback on_done;
  /// The members that have not finished the present round.
  size_t pending_count = 0;
  bool is_confirming = false;
  /// The first failure.
  Result<void> result;
};

LoadFileTransfer::LoadFileTransfer(Environment& environment, RpcServer& rpc_server,
                                   TabletRegistry& registry, ServerId server_id,
                                   uint64_t chunk_bytes)
    : environment_(environment),
      registry_(registry),
      server_id_(server_id),
      chunk_bytes_(chunk_bytes),
      sent_bytes_(get_counter(environment.get_metrics(), "nyala_load_file_sent_bytes_total",
                              "Bytes of load files sent to other servers.")),
      rpc_client_(environment) {
  rpc_server.register_handler(
      kTransferLoadFileMethod, PeerRole::kServer,
      [this](const SharedBytes& encoded, RpcResponder responder) {
        Result<Request> request = parse_message<Request>(encoded.get_view());
        if (!request) return responder.send_error(request.error());
        run_step(*std::move(request), [this, responder](const Result<SharedBytes>& result) {
          if (!result) return responder.send_error(result.error());
          sent_bytes_.Increment(static_cast<double>(result->get_size()));
          responder.send_shared_response(*result, TrafficClass::kBackground);
        });
      });
}

void LoadFileTransfer::distribute_file(BuiltFile file, std::vector<Member> members,
                                       CompletionCallback on_done) {
  const auto distribution =
      std::make_shared<Distribution>(std::move(file), std::move(members), std::move(on_done));
  distribution->pending_count = distribution->members.size();
  for (const Member& member : distribution->members) {
    if (member.server_id == server_id_ ||
        distribution->file.holder_ids.contains(member.server_id)) {
      finish_member(distribution, {});
    } else {
      pending_bytes_[member.server_id] += distribution->file.size_bytes;
      send_chunk(distribution, member, 0);
    }
  }
}

uint64_t LoadFileTransfer::get_pending_bytes(ServerId server_id) const {
  const auto found = pending_bytes_.find(server_id);
  return found != pending_bytes_.end() ? found->second : 0;
}

void LoadFileTransfer::send_chunk(const std::shared_ptr<Distribution>& distribution,
                                  const Member& member, uint64_t offset) {
  const BuiltFile& file = distribution->file;
  if (!distribution->result) return finish_copy(distribution, member, {});
  if (offset == file.size_bytes) {
    Request request = make_request(file.tablet_id, file.id, Request::COMMIT);
    request.set_hash(file.hash);
    return send_step(
        member, std::move(request),
        std::bind_front(&LoadFileTransfer::finish_copy, this, distribution, std::cref(member)));
  }
  const uint64_t max_bytes =
      environment_.should_inject_fault("tserver.small_load_chunk") ? 1000 : chunk_bytes_;
  const uint64_t size_bytes = std::min(max_bytes, file.size_bytes - offset);
  Request request = make_request(file.tablet_id, file.id, Request::FETCH);
  request.set_source_id(server_id_.value);
  request.set_size_bytes(file.size_bytes);
  request.set_offset(offset);
  request.set_chunk_bytes(size_bytes);
  send_step(member, std::move(request), [=, this, &member](Result<void> written) {
    written ? send_chunk(distribution, member, offset + size_bytes)
            : finish_copy(distribution, member, std::move(written));
  });
}

void LoadFileTransfer::finish_copy(const std::shared_ptr<Distribution>& distribution,
                                   const Member& member, Result<void> result) {
  if ((pending_bytes_[member.server_id] -= distribution->file.size_bytes) == 0)
    pending_bytes_.erase(member.server_id);
  finish_member(distribution, std::move(result));
}

void LoadFileTransfer::finish_member(const std::shared_ptr<Distribution>& distribution,
                                     Result<void> result) {
  if (distribution->result) distribution->result = std::move(result);
  if (--distribution->pending_count != 0) return;
  if (!distribution->result || std::exchange(distribution->is_confirming, true))
    return distribution->on_done(std::move(distribution->result));
  distribution->pending_count = distribution->members.size();
  const BuiltFile& file = distribution->file;
  for (const Member& member : distribution->members) {
    send_step(member, make_request(file.tablet_id, file.id, Request::CONFIRM),
              std::bind_front(&LoadFileTransfer::finish_member, this, distribution));
  }
}

void LoadFileTransfer::remove_file(TabletId tablet_id, LoadFileId id,
                                   std::span<const Member> members) {
  for (const Member& member : members)
    send_step(member, make_request(tablet_id, id, Request::REMOVE), [](const Result<void>&) {});
}

void LoadFileTransfer::send_step(const Member& member, Request request,
                                 CompletionCallback on_done) {
  request.set_server_id(member.server_id.value);
  if (member.server_id == server_id_) {
    return environment_.get_loop().defer_task(
        [this, request = std::move(request), on_done = std::move(on_done)] mutable {
          run_step(std::move(request), discard_response(std::move(on_done)));
        });
  }
  rpc_client_.send_call(member.address, kTransferLoadFileMethod, request.SerializeAsString(),
                        kStepTimeout, discard_response(std::move(on_done)));
}

Result<Tablet*> LoadFileTransfer::find_tablet(const Request& request) const {
  Tablet* tablet = registry_.find_tablet({request.tablet_id()});
  if (request.server_id() == server_id_.value && tablet != nullptr &&
      (request.step() != Request::CONFIRM || tablet->get_replica().has_stable_directory())) {
    return tablet;
  }
  return make_error(ErrorCode::kUnavailable, "server_id={} has no stable replica of tablet_id={}",
                    request.server_id(), request.tablet_id());
}

void LoadFileTransfer::run_step(Request request, StepCallback on_done) {
  const Result<Tablet*> tablet =
      check_request(request).and_then([&] { return find_tablet(request); });
  if (!tablet) return on_done(std::unexpected(tablet.error()));
  request.step() == Request::FETCH ? fetch_chunk(**tablet, std::move(request), std::move(on_done))
                                   : submit_step(std::move(request), {}, std::move(on_done));
}

void LoadFileTransfer::fetch_chunk(const Tablet& tablet, Request request, StepCallback on_done) {
  const Configuration configuration = tablet.get_replica().get_status().configuration;
  const Member* source = configuration.find_member({request.source_id()});
  if (source == nullptr) {
    return on_done(make_error(ErrorCode::kUnavailable, "source_id={} is no member of tablet_id={}",
                              request.source_id(), request.tablet_id()));
  }
  Request read = request;
  read.set_step(Request::READ);
  read.set_server_id(request.source_id());
  rpc_client_.send_call(source->address, kTransferLoadFileMethod, read.SerializeAsString(),
                        kStepTimeout,
                        [this, request = std::move(request),
                         on_done = std::move(on_done)](Result<SharedBytes> chunk) mutable {
                          if (!chunk) return on_done(std::move(chunk));
                          submit_step(std::move(request), *std::move(chunk), std::move(on_done));
                        });
}

void LoadFileTransfer::submit_step(Request request, SharedBytes chunk, StepCallback on_done) {
  const Result<Tablet*> tablet = find_tablet(request);
  if (!tablet) return on_done(std::unexpected(tablet.error()));
  const auto response = std::make_shared<SharedBytes>();
  (*tablet)->run_directory_work(
      [files = (*tablet)->get_load_files(), store = (*tablet)->get_store(),
       request = std::move(request), chunk = std::move(chunk), response] -> Result<void> {
        ASSIGN_OR_RETURN(*response, run_file_step(*files, *store, request, chunk.get_view()));
        return {};
      },
      [response, on_done = std::move(on_done)](const Result<void>& result) mutable {
        on_done(result.transform([&] { return *response; }));
      });
}

}  // namespace nyala
