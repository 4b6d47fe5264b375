#include "server/contact_log.h"

#include <absl/strings/numbers.h>

namespace nyala {
namespace {

constexpr uint32_t kFormatVersion = 1;
/// A timestamp that is at most this far above the saved one causes no write.
constexpr Duration kSaveMargin = std::chrono::milliseconds(250);

/// Returns the greatest timestamp that the file covers, or zero.
Timestamp read_saved_bound(FileSystem& file_system, const std::string& path) {
  const Result<std::string> contents = read_metadata_file(file_system, path, kFormatVersion);
  Timestamp bound;
  return contents && absl::SimpleAtoi(*contents, &bound.value) ? bound : Timestamp{};
}

/// A master's ContactLog, whose timestamps survive a restart.
class DurableContactLog {
 public:
  DurableContactLog(Environment& environment, std::string path)
      : environment_(environment),
        path_(std::move(path)),
        saved_bound_(read_saved_bound(environment.get_file_system(), path_)),
        log_(environment.get_loop(), saved_bound_) {}

  void handle_call(const SharedBytes& bytes, const RpcResponder& responder) {
    const auto request = parse_message<pb::ContactRequest>(bytes.get_view());
    if (!request) return responder.send_error(request.error());
    Task send_response = [responder, response = log_.record_contact(*request).SerializeAsString()] {
      responder.send_response(response);
    };
    if (!request->needs_durable_timestamp()) return send_response();
    waiters_.emplace(std::min(Timestamp{request->timestamp()}, kMaxTimestamp),
                     std::move(send_response));
    release_waiters();
  }

 private:
  void release_waiters() {
    while (!waiters_.empty() && waiters_.begin()->first <= saved_bound_) {
      waiters_.extract(waiters_.begin()).mapped()();
    }
    if (waiters_.empty() || std::exchange(is_saving_, true)) return;
    const Timestamp bound = add_duration(waiters_.rbegin()->first, kSaveMargin);
    environment_.get_executor().submit_task(TaskPriority::kWrite, [this, bound] {
      // A master's full disk must not stop the writes of tablet servers.
      std::ignore = write_metadata_file(environment_.get_file_system(), path_, kFormatVersion,
                                        std::to_string(bound.value));
      environment_.get_loop().post_task([this, bound] {
        saved_bound_ = bound;
        is_saving_ = false;
        release_waiters();
      });
    });
  }

  Environment& environment_;
  const std::string path_;
  Timestamp saved_bound_;
  bool is_saving_ = false;
  ContactLog log_;
  std::multimap<Timestamp, Task> waiters_;
};

}  // namespace

pb::ContactResponse ContactLog::record_contact(const pb::ContactRequest& request) {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (!request.is_probe()) {
    Contact& contact = contacts_.try_emplace(request.address(), earlier_contact_).first->second;
    contact = {now, std::max(contact.timestamp, request.timestamp())};
  }
  pb::ContactResponse response;
  for (const Address& address : request.suspected_addresses()) {
    const auto found = contacts_.find(address);
    const Contact contact = found == contacts_.end() ? earlier_contact_ : found->second;
    if (now - contact.time >= kWriteLeaseDuration) {
      response.add_silent_addresses(address);
      response.set_silent_timestamp(std::max(response.silent_timestamp(), contact.timestamp));
    } else if (found == contacts_.end()) {
      response.set_abstains(true);
    }
  }
  return response;
}

void register_contact_handler(Environment& environment, RpcServer& rpc_server, std::string path) {
  rpc_server.register_handler(
      kRecordContactMethod, PeerRole::kServer,
      std::bind_front(&DurableContactLog::handle_call,
                      std::make_shared<DurableContactLog>(environment, std::move(path))));
}

}  // namespace nyala
