#include "tserver/producer_handover.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include "protocol/archive_protocol.h"
#include "protocol/master_conversion.h"
#include "tablet/producer_archive.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kSaveTimeout = 5s;
/// The first deletion of a replica lets the master delete the others at once. So it waits this long
/// for a majority of them to have an archive.
constexpr Duration kMajorityTimeout = 3s;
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

ProducerHandover::ProducerHandover(Environment& environment, RpcServer& rpc_server,
                                   ReplicaHost& host, TabletRegistry& registry,
                                   MasterClient& master, ServerId server_id, std::string directory)
    : environment_(environment),
      host_(host),
      registry_(registry),
      master_(master),
      server_id_(server_id),
      directory_(std::move(directory)),
      start_time_(environment.get_loop().get_monotonic_time()) {
  rpc_server.register_handler(kFindArchivedWriteMethod, PeerRole::kReadWrite,
                              std::bind_front(&ProducerHandover::handle_lookup, this));
  environment_.get_loop().start_timer(kExpiryInterval, [this] { remove_expired_archives(); });
}

std::string ProducerHandover::get_archive_path(TabletId tablet_id, Timestamp close_time) const {
  return fmt::format("{}/{}-{}", directory_, tablet_id.value, close_time.value);
}

void ProducerHandover::save_producers(TabletId tablet_id, Task on_saved) {
  std::vector<Task>& callbacks = pending_saves_[tablet_id];
  callbacks.push_back(std::move(on_saved));
  if (callbacks.size() == 1) create_archive(tablet_id);
}

void ProducerHandover::create_archive(TabletId tablet_id) {
  const Tablet* tablet = registry_.find_tablet(tablet_id);
  // The replica may have been replaced by an older checkpoint meanwhile.
  if (tablet == nullptr || tablet->get_summary().close_time == kMaxTimestamp) {
    pending_saves_.erase(tablet_id);
    return;
  }
  const TabletState* state = tablet->find_idle_state();
  if (state == nullptr) {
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
  *request.mutable_range() = convert_to_message(descriptor.partition.range);
  request.set_timestamp(tablet->get_summary().close_time.value);
  const size_t majority = tablet->get_replica().get_status().configuration.count_voters() / 2 + 1;
  auto write_archive = [this, tablet_id, majority, request = std::move(request),
                        capture = *std::move(capture)]() mutable {
    FileSystem& file_system = environment_.get_file_system();
    const auto sequences = list_highest_sequences(file_system, capture);
    if (!sequences) {
      return environment_.get_loop().post_task(
          [this, tablet_id, files = capture.files, error = sequences.error()] {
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
    const std::string path = get_archive_path(tablet_id, {request.timestamp()});
    // A full disk must not keep the tablet from being deleted.
    if (const Result<void> created = ProducerArchive::create_archive(file_system, path, capture)) {
      request.set_server_id(server_id_.value);
    } else {
      spdlog::warn("tablet {}: cannot keep the records of producers: {}", tablet_id,
                   created.error());
      std::ignore = file_system.remove_path(path);
    }
    environment_.get_loop().post_task([this, majority, request = std::move(request)]() mutable {
      register_archive(std::move(request), majority,
                       environment_.get_loop().get_monotonic_time() + kMajorityTimeout);
    });
  };
  environment_.get_executor().submit_task(TaskPriority::kWrite, std::move(write_archive));
}

void ProducerHandover::register_archive(pb::SaveRemovedProducersRequest request,
                                        size_t required_count, MonotonicTime deadline) {
  const pb::SaveRemovedProducersRequest full_request = request;
  request.clear_producers();
  auto on_response = [=, this](const Result<pb::SaveRemovedProducersResponse>& response) {
    const TabletId tablet_id{request.tablet_id()};
    if (!response) {
      pending_saves_.erase(tablet_id);
    } else if (response->is_table_dropped()) {
      environment_.get_executor().submit_task(
          TaskPriority::kWrite, [this, path = get_archive_path(tablet_id, {request.timestamp()})] {
            std::ignore = environment_.get_file_system().remove_path(path);
          });
      finish_saving(tablet_id);
    } else if (response->archive_count() >= required_count ||
               environment_.get_loop().get_monotonic_time() >= deadline) {
      finish_saving(tablet_id);
    } else {
      environment_.get_loop().start_timer(
          kPollInterval, [=, this] { register_archive(request, required_count, deadline); });
    }
  };
  master_.send_call(kSaveRemovedProducersMethod, full_request, kSaveTimeout,
                    std::move(on_response));
}

void ProducerHandover::finish_saving(TabletId tablet_id) {
  auto entry = pending_saves_.extract(tablet_id);
  for (Task& on_saved : entry.mapped()) on_saved();
}

void ProducerHandover::handle_lookup(const SharedBytes& bytes, RpcResponder responder) {
  const auto request = parse_message<pb::FindArchivedWriteRequest>(bytes.get_view());
  if (!request) return responder.send_error(request.error());
  ByteReader reader(request->identity());
  const WriteIdentity identity = read_identity(reader);
  const Timestamp close_time{request->close_timestamp()};
  if (reader.has_failed() || identity.fingerprint == 0) {
    return responder.send_error({ErrorCode::kInvalidArgument, "malformed producer identity"});
  }
  auto find_write = [=, this, path = get_archive_path({request->tablet_id()}, close_time),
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

void ProducerHandover::remove_expired_archives() {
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
