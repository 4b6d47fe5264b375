#include "tserver/timestamp/commit_order.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <ranges>

#include "protocol/master_client.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kListFormatVersion = 1;
constexpr RpcMethod kExchangeClocksMethod{120};
/// The witnesses are asked about a server after this many ticks of silence.
constexpr size_t kSuspectedTickCount = 2;
/// This many ticks span at least kWriteLeaseDuration. A server that was paused counts none, and so
/// hears from all witnesses before it excuses a peer.
constexpr size_t kUnreachableTickCount = kWriteLeaseDuration / CommitOrder::kTickInterval + 1;
/// Every running server calls a starting one within this many ticks.
constexpr size_t kDiscoveryTickCount = 2;
/// The floor follows the clock of an unresponsive server for this long, so that both sides of a
/// partition keep the same time.
constexpr size_t kMaxFollowedTickCount = 10min / CommitOrder::kTickInterval;
/// How far a write may be above the last timestamp that its server has told a witness. A report of
/// silence comes later than this, so adding it moves no clock that is right.
constexpr Duration kMaxUnwitnessedLead = kWriteLeaseDuration / 2;
/// After a greater step of its clock, a server that does not depend on the masters waits this long
/// for them to save it.
constexpr Duration kStepRecordTimeout = 1s;
/// A call would not shorten a wait below this.
constexpr Duration kMinWaitForCall = 500us;
constexpr Duration kMinTimerDelay = 20us;

Timestamp compute_floor(Duration monotonic_time, std::optional<Duration> offset) {
  return offset ? add_duration({}, monotonic_time + *offset) : Timestamp{};
}

}  // namespace

Duration CommitOrder::Peer::get_monotonic_time(MonotonicTime now) const {
  const Duration elapsed = now - anchor_time;
  return anchor_peer_time + elapsed - elapsed / kDriftDivisor;
}

Timestamp CommitOrder::Peer::get_passed_timestamp(MonotonicTime now) const {
  const Timestamp last_timestamp{report.last_timestamp()};
  if (!report.has_floor_offset_ns()) return last_timestamp;
  const Duration time =
      std::min(get_monotonic_time(now), Duration(report.monotonic_time_ns()) + kFloorDuration);
  return std::max(last_timestamp, compute_floor(time, Duration(report.floor_offset_ns())));
}

CommitOrder::CommitOrder(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                         const TabletRegistry& registry, const ClusterMember& member,
                         Address local_address, std::string list_path)
    : environment_(environment),
      list_path_(std::move(list_path)),
      saved_list_(read_metadata_file(environment.get_file_system(), list_path_, kListFormatVersion)
                      .value_or("")),
      loop_(environment.get_loop()),
      host_(host),
      registry_(registry),
      member_(member),
      own_id_(member.get_server_id()),
      local_address_(std::move(local_address)),
      process_id_(environment.get_random().draw_uint64() | 1),
      rpc_client_(environment),
      contact_log_(loop_),
      grant_change_time_(loop_.get_monotonic_time()) {
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(rpc_server.get_cluster_id()));
  rpc_client_.enable_relays(std::bind_front(&CommitOrder::find_relays, this));
  rpc_client_.set_disconnect_callback([this](const Address& address, bool is_rejected) {
    if (const auto peer = peers_.find(address); peer != peers_.end()) {
      peer->second.has_lost_connection = !is_rejected;
    }
  });
  load_server_list();
  // The start counts as a tick.
  for (Peer& peer : peers_ | std::views::values) peer.unresponsive_tick_count = 1;
  // Reads need no lease, so a single voter does not wait for one.
  host_.set_time_source([this] {
    const bool has_waited =
        loop_.get_monotonic_time() < admission_expiry_ || tick_count_ >= kUnreachableTickCount;
    return has_waited ? std::optional(get_floor()) : std::nullopt;
  });
  rpc_server.register_handler(kExchangeClocksMethod, PeerRole::kServer,
                              std::bind_front(&CommitOrder::handle_call, this));
  rpc_server.register_handler(kRecordContactMethod, PeerRole::kServer,
                              std::bind_front(&CommitOrder::handle_probe, this));
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

void CommitOrder::handle_call(const SharedBytes& bytes, const RpcResponder& responder) {
  const auto report = parse_message<pb::ClockReport>(bytes.get_view());
  if (!report) return responder.send_error(report.error());
  const pb::ContactResponse contact = contact_log_.record_contact(report->contact_request());
  if (const Address& address = report->contact_request().address();
      address != local_address_ && !contact.is_superseded()) {
    Peer& peer = peers_[address];
    const bool has_returned = peer.is_excused || report->process_id() != peer.report.process_id();
    observe_report(peer, *report);
    if (report->echoed_process_id() == process_id_) {
      const MonotonicTime echoed_time(Duration(report->echoed_monotonic_time_ns()));
      peer.confirmed_time = std::max(peer.confirmed_time, echoed_time);
    }
    if (has_returned) {
      peer.failure_count = 0;
      send_report(address, peer);
    }
  }
  pb::ClockReport response = make_report();
  *response.mutable_contact_response() = contact;
  responder.send_response(response.SerializeAsString());
  update_lease();
}

void CommitOrder::handle_probe(const SharedBytes& bytes, const RpcResponder& responder) {
  const auto request = parse_message<pb::ContactRequest>(bytes.get_view());
  if (!request) return responder.send_error(request.error());
  responder.send_response(contact_log_.record_contact(*request).SerializeAsString());
}

void CommitOrder::announce_first_floor() {
  if (has_announced_floor_ || !find_own_offset()) return;
  has_announced_floor_ = true;
  for (auto& [address, peer] : peers_) send_report(address, peer);
}

void CommitOrder::load_server_list() {
  const std::pair<std::string_view, std::string_view> parts = absl::StrSplit(saved_list_, "\n\n");
  for (const std::string_view line : absl::StrSplit(parts.second, '\n')) {
    if (uint64_t id = 0; absl::SimpleAtoi(line, &id)) server_witnesses_.add_member(id);
  }
  listed_addresses_ = absl::StrSplit(parts.first, '\n', absl::SkipEmpty());
  add_listed_peers();
}

void CommitOrder::save_server_list() {
  // The file may have been unreadable at the start.
  if (listed_addresses_.empty()) return;
  std::string list = absl::StrJoin(listed_addresses_, "\n") + "\n\n" +
                     absl::StrJoin(server_witnesses_.get_members(), "\n");
  if (list == saved_list_ || std::exchange(is_saving_list_, true)) return;
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this, list = std::move(list)] {
    const Result<void> saved =
        write_metadata_file(environment_.get_file_system(), list_path_, kListFormatVersion, list);
    loop_.post_task([this, list, is_saved = saved.has_value()] {
      // After an error, the next tick tries again.
      if (is_saved) saved_list_ = list;
      is_saving_list_ = false;
    });
  });
}

void CommitOrder::set_server_lists(const pb::HeartbeatResponse& response) {
  has_server_list_ = true;
  is_superseded_ = false;
  listed_addresses_.assign_range(response.server_addresses());
  former_witness_addresses_.assign_range(response.former_witness_addresses());
  listed_witness_count_ = response.replica_server_ids().size();
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.unresponsive_tick_count > kMaxFollowedTickCount &&
           !std::ranges::contains(listed_addresses_, entry.first);
  });
  add_listed_peers();
  std::set<uint64_t> server_ids(std::from_range, response.replica_server_ids());
  // The list may be older than a peer's first replica.
  for (Peer& peer : peers_ | std::views::values) {
    peer.may_get_replicas = !peer.is_excused && peer.report.process_id() != 0;
    if (!peer.is_excused && peer.report.has_own_offset_ns())
      server_ids.insert(peer.report.server_id());
  }
  server_ids.erase(own_id_.value);
  server_witnesses_.set_members(std::move(server_ids));
  save_server_list();
  if (!std::ranges::equal(master_addresses_, response.master_addresses())) {
    master_addresses_.assign_range(response.master_addresses());
    master_witnesses_.set_members({});
    failed_master_addresses_.clear();
    for (const Address& address : master_addresses_) {
      master_witnesses_.add_member(hash_bytes(address));
      call_master(address);
    }
  }
  update_lease();
}

void CommitOrder::add_listed_peers() {
  for (const Address& address : listed_addresses_) {
    if (address != local_address_ && !peers_.contains(address))
      send_report(address, peers_[address]);
  }
}

// A search probes two relays, and only one of the groups may reach `target`.
std::vector<Address> CommitOrder::find_relays(const Address& target) {
  std::vector<Address> relays;
  if (!peers_.contains(target)) return relays;
  for (const WitnessGroup* group : {&server_witnesses_, &master_witnesses_}) {
    std::vector<Address> addresses =
        group->list_witnesses_hearing(target, loop_.get_monotonic_time());
    std::erase_if(addresses, std::bind_front(&RpcClient::is_relayed, &rpc_client_));
    if (addresses.empty()) continue;
    relays.push_back(addresses[environment_.get_random().draw_uint64() % addresses.size()]);
  }
  return relays;
}

std::optional<Duration> CommitOrder::find_own_offset() const {
  // No Raft peer bounds the wall clock of a server without replicas.
  if (registry_.get_tablets().empty() || !host_.read_clock()) return std::nullopt;
  const Duration physical_time = get_physical_time(host_.get_physical_timestamp());
  return physical_time - loop_.get_monotonic_time().time_since_epoch();
}

pb::ClockReport CommitOrder::make_report() {
  pb::ClockReport report;
  report.set_process_id(process_id_);
  report.set_server_id(own_id_.value);
  report.set_last_timestamp(host_.get_last_timestamp().value);
  const std::optional<Duration> own_offset = find_own_offset();
  floor_offset_ = std::max(floor_offset_, own_offset);
  if (own_offset) report.set_own_offset_ns(own_offset->count());
  if (floor_offset_) report.set_floor_offset_ns(floor_offset_->count());
  report.set_monotonic_time_ns(loop_.get_monotonic_time().time_since_epoch().count());
  return report;
}

void CommitOrder::observe_report(Peer& peer, const pb::ClockReport& report) {
  const MonotonicTime now = loop_.get_monotonic_time();
  const Duration peer_time(report.monotonic_time_ns());
  const bool is_new_process = report.process_id() != peer.report.process_id();
  // The anchor is the least delayed report, so a link that becomes slow lengthens no wait.
  if (is_new_process || peer_time > peer.get_monotonic_time(now)) {
    peer.anchor_peer_time = peer_time;
    peer.anchor_time = now;
  }
  if (is_new_process || report.monotonic_time_ns() >= peer.report.monotonic_time_ns()) {
    peer.report = report;
  }
  peer.unresponsive_tick_count = 0;
  peer.is_excused = false;
  peer.may_get_replicas = true;
  if (report.has_own_offset_ns() && report.server_id() != own_id_.value) {
    server_witnesses_.add_member(report.server_id());
  }
  host_.observe_server_timestamp({report.last_timestamp()});
  raise_floor(peer);
}

// A floor that followed the other floors could never slew back.
void CommitOrder::raise_floor(const Peer& peer) {
  if (!peer.report.has_own_offset_ns() || peer.unresponsive_tick_count > kMaxFollowedTickCount)
    return;
  const Duration peer_time = peer.anchor_peer_time + Duration(peer.report.own_offset_ns());
  floor_offset_ =
      std::max(floor_offset_, std::optional(peer_time - peer.anchor_time.time_since_epoch()));
}

void CommitOrder::send_report(const Address& address, Peer& peer) {
  if (peer.failure_count > 1 || std::exchange(peer.has_pending_call, true)) return;
  const pb::ContactRequest contact = make_contact_request();
  auto on_response = [this, address, contact,
                      start_time = loop_.get_monotonic_time()](const Result<SharedBytes>& bytes) {
    const auto found = peers_.find(address);
    if (found == peers_.end()) return;
    Peer& called = found->second;
    called.has_pending_call = false;
    const auto report = bytes.and_then(
        [](const SharedBytes& body) { return parse_message<pb::ClockReport>(body.get_view()); });
    called.appears_stopped =
        !report && report.error().code == ErrorCode::kUnavailable && !called.has_lost_connection;
    if (report) {
      // The peer's clock has run slower than assumed, as that of a suspended machine does.
      if (called.get_monotonic_time(start_time) > Duration(report->monotonic_time_ns())) {
        called.report.Clear();
      }
      observe_report(called, *report);
      observe_unresponsive_timestamp(report->contact_response());
      is_superseded_ |= report->contact_response().is_superseded();
      called.confirmed_time = std::max(called.confirmed_time, start_time);
      const MonotonicTime now = loop_.get_monotonic_time();
      if (server_witnesses_.record_grant(report->server_id(), address, contact,
                                         report->contact_response(), start_time, now)) {
        grant_change_time_ = now;
        // The witness's floor covers the writes of the servers that it reports as unresponsive.
        if (!report->contact_response().unresponsive_addresses().empty()) {
          host_.observe_server_timestamp(called.get_passed_timestamp(now));
        }
      }
    } else {
      ++called.failure_count;
      // TCP backs off for minutes, so a connection across a partition is replaced.
      if (report.error().code == ErrorCode::kTimedOut) rpc_client_.close_connection(address);
    }
    const bool lacks_floor = !called.report.has_floor_offset_ns() && find_own_offset();
    if (!called.is_excused && lacks_floor) send_report(address, called);
    update_lease();
  };
  peer.has_lost_connection = false;
  pb::ClockReport request = make_report();
  *request.mutable_contact_request() = contact;
  request.set_echoed_process_id(peer.report.process_id());
  request.set_echoed_monotonic_time_ns(peer.report.monotonic_time_ns());
  rpc_client_.send_call(address, kExchangeClocksMethod, request.SerializeAsString(),
                        kWriteLeaseDuration, std::move(on_response));
}

pb::ContactRequest CommitOrder::make_contact_request() const {
  pb::ContactRequest request;
  request.set_address(local_address_);
  *request.mutable_caller() = member_.get_process_identity();
  request.set_is_probe(is_releasing_lease_);
  request.set_timestamp(std::max(host_.get_last_timestamp(), get_floor()).value);
  for (const auto& [address, peer] : peers_) {
    if (peer.unresponsive_tick_count >= kSuspectedTickCount)
      request.add_suspected_addresses(address);
  }
  request.set_needs_durable_timestamp(!server_witnesses_.get_members().empty());
  return request;
}

void CommitOrder::observe_unresponsive_timestamp(const pb::ContactResponse& response) {
  if (const Timestamp timestamp{response.unresponsive_timestamp()};
      timestamp && timestamp < kMaxTimestamp) {
    host_.observe_server_timestamp(add_duration(timestamp, kMaxUnwitnessedLead));
  }
}

bool CommitOrder::is_clock_step(Timestamp timestamp) const {
  return timestamp > add_duration(announced_timestamp_, kMaxUnwitnessedLead);
}

void CommitOrder::call_master(const Address& address) {
  const pb::ContactRequest request = make_contact_request();
  if (is_clock_step({request.timestamp()})) {
    step_wait_deadline_ = loop_.get_monotonic_time() + kStepRecordTimeout;
  }
  announced_timestamp_ = {request.timestamp()};
  if (!called_master_addresses_.insert(address).second) return;
  auto on_response = [this, address, request,
                      start_time = loop_.get_monotonic_time()](const Result<SharedBytes>& bytes) {
    called_master_addresses_.erase(address);
    if (!bytes) {
      if (bytes.error().code == ErrorCode::kTimedOut) rpc_client_.close_connection(address);
      failed_master_addresses_.insert(address);
      return release_waiters();
    }
    failed_master_addresses_.erase(address);
    const auto response = parse_message<pb::ContactResponse>(bytes->get_view());
    if (!response) return;
    observe_unresponsive_timestamp(*response);
    is_superseded_ |= response->is_superseded();
    const MonotonicTime now = loop_.get_monotonic_time();
    if (master_witnesses_.record_grant(hash_bytes(address), address, request, *response, start_time,
                                       now)) {
      grant_change_time_ = now;
    }
    update_lease();
  };
  rpc_client_.send_call(address, kRecordContactMethod, request.SerializeAsString(),
                        kWriteLeaseDuration, std::move(on_response));
}

bool CommitOrder::should_release_lease() const {
  const MonotonicTime min_confirmed_time = loop_.get_monotonic_time() - kTickInterval * 5 / 2;
  const auto is_unreachable = [&](const Peer& peer) {
    return !peer.is_excused && peer.confirmed_time < min_confirmed_time;
  };
  return tick_count_ > kSuspectedTickCount &&
         std::ranges::any_of(peers_ | std::views::values, is_unreachable) &&
         std::ranges::none_of(registry_.get_tablets() | std::views::values,
                              [](const auto& tablet) { return tablet->get_replica().is_leader(); });
}

void CommitOrder::handle_tick() {
  ++tick_count_;
  is_releasing_lease_ = should_release_lease();
  save_server_list();
  earlier_floor_offsets_.push_back(std::exchange(floor_offset_, std::nullopt));
  if (std::ssize(earlier_floor_offsets_) > kFloorDuration / kTickInterval) {
    earlier_floor_offsets_.pop_front();
  }
  for (Peer& peer : peers_ | std::views::values) {
    ++peer.unresponsive_tick_count;
    peer.failure_count = 0;
    raise_floor(peer);
  }
  for (auto& [address, peer] : peers_) send_report(address, peer);
  for (const Address& address : master_addresses_) call_master(address);
  update_lease();
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

MonotonicTime CommitOrder::get_reach_expiry() const {
  std::vector<MonotonicTime> expiry_times{MonotonicTime::max()};
  for (const Peer& peer : peers_ | std::views::values) {
    if (!peer.may_get_replicas) continue;
    expiry_times.push_back(peer.appears_stopped ? MonotonicTime::max()
                                                : peer.confirmed_time + kWriteLeaseDuration);
  }
  std::ranges::sort(expiry_times, std::greater());
  return expiry_times[expiry_times.size() / 2];
}

MonotonicTime CommitOrder::get_former_witness_expiry() const {
  if (former_witness_addresses_.empty()) return MonotonicTime::max();
  std::vector<MonotonicTime> expiry_times;
  for (const Address& address : former_witness_addresses_) {
    // Every other listed server is a peer.
    const auto peer = peers_.find(address);
    const bool needs_grant = peer != peers_.end() && !peer->second.appears_stopped;
    expiry_times.push_back(needs_grant
                               ? server_witnesses_.get_grant_expiry(peer->second.report.server_id())
                               : MonotonicTime::max());
  }
  std::ranges::sort(expiry_times);
  return expiry_times[expiry_times.size() / 2];
}

bool CommitOrder::is_recording_step(MonotonicTime now) const {
  return now < step_wait_deadline_ && !server_witnesses_.get_members().empty() &&
         now < master_witnesses_.get_majority_expiry(now) &&
         2 * failed_master_addresses_.size() < master_addresses_.size();
}

Timestamp CommitOrder::get_witnessed_timestamp(bool are_all_peers_awaited) const {
  const MonotonicTime now = loop_.get_monotonic_time();
  // The floors of the other tablet servers are awaited, but do not survive their crash.
  const bool has_enough_floors = are_all_peers_awaited || now < server_majority_expiry_;
  if (has_enough_floors && !is_recording_step(now)) return kMaxTimestamp;
  return add_duration(master_witnesses_.get_recorded_timestamp(), kMaxUnwitnessedLead);
}

MonotonicTime CommitOrder::get_lease_expiry(MonotonicTime start_time) const {
  if (is_superseded_) return MonotonicTime::min();
  if (!has_server_list_ && tick_count_ < kDiscoveryTickCount) return MonotonicTime::min();
  const size_t stopped_count = std::ranges::count_if(
      listed_addresses_ | std::views::take(listed_witness_count_), [this](const Address& address) {
        const auto peer = peers_.find(address);
        return peer != peers_.end() && peer->second.appears_stopped;
      });
  // The masters' grants count only if the unreachable servers cannot be a majority.
  const MonotonicTime expiry =
      std::max(std::min(server_witnesses_.get_majority_expiry(start_time), get_reach_expiry()),
               std::min(master_witnesses_.get_majority_expiry(start_time),
                        server_witnesses_.get_half_expiry(start_time, stopped_count)));
  return std::min(expiry, get_former_witness_expiry());
}

void CommitOrder::update_lease() {
  const MonotonicTime now = loop_.get_monotonic_time();
  MonotonicTime confirmed_time = now;
  for (auto& [address, peer] : peers_) {
    peer.is_excused = peer.unresponsive_tick_count >= kUnreachableTickCount &&
                      server_witnesses_.is_reported_unresponsive(address, now) &&
                      master_witnesses_.is_reported_unresponsive(address, now);
    // A majority of the current witnesses may share none with the lease of this peer.
    if (peer.is_excused && !former_witness_addresses_.empty()) {
      peer.is_excused = server_witnesses_.list_witnesses_hearing(address, now).empty();
    }
    if (!peer.is_excused) confirmed_time = std::min(confirmed_time, peer.confirmed_time);
  }
  server_majority_expiry_ = server_witnesses_.get_majority_expiry(now);
  lease_expiry_ = get_lease_expiry(now);
  // A peer that has heard this server waits for it until every earlier report of its silence has
  // expired. Witnesses without a gap since then have made no later one.
  admission_expiry_ = get_lease_expiry(std::max(confirmed_time, min_confirmed_time_));
  if (now < admission_expiry_) {
    min_confirmed_time_ = now - kWriteLeaseDuration;
  } else {
    for (auto& [address, peer] : peers_) {
      if (!peer.is_excused && peer.confirmed_time < grant_change_time_) send_report(address, peer);
    }
  }
  release_waiters();
}

Timestamp CommitOrder::get_floor() const {
  const std::optional<Duration> offset =
      std::ranges::fold_left(earlier_floor_offsets_, floor_offset_, std::ranges::max);
  return compute_floor(loop_.get_monotonic_time().time_since_epoch(), offset);
}

Result<void> CommitOrder::admit_write() {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (now >= lease_expiry_) {
    return make_error(ErrorCode::kReplicaLagging,
                      "{} admits no write while it reaches too few masters and tablet servers. If "
                      "the others are lost, see `nyala server decommission --accept-data-loss`",
                      local_address_);
  }
  if (now >= admission_expiry_) {
    return make_error(ErrorCode::kReplicaLagging,
                      "after a start, a pause or a partition, the server waits for the other "
                      "servers' clocks");
  }
  host_.observe_server_timestamp(get_floor());
  return {};
}

void CommitOrder::wait_until_passed(Timestamp timestamp, Task on_passed) {
  // A response without a timestamp needs no lease, so that a client learns of a failure.
  if (!timestamp) return on_passed();
  host_.observe_server_timestamp(timestamp);
  if (is_clock_step(timestamp)) {
    for (const Address& address : master_addresses_) call_master(address);
  }
  waiters_.emplace(timestamp, std::move(on_passed));
  release_waiters();
}

void CommitOrder::release_waiters() {
  const MonotonicTime now = loop_.get_monotonic_time();
  // A copy of this server may have taken its place since the write was admitted.
  if (waiters_.empty() || now >= lease_expiry_) return;
  const Timestamp call_bound = add_duration(waiters_.rbegin()->first, -kMinWaitForCall);
  const auto is_awaited = [](const Peer& peer) { return !peer.is_excused; };
  const Timestamp witnessed_timestamp =
      get_witnessed_timestamp(std::ranges::all_of(peers_ | std::views::values, is_awaited));
  Timestamp passed_timestamp = witnessed_timestamp;
  for (auto& [address, peer] : peers_) {
    if (!is_awaited(peer)) continue;
    const Timestamp peer_timestamp = peer.get_passed_timestamp(now);
    passed_timestamp = std::min(passed_timestamp, peer_timestamp);
    // Unlike a floor, the last timestamp does not advance by itself.
    const bool is_standing = peer_timestamp.value == peer.report.last_timestamp();
    if (peer_timestamp < (is_standing ? waiters_.rbegin()->first : call_bound)) {
      send_report(address, peer);
    }
  }
  while (!waiters_.empty() && waiters_.begin()->first <= passed_timestamp) {
    waiters_.extract(waiters_.begin()).mapped()();
  }
  if (release_timer_) loop_.cancel_timer(std::exchange(release_timer_, {}));
  if (waiters_.empty() || waiters_.begin()->first > witnessed_timestamp) return;
  Duration delay = kMinTimerDelay;
  for (const Peer& peer : peers_ | std::views::values) {
    if (!is_awaited(peer) || peer.get_passed_timestamp(now) >= waiters_.begin()->first) continue;
    const Duration passing_time =
        get_physical_time(waiters_.begin()->first) - Duration(peer.report.floor_offset_ns()) + 1us;
    // Only a report or a tick can end the wait then.
    if (!peer.report.has_floor_offset_ns() ||
        passing_time > Duration(peer.report.monotonic_time_ns()) + kFloorDuration) {
      return;
    }
    delay = std::max(delay, passing_time - peer.get_monotonic_time(now));
  }
  release_timer_ = loop_.start_timer(delay, [this] {
    release_timer_ = {};
    release_waiters();
  });
}

}  // namespace nyala
