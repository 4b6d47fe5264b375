#include "client/cluster_check.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <list>
#include <map>
#include <ranges>
#include <set>

#include "client/context.h"
#include "client/master_call.h"
#include "client/snapshot/latest_snapshot.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// A schema change between two replicas' checksums makes them incomparable.
constexpr int kMaxAttemptCount = 3;
constexpr Duration kReportDelay = 100ms;

using ReplicaChecksums = std::map<Address, TabletChecksum>;
using ReplicaSet = std::set<std::pair<TabletId, Address>>;

const std::string& get_table_name(const pb::ListTablesResponse::Entry& entry) {
  return entry.table().name();
}

ReplicaSet list_replicas(const Table& table) {
  ReplicaSet replicas;
  for (const TabletRoute& tablet : table.tablets) {
    for (const Address& address : tablet.replicas) replicas.emplace(tablet.id, address);
  }
  return replicas;
}

class ChecksumRead : public FanOut {
 public:
  ChecksumRead(Context& context, TabletSet tablets, RemoteServer& server, Timestamp timestamp,
               const ReplicaSet& members, std::map<TabletId, ReplicaChecksums>& checksums)
      : FanOut(context, std::move(tablets),
               {.method = kChecksumMethod,
                .routing = Routing::kFixedServer,
                .fixed_server = &server,
                .retry_timeout = context.options.default_timeout,
                .snapshot = timestamp}),
        address_(server.address),
        timestamp_(timestamp),
        members_(members),
        checksums_(checksums) {}

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override {
    return encode_message(ChecksumRequest{timeout, timestamp_, get_tablet_ids()});
  }

  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override {
    ASSIGN_OR_RETURN(auto response, context_.servers.decode_response<ChecksumResponse>(bytes));
    for (const TabletChecksum& checksum : response.checksums) {
      RETURN_IF_ERROR(claim_tablets({&checksum.tablet_id, 1}));
      checksums_[checksum.tablet_id][address_] = checksum;
    }
    std::vector<TabletError> errors;
    for (TabletError& failure : response.errors) {
      if (members_.contains({failure.tablet_id, address_})) {
        errors.push_back(std::move(failure));
      } else {
        RETURN_IF_ERROR(claim_tablets({&failure.tablet_id, 1}));
      }
    }
    return errors;
  }

  Address address_;
  Timestamp timestamp_;
  /// A replica that leaves this set has moved, and needs no checksum.
  const ReplicaSet& members_;
  std::map<TabletId, ReplicaChecksums>& checksums_;
};

class TableChecker {
 public:
  TableChecker(Context& context, const pb::ListTablesResponse::Entry& entry)
      : context_(context), entry_(entry), check_{.name = entry.table().name()} {}

  /// Returns false if the schema changed, or a tablet was split or moved whole, during the check.
  bool check_table() {
    check_health();
    if (Result<void> result = read_checksums(); !result) {
      check_.problems.push_back(format_as(result.error()));
    }
    if (context_.router.get_division_count() != 0) {
      check_.problems.emplace_back("a tablet was split during the check");
      return false;
    }
    if (check_.problems.empty() && checksums_.size() < listed_tablet_count_) {
      check_.problems.emplace_back("all replicas of a tablet have moved during the check");
      return false;
    }
    bool has_one_version = true;
    for (const auto& [tablet_id, replicas] : checksums_) {
      has_one_version &= compare_checksums(tablet_id, replicas);
    }
    return has_one_version;
  }

  const TableCheck& get_check() const { return check_; }

 private:
  void check_health() {
    const pb::TabletHealth& health = entry_.health();
    check_.tablet_count = health.tablet_count();
    const auto add_problem = [&](uint32_t count, std::string_view description) {
      if (count > 0) check_.problems.push_back(fmt::format("tablets {}: {}", description, count));
    };
    add_problem(health.unavailable_count(), "without a majority of running replicas");
    add_problem(health.under_replicated_count(), "with too few running replicas");
    add_problem(health.misplaced_count(), "with too many replicas in one rack or machine");
  }

  void wait_until(const std::function<bool()>& is_done) {
    while (!context_.scheduler.get_loop().run_until(is_done, 1h)) {
    }
  }

  Result<Timestamp> get_latest_timestamp(const TableHandle& table) {
    std::optional<Result<Snapshot>> snapshot;
    const SnapshotTarget target{table};
    const LatestSnapshotOperation operation(
        context_, {&target, 1}, [&](Result<Snapshot> result) { snapshot = std::move(result); });
    wait_until([&] { return snapshot.has_value(); });
    return snapshot->transform([](const Snapshot& latest) { return latest.timestamp; });
  }

  Result<TableHandle> fetch_table(Duration wait = {}) {
    pb::GetTableRequest request;
    request.set_table_id(entry_.table().table_id());
    request.set_wait_ms(wait / 1ms);
    return context_.master
        .run_call(kGetTableMethod, request, wait + context_.options.default_timeout)
        .and_then(convert_table);
  }

  Result<void> read_checksums() {
    Result<TableHandle> fetched = fetch_table();
    // The table has no routes until a truncation or creation has finished.
    if (!fetched && fetched.error().code == ErrorCode::kUnavailable)
      fetched = fetch_table(context_.options.default_timeout);
    ASSIGN_OR_RETURN(const TableHandle table, fetched);
    listed_tablet_count_ = table->tablets.size();
    ReplicaSet members = list_replicas(*table);
    const RoutesHandle routes = context_.router.resolve_table(table);
    std::map<Address, std::vector<RemoteTablet*>> tablets_by_server;
    for (size_t index = 0; index < table->tablets.size(); ++index) {
      for (const Address& address : table->tablets[index].replicas) {
        tablets_by_server[address].push_back(routes->tablets.at(index).get());
      }
    }
    ASSIGN_OR_RETURN(const Timestamp timestamp, get_latest_timestamp(table));
    const RenewedLease lease(context_, describe_lease(context_, {table}, timestamp));

    std::list<ChecksumRead> reads;
    size_t finished_count = 0;
    for (auto& [address, tablets] : tablets_by_server) {
      reads
          .emplace_back(context_, TabletSet{{routes}, std::move(tablets)},
                        context_.servers.get_server(address), timestamp, members, checksums_)
          .start_calls([&, address](const Result<void>& result) {
            ++finished_count;
            if (result) return;
            check_.problems.push_back(
                fmt::format("no checksum from {}: {}", address, result.error()));
          });
    }
    const auto has_finished = [&] { return finished_count == reads.size(); };
    while (!context_.scheduler.get_loop().run_until(has_finished, 1s)) {
      if (const Result<TableHandle> current = fetch_table()) members = list_replicas(**current);
    }
    return {};
  }

  bool compare_checksums(TabletId tablet_id, const ReplicaChecksums& replicas) {
    const TabletChecksum& first = replicas.begin()->second;
    check_.row_count += first.row_count;
    bool has_one_version = true;
    bool is_equal = true;
    std::vector<std::string> descriptions;
    for (const auto& [address, checksum] : replicas) {
      has_one_version &= checksum.schema_version == first.schema_version;
      is_equal &= checksum == first;
      descriptions.push_back(fmt::format("{} has schema_version={} row_count={} checksum={:016x}",
                                         address, checksum.schema_version, checksum.row_count,
                                         checksum.checksum));
    }
    if (!is_equal) {
      check_.has_divergent_replicas |= has_one_version;
      check_.problems.push_back(fmt::format("the replicas of tablet {} differ: {}", tablet_id,
                                            fmt::join(descriptions, "; ")));
    }
    return has_one_version;
  }

  Context& context_;
  const pb::ListTablesResponse::Entry& entry_;
  TableCheck check_;
  size_t listed_tablet_count_ = 0;
  std::map<TabletId, ReplicaChecksums> checksums_;
};

/// Returns nothing if the table has been dropped since it was listed as `entry`.
std::optional<TableCheck> check_table(Environment& environment, const ClientOptions& options,
                                      pb::ListTablesResponse::Entry entry) {
  for (int attempt = 1;; ++attempt) {
    // A new context has no routes other than the master's.
    Context context(environment, options);
    TableChecker checker(context, entry);
    const bool is_comparable = checker.check_table();
    const TableCheck& check = checker.get_check();
    if (check.problems.empty() || check.has_divergent_replicas || attempt == kMaxAttemptCount)
      return check;
    // New replicas serve before the masters have their reports.
    environment.get_loop().run_until([] { return false; }, kReportDelay);
    const auto catalog = context.master.run_call(kListTablesMethod, {}, options.default_timeout);
    if (!catalog) return check;
    const auto current =
        std::ranges::find(catalog->tables(), entry.table().table_id(),
                          [](const auto& listed) { return listed.table().table_id(); });
    if (current == catalog->tables().end()) return std::nullopt;
    if (is_comparable &&
        current->table().SerializeAsString() == entry.table().SerializeAsString() &&
        current->health().SerializeAsString() == entry.health().SerializeAsString()) {
      return check;
    }
    entry = *current;
  }
}

}  // namespace
}  // namespace nyala::client_internal

namespace nyala {

Result<std::vector<TableCheck>> check_cluster(Environment& environment,
                                              const ClientOptions& options,
                                              const std::vector<std::string>& table_names) {
  MasterClient master(environment, options.master_addresses);
  // A new leading master answers this only once it knows the health of the tablets.
  RETURN_IF_ERROR(master.run_call(kGetClusterStatusMethod, {}, options.default_timeout));
  ASSIGN_OR_RETURN(const pb::ListTablesResponse catalog,
                   master.run_call(kListTablesMethod, {}, options.default_timeout));
  using client_internal::get_table_name;
  for (const std::string& name : table_names) {
    if (!std::ranges::contains(catalog.tables(), name, get_table_name)) {
      return make_error(ErrorCode::kNotFound, "table \"{}\" does not exist: see `nyala tables`",
                        name);
    }
  }
  std::vector<TableCheck> checks;
  for (const auto& entry : catalog.tables()) {
    if (table_names.empty() || std::ranges::contains(table_names, get_table_name(entry))) {
      if (auto check = client_internal::check_table(environment, options, entry))
        checks.push_back(*std::move(check));
    }
  }
  return checks;
}

}  // namespace nyala
