#include "master/console/console.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "master/console/top_statements.h"
#include "protocol/catalog_read_methods.h"
#include "protocol/cluster_admin_methods.h"
#include "protocol/console_methods.h"
#include "protocol/master_discovery_methods.h"
#include "protocol/message_json.h"
#include "server/monitoring/literal_masking.h"

namespace nyala {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(2);

// clang-format off
constexpr char kIndexHtml[] = {
#embed "index.html" suffix(, 0)
};
constexpr char kConsoleCss[] = {
#embed "console.css" suffix(, 0)
};
constexpr char kConsoleJs[] = {
#embed "console.js" suffix(, 0)
};
// clang-format on

struct StaticFile {
  std::string_view path;
  const char* content_type;
  const char* contents;
};

constexpr StaticFile kStaticFiles[] = {{"/", "text/html; charset=utf-8", kIndexHtml},
                                       {"/console.css", "text/css", kConsoleCss},
                                       {"/console.js", "text/javascript", kConsoleJs}};

HttpResponse make_json_response(Result<std::string> json) {
  if (json) return {.content_type = "application/json", .body = *std::move(json)};
  return {.status = json.error().code == ErrorCode::kNotFound ? 404 : 503,
          .body = json.error().message};
}

/// The HTTP password is also that of metrics scrapers, and grants no privilege on rows.
pb::ListStatementsResponse mask_statements(pb::ListStatementsResponse response) {
  for (pb::RunningStatement& statement : *response.mutable_statements())
    statement.set_query(mask_literals(statement.query(), statement.has_standard_strings()));
  return response;
}

pb::GetClusterStatusRequest make_status_request() {
  pb::GetClusterStatusRequest request;
  request.set_includes_metrics(true);
  return request;
}

/// `interval` is SINCE-UNTIL, in Unix seconds.
std::optional<HistoryRange> parse_interval(std::string_view interval) {
  const std::pair<std::string_view, std::string_view> bounds =
      absl::StrSplit(interval, absl::MaxSplits('-', 1));
  uint32_t since = 0;
  uint32_t until = 0;
  if (!absl::SimpleAtoi(bounds.first, &since) || !absl::SimpleAtoi(bounds.second, &until))
    return std::nullopt;
  return HistoryRange::cover_interval(since, until);
}

template <class Request, class Response>
void serve_json(MasterClient& masters, ProtobufMethod<Request, Response> method,
                const Request& request, HttpCallback on_response) {
  masters.send_call(method, request, kQueryTimeout,
                    [on_response = std::move(on_response)](Result<Response> response) mutable {
                      on_response(make_json_response(response.and_then(encode_json)));
                    });
}

}  // namespace

Console::Console(Environment& environment, const ServerOptions& options, MasterClient& masters)
    : environment_(environment),
      masters_(masters),
      local_address_(options.get_advertised_address()),
      rpc_client_(environment) {
  record_console(local_address_, options.http_address);
  if (options.http_address.empty()) return;
  environment.get_loop().start_timer(ChartHistory::kSampleInterval, [this] { sample_metrics(); });
}

void Console::sample_metrics() {
  environment_.get_loop().start_timer(ChartHistory::kSampleInterval, [this] { sample_metrics(); });
  masters_.send_call(
      kGetClusterStatusMethod, make_status_request(), kQueryTimeout,
      [this](Result<pb::GetClusterStatusResponse> status) {
        if (!status) return;
        pb::ListStatementsRequest request;
        request.set_lists_only_gateways(true);
        masters_.send_call(
            kListStatementsMethod, request, kQueryTimeout,
            [this, status = *std::move(status)](const Result<pb::ListStatementsResponse>& listed) {
              if (!listed) return;
              std::vector<const ChartHistory::ProcessMetrics*> processes;
              for (const auto& server : status.servers()) processes.push_back(&server.metrics());
              for (const auto& gateway : listed->gateways())
                processes.push_back(&gateway.metrics());
              charts_.add_sample(environment_.get_loop().get_monotonic_time(), processes);
            });
      });
}

void Console::record_console(const Address& master_address, const Address& http_address) {
  if (http_address.empty()) return;
  const bool is_wildcard =
      http_address.starts_with("0.0.0.0:") || http_address.starts_with("[::]:");
  http_addresses_[master_address] = is_wildcard
                                        ? master_address.substr(0, master_address.rfind(':')) +
                                              http_address.substr(http_address.rfind(':'))
                                        : http_address;
}

HttpResponse Console::list_consoles() {
  for (const Address& address : masters_.get_addresses()) {
    rpc_client_.send_call(
        address, kListMastersMethod.id, {}, kQueryTimeout,
        [this, address](const Result<SharedBytes>& bytes) {
          if (!bytes) return;
          const auto response = parse_message<pb::ListMastersResponse>(bytes->get_view());
          if (!response) return;
          record_console(address, response->http_address());
          masters_.add_addresses({response->addresses().begin(), response->addresses().end()});
        });
  }
  pb::ConsoleList list;
  for (const auto& [master_address, http_address] : http_addresses_) {
    pb::ConsoleList::Console& console = *list.add_consoles();
    console.set_master_address(master_address);
    console.set_http_address(http_address);
    console.set_is_local(master_address == local_address_);
  }
  return make_json_response(encode_json(list));
}

void Console::serve_page(const std::string& path, HttpCallback on_response) {
  constexpr std::string_view kTablePrefix = "/api/tables/";
  if (uint64_t table_id = 0; path.starts_with(kTablePrefix) &&
                             absl::SimpleAtoi(path.substr(kTablePrefix.size()), &table_id)) {
    pb::DescribeTableRequest request;
    request.set_table_id(table_id);
    return serve_json(masters_, kDescribeTableMethod, request, std::move(on_response));
  }
  if (path == "/api/consoles") return on_response(list_consoles());
  if (path == "/api/status") {
    return serve_json(masters_, kGetClusterStatusMethod, make_status_request(),
                      std::move(on_response));
  }
  if (path == "/api/charts") {
    const EventLoop& loop = environment_.get_loop();
    return on_response(make_json_response(
        encode_json(charts_.describe_charts(loop.get_monotonic_time(), loop.get_wall_time()))));
  }
  if (constexpr std::string_view kPrefix = "/api/history/"; path.starts_with(kPrefix)) {
    const std::optional<HistoryRange> range = parse_interval(path.substr(kPrefix.size()));
    if (!range)
      return on_response({.status = 400, .body = "Expected SINCE-UNTIL in Unix seconds.\n"});
    return fetch_top_statements(
        environment_, masters_, *range,
        [on_response = std::move(on_response)](const Result<pb::TopStatements>& top) mutable {
          on_response(make_json_response(top.and_then(encode_json)));
        });
  }
  if (path == "/api/statements") {
    return masters_.send_call(kListStatementsMethod, {}, kQueryTimeout,
                              [on_response = std::move(on_response)](
                                  const Result<pb::ListStatementsResponse>& response) mutable {
                                on_response(make_json_response(
                                    response.transform(mask_statements).and_then(encode_json)));
                              });
  }
  if (path == "/api/tables")
    return serve_json(masters_, kListTablesMethod, {}, std::move(on_response));
  const StaticFile* file = std::ranges::find(kStaticFiles, path, &StaticFile::path);
  if (file == std::end(kStaticFiles))
    return on_response({.status = 404, .body = "No such page.\n"});
  on_response({.content_type = file->content_type, .body = file->contents});
}

}  // namespace nyala
