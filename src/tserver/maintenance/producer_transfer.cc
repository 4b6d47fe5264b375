#include "tserver/maintenance/producer_transfer.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "protocol/archive_protocol.h"
#include "protocol/master_conversion.h"
#include "protocol/removed_producer_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kSaveTimeout = 5s;
/// The first deletion of a replica lets the master delete the others at once. So it waits this long
/// for a majority of them to have an archive.
constexpr Duration kMajorityTimeout = 3s;
/// It waits this long while none has one, unless only the deletion can free the space for it.
constexpr Duration kFirstArchiveTimeout = 20s;
constexpr Duration kRewriteInterval = 250ms;
constexpr Duration kExpiryInterval = 1h;
constexpr Duration kArchiveLifetime = kRestartableClientWindow + 24h;
/// Cluster time may have stepped before this process started, so a young one waits this long.
constexpr Duration kMaxArchiveLifetime = std::chrono::days(90);

/// False if a flush may have removed one of `files`.
bool has_same_files(const Tablet& tablet, const std::vector<RecordFile>& files) {
  const TabletState* state = tablet.find_idle_state();
  const auto capture = state != nullptr ? state->capture_producers() : std::nullopt;
  return capture &&
         std::ranges::equal(capture->files, files, {}, &RecordFile::number, &RecordFile::number);
}

}  // namespace

ProducerTransfer::ProducerTransfer(Environment& environment, RpcServer& rpc_server,
                                   ReplicaHost& host, TabletRegistry& registry,
                                   MasterClient& master, ServerId server_id, std::string directory)
    : environment_(environment),
      host_(host),
      registry_(registry),
      master_(master),
      server_id_(server_id),
      directory_(std::move(directory)),
      start_time_(environment.get_loop().get_monotonic_time()),
      copier_(environment, rpc_server, directory_,
              [this](const Address&) { return master_.get_addresses(); }) {
  rpc_server.register_handler(kCopyArchiveMethod, PeerRole::kServer,
                              std::bind_front(&ProducerTransfer::handle_copy, this));
  rpc_server.register_handler(kFindArchivedWriteMethod, PeerRole::kReadWrite,
                              std::bind_front(&ProducerTransfer::handle_lookup, this));
  environment_.get_loop().start_timer(kExpiryInterval, [this] { remove_expired_archives(); });
}

void ProducerTransfer::save_producers(TabletId tablet_id, Task on_saved) {
  std::vector<Task>& callbacks = pending_saves_[tablet_id];
  callbacks.push_back(std::move(on_saved));
  if (callbacks.size() == 1) create_archive(tablet_id);
}

void ProducerTransfer::create_archive(TabletId tablet_id) {
  const Tablet* tablet = registry_.find_tablet(tablet_id);
  // The replica may have been replaced by an older checkpoint meanwhile.
  if (tablet == nullptr || tablet->get_summary().close_time == kMaxTimestamp) {
    pending_saves_.erase(tablet_id);
    return;
  }
  const TabletState* state = tablet->find_idle_state();
  if (state == nullptr || copier_.is_copying(tablet_id)) {
    environment_.get_loop().start_timer(kPollInterval, [=, this] { create_archive(tablet_id); });
    return;
  }
  std::optional<ProducerCapture> capture = state->capture_producers();
  if (!capture) return finish_saving(tablet_id);
  const TabletDescriptor& descriptor = *tablet->get_descriptor();
  pb::SaveRemovedProducersRequest request;
  request.set_table_id(descriptor.table_id.value);
  request.set_tablet_id(tablet_id.value);
  request.set_bucket(descriptor.partition.bucket);
  request.set_subbucket(descriptor.partition.subbucket.node);
  *request.mutable_range() = convert_to_message(descriptor.partition.range);
  request.set_timestamp(tablet->get_summary().close_time.value);
  const size_t majority = tablet->get_replica().get_status().configuration.count_voters() / 2 + 1;
  auto read_records = [this, tablet_id, majority, request = std::move(request),
                       capture = *std::move(capture)]() mutable {
    FileSystem& file_system = environment_.get_file_system();
    const auto sequences = list_highest_sequences(file_system, capture);
    const Result<void> opened =
        sequences.and_then([&](const auto&) { return open_captured_files(file_system, capture); });
    if (!opened) {
      return environment_.get_loop().post_task(
          [this, tablet_id, files = capture.files, error = opened.error()] {
            spdlog::warn("tablet {}: cannot read the records of producers: {}", tablet_id, error);
            pending_saves_.erase(tablet_id);
            // A damaged replica must not keep the tablet from its deletion.
            Tablet* failed = registry_.find_tablet(tablet_id);
            if (failed != nullptr && error.code == ErrorCode::kCorruption &&
                has_same_files(*failed, files)) {
              failed->report_failure(error);
            }
          });
    }
    for (const auto& [client_id, sequence] : *sequences) {
      pb::RemovedProducer& producer = *request.add_producers();
      producer.set_client_id(client_id.value);
      producer.set_highest_sequence(sequence);
    }
    environment_.get_loop().post_task([this, tablet_id, majority, request = std::move(request),
                                       capture = std::move(capture)]() mutable {
      std::string path = get_archive_path(directory_, tablet_id, {request.timestamp()});
      Task start_registration = [this, majority, request = std::move(request)]() mutable {
        register_archive(
            {std::move(request), majority, environment_.get_loop().get_monotonic_time()});
      };
      const bool is_new =
          unwritten_archives_.try_emplace(tablet_id, std::move(capture), std::move(path)).second;
      is_new ? write_archive(tablet_id, std::move(start_registration)) : start_registration();
    });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(read_records));
}

void ProducerTransfer::write_archive(TabletId tablet_id, Task on_attempt) {
  UnwrittenArchive& archive = unwritten_archives_.at(tablet_id);
  auto handle_result = [this, tablet_id, &archive,
                        on_attempt = std::move(on_attempt)](const Result<void>& created) mutable {
    if (archive.is_table_dropped) remove_archive(archive.path);
    if (created || archive.is_table_dropped) {
      unwritten_archives_.erase(tablet_id);
    } else if (created.error().code == ErrorCode::kCorruption) {
      spdlog::warn("tablet {}: cannot keep the records of producers: {}", tablet_id,
                   created.error());
      archive.capture.open_files.clear();
      archive.error = created.error();
    } else {
      if (!std::exchange(archive.error, created.error())) {
        spdlog::warn("tablet {}: cannot write the records of producers yet: {}", tablet_id,
                     created.error());
      }
      environment_.get_loop().start_timer(kRewriteInterval,
                                          [=, this] { write_archive(tablet_id, [] {}); });
    }
    on_attempt();
  };
  environment_.get_executor().submit_task(
      TaskPriority::kWrite, [this, &archive, handle_result = std::move(handle_result)]() mutable {
        environment_.get_loop().post_task(
            std::bind_front(std::move(handle_result),
                            ProducerArchive::create_archive(environment_.get_file_system(),
                                                            archive.path, archive.capture)));
      });
}

void ProducerTransfer::register_archive(Registration registration) {
  const TabletId tablet_id{registration.request.tablet_id()};
  if (registration.request.server_id() == 0 && !unwritten_archives_.contains(tablet_id)) {
    registration.request.set_server_id(server_id_.value);
    registration.is_current = false;
  }
  pb::SaveRemovedProducersRequest request;
  request.set_table_id(registration.request.table_id());
  request.set_tablet_id(tablet_id.value);
  if (!std::exchange(registration.is_current, true)) request = registration.request;
  auto on_response = [this, tablet_id, registration = std::move(registration)](
                         const Result<pb::SaveRemovedProducersResponse>& response) mutable {
    if (!response) {
      pending_saves_.erase(tablet_id);
    } else if (response->is_table_dropped()) {
      if (const auto found = unwritten_archives_.find(tablet_id);
          found != unwritten_archives_.end()) {
        found->second.is_table_dropped = true;
      } else {
        remove_archive(get_archive_path(directory_, tablet_id, {registration.request.timestamp()}));
      }
      finish_saving(tablet_id);
    } else if (!may_delete_replica(registration, response->archive_count())) {
      environment_.get_loop().start_timer(kPollInterval,
                                          [this, registration = std::move(registration)]() mutable {
                                            register_archive(std::move(registration));
                                          });
    } else if (registration.request.server_id() != 0) {
      finish_saving(tablet_id);
    } else {
      // Resends then wait for the unwritten archive.
      registration.request.set_server_id(server_id_.value);
      register_archive({std::move(registration.request)});
    }
  };
  master_.send_call(kSaveRemovedProducersMethod, request, kSaveTimeout, std::move(on_response));
}

bool ProducerTransfer::may_delete_replica(const Registration& registration,
                                          size_t archive_count) const {
  if (archive_count >= registration.required_count) return true;
  const auto unwritten = unwritten_archives_.find({registration.request.tablet_id()});
  const bool awaits_first_archive =
      archive_count == 0 && unwritten != unwritten_archives_.end() &&
      unwritten->second.error.value_or(Error{}).code != ErrorCode::kDiskFull;
  return environment_.get_loop().get_monotonic_time() - registration.start_time >=
         (awaits_first_archive ? kFirstArchiveTimeout : kMajorityTimeout);
}

void ProducerTransfer::remove_archive(std::string path) {
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this, path = std::move(path)] {
    std::ignore = environment_.get_file_system().remove_path(path);
  });
}

void ProducerTransfer::finish_saving(TabletId tablet_id) {
  auto entry = pending_saves_.extract(tablet_id);
  for (Task& on_saved : entry.mapped()) on_saved();
}

void ProducerTransfer::handle_lookup(const SharedBytes& bytes, RpcResponder responder) {
  const auto request = parse_message<pb::FindArchivedWriteRequest>(bytes.get_view());
  if (!request) return responder.send_error(request.error());
  ByteReader reader(request->identity());
  const WriteIdentity identity = read_identity(reader);
  const Timestamp close_time{request->close_timestamp()};
  if (reader.has_failed() || identity.fingerprint == 0) {
    return responder.send_error({ErrorCode::kInvalidArgument, "malformed producer identity"});
  }
  if (const auto found = unwritten_archives_.find({request->tablet_id()});
      found != unwritten_archives_.end()) {
    const Error error = found->second.error.value_or(Error{});
    if (error.code == ErrorCode::kCorruption) return responder.send_error(error);
    return responder.send_error(
        {ErrorCode::kUnavailable,
         fmt::format("the records of the removed tablet {} are not yet written: {}",
                     request->tablet_id(), error.message)});
  }
  auto find_write = [=, this,
                     path = get_archive_path(directory_, {request->tablet_id()}, close_time),
                     responder = std::move(responder)] {
    environment_.get_loop().post_task(
        [responder,
         write = ProducerArchive::find_write(environment_.get_file_system(), path, identity,
                                             close_time, request->operations())] {
          if (!write) return responder.send_error(write.error());
          pb::FindArchivedWriteResponse response;
          response.set_has_producer(write->has_producer);
          if (const auto& result = write->result) {
            response.set_status(std::to_underlying(result->status));
            response.set_commit_timestamp(result->commit_timestamp.value);
            response.set_outcomes(result->outcomes.data(), result->outcomes.size());
          }
          responder.send_response(response.SerializeAsString());
        });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(find_write));
}

void ProducerTransfer::handle_copy(const SharedBytes& bytes, RpcResponder responder) {
  auto request = parse_message<pb::CopyArchiveRequest>(bytes.get_view());
  if (!request) return responder.send_error(request.error());
  if (request->server_id() != server_id_.value || request->source_addresses().empty()) {
    return responder.send_error(
        {ErrorCode::kInvalidArgument, "another server_id, or no source_addresses"});
  }
  const TabletId tablet_id{request->tablet_id()};
  if (copier_.is_copying(tablet_id) || pending_saves_.contains(tablet_id) ||
      unwritten_archives_.contains(tablet_id)) {
    return responder.send_error({ErrorCode::kUnavailable, "the archive is being written"});
  }
  copier_.start_copy(*std::move(request), std::move(responder));
}

void ProducerTransfer::remove_expired_archives() {
  const Duration uptime = environment_.get_loop().get_monotonic_time() - start_time_;
  const Timestamp min_close_time = add_duration(
      host_.read_clock(), uptime > kArchiveLifetime ? -kArchiveLifetime : -kMaxArchiveLifetime);
  environment_.get_executor().submit_task(TaskPriority::kMaintenance, [=, this] {
    FileSystem& file_system = environment_.get_file_system();
    const Result<std::vector<std::string>> names = file_system.list_directory(directory_);
    if (!names) return;
    for (const std::string& name : *names) {
      Timestamp close_time;
      if (absl::SimpleAtoi(name.substr(name.find('-') + 1), &close_time.value) &&
          close_time < min_close_time) {
        std::ignore = file_system.remove_path(directory_ + "/" + name);
      }
    }
  });
  environment_.get_loop().start_timer(kExpiryInterval, [this] { remove_expired_archives(); });
}

}  // namespace nyala
