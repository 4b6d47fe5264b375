#include "protocol/catalog_read.pb.h"

#include "gateway/primary_claim.h"

#include <chrono>
#include <filesystem>
#include <fstream>

#include "common/bytes.h"
#include "gateway/context/settings.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

namespace nyala {
namespace {

/// After this long, the gateway starts without the primary's features, which it gets later.
constexpr auto kMaxStartDelay = std::chrono::seconds(15);
constexpr int kPollMicroseconds = 100'000;

/// Equal for two gateways only if the start of the later one has ended the earlier one's processes.
uint64_t get_instance_id() {
  static const uint64_t instance_id = [] {
    std::string boot_id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> boot_id;
    std::error_code ignored_error;
    const auto pid_namespace = std::filesystem::read_symlink("/proc/self/ns/pid", ignored_error);
    return hash_bytes(fmt::format("{} {} {}", boot_id, pid_namespace.string(), cluster_name)) | 1;
  }();
  return instance_id;
}

}  // namespace

void add_primary_claim(pb::ReadDdlLogRequest& request) {
  if (!get_settings().is_primary_gateway) return;
  request.set_primary_id(get_instance_id());
  request.set_was_primary(get_registration().is_primary);
}

void handle_primary_response(const pb::ReadDdlLogResponse& response) {
  if (response.is_primary()) get_registration().is_primary = true;
  if (!response.has_other_primary()) return;
  stop_gateway(
      "another gateway is the primary: stop that one first, or start this one without --primary");
}

bool wait_for_primary_decision() {
  static const auto deadline = std::chrono::steady_clock::now() + kMaxStartDelay;
  if (!get_settings().is_primary_gateway || get_registration().is_primary ||
      std::chrono::steady_clock::now() > deadline) {
    return false;
  }
  pg_usleep(kPollMicroseconds);
  return true;
}

}  // namespace nyala
