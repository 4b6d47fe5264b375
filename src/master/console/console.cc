#include "master/console/console.h"

#include <absl/strings/numbers.h>

#include <algorithm>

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
    : masters_(masters),
      local_address_(options.get_advertised_address()),
      rpc_client_(environment) {
  record_console(local_address_, options.http_address);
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
    pb::GetClusterStatusRequest request;
    request.set_includes_metrics(true);
    return serve_json(masters_, kGetClusterStatusMethod, request, std::move(on_response));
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
