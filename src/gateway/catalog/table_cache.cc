#include "client/master_call.h"

#include "gateway/catalog/table_cache.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <filesystem>
#include <fstream>
#include <ranges>
#include <sstream>

#include "gateway/backend_client.h"
#include "gateway/context/backend_context.h"
#include "gateway/data_directory.h"
#include "gateway/shared_state.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"

namespace nyala {

struct CachedTables {
  struct Entry {
    uint64_t generation = 0;
    TableHandle table;
    /// Zero until count_cached_table_servers has computed it.
    size_t server_count = 0;
  };
  absl::flat_hash_map<TableId, Entry> entries;
};

namespace {

constexpr char kServerFileName[] = "servers";
constexpr size_t kMaxProbeServerCount = 5;

std::string get_cache_path(const auto& name) {
  return fmt::format("{}/{}", gateway_files::kTableCacheDirectory, name);
}

std::string read_cache_file(const auto& name) {
  std::ostringstream contents;
  contents << std::ifstream(get_cache_path(name), std::ios::binary).rdbuf();
  return std::move(contents).str();
}

/// A failure leaves the old file, which costs a call to the masters at worst.
void replace_cache_file(const std::string& path, const std::string& contents) {
  std::error_code error;
  std::filesystem::create_directory(gateway_files::kTableCacheDirectory, error);
  if (!(std::ofstream(path + ".new", std::ios::binary) << contents).flush()) return;
  std::filesystem::rename(path + ".new", path, error);
}

void write_cache_file(const Table& table) {
  const std::string encoded = encode_table(table);
  const std::string old_encoded = read_cache_file(table.id);
  if (encoded == old_encoded) return;
  const Result<TableHandle> old_table = decode_table(old_encoded);
  if (old_table && (*old_table)->schema.version > table.schema.version) return;
  replace_cache_file(get_cache_path(table.id), encoded);
  ++get_shared_state().get_table_slot(table.id).generation;
}

TableHandle store_cached_table(TableHandle table) {
  SharedState& shared_state = get_shared_state();
  pg_call([&] {
    LWLockAcquire(shared_state.table_cache_lock, LW_EXCLUSIVE);
    cpp_call([&] { write_cache_file(*table); });
    LWLockRelease(shared_state.table_cache_lock);
  });
  return table;
}

Result<pb::GetTableResponse> request_table(TableId id, Duration timeout,
                                           std::chrono::milliseconds ready_timeout) {
  pb::GetTableRequest request;
  request.set_table_id(id.value);
  request.set_wait_ms(ready_timeout.count());
  ASSIGN_OR_RETURN(pb::GetTableResponse response, call_master(get_backend_client(), kGetTableMethod,
                                                              request, timeout + ready_timeout));
  get_shared_state().get_table_slot(id).row_count = response.statistics().row_count();
  return response;
}

Result<TableHandle> get_placed_table(const pb::GetTableResponse& response) {
  Result<TableHandle> table = convert_table(response);
  // The client waits for new tablets to be placed, which must not delay the DDL log.
  if (table || AmBackgroundWorkerProcess()) return table;
  return get_backend_client().open_table(TableId{response.table().table_id()});
}

}  // namespace

TableHandle find_cached_table(TableId id) {
  const uint64_t generation = get_shared_state().get_table_slot(id).generation;
  CachedTables::Entry& entry = get_process_context().tables.get_state().entries[id];
  if (entry.table == nullptr || entry.generation != generation) {
    entry = {generation, decode_table(read_cache_file(id)).value_or(nullptr)};
  }
  return entry.table;
}

size_t count_cached_table_servers(TableId id) {
  const TableHandle table = find_cached_table(id);
  size_t& server_count = get_process_context().tables.get_state().entries[id].server_count;
  if (table != nullptr && server_count == 0) {
    absl::flat_hash_set<std::string_view> addresses;
    for (const TabletRoute& tablet : table->tablets) {
      addresses.insert(tablet.replicas.begin(), tablet.replicas.end());
    }
    server_count = std::min(addresses.size(), table->tablets.size());
  }
  return server_count;
}

Result<TableHandle> open_cached_table(TableId id, Duration timeout) {
  if (TableHandle table = find_cached_table(id)) return table;
  ASSIGN_OR_RETURN(const pb::GetTableResponse response, request_table(id, timeout, {}));
  return get_placed_table(response.has_before_range_drop() ? response.before_range_drop()
                                                           : response)
      .transform(store_cached_table);
}

Result<TableHandle> fetch_uncached_table(TableId id, Duration timeout,
                                         std::chrono::milliseconds ready_timeout) {
  return request_table(id, timeout, ready_timeout).and_then(get_placed_table);
}

Result<TableHandle> fetch_table(TableId id, Duration timeout,
                                std::chrono::milliseconds ready_timeout) {
  return fetch_uncached_table(id, timeout, ready_timeout).transform(store_cached_table);
}

void refresh_cached_table(TableId id, Duration timeout) {
  std::ignore =
      request_table(id, timeout, {}).and_then(convert_table).transform(store_cached_table);
}

void remove_cached_table(TableId id) {
  std::error_code error;
  std::filesystem::remove(get_cache_path(id), error);
  get_process_context().tables.get_state().entries.erase(id);
}

Result<void> fetch_server_addresses(Duration timeout) {
  pb::GetClusterStatusRequest request;
  request.set_accepts_missing_reports(true);
  request.set_lists_only_addresses(true);
  ASSIGN_OR_RETURN(const pb::GetClusterStatusResponse status,
                   call_master(get_backend_client(), kGetClusterStatusMethod, request, timeout));
  std::string contents;
  for (const pb::ServerStatus& server : status.servers() |
                                            std::views::filter(&pb::ServerStatus::is_live) |
                                            std::views::take(kMaxProbeServerCount)) {
    contents += server.address() + "\n";
  }
  if (!contents.empty() && contents != read_cache_file(kServerFileName)) {
    replace_cache_file(get_cache_path(kServerFileName), contents);
  }
  return {};
}

std::vector<Address> list_cached_server_addresses() {
  std::istringstream contents(read_cache_file(kServerFileName));
  return std::views::istream<Address>(contents) | std::ranges::to<std::vector>();
}

}  // namespace nyala
