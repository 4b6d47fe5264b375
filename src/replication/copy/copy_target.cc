#include "replication/copy/copy_target.h"

#include <algorithm>

#include "replication/copy/copy_download.h"
#include "replication/rpc_methods.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr size_t kMaxCopyCount = 4;
/// These bits of a copy's directory ID are those of its source's ID, so that the source is known
/// after a restart. A false match only costs a comparison.
constexpr uint64_t kSourceBitMask = 0xffff;
/// A copy waits for its source for as long as it had run, so waiting at most doubles its cost.
constexpr Duration kMaxSourceWait = 30s;
/// After a restart of this server, the source has contacted it within this time.
constexpr Duration kSourceWaitAfterRestart = 5s;
constexpr Duration kInterruptedCopyLifetime = 60s;

bool is_copied_from(DirectoryId directory_id, ServerId source_id) {
  return ((directory_id.value ^ source_id.value) & kSourceBitMask) == 0;
}

bool is_file_name_valid(std::string_view name) {
  return !name.empty() && name != "." && name != ".." &&
         name.find_first_of(std::string_view("/\0", 2)) == std::string_view::npos;
}

}  // namespace

CopyTarget::CopyTarget(HostContext& context) : context_(context), rpc_client_(context.environment) {
  rpc_client_.enable_relays(
      [this](const Address&) { return context_.transport->list_relay_addresses(); });
}

CopyTarget::~CopyTarget() = default;

bool CopyTarget::adopt_directory(TabletId tablet_id, DirectoryId directory_id) {
  const MonotonicTime now = context_.loop.get_monotonic_time();
  return interrupted_copies_
      .try_emplace(tablet_id, directory_id, now + kSourceWaitAfterRestart,
                   now + kInterruptedCopyLifetime)
      .second;
}

void CopyTarget::handle_tick() {
  std::erase_if(interrupted_copies_, [&](const auto& entry) {
    const auto& [tablet_id, copy] = entry;
    const bool is_needed =
        !context_.is_disk_full() &&
        (context_.loop.get_monotonic_time() < copy.expiry_time ||
         std::ranges::contains(queued_requests_, tablet_id, &CopyRequest::tablet_id));
    if (!is_needed) {
      context_.disks.remove_directory({tablet_id, copy.directory_id});
    }
    return !is_needed;
  });
}

void CopyTarget::start_copy(CopyRequest request) {
  queued_requests_.push_back(std::move(request));
  start_queued_copies();
}

void CopyTarget::start_queued_copies() {
  while (!queued_requests_.empty() && copies_.size() < kMaxCopyCount) {
    Copy& copy = copies_.emplace_back(std::move(queued_requests_.front()));
    queued_requests_.pop_front();
    order_sources(copy.request);
    begin_session(copy, {ErrorCode::kUnavailable, "no source is reachable"});
  }
}

void CopyTarget::order_sources(CopyRequest& request) const {
  const auto interrupted = interrupted_copies_.find(request.tablet_id);
  if (interrupted == interrupted_copies_.end()) return;
  const auto source = std::ranges::find_if(request.sources, [&](ServerId source_id) {
    return is_copied_from(interrupted->second.directory_id, source_id);
  });
  if (source != request.sources.end() &&
      context_.loop.get_monotonic_time() < interrupted->second.source_deadline) {
    request.sources = {*source};
  }
}

void CopyTarget::begin_session(Copy& copy, const Error& previous_error) {
  if (!copy.request.is_needed()) {
    return finish_copy(copy, make_error(ErrorCode::kCancelled, "the copy is no longer needed"));
  }
  std::vector<ServerId>& sources = copy.request.sources;
  std::erase_if(sources, [&](ServerId id) { return !context_.transport->is_peer_up(id); });
  if (copy.source_index >= sources.size()) {
    copy.source_index = 0;
    copy.max_session_count *= 2;
  }
  if (sources.empty() || copy.max_session_count > kMaxCopySessionCount) {
    return finish_copy(copy, std::unexpected(previous_error));
  }
  const ServerId source_id = sources[copy.source_index];
  const Address address = context_.transport->get_peer_address(source_id);
  pb::BeginCopyRequest request;
  request.set_source_server_id(source_id.value);
  request.set_tablet_id(copy.request.tablet_id.value);
  request.set_min_index(copy.request.min_index.value);
  request.set_max_session_count(copy.max_session_count);
  const auto handle_response = [=, this, &copy](const Result<SharedBytes>& response) {
    const Result<void> started = start_download(copy, source_id, address, response);
    if (started) return;
    if (started.error().code == ErrorCode::kResourceExhausted) {
      ++copy.source_index;
    } else {
      std::erase(copy.request.sources, source_id);
    }
    begin_session(copy, started.error());
  };
  rpc_client_.send_call(address, kBeginCopyMethod, request.SerializeAsString(), kCopyCallTimeout,
                        handle_response);
}

Result<void> CopyTarget::start_download(Copy& copy, ServerId source_id, const Address& address,
                                        const Result<SharedBytes>& response) {
  RETURN_IF_ERROR(response);
  ASSIGN_OR_RETURN(auto manifest, parse_message<pb::BeginCopyResponse>(response->get_view()));
  ASSIGN_OR_RETURN(Configuration configuration, decode_configuration(manifest.configuration()));
  if (!std::ranges::all_of(manifest.files(), is_file_name_valid,
                           &pb::BeginCopyResponse::File::name) ||
      configuration.index.value > manifest.index() || manifest.timestamp() > kMaxTimestamp.value) {
    return make_error(ErrorCode::kCorruption, "{} sent an invalid checkpoint manifest", address);
  }
  context_.clock->observe_timestamp({manifest.timestamp()});
  const TabletId tablet_id = copy.request.tablet_id;
  uint64_t size_bytes = 0;
  for (const pb::BeginCopyResponse::File& file : manifest.files()) size_bytes += file.size_bytes();
  const Result<DirectoryId> directory_id =
      choose_directory(tablet_id, source_id, manifest.metadata(), size_bytes);
  if (!directory_id) {
    pb::EndCopyRequest request;
    request.set_session_id(manifest.session_id());
    rpc_client_.send_message(address, kEndCopyMethod, request.SerializeAsString());
    finish_copy(copy, std::unexpected(directory_id.error()));
    return {};
  }
  copy.replica = {*directory_id, {{manifest.term()}, {manifest.index()}}, std::move(configuration)};
  copy.start_time = context_.loop.get_monotonic_time();
  copy.download = std::make_unique<CopyDownload>(
      context_, rpc_client_, tablet_id, CopyDownload::Source{address, std::move(manifest)},
      context_.disks.get_path({tablet_id, *directory_id}), copy.request.is_needed,
      [this, &copy](const Result<void>& result) { finish_download(copy, result); });
  return {};
}

Result<DirectoryId> CopyTarget::choose_directory(TabletId tablet_id, ServerId source_id,
                                                 std::string_view metadata, uint64_t size_bytes) {
  if (const auto interrupted = interrupted_copies_.extract(tablet_id)) {
    const DirectoryId directory_id = interrupted.mapped().directory_id;
    if (is_copied_from(directory_id, source_id)) return directory_id;
    context_.disks.remove_directory({tablet_id, directory_id});
  }
  DirectoryId drawn_id = context_.draw_directory_id(context_.factory.is_system_state(metadata));
  if (!is_system_directory(drawn_id)) {
    drawn_id = {drawn_id.value << std::popcount(kSourceBitMask) |
                (source_id.value & kSourceBitMask)};
  }
  ASSIGN_OR_RETURN(const size_t disk_index,
                   context_.disks.reserve_copy_space(drawn_id, size_bytes));
  context_.disks.assign_directory({tablet_id, drawn_id}, disk_index);
  return drawn_id;
}

void CopyTarget::finish_download(Copy& copy, const Result<void>& result) {
  if (result) return finish_copy(copy, std::move(copy.replica));
  const TabletId tablet_id = copy.request.tablet_id;
  if (result.error().code == ErrorCode::kUnavailable) {
    const MonotonicTime now = context_.loop.get_monotonic_time();
    interrupted_copies_[tablet_id] = {copy.replica.directory_id,
                                      now + std::min(now - copy.start_time, kMaxSourceWait),
                                      now + kInterruptedCopyLifetime};
  } else {
    context_.disks.remove_directory({tablet_id, copy.replica.directory_id});
  }
  finish_copy(copy, std::unexpected(result.error()));
}

void CopyTarget::finish_copy(Copy& copy, Result<CopiedReplica> result) {
  context_.loop.defer_task([this, &copy, result = std::move(result)]() mutable {
    copy.request.on_done(std::move(result));
    copies_.remove_if([&](const Copy& other) { return &other == &copy; });
    start_queued_copies();
  });
}

}  // namespace nyala
