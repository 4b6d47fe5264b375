#include "io/network/threaded_network.h"

#include <absl/container/flat_hash_set.h>
#include <pthread.h>

#include <deque>
#include <future>
#include <mutex>
#include <ranges>
#include <system_error>
#include <thread>

#include "common/process/blocked_signals.h"
#include "io/network/socket_network.h"

namespace nyala {
namespace {

/// The time of one iteration for the input of accepted connections.
constexpr Duration kMaxAcceptedInputTime = std::chrono::microseconds(500);

enum class Direction : uint8_t { kOpened, kAccepted };

/// The events that wait for the owner's loop.
class EventQueue {
 public:
  explicit EventQueue(AsioEventLoop& loop) : loop_(loop) {}

  /// Thread-safe. Empties `events`.
  void add_events(Direction direction, std::vector<Task>& events) {
    {
      const std::lock_guard lock(mutex_);
      (direction == Direction::kOpened ? opened_events_ : accepted_events_)
          .append_range(events | std::views::as_rvalue);
    }
    events.clear();
    schedule_delivery();
  }

 private:
  void schedule_delivery() {
    if (!is_scheduled_.exchange(true)) loop_.post_task([this] { deliver_events(); });
  }

  void deliver_events() {
    is_scheduled_ = false;
    std::vector<Task> events;
    {
      const std::lock_guard lock(mutex_);
      events.swap(opened_events_);
      backlog_.append_range(accepted_events_ | std::views::as_rvalue);
      accepted_events_.clear();
    }
    for (Task& event : events) std::exchange(event, nullptr)();
    const MonotonicTime end_time = loop_.get_monotonic_time() + kMaxAcceptedInputTime;
    for (; !backlog_.empty(); backlog_.pop_front()) {
      if (loop_.get_monotonic_time() >= end_time) return schedule_delivery();
      backlog_.front()();
    }
  }

  AsioEventLoop& loop_;
  std::mutex mutex_;
  /// These two are guarded.
  std::vector<Task> opened_events_;
  std::vector<Task> accepted_events_;
  std::atomic<bool> is_scheduled_{};
  /// The owner's: the accepted connections' events for which an iteration had no time.
  std::deque<Task> backlog_;
};

/// What both threads know of one connection.
struct Link {
  /// These three are the owner's. The callbacks are null once either side has closed.
  std::shared_ptr<ConnectionCallbacks> callbacks;
  uint64_t sent_bytes = 0;
  bool is_rejected = false;
  /// These two are the socket thread's.
  std::unique_ptr<Connection> socket;
  uint64_t forwarded_bytes = 0;
  /// The part of sent_bytes that had left the socket's queue when the socket thread last looked.
  std::atomic<uint64_t> written_bytes{};
  std::atomic<PeerRole> peer_role{};
  std::atomic<uint64_t> peer_group_id{};
};
using LinkHandle = std::shared_ptr<Link>;

/// A loop with a socket network. Its methods name the thread that may call them.
class SocketThread {
 public:
  SocketThread(AsioEventLoop& owner_loop, EventQueue& queue, Direction direction)
      : owner_loop_(owner_loop), queue_(queue), direction_(direction) {}
  ~SocketThread() {
    if (thread_.joinable()) {
      add_command([this] { is_stopped_ = true; });
      flush_commands();
      thread_.join();
    }
    for (const LinkHandle& link : links_) link->socket.reset();
    loop_.discard_tasks();
  }

  Result<void> start_thread(const RealEnvironmentOptions& options) {
    ASSIGN_OR_RETURN(network_, create_socket_network(loop_, options));
    try {
      const BlockedSignals blocked_signals;
      thread_ = std::thread([this] {
        pthread_setname_np(pthread_self(),
                           direction_ == Direction::kOpened ? "socket-opened" : "socket-accepted");
        loop_.run_until([this] { return is_stopped_; }, Duration::max());
      });
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kResourceExhausted, "cannot start a socket thread: {}",
                        error.what());
    }
    return {};
  }

  /// The owner's. The commands of one iteration run together, in their order.
  void add_command(Task command) {
    if (commands_.empty()) owner_loop_.defer_socket_write([this] { flush_commands(); });
    commands_.push_back(std::move(command));
  }
  /// The owner's. Blocks until `command` and the earlier ones have run.
  void run_command(Task command) {
    std::promise<void> completion;
    const std::future<void> completed = completion.get_future();
    add_command([&command, completion = std::move(completion)] mutable {
      command();
      completion.set_value();
    });
    flush_commands();
    completed.wait();
  }

  /// The owner's. `event` follows those of the input that has arrived by now.
  void add_input_barrier(Task event) {
    add_command([this, event = std::move(event)] mutable {
      loop_.run_after_input(
          [this, event = std::move(event)] mutable { add_event(std::move(event)); });
    });
  }

  // The remaining methods are the socket thread's.

  Network& get_network() const { return *network_; }
  void add_event(Task event) {
    if (events_.empty()) loop_.defer_task([this] { queue_.add_events(direction_, events_); });
    events_.push_back(std::move(event));
  }
  void add_socket(const LinkHandle& link, std::unique_ptr<Connection> socket) {
    link->socket = std::move(socket);
    links_.insert(link);
  }
  void close_socket(const LinkHandle& link) {
    link->socket.reset();
    links_.erase(link);
  }
  /// Returns the callbacks of the socket of `link`, which pass its events to the owner.
  ConnectionCallbacks make_callbacks(const LinkHandle& link) {
    return {.on_frame =
                [this, link](SharedBytes frame) {
                  link->peer_role.store(link->socket->get_peer_role(), std::memory_order_relaxed);
                  link->peer_group_id.store(link->socket->get_peer_group_id(),
                                            std::memory_order_relaxed);
                  add_event([link, frame = std::move(frame)] mutable {
                    if (const auto callbacks = link->callbacks)
                      callbacks->on_frame(std::move(frame));
                  });
                },
            .on_close =
                [this, link](const Error& error) {
                  add_event([link, error, is_rejected = link->socket->is_rejected()] {
                    link->is_rejected = is_rejected;
                    if (const auto callbacks = std::exchange(link->callbacks, nullptr))
                      callbacks->on_close(error);
                  });
                }};
  }

 private:
  void flush_commands() {
    loop_.post_task([commands = std::exchange(commands_, {})] mutable {
      for (Task& command : commands) command();
    });
  }

  AsioEventLoop& owner_loop_;
  EventQueue& queue_;
  const Direction direction_;
  /// The owner's.
  std::vector<Task> commands_;

  AsioEventLoop loop_;
  std::unique_ptr<Network> network_;
  /// Those that have a socket, which only this thread may destroy.
  absl::flat_hash_set<LinkHandle> links_;
  std::vector<Task> events_;
  bool is_stopped_ = false;
  std::thread thread_;
};

class ThreadedConnection final : public Connection {
 public:
  ThreadedConnection(SocketThread& thread, LinkHandle link)
      : thread_(thread), link_(std::move(link)) {}
  ~ThreadedConnection() override {
    link_->callbacks.reset();
    thread_.add_command(
        [&thread = thread_, link = std::move(link_)] { thread.close_socket(link); });
  }

  void send_frame(std::string_view header, std::string_view body) override {
    std::string frame;
    frame.reserve(header.size() + body.size());
    frame.append(header).append(body);
    link_->sent_bytes += frame.size();
    thread_.add_command([&link = *link_, frame = std::move(frame)] {
      link.socket->send_frame({}, frame);
      link.forwarded_bytes += frame.size();
    });
  }
  void send_shared_frame(std::string_view header, const SharedBytes& body) override {
    link_->sent_bytes += header.size() + body.get_size();
    thread_.add_command([&link = *link_, header = std::string(header), body] {
      link.socket->send_shared_frame(header, body);
      link.forwarded_bytes += header.size() + body.get_size();
    });
  }
  /// Returns an upper bound, which a later call finds updated.
  size_t get_queued_bytes() const override {
    thread_.add_command([&link = *link_] {
      link.written_bytes =
          link.forwarded_bytes -
          std::min<uint64_t>(link.socket->get_queued_bytes(), link.forwarded_bytes);
    });
    return link_->sent_bytes - link_->written_bytes;
  }
  PeerRole get_peer_role() const override { return link_->peer_role; }
  uint64_t get_peer_group_id() const override { return link_->peer_group_id; }
  bool is_rejected() const override { return link_->is_rejected; }

 private:
  SocketThread& thread_;
  /// The last command has the reference, which keeps it valid for the earlier ones.
  LinkHandle link_;
};

class ThreadedListener final : public Listener {
 public:
  ThreadedListener(SocketThread& thread, Network::AcceptCallback on_accept)
      : thread_(thread),
        on_accept_(std::make_shared<Network::AcceptCallback>(std::move(on_accept))) {}
  ~ThreadedListener() override {
    thread_.run_command([this] { listener_.reset(); });
  }

  Result<void> start_listening(const Address& address) {
    Result<std::unique_ptr<Listener>> listener;
    thread_.run_command([&] {
      listener = thread_.get_network().open_listener(
          address, std::bind_front(accept_socket, std::ref(thread_), std::weak_ptr(on_accept_)));
    });
    ASSIGN_OR_RETURN(listener_, std::move(listener));
    return {};
  }

 private:
  static ConnectionCallbacks accept_socket(SocketThread& thread,
                                           const std::weak_ptr<Network::AcceptCallback>& callback,
                                           std::unique_ptr<Connection> socket) {
    const auto link = std::make_shared<Link>();
    thread.add_socket(link, std::move(socket));
    thread.add_event([&thread, callback, link] {
      auto connection = std::make_unique<ThreadedConnection>(thread, link);
      // The callback may destroy the connection, which then gets no events.
      const auto callbacks = link->callbacks = std::make_shared<ConnectionCallbacks>();
      if (const auto on_accept = callback.lock()) *callbacks = (*on_accept)(std::move(connection));
    });
    return thread.make_callbacks(link);
  }

  SocketThread& thread_;
  const std::shared_ptr<Network::AcceptCallback> on_accept_;
  /// The socket thread's.
  std::unique_ptr<Listener> listener_;
};

class ThreadedNetwork final : public Network {
 public:
  explicit ThreadedNetwork(AsioEventLoop& loop) : loop_(loop), queue_(loop) {
    loop_.set_input_barrier(std::bind_front(&ThreadedNetwork::run_after_input, this));
  }
  ~ThreadedNetwork() override { loop_.set_input_barrier(nullptr); }

  Result<void> start_threads(const RealEnvironmentOptions& options) {
    for (size_t index = 0; index < options.socket_thread_count; ++index)
      RETURN_IF_ERROR(
          threads_.emplace_back(loop_, queue_, Direction::kOpened).start_thread(options));
    return accepting_thread_.start_thread(options);
  }

  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks) override {
    SocketThread& thread = threads_[opened_count_++ % threads_.size()];
    auto link = std::make_shared<Link>();
    link->callbacks = std::make_shared<ConnectionCallbacks>(std::move(callbacks));
    thread.add_command([&thread, link, address] {
      thread.add_socket(link,
                        thread.get_network().open_connection(address, thread.make_callbacks(link)));
    });
    return std::make_unique<ThreadedConnection>(thread, std::move(link));
  }

  Result<std::unique_ptr<Listener>> open_listener(const Address& address,
                                                  AcceptCallback on_accept) override {
    auto listener = std::make_unique<ThreadedListener>(accepting_thread_, std::move(on_accept));
    RETURN_IF_ERROR(listener->start_listening(address));
    return listener;
  }

 private:
  // A socket thread that gets no CPU must not make its peers look silent.
  void run_after_input(Task task) {
    const auto barrier =
        std::make_shared<std::pair<size_t, Task>>(threads_.size(), std::move(task));
    for (SocketThread& thread : threads_) {
      thread.add_input_barrier([barrier] {
        if (--barrier->first == 0) std::exchange(barrier->second, nullptr)();
      });
    }
  }

  AsioEventLoop& loop_;
  EventQueue queue_;
  std::deque<SocketThread> threads_;
  SocketThread accepting_thread_{loop_, queue_, Direction::kAccepted};
  size_t opened_count_ = 0;
};

}  // namespace

Result<std::unique_ptr<Network>> create_threaded_network(AsioEventLoop& loop,
                                                         const RealEnvironmentOptions& options) {
  auto network = std::make_unique<ThreadedNetwork>(loop);
  RETURN_IF_ERROR(network->start_threads(options));
  return network;
}

}  // namespace nyala
