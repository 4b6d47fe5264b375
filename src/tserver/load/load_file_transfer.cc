#include "tserver/load/load_file_transfer.h"

#include "protocol/load_protocol.h"
#include "tserver/load/load_file_transfer.pb.h"

namespace nyala {
namespace {

using Request = pb::TransferLoadFileRequest;

/// One chunk per file and member is in flight.
constexpr uint64_t kChunkBytes = 1 << 20;
constexpr Duration kStepTimeout = std::chrono::seconds(10);

Request make_request(TabletId tablet_id, LoadFileId id, Request::Step step) {
  Request request;
  request.set_tablet_id(tablet_id.value);
  request.set_expiry(id.expiry.value);
  request.set_nonce(id.nonce);
  request.set_step(step);
  return request;
}

Result<void> run_file_step(LoadFiles& files, TabletStore& store, const Request& request) {
  const LoadFileId id{{request.expiry()}, request.nonce()};
  switch (request.step()) {
    case Request::WRITE:
      if (request.offset() > request.size_bytes()) break;
      if (request.offset() == 0) RETURN_IF_ERROR(files.prepare_file(request.size_bytes()));
      return files.write_chunk(id, request.offset(), request.chunk());
    case Request::COMMIT:
      return files.commit_copy(id, request.hash());
    case Request::CONFIRM:
      RETURN_IF_ERROR(files.open_file(id));
      // A follower may be behind, so only the entry decides.
      std::ignore = store.check_load_file(files.get_path(id));
      return {};
    case Request::REMOVE:
      return files.remove_file(id);
    default:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "invalid step of a load file: step={} offset={}",
                    int{request.step()}, request.offset());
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
                                   TabletRegistry& registry, ServerId server_id)
    : environment_(environment),
      registry_(registry),
      server_id_(server_id),
      sent_bytes_(get_counter(environment.get_metrics(), "nyala_load_file_sent_bytes_total",
                              "Bytes of load files sent to other servers.")),
      rpc_client_(environment) {
  rpc_server.register_handler(
      kTransferLoadFileMethod, PeerRole::kServer,
      [this](const SharedBytes& encoded, RpcResponder responder) {
        Result<Request> request = parse_message<Request>(encoded.get_view());
        if (!request) return responder.send_error(request.error());
        run_step(*std::move(request), [responder](const Result<void>& result) {
          result ? responder.send_response({}) : responder.send_error(result.error());
        });
      });
}

void LoadFileTransfer::distribute_file(BuiltFile file, std::vector<Member> members,
                                       CompletionCallback on_done) {
  const auto distribution =
      std::make_shared<Distribution>(std::move(file), std::move(members), std::move(on_done));
  distribution->pending_count = distribution->members.size();
  for (const Member& member : distribution->members) {
    member.server_id == server_id_ ? finish_member(distribution, {})
                                   : send_chunk(distribution, member, 0);
  }
}

void LoadFileTransfer::send_chunk(const std::shared_ptr<Distribution>& distribution,
                                  const Member& member, uint64_t offset) {
  const BuiltFile& file = distribution->file;
  if (!distribution->result) return finish_member(distribution, {});
  if (offset == file.size_bytes) {
    Request request = make_request(file.tablet_id, file.id, Request::COMMIT);
    request.set_hash(file.hash);
    return send_step(member, std::move(request),
                     std::bind_front(&LoadFileTransfer::finish_member, this, distribution));
  }
  const uint64_t max_bytes =
      environment_.should_inject_fault("tserver.small_load_chunk") ? 1000 : kChunkBytes;
  const uint64_t size_bytes = std::min(max_bytes, file.size_bytes - offset);
  sent_bytes_.Increment(static_cast<double>(size_bytes));
  auto on_written = [=, this, &member](Result<void> written) {
    written ? send_chunk(distribution, member, offset + size_bytes)
            : finish_member(distribution, std::move(written));
  };
  environment_.get_executor().submit_task(TaskPriority::kLongScan, [=, this, &member, &file] {
    Request request = make_request(file.tablet_id, file.id, Request::WRITE);
    request.set_size_bytes(file.size_bytes);
    request.set_offset(offset);
    request.mutable_chunk()->resize(size_bytes);
    Result<void> read = file.file->read_bytes(offset, *request.mutable_chunk());
    environment_.get_loop().post_task([=, this, &member, request = std::move(request)] mutable {
      read ? send_step(member, std::move(request), on_written) : on_written(std::move(read));
    });
  });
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
          run_step(std::move(request), std::move(on_done));
        });
  }
  rpc_client_.send_call(
      member.address, kTransferLoadFileMethod, request.SerializeAsString(), kStepTimeout,
      [on_done = std::move(on_done)](const Result<SharedBytes>& response) mutable {
        on_done(response.transform([](const SharedBytes&) {}));
      });
}

void LoadFileTransfer::run_step(Request request, CompletionCallback on_done) {
  Tablet* tablet = registry_.find_tablet({request.tablet_id()});
  if (request.server_id() != server_id_.value || tablet == nullptr ||
      (request.step() == Request::CONFIRM && !tablet->get_replica().has_stable_directory())) {
    return on_done(make_error(ErrorCode::kUnavailable,
                              "server_id={} has no stable replica of tablet_id={}",
                              request.server_id(), request.tablet_id()));
  }
  tablet->run_directory_work(
      [files = tablet->get_load_files(), store = tablet->get_store(),
       request = std::move(request)] { return run_file_step(*files, *store, request); },
      std::move(on_done));
}

}  // namespace nyala
