// A session that takes over from an earlier one of the same name.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using FencingSessionTest = ClientTest;

TEST_F(FencingSessionTest, a_delayed_write_of_the_earlier_session_fails) {
  start_cluster();
  Environment& environment = cluster_->create_client_environment("earlier");
  Client earlier_client(environment, client_options_);
  session_ = earlier_client.create_fencing_session("load");
  increment_rows(0, 50);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_link_blocked("earlier", node.get_host_name(), true);
  }
  const WriteBatch batch = make_increments(0, 50);
  std::optional<WriteResult> delayed;
  check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                  [&](WriteResult result) { delayed = std::move(result); }));
  get_simulation().run_for(10ms);

  session_ = client_->create_fencing_session("load");
  increment_rows(0, 50);
  get_simulation().unblock_links();
  wait_until([&] { return delayed.has_value(); });
  EXPECT_EQ(delayed->error.value_or(Error{}).code, ErrorCode::kConflict);
  EXPECT_EQ(read_counts(), make_counts(0, 50, 2));
  environment.stop_tasks();
}

}  // namespace
}  // namespace nyala
