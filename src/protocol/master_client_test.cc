#include "protocol/master_client.h"

#include <gtest/gtest.h>

#include "common/check.h"
#include "protocol/catalog_change_methods.h"
#include "sim/simulation.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Returns the error of a catalog change that a master answers with `codes`, and then with the last
/// of them.
ErrorCode get_final_error_code(std::vector<ErrorCode> codes) {
  const std::unique_ptr<Simulation> simulation = Simulation::create_simulation({});
  const Address address = "master:7051";
  RpcServer server(simulation->get_machine("master").start_process([] {}));
  size_t request_count = 0;
  server.register_handler(kChangeCatalogMethod.id, PeerRole::kAdmin,
                          [&](const SharedBytes&, const RpcResponder& responder) {
                            const size_t index = std::min(request_count++, codes.size() - 1);
                            responder.send_error({codes[index], "injected"});
                          });
  check_ok(server.start_listening(address));
  MasterClient client(simulation->get_machine("client").start_process([] {}), {address});
  return client.run_call(kChangeCatalogMethod, {}, 5s).error().code;
}

// The first attempt may be in the log, so a rejection to append the second one decides nothing.
TEST(MasterClient, reports_an_unknown_outcome_if_a_full_disk_follows_an_ambiguous_attempt) {
  EXPECT_EQ(get_final_error_code({ErrorCode::kOutcomeUnknown, ErrorCode::kDiskFull}),
            ErrorCode::kTimedOut);
}

TEST(MasterClient, reports_an_unknown_outcome_if_a_rejection_follows_an_ambiguous_attempt) {
  EXPECT_EQ(get_final_error_code({ErrorCode::kOutcomeUnknown, ErrorCode::kPermissionDenied}),
            ErrorCode::kTimedOut);
}

TEST(MasterClient, returns_an_error_that_proves_no_effect) {
  EXPECT_EQ(get_final_error_code({ErrorCode::kDiskFull}), ErrorCode::kDiskFull);
  EXPECT_EQ(get_final_error_code({ErrorCode::kOutcomeUnknown, ErrorCode::kConflict}),
            ErrorCode::kConflict);
}

TEST(MasterClient, skips_a_learned_address_that_rejects_its_credentials) {
  const std::unique_ptr<Simulation> simulation = Simulation::create_simulation({});
  RpcServer master(simulation->get_machine("master").start_process([] {}));
  RpcServer foreign_master(simulation->get_machine("foreign").start_process([] {}));
  bool has_rejected = false;
  master.register_handler(
      kChangeCatalogMethod.id, PeerRole::kAdmin,
      [&](const SharedBytes&, const RpcResponder& responder) {
        responder.send_error(
            {has_rejected ? ErrorCode::kConflict : ErrorCode::kUnavailable, "injected"});
      });
  foreign_master.register_handler(
      kChangeCatalogMethod.id, PeerRole::kAdmin,
      [&](const SharedBytes&, const RpcResponder& responder) {
        has_rejected = true;
        responder.send_error({ErrorCode::kPermissionDenied, "injected"});
      });
  check_ok(master.start_listening("master:7051"));
  check_ok(foreign_master.start_listening("foreign:7051"));
  MasterClient client(simulation->get_machine("client").start_process([] {}), {"master:7051"});
  client.add_addresses({"foreign:7051"});
  EXPECT_EQ(client.run_call(kChangeCatalogMethod, {}, 5s).error().code, ErrorCode::kConflict);
}

}  // namespace
}  // namespace nyala
