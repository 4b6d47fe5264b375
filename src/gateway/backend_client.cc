#include "gateway/backend_client.h"

#include <unistd.h>

#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <filesystem>
#include <fstream>
#include <iterator>

#include "common/process/machine_resources.h"
#include "gateway/catalog/catalog_check.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/data_directory.h"
#include "gateway/shared_client_worker.h"
#include "gateway/shared_state.h"

extern "C" {
#include <libpq/libpq.h>
#include <storage/ipc.h>
#include <storage/proc.h>
}

namespace nyala {
namespace {

std::vector<Address> read_master_addresses() {
  std::ifstream file(gateway_files::kMasterAddresses);
  return {std::istream_iterator<Address>(file), {}};
}

/// True if CHECK_FOR_INTERRUPTS would end the statement.
bool has_aborting_interrupt() {
  if (CheckClientConnectionPending && !pq_check_connection()) ClientConnectionLost = true;
  return QueryCancelPending || ProcDiePending || ClientConnectionLost ||
         (TransactionTimeoutPending && TransactionTimeout > 0);
}

BlockingClient* create_backend_client() {
  retain_freed_memory();
  ConnectOptions options = make_direct_options();
  options.client.ignores_sql_rules = true;  // PostgreSQL has evaluated them.
  options.client.trusts_sql_values = true;
  options.client.get_gateway_generation = get_statement_generation;
  options.is_interrupted = has_aborting_interrupt;
  options.client.avoidance_table = &get_shared_state().avoidance_table;
  // The few background workers must also reach the masters while the gateway stops.
  if (!AmBackgroundWorkerProcess()) {
    options.client.shared_client = choose_shared_client();
    options.credentials_directory.clear();
  }
  BlockingClient* client =
      get_or_throw(BlockingClient::create_client(std::move(options))).release();
  // The lease thread must end before exit() destroys OpenSSL's state and other static objects.
  const auto destroy_client = [](int, Datum pointer) {
    delete reinterpret_cast<BlockingClient*>(DatumGetPointer(pointer));
  };
  pg_call([&] { on_proc_exit(destroy_client, PointerGetDatum(client)); });
  return client;
}

}  // namespace

ConnectOptions make_direct_options() {
  ConnectOptions options;
  options.client.master_addresses =
      absl::StrSplit(get_settings().master_addresses, ',', absl::SkipEmpty());
  options.client.cluster_pin = {std::shared_ptr<void>(), &get_registration().cluster_id};
  options.client.find_master_addresses = read_master_addresses;
  options.client.views.limit_bytes = 0;  // Only the scan coordinators have views.
  if (access(gateway_files::kCredentialsDirectory, F_OK) == 0) {
    options.credentials_directory = gateway_files::kCredentialsDirectory;
  }
  return options;
}

void publish_master_addresses(const std::vector<Address>& addresses) {
  if (addresses.empty() || addresses == read_master_addresses()) return;
  const std::string new_path = fmt::format("{}.new", gateway_files::kMasterAddresses);
  if ((std::ofstream(new_path) << fmt::format("{}\n", fmt::join(addresses, "\n"))).flush()) {
    std::error_code error;
    std::filesystem::rename(new_path, gateway_files::kMasterAddresses, error);
  }
}

bool has_undelivered_commits() {
  const BlockingClient* client = get_process_context().cluster.client;
  return client != nullptr && client->has_undelivered_commits();
}

BlockingClient& get_backend_client() {
  BlockingClient*& client = get_process_context().cluster.client;
  if (client == nullptr) client = create_backend_client();
  return *client;
}

}  // namespace nyala
