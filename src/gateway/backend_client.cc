#include "gateway/backend_client.h"

#include <unistd.h>

#include <absl/strings/str_split.h>

#include "common/machine_resources.h"
#include "gateway/catalog_check.h"
#include "gateway/data_directory.h"
#include "gateway/proxy_workers.h"
#include "gateway/shared_state.h"
#include "io/slow_event_log.h"

extern "C" {
#include <storage/ipc.h>
}

namespace nyala {
namespace {

char* master_addresses = nullptr;
int slow_call_milliseconds = 0;

ConnectOptions make_connect_options() {
  ConnectOptions options;
  options.client.master_addresses = absl::StrSplit(master_addresses, ',', absl::SkipEmpty());
  options.client.ignores_sql_rules = true;  // PostgreSQL has evaluated them.
  options.client.trusts_sql_values = true;
  options.client.get_gateway_generation = get_statement_generation;
  options.client.slow_call_threshold = std::chrono::milliseconds(slow_call_milliseconds);
  options.credentials_directory = find_credentials_directory();
  options.is_interrupted = [] { return QueryCancelPending || ProcDiePending; };
  return options;
}

BlockingClient* create_backend_client() {
  retain_freed_memory();
  ConnectOptions options = make_connect_options();
  options.client.avoidance_table = &get_shared_state().avoidance_table;
  options.client.proxy_path = choose_proxy_path();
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

void define_client_settings() {
  DefineCustomStringVariable("nyala.master_addresses", "The masters, as host:port,host:port.",
                             nullptr, &master_addresses, "", PGC_POSTMASTER, 0, nullptr, nullptr,
                             nullptr);
  DefineCustomIntVariable(
      "nyala.slow_request_threshold", "Logs the calls to tablet servers that take this long.",
      nullptr, &slow_call_milliseconds, kDefaultSlowRequestThreshold / std::chrono::milliseconds(1),
      0, INT_MAX, PGC_POSTMASTER, GUC_UNIT_MS, nullptr, nullptr, nullptr);
}

std::string find_credentials_directory() {
  const char* const path = gateway_files::kCredentialsDirectory;
  return access(path, F_OK) == 0 ? path : "";
}

void preload_client_libraries() {
  // A backend reports the error, if there is one.
  std::ignore = BlockingClient::create_client(make_connect_options());
}

BlockingClient& get_backend_client() {
  static BlockingClient* const client = create_backend_client();
  return *client;
}

}  // namespace nyala
