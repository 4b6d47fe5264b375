#include "protocol/master.pb.h"

#include "gateway/primary_claim.h"

#include <chrono>
#include <csignal>
#include <filesystem>
#include <fstream>

#include "common/bytes.h"
#include "gateway/error_bridge.h"
#include "gateway/local_features.h"
#include "gateway/shared_state.h"

namespace nyala {
namespace {

/// After this long, the gateway starts without the primary's features, which it gets later.
constexpr auto kMaxStartDelay = std::chrono::seconds(15);
constexpr int kPollMicroseconds = 100'000;

/// Equal for two gateways only if the start of the later one has ended the earlier one's processes.
uint64_t make_primary_id() {
  std::string boot_id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
  std::error_code ignored_error;
  const auto pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", ignored_error);
  return hash_bytes(fmt::format("{} {} {}", boot_id, pid_namespace.string(), cluster_name)) | 1;
}

}  // namespace

void add_primary_claim(pb::ReadDdlLogRequest& request) {
  if (!requests_primary()) return;
  static const uint64_t primary_id = make_primary_id();
  request.set_primary_id(primary_id);
  request.set_was_primary(get_registration().is_primary);
}

void handle_primary_response(const pb::ReadDdlLogResponse& response) {
  if (response.is_primary()) get_registration().is_primary = true;
  if (!response.has_other_primary()) return;
  get_shared_state().is_serving = false;
  pg_call([] {
    kill(PostmasterPid, SIGINT);
    ereport(FATAL, errmsg("another gateway is the primary: stop that one first, or start this one "
                          "without --primary"));
  });
}

bool wait_for_primary_decision() {
  static const auto deadline = std::chrono::steady_clock::now() + kMaxStartDelay;
  if (!requests_primary() || get_registration().is_primary ||
      std::chrono::steady_clock::now() > deadline) {
    return false;
  }
  pg_usleep(kPollMicroseconds);
  return true;
}

}  // namespace nyala
