#include "replication/peer/peer_transport.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "common/limits.h"
#include "common/version_gate.h"
#include "io/heavy_work_governor.h"
#include "replication/rpc_methods.h"

namespace nyala {
namespace {

constexpr uint8_t kFrameFormatVersion = 8;
/// A longer body is sent in parts, each of which shows that the sender is alive.
constexpr size_t kMaxPartBytes = 256 << 10;
/// 10 MB/s. The gaps between large parts on such a link must not count as silence.
constexpr Duration kSlowLinkTimePerByte = std::chrono::nanoseconds(100);
constexpr size_t kTicksPerPing = kTicksPerFailureTimeout / 4;
/// The silence then lasts between 6 and 7 ticks, which leaves one for the election.
constexpr size_t kMinFailureTicks = kTicksPerFailureTimeout - 1;
/// A peer that has returned from a silence is overloaded. For this long it may be unresponsive for
/// twice as long again, which prevents election storms. See journal/design/failover-stalls.md.
constexpr size_t kOverloadTicks = 10 * kTicksPerFailureTimeout;
constexpr size_t kMaxFailureTicks = 2 * kTicksPerFailureTimeout;
/// The same holds for a saturated link, on which four retransmissions in a row take about this many
/// of its typical round trips.
constexpr int kFailureRoundTripCount = 32;
constexpr size_t kMaxSaturatedFailureTicks = 4 * kTicksPerFailureTimeout;
/// TCP backs off for minutes, so a connection across a partition is replaced instead.
constexpr size_t kTicksPerReconnect = 2 * kTicksPerFailureTimeout;
constexpr size_t kMaxReturnTicks = 300 * kTicksPerFailureTimeout;
/// A server that shares no group with this one is forgotten after this much silence.
constexpr size_t kTicksBeforeForgetting = 600 * kTicksPerFailureTimeout;
/// A verdict needs recurring delays on two links, and an idle link has too few samples to show
/// packet loss. After a long round trip, this many links with one and as many without one are
/// probed.
constexpr size_t kSuspectLinkCount = 4;
/// Until the verdict, they are probed this much more often than those of a slow server.
constexpr size_t kSuspectProbeFactor = 2;
constexpr uint64_t kWalBytesPerSpaceMeasurement = 1 << 20;
constexpr Duration kDelayUnit = std::chrono::microseconds(100);
/// NTP slews a clock by up to 1/12.
constexpr int kClockDriftDivisor = 12;

enum FrameFlag : uint8_t {
  kReceivesFromTarget = 1,
  kWantsPings = 2,
  kDiskHung = 4,
  kDiskFull = 8,
  kCongested = 16,
  /// The body is the sender's address, instead of messages.
  kPing = 32,
  kClockSynchronized = 64,
  /// The target may send its frames on this connection.
  kOffersConnection = 128,
};

enum ExtraFrameFlag : uint8_t { kWalReserveLow = 1, kMasterContact = 2 };
/// The other bits of the extra flags. Release 0.6.0 ignores them, and sends zeros.
constexpr int kLeaderLoadShift = 2;
constexpr int kLeaderLoadMask = 3;
constexpr int kPausePercentShift = 4;

/// Rounds up, since zero means unknown.
uint16_t encode_delay(Duration delay) {
  return static_cast<uint16_t>(
      std::min<int64_t>((delay + kDelayUnit - Duration(1)) / kDelayUnit, UINT16_MAX));
}

Duration decode_delay(uint16_t value) { return value * kDelayUnit; }

/// A TickDelay or ReferenceDelays.
struct [[gnu::packed]] EncodedDelays {
  uint16_t usual;
  uint16_t peak;
};

std::string format_delays(const DelaySummary& summary) {
  constexpr std::chrono::duration<double, std::milli> kUnit(1);
  return fmt::format("{:.1f}/{:.1f}/{:.1f}", summary.typical / kUnit, summary.recurring / kUnit,
                     summary.current / kUnit);
}

void log_condition(const SlowServerDetector& detector) {
  constexpr std::array kDescriptions{"no longer", "now", "stalled, and far"};
  spdlog::log(
      detector.get_condition() == ServerCondition::kStalled ? spdlog::level::warn
                                                            : spdlog::level::info,
      "this server is {} slower than its peers: round_trip_ms={} wal_write_ms={} worker_wait_ms={} "
      "(typical/recurring/current) pause_percent={}",
      kDescriptions[std::to_underlying(detector.get_condition())],
      format_delays(detector.get_delays(kNetworkResource)),
      format_delays(detector.get_delays(kWalResource)),
      format_delays(detector.get_delays(kWorkerResource)), detector.get_pause_percent());
}

}  // namespace

/// Each message in the body is a varint tablet ID and an encoded RaftMessage.
struct [[gnu::packed]] PeerTransport::FrameHeader {
  uint8_t format_version;
  uint8_t flags;
  uint8_t write_pressure_percent;
  uint8_t extra_flags;
  uint32_t free_disk_mib;
  EncodedDelays round_trip;
  ServerCondition condition;
  std::array<EncodedDelays, kResourceCount> references;
  uint32_t session;
  uint64_t boot_id;
  uint64_t sender;
  uint64_t disk_generation;
  uint64_t target;
  uint64_t wal_position;
  uint64_t timestamp;
  uint64_t timestamp_tablet_id;
  uint64_t max_replaced_timestamp;
  ClockSample clock_sample;
  uint32_t part_offset;
  uint32_t body_bytes;
};

PeerTransport::PeerTransport(Environment& environment, const ReplicaHostOptions& options,
                             ServerClock& clock, const WriteAheadLog& wal,
                             const ReplicaDisks& disks, Handler& handler)
    : environment_(environment),
      options_(options),
      clock_(clock),
      wal_(wal),
      disks_(disks),
      handler_(handler),
      rpc_client_(environment),
      boot_id_(environment.get_random().draw_uint64() | 1),
      worker_probe_(environment),
      slow_detector_(options.server_id, options.failure_timeout),
      sent_frames_(get_counter(environment.get_metrics(), "nyala_raft_sent_frames_total",
                               "Frames sent to Raft peers, pings included.")),
      sent_pings_(get_counter(environment.get_metrics(), "nyala_raft_sent_pings_total",
                              "Frames without a message that were sent to Raft peers.")),
      peer_failures_(get_counter(environment.get_metrics(), "nyala_raft_peer_failures_total",
                                 "Times that a Raft peer went down.")),
      slow_gauge_(get_gauge(environment.get_metrics(), "nyala_slow_server",
                            "1 while this server is slower than its peers.")),
      round_trip_gauge_(get_gauge(environment.get_metrics(), "nyala_peer_round_trip_seconds",
                                  "Typical round trip of the median link.")) {
  rpc_client_.set_disconnect_callback(
      [this](const Address& address, bool) { handle_disconnect(address); });
  rpc_client_.set_reverse_message_handler(
      [this](const SharedBytes& frame) { handle_frame(frame, nullptr); });
  rpc_client_.enable_relays([this](const Address&) { return list_relay_addresses(); });
}

std::vector<Address> PeerTransport::list_relay_addresses() const {
  std::vector<Address> addresses;
  for (const auto& [server_id, peer] : peers_) {
    if (peer.is_inbound_alive && !peer.is_relayed) addresses.push_back(peer.address);
  }
  for (const Address& address : relay_addresses_) {
    if (address != options_.address && !std::ranges::contains(addresses, address)) {
      addresses.push_back(address);
    }
  }
  return addresses;
}

void PeerTransport::start_transport(RpcServer& rpc_server) {
  rpc_server.register_handler(kPeerFrameMethod, PeerRole::kServer,
                              [this](const SharedBytes& frame, const RpcResponder& responder) {
                                handle_frame(frame, &responder);
                              });
  is_started_ = true;
  start_time_ = last_tick_time_ = environment_.get_loop().get_monotonic_time();
  for (auto& [server_id, peer] : peers_) open_frame(peer);
}

PeerTransport::Peer* PeerTransport::find_peer(ServerId server_id) const {
  const auto found = peer_index_.find(server_id);
  return found == peer_index_.end() ? nullptr : found->second;
}

PeerTransport::Peer& PeerTransport::get_or_add_peer(ServerId server_id) {
  Peer*& peer = peer_index_[server_id];
  if (peer == nullptr) peer = &(peers_[server_id] = {.server_id = server_id});
  return *peer;
}

void PeerTransport::set_group_members(std::span<const Member* const> members) {
  std::vector<ServerId> monitored_ids;
  for (auto& [server_id, peer] : peers_) {
    if (std::exchange(peer.shares_group, false)) monitored_ids.push_back(server_id);
  }
  for (const Member* member : members) {
    Peer& peer = get_or_add_peer(member->server_id);
    if (std::exchange(peer.shares_group, true)) continue;
    if (!peer.has_told_address) peer.address = member->address;
    if (!std::ranges::binary_search(monitored_ids, peer.server_id)) open_frame(peer);
  }
}

void PeerTransport::set_health(ServerHealth health) {
  if (health == health_) return;
  if (health.is_disk_hung != health_.is_disk_hung) {
    spdlog::warn("a disk {} progress", health.is_disk_hung ? "makes no" : "again makes");
  }
  health_ = health;
  for (auto& [server_id, peer] : peers_) {
    if (peer.is_inbound_alive) open_frame(peer);
    update_peer_state(peer);
  }
}

void PeerTransport::open_frame(Peer& peer) {
  if (!peer.frame.empty() || !is_started_) return;
  handler_.schedule_flush();
  peer.frame.resize(sizeof(FrameHeader));
  peers_with_frames_.push_back(&peer);
}

void PeerTransport::send_message(ServerId target, TabletId tablet_id, const RaftMessage& message) {
  Peer* peer = find_peer(target);
  if (peer == nullptr || !peer->is_up) return;
  open_frame(*peer);
  ByteWriter(peer->frame).write_varint(tablet_id.value);
  encode_message(message, peer->frame, &peer->omitted_payloads);
}

size_t PeerTransport::Peer::get_frame_bytes() const {
  size_t size_bytes = frame.size();
  for (const OmittedPayload& payload : omitted_payloads) size_bytes += payload.bytes.get_size();
  return size_bytes;
}

void PeerTransport::send_frames() {
  for (Peer* peer : peers_with_frames_) send_frame(*peer);
  peers_with_frames_.clear();
}

void PeerTransport::send_frame(Peer& peer) {
  const bool is_ping = peer.frame.size() == sizeof(FrameHeader);
  if (is_ping) peer.frame += options_.address;
  const ClockReading now = clock_.read_clocks();
  const TimestampOrigin origin = options_.get_timestamp_origin();
  const bool offers_connection =
      options_.server_id < peer.server_id && !peer.is_relayed &&
      environment_.get_version_gate().is_feature_enabled(kSharedPeerConnectionFeature);
  FrameHeader header{
      .format_version = kFrameFormatVersion,
      .flags = static_cast<uint8_t>(
          peer.is_inbound_alive * kReceivesFromTarget | peer.is_monitored() * kWantsPings |
          health_.is_disk_hung * kDiskHung | health_.is_disk_full * kDiskFull |
          health_.is_congested * kCongested | is_ping * kPing |
          clock_.is_synchronized() * kClockSynchronized | offers_connection * kOffersConnection),
      .write_pressure_percent = health_.write_pressure_percent,
      .extra_flags =
          static_cast<uint8_t>(health_.is_wal_reserve_low * kWalReserveLow |
                               health_.has_master_contact * kMasterContact |
                               std::to_underlying(health_.leader_load) << kLeaderLoadShift |
                               slow_detector_.get_pause_percent() << kPausePercentShift),
      .free_disk_mib = static_cast<uint32_t>(
          std::min<uint64_t>(get_free_disk_bytes(options_.server_id) >> 20, UINT32_MAX)),
      .round_trip = {encode_delay(peer.outgoing_round_trip.mean),
                     encode_delay(peer.outgoing_round_trip.peak)},
      .condition = get_own_condition(),
      .session = peer.outgoing_session,
      .boot_id = boot_id_,
      .sender = options_.server_id.value,
      .disk_generation = options_.get_disk_generation(),
      .target = peer.server_id.value,
      .wal_position = wal_.get_durable_position().value,
      .timestamp = clock_.get_shared_timestamp(now).value,
      .timestamp_tablet_id = origin.tablet_id.value,
      .max_replaced_timestamp = origin.max_replaced_timestamp.value,
      .clock_sample = peer.clock.make_sample(now, boot_id_),
      .body_bytes = static_cast<uint32_t>(peer.get_frame_bytes() - sizeof(FrameHeader))};
  for (size_t resource = 0; resource < kResourceCount; ++resource) {
    const auto [typical, peak] =
        slow_detector_.get_delays(static_cast<ServerResource>(resource)).reference;
    header.references[resource] = {encode_delay(typical), encode_delay(peak)};
  }
  size_t frame_offset = sizeof header;
  const auto send_copied_parts = [&](size_t end_offset) {
    while (frame_offset < end_offset) {
      const size_t size_bytes = std::min(end_offset - frame_offset, kMaxPartBytes);
      // Each header overwrites bytes that were sent before it.
      char* const part = peer.frame.data() + frame_offset - sizeof header;
      std::memcpy(part, &header, sizeof header);
      send_part(peer, {part, sizeof header + size_bytes});
      frame_offset += size_bytes;
      header.part_offset += size_bytes;
    }
  };
  for (const auto& [offset, bytes] : peer.omitted_payloads) {
    send_copied_parts(offset);
    for (size_t position = 0; position < bytes.get_size(); position += kMaxPartBytes) {
      const std::string_view part = bytes.get_view().substr(position, kMaxPartBytes);
      send_part(peer, {reinterpret_cast<const char*>(&header), sizeof header},
                bytes.make_slice(part));
      header.part_offset += part.size();
    }
  }
  send_copied_parts(peer.frame.size());
  peer.queued_bytes += peer.get_frame_bytes();
  peer.ticks_since_send = 0;
  peer.send_intervals[0] =
      std::max(peer.send_intervals[0],
               now.monotonic_time - std::exchange(peer.send_time, now.monotonic_time));
  sent_frames_.Increment();
  if (is_ping) sent_pings_.Increment();
  peer.frame.clear();
  peer.omitted_payloads.clear();
  if (is_ping || peer.frame.capacity() > 2 * options_.max_peer_queue_bytes)
    peer.frame.shrink_to_fit();
}

void PeerTransport::send_part(Peer& peer, std::string_view prefix, const SharedBytes& suffix) {
  if (peer.reverse_connection) return peer.reverse_connection->send_reverse_message(prefix, suffix);
  suffix.get_size() == 0
      ? rpc_client_.send_message(peer.address, kPeerFrameMethod, prefix)
      : rpc_client_.send_shared_message(peer.address, kPeerFrameMethod, prefix, suffix);
}

void PeerTransport::handle_frame(const SharedBytes& frame, const RpcResponder* responder) {
  ByteReader reader(frame.get_view());
  const auto header = reader.read_fixed<FrameHeader>();
  const ServerId sender{header.sender};
  const bool is_ping = (header.flags & kPing) != 0;
  // The target differs when this server has replaced another one, or its own earlier identity.
  if (header.format_version != kFrameFormatVersion || header.target != options_.server_id.value ||
      sender == options_.server_id || !sender || header.timestamp > kMaxTimestamp.value ||
      (!is_ping && find_peer(sender) == nullptr)) {
    return;
  }
  Peer& peer = get_or_add_peer(sender);
  if (!admit_disk_generation(peer, header.disk_generation, is_ping ? reader.get_remaining() : ""))
    return;
  if (is_ping) {
    peer.address = reader.read_raw(reader.get_remaining().size());
    peer.has_told_address = true;
  }
  if (!options_.admit_timestamp_origin(
          {{header.timestamp_tablet_id}, {header.max_replaced_timestamp}})) {
    peer.is_inbound_alive = false;
    return update_peer_state(peer);
  }
  if (!accept_header(peer, header, responder)) return;
  peer.receive_time += kSlowLinkTimePerByte * static_cast<int64_t>(frame.get_size());
  if (!peer.is_up || is_ping) return;
  const std::string_view part = reader.get_remaining();
  if (part.size() == header.body_bytes) return handle_messages(peer, frame, reader);
  if (header.part_offset == 0) {
    peer.received_body.clear();
    peer.received_body.reserve(std::min<size_t>(header.body_bytes, kMaxMessageBytes));
  }
  // A part is lost only while the peer is down, or together with its session.
  if (header.part_offset != peer.received_body.size()) return;
  peer.received_body += part;
  if (peer.received_body.size() < header.body_bytes) return;
  const SharedBytes body(std::exchange(peer.received_body, {}));
  handle_messages(peer, body, ByteReader(body.get_view()));
}

void PeerTransport::handle_messages(Peer& peer, const SharedBytes& frame, ByteReader reader) {
  const ServerId sender = peer.server_id;
  clock_.extend_clock_upper_bound();
  handler_.schedule_flush();
  while (!reader.is_at_end()) {
    const TabletId tablet_id{reader.read_varint()};
    const RaftMessage message = decode_message(reader, frame, received_entries_);
    // The response lets this disk generation vote, so the previous one must be rejected for good.
    if (message.kind == MessageKind::kStateRequest && !peer.durable_disk_generation) continue;
    if (!reader.has_failed()) handler_.handle_message(sender, tablet_id, message);
  }
  received_entries_.clear();
  if (reader.has_failed()) {
    spdlog::warn("malformed Raft frame: sender={} size={}", sender, frame.get_size());
    peer.is_inbound_alive = false;
    update_peer_state(peer);
  }
}

bool PeerTransport::admit_disk_generation(Peer& peer, uint64_t disk_generation,
                                          std::string_view address) {
  // Pings are always judged, because the verdict on an unchanged disk generation can change.
  if (disk_generation == peer.durable_disk_generation && address.empty()) return true;
  const DiskGenerationCheckResult check_result =
      options_.admit_disk_generation(peer.server_id, disk_generation, address);
  if (check_result == DiskGenerationCheckResult::kStale) return false;
  peer.durable_disk_generation = check_result == DiskGenerationCheckResult::kDurable
                                     ? std::optional(disk_generation)
                                     : std::nullopt;
  return true;
}

bool PeerTransport::accept_header(Peer& peer, const FrameHeader& header,
                                  const RpcResponder* responder) {
  if (header.boot_id == peer.boot_id && header.session < peer.incoming_session) return false;
  // The frames on the peer's previous connection may be lost.
  if (peer.reverse_connection &&
      (responder == nullptr || !responder->has_same_connection(*peer.reverse_connection))) {
    peer.is_inbound_alive = false;
    update_peer_state(peer);
  }
  peer.offered_connection = responder != nullptr && (header.flags & kOffersConnection) != 0
                                ? std::optional(*responder)
                                : std::nullopt;
  const bool is_new_session =
      header.boot_id != peer.boot_id || header.session != peer.incoming_session;
  const bool was_inbound_alive = std::exchange(peer.is_inbound_alive, true);
  peer.boot_id = header.boot_id;
  peer.incoming_session = header.session;
  const size_t idle_duration = std::exchange(peer.unresponsive_tick_count, 0);
  if (was_inbound_alive) peer.extend_failure_timeout(std::min(2 * idle_duration, kMaxFailureTicks));
  peer.is_outbound_alive = (header.flags & kReceivesFromTarget) != 0;
  peer.wants_pings = (header.flags & kWantsPings) != 0;
  const bool was_disk_full = peer.health.is_disk_full;
  peer.health = {
      .is_disk_hung = (header.flags & kDiskHung) != 0,
      .is_disk_full = (header.flags & kDiskFull) != 0,
      .is_congested = (header.flags & kCongested) != 0,
      .write_pressure_percent = header.write_pressure_percent,
      .is_wal_reserve_low = (header.extra_flags & kWalReserveLow) != 0,
      .has_master_contact = (header.extra_flags & kMasterContact) != 0,
      .leader_load = std::min(
          static_cast<LeaderLoad>(header.extra_flags >> kLeaderLoadShift & kLeaderLoadMask),
          LeaderLoad::kExcessive)};
  peer.free_disk_bytes = uint64_t{header.free_disk_mib} << 20;
  peer.reported_round_trip = {decode_delay(header.round_trip.usual),
                              decode_delay(header.round_trip.peak)};
  // Only the receiver of a late frame measures its delay if the frames behind it arrive with it.
  if (slow_detector_.is_long_round_trip(peer.reported_round_trip.peak))
    peer.suspect_tick_count = DelayHistory::kTickCount;
  peer.timing.server_id = peer.server_id;
  peer.timing.pause_percent = header.extra_flags >> kPausePercentShift;
  peer.timing.condition = std::min(header.condition, ServerCondition::kStalled);
  for (size_t resource = 0; resource < kResourceCount; ++resource) {
    const EncodedDelays& delays = header.references[resource];
    peer.timing.references[resource] = {decode_delay(delays.usual), decode_delay(delays.peak)};
  }
  peer.wal_position = std::max(peer.wal_position, WalPosition{header.wal_position});

  clock_.observe_timestamp({header.timestamp});
  const ClockReading now = clock_.read_clocks();
  peer.receive_time = now.monotonic_time;
  // The later parts repeat the sample of the first, and their delay says nothing about the peer.
  if (header.part_offset == 0) observe_clock_sample(peer, header, now);
  if (is_new_session) std::string().swap(peer.received_body);
  if (!was_inbound_alive || !peer.is_outbound_alive) open_frame(peer);
  const bool was_up = peer.is_up;
  update_peer_state(peer);
  if (is_new_session && was_up && peer.is_up) {
    handler_.handle_peer_down(peer.server_id);
    handler_.handle_peer_up(peer.server_id);
  }
  if (was_disk_full != peer.health.is_disk_full) {
    was_disk_full ? --full_peer_count_ : ++full_peer_count_;
    if (peer.is_up) handler_.handle_peer_up(peer.server_id);
  }
  return true;
}

void PeerTransport::observe_clock_sample(Peer& peer, const FrameHeader& header,
                                         const ClockReading& now) {
  const bool had_offset = peer.clock.get_offset().has_value();
  const std::optional<Duration> max_delay =
      peer.clock.observe_sample(header.clock_sample, now, boot_id_);
  if (!max_delay) return;
  // The peer's clock has measured the time for which it held the echo.
  const Duration max_hold_time =
      std::max(std::ranges::max(peer.send_intervals), now.monotonic_time - peer.send_time);
  if (peer.is_up) {
    peer.round_trips.record_delay(*max_delay, max_hold_time / kClockDriftDivisor);
    environment_.get_governor().record_delay(DelaySignal::kRoundTrip, *max_delay);
  }
  if (slow_detector_.is_long_round_trip(*max_delay))
    peer.suspect_tick_count = DelayHistory::kTickCount;
  if (!had_offset) update_clock_reference();
  if (!clock_.is_synchronized() && (header.flags & kClockSynchronized) != 0) {
    clock_.synchronize_with_peer({header.timestamp}, *max_delay);
  }
}

void PeerTransport::Peer::extend_failure_timeout(size_t tick_count) {
  if (tick_count < extended_failure_tick_count) return;
  extended_failure_tick_count = tick_count;
  overload_tick_count = kOverloadTicks;
}

void PeerTransport::update_peer_state(Peer& peer) {
  const bool is_up = peer.is_inbound_alive && peer.is_outbound_alive && !peer.health.is_disk_hung &&
                     !health_.is_disk_hung;
  if (is_up == std::exchange(peer.is_up, is_up)) return;
  spdlog::debug("peer is {}: server_id={} address={}", is_up ? "up" : "down", peer.server_id,
                peer.address);
  // A former peer is expected to be unresponsive. It would answer a frame, and so be up again.
  const bool is_idleness_expected =
      !peer.is_inbound_alive && !peer.is_monitored() && !peer.wants_pings;
  if (!is_idleness_expected) open_frame(peer);
  peer.reverse_connection = is_up && !peer.is_relayed ? peer.offered_connection : std::nullopt;
  if (is_up) {
    ++peer.outgoing_session;
    peer.return_tick_count =
        std::clamp(std::exchange(peer.down_tick_count, 0), peer.return_tick_count, kMaxReturnTicks);
    handler_.handle_peer_up(peer.server_id);
  } else {
    if (!peer.frame.empty()) peer.frame.resize(sizeof(FrameHeader));
    peer.omitted_payloads.clear();
    std::string().swap(peer.received_body);
    if (!is_idleness_expected) peer_failures_.Increment();
    handler_.handle_peer_down(peer.server_id);
  }
}

void PeerTransport::handle_disconnect(const Address& address) {
  for (auto& [server_id, peer] : peers_) {
    if (peer.address != address) continue;
    peer.is_inbound_alive = false;
    update_peer_state(peer);
  }
}

void PeerTransport::reconnect_peer(const Peer& peer) {
  // A wiped server's old and new identities have one address, and so one connection.
  const bool is_address_in_use = std::ranges::any_of(peers_, [&](const auto& other) {
    return other.second.is_up && other.second.address == peer.address;
  });
  if (!is_address_in_use) rpc_client_.close_connection(peer.address);
}

void PeerTransport::handle_tick(bool is_copying) {
  measured_position_.reset();
  // After a pause of this server, its peers have been waiting for longer than the ticks say.
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  const Duration tick_period = options_.failure_timeout / kTicksPerFailureTimeout;
  const Duration elapsed_time = now - std::exchange(last_tick_time_, now);
  const bool is_late = elapsed_time > tick_period * kTicksPerPing;
  const WorkerSample workers =
      worker_probe_.handle_tick(elapsed_time, std::max(elapsed_time - tick_period, Duration()),
                                get_own_condition() == ServerCondition::kSlow);
  is_saturated_ = workers.loop_load.is_saturated;
  for (auto& [server_id, peer] : peers_) {
    if (peer.overload_tick_count > 0 && --peer.overload_tick_count == 0)
      peer.extended_failure_tick_count = 0;
    peer.extend_failure_timeout(
        std::min<size_t>(kFailureRoundTripCount * peer.timing.link.reference.typical / tick_period,
                         kMaxSaturatedFailureTicks));
    if (peer.suspect_tick_count > 0) --peer.suspect_tick_count;
    if (peer.return_tick_count > 0) --peer.return_tick_count;
    if (++peer.unresponsive_tick_count >=
        std::max(peer.extended_failure_tick_count, kMinFailureTicks)) {
      peer.is_inbound_alive = false;
    }
    update_peer_state(peer);
    if (!peer.is_up && ++peer.down_tick_count % kTicksPerReconnect == 0) {
      reconnect_peer(peer);
      // A peer that moved while this server could not hear it is found through a configuration.
      peer.has_told_address = peer.has_told_address && peer.is_inbound_alive;
    }
    peer.is_relayed = rpc_client_.is_relayed(peer.address);
    const bool needs_pings = peer.is_monitored() || (peer.is_inbound_alive && peer.wants_pings);
    if ((++peer.ticks_since_send >= kTicksPerPing || is_late) && needs_pings) open_frame(peer);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    if (peer.shares_group || peer.unresponsive_tick_count <= kTicksBeforeForgetting ||
        !peer.frame.empty()) {
      return false;
    }
    full_peer_count_ -= peer.health.is_disk_full;
    peer_index_.erase(peer.server_id);
    return true;
  });
  update_clock_reference();
  compare_response_times(workers);
  probe_links(kProbesPerTick * kSuspectProbeFactor, is_copying);
}

void PeerTransport::compare_response_times(const WorkerSample& workers) {
  // A write that takes longer than a tick would leave it without a sample.
  if (wal_.get_stalled_tick_count() > 1 && !wal_.get_blocking_error()) {
    record_wal_write(options_.failure_timeout / kTicksPerFailureTimeout *
                     (wal_.get_stalled_tick_count() - 1));
  }
  std::vector<PeerTiming> timings;
  size_t impaired_count = 0;
  size_t measured_count = 0;
  size_t delayed_count = 0;
  for (auto& [server_id, peer] : peers_) {
    peer.round_trip = peer.round_trips.finish_tick();
    if (peer.round_trip.mean != Duration() || peer.ticks_since_send <= 1) {
      peer.outgoing_round_trip = peer.round_trip;
    }
    peer.send_intervals = {Duration(), peer.send_intervals[0]};
    if (!peer.shares_group) continue;
    impaired_count += !peer.is_up || peer.timing.condition != ServerCondition::kNormal ||
                      peer.health.is_disk_full;
    peer.timing.link = peer.round_trip_history.add_tick(
        peer.round_trip, std::exchange(peer.reported_round_trip, {}), workers.loop_load);
    if (peer.is_up) timings.push_back(peer.timing);
    if (!peer.is_up || peer.round_trip.mean == Duration()) continue;
    ++measured_count;
    if (!slow_detector_.is_slow_round_trip(peer.round_trip.mean)) continue;
    ++delayed_count;
    // An idle link would need twice as long for a verdict.
    open_frame(peer);
  }
  const bool is_delayed = delayed_count > std::max<size_t>(1, measured_count / 2);
  undelayed_tick_count_ = is_delayed ? 0 : undelayed_tick_count_ + 1;
  const bool was_slow = get_own_condition() != ServerCondition::kNormal;
  slow_detector_.handle_tick(timings, workers);
  const bool is_slow = get_own_condition() != ServerCondition::kNormal;
  if (is_slow != was_slow) log_condition(slow_detector_);
  slow_gauge_.Set(is_slow);
  round_trip_gauge_.Set(
      std::chrono::duration<double>(slow_detector_.get_delays(kNetworkResource).reference.typical)
          .count());

  left_behind_id_ = {};
  if (impaired_count != 1 || is_slow) return;
  for (const PeerTiming& timing : timings) {
    if (timing.condition != ServerCondition::kNormal &&
        find_peer(timing.server_id)->health.write_pressure_percent > 0) {
      left_behind_id_ = timing.server_id;
    }
  }
}

void PeerTransport::probe_links(size_t remaining_count, bool probes_all_links) {
  const auto is_suspect = [this](const Peer& peer) {
    return peer.is_up && peer.shares_group && peer.suspect_tick_count > 0 &&
           !slow_detector_.is_slow_round_trip(peer.timing.link.typical) &&
           peer.timing.condition == ServerCondition::kNormal;
  };
  const size_t suspect_link_count =
      std::ranges::any_of(peers_ | std::views::values, is_suspect) ? kSuspectLinkCount : 0;
  std::array<size_t, 2> counts_by_suspicion{};
  const Duration interval =
      options_.failure_timeout / (kTicksPerFailureTimeout * kProbesPerTick * kSuspectProbeFactor);
  const MonotonicTime now = environment_.get_loop().get_monotonic_time();
  bool has_probed_link = false;
  for (auto& [server_id, peer] : peers_) {
    if (!peer.is_up || !peer.shares_group) continue;
    if (!probes_all_links && slow_detector_.is_slow_round_trip(peer.timing.link.typical)) continue;
    const bool is_slow =
        std::max(peer.timing.condition, get_own_condition()) != ServerCondition::kNormal;
    const bool needs_samples = counts_by_suspicion[is_suspect(peer)]++ < suspect_link_count;
    if (!is_slow && !probes_all_links && !needs_samples) continue;
    has_probed_link = true;
    // Any frame is a sample. The previous probe was sent a little after its timer.
    const int64_t interval_count = needs_samples && !is_slow ? 1 : kSuspectProbeFactor;
    if (now - peer.send_time > interval_count * interval - interval / 4) open_frame(peer);
  }
  if (!has_probed_link || remaining_count == 1) return;
  environment_.get_loop().start_timer(
      interval, [=, this] { probe_links(remaining_count - 1, probes_all_links); });
}

Duration PeerTransport::get_own_round_trip() const {
  std::vector<Duration> round_trips;
  for (const auto& [server_id, peer] : peers_) {
    if (peer.round_trip.mean != Duration()) round_trips.push_back(peer.round_trip.mean);
  }
  std::ranges::sort(round_trips);
  return round_trips.empty() ? Duration() : round_trips[round_trips.size() / 4];
}

Duration PeerTransport::get_slow_round_trip(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer != nullptr && slow_detector_.is_slow_round_trip(peer->timing.link.typical)
             ? peer->timing.link.typical
             : Duration();
}

ServerCondition PeerTransport::get_condition(ServerId server_id) const {
  if (server_id == options_.server_id) return get_own_condition();
  const Peer* peer = find_peer(server_id);
  return peer == nullptr ? ServerCondition::kNormal : peer->timing.condition;
}

bool PeerTransport::awaits_peer_clock() const {
  return !clock_.is_synchronized() && !peers_.empty() &&
         environment_.get_loop().get_monotonic_time() - start_time_ < options_.failure_timeout;
}

void PeerTransport::update_clock_reference() {
  std::vector<Duration> offsets;
  for (const auto& [server_id, peer] : peers_) {
    if (const auto offset = peer.clock.get_offset()) offsets.push_back(*offset);
  }
  clock_.set_peer_offsets(std::move(offsets), 2 * options_.failure_timeout);
}

bool PeerTransport::is_peer_up(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer != nullptr && peer->is_up;
}

bool PeerTransport::has_send_capacity(ServerId server_id) {
  Peer* peer = find_peer(server_id);
  if (peer == nullptr || !peer->is_up || peer->health.is_congested) return false;
  if (peer->queued_bytes + peer->get_frame_bytes() >= options_.max_peer_queue_bytes) {
    peer->queued_bytes = peer->reverse_connection ? peer->reverse_connection->get_queued_bytes()
                                                  : rpc_client_.get_queued_bytes(peer->address);
  }
  return peer->queued_bytes + peer->get_frame_bytes() < options_.max_peer_queue_bytes;
}

bool PeerTransport::has_master_contact(ServerId server_id) const {
  return is_peer_up(server_id) && find_peer(server_id)->health.has_master_contact;
}

bool PeerTransport::has_peer_with_master_contact() const {
  return std::ranges::any_of(peers_,
                             [&](const auto& entry) { return has_master_contact(entry.first); });
}

bool PeerTransport::is_peer_disk_full(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer != nullptr && peer->health.is_disk_full;
}

bool PeerTransport::is_wal_reserve_low(ServerId server_id) const {
  if (server_id == options_.server_id) return health_.is_wal_reserve_low;
  const Peer* peer = find_peer(server_id);
  return peer != nullptr && peer->is_up && peer->health.is_wal_reserve_low;
}

uint64_t PeerTransport::get_free_disk_bytes(ServerId server_id) {
  if (server_id != options_.server_id) {
    const Peer* peer = find_peer(server_id);
    return peer == nullptr ? UINT64_MAX : peer->free_disk_bytes;
  }
  const WalPosition position = wal_.get_durable_position();
  if (!measured_position_ || position - *measured_position_ > kWalBytesPerSpaceMeasurement) {
    measured_position_ = position;
    free_disk_bytes_ = disks_.read_min_free_bytes();
  }
  return free_disk_bytes_;
}

uint8_t PeerTransport::get_peer_write_pressure() const {
  uint8_t percent = 0;
  for (const auto& [server_id, peer] : peers_) {
    if (peer.is_up && peer.shares_group && !is_peer_left_behind(server_id)) {
      percent = std::max(percent, peer.health.write_pressure_percent);
    }
  }
  return percent;
}

size_t PeerTransport::get_down_tick_count(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer == nullptr ? 0 : peer->down_tick_count;
}

bool PeerTransport::is_peer_returning(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer != nullptr && peer->return_tick_count > 0;
}

Address PeerTransport::get_peer_address(ServerId server_id) const {
  const Peer* peer = find_peer(server_id);
  return peer == nullptr ? Address() : peer->address;
}

std::vector<PeerStatus> PeerTransport::get_peers() const {
  std::vector<PeerStatus> statuses;
  for (const auto& [server_id, peer] : peers_) {
    statuses.push_back({server_id, peer.address, peer.is_up, peer.shares_group, peer.wal_position,
                        peer.is_relayed, peer.health.is_disk_full});
  }
  return statuses;
}

}  // namespace nyala
