// The blocking client against servers that run on threads of this process, with real sockets.
#include "client/blocking_client.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <list>
#include <thread>

#include "io/network/free_address.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 20'000;

class ServerThread {
 public:
  explicit ServerThread(const SimulatedNode::StartFunction& start_server)
      : thread_([this, start_server] {
          const std::unique_ptr<Server> server = check_ok(start_server(*environment_));
          environment_->get_loop().run_until([this] { return is_stopped_; }, 1h);
          environment_->stop_tasks();
        }) {}
  ~ServerThread() {
    environment_->get_loop().post_task([this] { is_stopped_ = true; });
    thread_.join();
  }

 private:
  const std::unique_ptr<Environment> environment_ =
      check_ok(create_real_environment({.executor_thread_count = 2}));
  bool is_stopped_ = false;
  std::thread thread_;
};

class BlockingClientTest : public testing::Test {
 protected:
  BlockingClientTest() {
    spdlog::set_level(spdlog::level::off);
    NYALA_CHECK(mkdtemp(directory_.data()) != nullptr);
    const Address master_address = find_free_address();
    options_.client = {.master_addresses = {master_address},
                       .default_timeout = 5min,
                       .max_buffered_write_bytes = 10'000,
                       .scan_chunk_bytes = 1000,
                       .max_prefetch_bytes = 2000};
    options_.is_interrupted = [this] { return is_interrupted_; };
    const auto make_options = [&](std::string_view name, Address address) {
      return ServerOptions{.data_directory = fmt::format("{}/{}", directory_, name),
                           .listen_address = std::move(address),
                           .master_addresses = options_.client.master_addresses};
    };
    servers_.emplace_back(
        [options = make_options("master", master_address)](Environment& environment) {
          return start_master_server(environment, options, {.replication_factor = 1});
        });
    servers_.emplace_back(
        [options = make_options("tserver", find_free_address())](Environment& environment) {
          return start_tablet_server(environment, options, {.storage = {.rows_per_block = 64}});
        });
    client_ = check_ok(BlockingClient::create_client(options_));
    session_ = client_->create_session();
  }
  ~BlockingClientTest() override {
    servers_.clear();
    std::filesystem::remove_all(directory_);
  }

  void create_table(Duration history_window = {}) {
    CreateTable definition = make_count_table(2);
    definition.history_window = history_window;
    Result<TableHandle> table;
    do {  // Until the tablet server has registered.
      table = client_->create_table(definition);
    } while (get_error_code(table) == ErrorCode::kUnavailable);
    table_ = check_ok(std::move(table));
    plan_ = check_ok(make_projection_plan(table_->schema, {}));
  }

  Counts read_rest(Scanner& scanner, Counts counts = {}) {
    while (const auto batch = check_ok(client_->read_batch(scanner))) add_rows(counts, *batch);
    return counts;
  }

  std::string directory_ = std::filesystem::temp_directory_path() / "nyala-client-XXXXXX";
  std::list<ServerThread> servers_;
  ConnectOptions options_;
  bool is_interrupted_ = false;
  std::unique_ptr<BlockingClient> client_;
  std::unique_ptr<WriteSession> session_;
  TableHandle table_;
  ScanPlan plan_;
};

TEST_F(BlockingClientTest, pipelines_more_writes_than_its_buffer_holds) {
  create_table();
  const WriteBatch batch = make_increments(0, 500);
  int success_count = 0;
  for (int index = 0; index < 50; ++index) {
    check_ok(
        client_->submit_write(*session_, table_, {&batch, 1}, {},
                              [&](const WriteResult& result) { success_count += !result.error; }));
  }
  client_->flush_session(*session_);
  EXPECT_EQ(success_count, 50);
  EXPECT_EQ(read_rest(*client_->open_scanner(table_, plan_)), make_counts(0, 500, 50));
  EXPECT_EQ(check_ok(client_->list_tables()).at(0).name, "counts");
}

TEST_F(BlockingClientTest, interrupts_calls_that_would_block) {
  create_table();
  servers_.clear();
  is_interrupted_ = true;
  EXPECT_EQ(get_error_code(client_->open_table("counts")), ErrorCode::kCancelled);
  EXPECT_EQ(get_error_code(client_->read_batch(*client_->open_scanner(table_, plan_))),
            ErrorCode::kCancelled);
  const WriteBatch batch = make_increments(0, 1);
  EXPECT_EQ(check_ok(client_->write_rows(*session_, table_, {&batch, 1})).error->code,
            ErrorCode::kCancelled);
}

TEST_F(BlockingClientTest, keeps_the_snapshot_of_an_idle_scanner) {
  create_table(4s);
  const WriteBatch batch = make_increments(0, kRowCount);
  check_ok(client_->write_rows(*session_, table_, {&batch, 1}));
  const auto scanner = client_->open_scanner(table_, plan_);
  Counts counts;
  add_rows(counts, *check_ok(client_->read_batch(*scanner)));

  // Only the other client runs, until a later snapshot without a lease has expired.
  const auto other_client = check_ok(BlockingClient::create_client(options_));
  const auto other_session = other_client->create_session();
  const auto overwrite_rows = [&] {
    return check_ok(other_client->write_rows(*other_session, table_, {&batch, 1}));
  };
  const ScanOptions unleased{Snapshot{overwrite_rows().max_commit_timestamp}};
  const ScanPlan count_plan{.aggregates = {{}}, .is_aggregation = true};
  while (other_client->collect_rows(table_, count_plan, unleased)) {
    overwrite_rows();
    std::this_thread::sleep_for(200ms);
  }
  EXPECT_EQ(read_rest(*scanner, counts), make_counts(0, kRowCount, 1));
}

TEST_F(BlockingClientTest, reads_a_cluster_directory) {
  EXPECT_EQ(get_error_code(read_cluster_directory(directory_)), ErrorCode::kNotFound);
  std::ofstream(directory_ + "/cluster.json") << R"({"master_addresses": 7})";
  EXPECT_EQ(get_error_code(read_cluster_directory(directory_)), ErrorCode::kCorruption);
  std::ofstream(directory_ + "/cluster.json") << R"({"master_addresses": ["127.0.0.1:1"]})";
  const ConnectOptions options = check_ok(read_cluster_directory(directory_));
  EXPECT_EQ(options.client.master_addresses, std::vector<Address>{"127.0.0.1:1"});
  EXPECT_EQ(options.credentials_directory, directory_ + "/credentials/admin");
}

}  // namespace
}  // namespace nyala
