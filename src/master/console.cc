#include "master/console.h"

#include <algorithm>

#include "protocol/message_json.h"

namespace nyala {
namespace {

constexpr Duration kQueryTimeout = std::chrono::seconds(2);

// clang-format off
constexpr char kIndexHtml[] = {
#embed "console/index.html" suffix(, 0)
};
constexpr char kConsoleCss[] = {
#embed "console/console.css" suffix(, 0)
};
constexpr char kConsoleJs[] = {
#embed "console/console.js" suffix(, 0)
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

template <class Request, class Response>
void serve_json(MasterClient& masters, ProtobufMethod<Request, Response> method,
                const Request& request, HttpCallback on_response) {
  masters.send_call(method, request, kQueryTimeout,
                    [on_response = std::move(on_response)](Result<Response> response) mutable {
                      Result<std::string> json = response.and_then(encode_json);
                      if (!json) return on_response({.status = 503, .body = json.error().message});
                      on_response({.content_type = "application/json", .body = *std::move(json)});
                    });
}

}  // namespace

void serve_console_page(MasterClient& masters, const std::string& path, HttpCallback on_response) {
  if (path == "/api/status") {
    pb::GetClusterStatusRequest request;
    request.set_includes_metrics(true);
    return serve_json(masters, kGetClusterStatusMethod, request, std::move(on_response));
  }
  if (path == "/api/tables")
    return serve_json(masters, kListTablesMethod, {}, std::move(on_response));
  const StaticFile* file = std::ranges::find(kStaticFiles, path, &StaticFile::path);
  if (file == std::end(kStaticFiles))
    return on_response({.status = 404, .body = "No such page.\n"});
  on_response({.content_type = file->content_type, .body = file->contents});
}

}  // namespace nyala
