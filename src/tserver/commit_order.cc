#include "tserver/commit_order.h"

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
/// A server is unreachable after this many ticks of silence, which is over twice kMaxTickInterval.
constexpr size_t kUnreachableTickCount = 5;
constexpr Duration kMaxTickInterval = 2 * CommitOrder::kTickInterval;
/// Every running server calls a starting one within this many ticks.
constexpr size_t kDiscoveryTickCount = 2;
/// The floor follows the clock of a silent server for this long, so that both sides of a partition
/// keep the same time.
constexpr size_t kMaxFollowedTickCount = 10min / CommitOrder::kTickInterval;
/// The rates of two monotonic clocks are assumed to differ by at most one part in this many.
constexpr int kDriftDivisor = 5000;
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
                         const TabletRegistry& registry, Address own_address, std::string list_path)
    : environment_(environment),
      list_path_(std::move(list_path)),
      saved_list_(read_metadata_file(environment.get_file_system(), list_path_, kListFormatVersion)
                      .value_or("")),
      loop_(environment.get_loop()),
      host_(host),
      registry_(registry),
      own_address_(std::move(own_address)),
      process_id_(environment.get_random().draw_uint64() | 1),
      rpc_client_(environment),
      last_tick_time_(loop_.get_monotonic_time()) {
  rpc_client_.set_cluster_pin(std::make_shared<ClusterPin>(rpc_server.get_cluster_id()));
  rpc_client_.enable_relays([this](const Address&) {
    std::vector<Address> addresses;
    for (const auto& [address, peer] : peers_) {
      if (peer.is_reachable && !rpc_client_.is_relayed(address)) addresses.push_back(address);
    }
    return addresses;
  });
  for (const std::string_view address : absl::StrSplit(saved_list_, '\n', absl::SkipEmpty())) {
    if (address != own_address_) peers_.try_emplace(Address(address));
  }
  for (auto& [address, peer] : peers_) send_report(address, peer);
  host_.set_time_source([this] { return find_floor(); });
  rpc_server.register_handler(kExchangeClocksMethod, PeerRole::kServer,
                              std::bind_front(&CommitOrder::handle_call, this));
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

void CommitOrder::handle_call(const SharedBytes& bytes, const RpcResponder& responder) {
  const auto report = parse_message<pb::ClockReport>(bytes.get_view());
  if (!report) return responder.send_error(report.error());
  if (report->address() != own_address_) {
    Peer& peer = peers_[report->address()];
    if (!peer.is_reachable) peer.failure_count = 0;
    observe_report(peer, *report);
    if (peer.answered_epoch != epoch_) send_report(report->address(), peer);
  }
  responder.send_response(make_report().SerializeAsString());
  release_waiters();
}

void CommitOrder::announce_first_floor() {
  if (has_announced_floor_ || !find_own_offset()) return;
  has_announced_floor_ = true;
  for (auto& [address, peer] : peers_) send_report(address, peer);
}

void CommitOrder::save_server_list(std::string list) {
  if (list == saved_list_ || std::exchange(is_saving_list_, true)) return;
  environment_.get_executor().submit_task(TaskPriority::kWrite, [this, list = std::move(list)] {
    const Result<void> saved =
        write_metadata_file(environment_.get_file_system(), list_path_, kListFormatVersion, list);
    loop_.post_task([this, list, is_saved = saved.has_value()] {
      // After an error, the next list is saved.
      if (is_saved) saved_list_ = list;
      is_saving_list_ = false;
    });
  });
}

void CommitOrder::set_server_addresses(const std::vector<Address>& addresses) {
  has_server_list_ = true;
  save_server_list(absl::StrJoin(addresses, "\n"));
  std::erase_if(peers_, [&](const auto& entry) {
    return entry.second.silent_tick_count > kMaxFollowedTickCount &&
           !std::ranges::contains(addresses, entry.first);
  });
  for (const Address& address : addresses) {
    if (address != own_address_ && !peers_.contains(address)) send_report(address, peers_[address]);
  }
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
  report.set_address(own_address_);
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
  peer.silent_tick_count = 0;
  peer.is_reachable = true;
  host_.observe_server_timestamp({report.last_timestamp()});
  raise_floor(peer);
}

// A floor that followed the other floors could never slew back.
void CommitOrder::raise_floor(const Peer& peer) {
  if (!peer.report.has_own_offset_ns() || peer.silent_tick_count > kMaxFollowedTickCount) return;
  const Duration peer_time = peer.anchor_peer_time + Duration(peer.report.own_offset_ns());
  floor_offset_ =
      std::max(floor_offset_, std::optional(peer_time - peer.anchor_time.time_since_epoch()));
}

void CommitOrder::send_report(const Address& address, Peer& peer) {
  if (peer.failure_count > 1 || std::exchange(peer.has_pending_call, true)) return;
  auto on_response = [this, address, epoch = epoch_, is_relayed = rpc_client_.is_relayed(address),
                      start_time = loop_.get_monotonic_time()](const Result<SharedBytes>& bytes) {
    const auto found = peers_.find(address);
    if (found == peers_.end()) return;
    Peer& called = found->second;
    called.has_pending_call = false;
    const auto report = bytes.and_then(
        [](const SharedBytes& body) { return parse_message<pb::ClockReport>(body.get_view()); });
    if (report) {
      // The peer's clock has run slower than assumed, as that of a suspended machine does.
      if (called.get_monotonic_time(start_time) > Duration(report->monotonic_time_ns())) {
        called.report.Clear();
      }
      observe_report(called, *report);
      called.answered_epoch = epoch;
    } else {
      ++called.failure_count;
      // Nothing serves there. A server that starts asks this one before it admits a write.
      // A relay that is down says nothing about its target.
      if (report.error().code == ErrorCode::kUnavailable && !is_relayed)
        called.is_reachable = false;
      // TCP backs off for minutes, so a connection across a partition is replaced.
      if (report.error().code == ErrorCode::kTimedOut) rpc_client_.close_connection(address);
    }
    const bool lacks_floor = !called.report.has_floor_offset_ns() && find_own_offset();
    if (called.is_reachable && (called.answered_epoch != epoch_ || lacks_floor)) {
      send_report(address, called);
    }
    check_answers();
    release_waiters();
  };
  rpc_client_.send_call(address, kExchangeClocksMethod, make_report().SerializeAsString(),
                        (kUnreachableTickCount - 1) * kTickInterval, std::move(on_response));
}

bool CommitOrder::has_paused() const {
  return loop_.get_monotonic_time() - last_tick_time_ > kMaxTickInterval;
}

void CommitOrder::handle_tick() {
  ++epoch_tick_count_;
  if (has_paused()) {
    ++epoch_;
    epoch_tick_count_ = 0;
  }
  last_tick_time_ = loop_.get_monotonic_time();
  earlier_floor_offsets_.push_back(std::exchange(floor_offset_, std::nullopt));
  if (std::ssize(earlier_floor_offsets_) > kFloorDuration / kTickInterval) {
    earlier_floor_offsets_.pop_front();
  }
  for (Peer& peer : peers_ | std::views::values) {
    if (++peer.silent_tick_count >= kUnreachableTickCount) peer.is_reachable = false;
    peer.failure_count = 0;
    raise_floor(peer);
  }
  for (auto& [address, peer] : peers_) send_report(address, peer);
  check_answers();
  release_waiters();
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

bool CommitOrder::check_answers() {
  if (admitted_epoch_ == epoch_) return true;
  const auto has_answered = [this](const Peer& peer) {
    return !peer.is_reachable || peer.answered_epoch == epoch_;
  };
  const bool knows_servers = has_server_list_ || epoch_tick_count_ >= kDiscoveryTickCount;
  if (epoch_tick_count_ >= kUnreachableTickCount ||
      (knows_servers && std::ranges::all_of(peers_ | std::views::values, has_answered))) {
    admitted_epoch_ = epoch_;
  }
  return admitted_epoch_ == epoch_;
}

std::optional<Timestamp> CommitOrder::find_floor() {
  if (has_paused() || !check_answers()) return std::nullopt;
  const std::optional<Duration> offset =
      std::ranges::fold_left(earlier_floor_offsets_, floor_offset_, std::ranges::max);
  return compute_floor(loop_.get_monotonic_time().time_since_epoch(), offset);
}

Result<void> CommitOrder::admit_write() {
  const std::optional<Timestamp> floor = find_floor();
  if (!floor) {
    return make_error(ErrorCode::kReplicaLagging,
                      "after a start or a pause, the server waits for the other servers' clocks");
  }
  host_.observe_server_timestamp(*floor);
  return {};
}

void CommitOrder::wait_until_passed(Timestamp timestamp, Task on_passed) {
  host_.observe_server_timestamp(timestamp);
  waiters_.emplace(timestamp, std::move(on_passed));
  release_waiters();
}

void CommitOrder::release_waiters() {
  if (waiters_.empty()) return;
  const MonotonicTime now = loop_.get_monotonic_time();
  const Timestamp call_bound = add_duration(waiters_.rbegin()->first, -kMinWaitForCall);
  Timestamp passed_timestamp = kMaxTimestamp;
  for (auto& [address, peer] : peers_) {
    if (!peer.is_reachable) continue;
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
  if (waiters_.empty()) return;
  Duration delay = kMinTimerDelay;
  for (const Peer& peer : peers_ | std::views::values) {
    if (!peer.is_reachable || peer.get_passed_timestamp(now) >= waiters_.begin()->first) continue;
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
