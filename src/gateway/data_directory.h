// The files that Nyala adds to a gateway's PostgreSQL data directory, relative to that directory.
// The program that starts the gateway and the extension share these names.
#pragma once

namespace nyala::gateway_files {

/// Written before the server starts.
inline constexpr char kExtension[] = "nyala.so";
inline constexpr char kCredentialsDirectory[] = "nyala_credentials";
inline constexpr char kPassword[] = "nyala_password";
inline constexpr char kHttpPassword[] = "nyala_http_password";

/// Created by the extension once it has applied the DDL log and accepts connections.
inline constexpr char kReadyMarker[] = "nyala_ready";
/// Created by the status worker once it serves nyala.http_address, if that is set.
inline constexpr char kHttpMarker[] = "nyala_http_ready";
/// The masters' addresses as last reported, one per line.
inline constexpr char kMasterAddresses[] = "nyala_masters";
/// Followed by a number: the sockets of the shared client.
inline constexpr char kSharedClientSocketPrefix[] = "nyala_client_";
/// The schemas and routes of tables, shared by all backends.
inline constexpr char kTableCacheDirectory[] = "nyala_tables";
/// See catalog/history/change_log.h.
inline constexpr char kCatalogChanges[] = "nyala_catalog_changes";
inline constexpr char kDdlTimestamps[] = "nyala_ddl_timestamps";

}  // namespace nyala::gateway_files

namespace nyala {

/// The only database.
inline constexpr char kGatewayDatabaseName[] = "nyala";
/// Not "nyala", which would put the extension's schema first in the default search path.
inline constexpr char kGatewaySuperuserName[] = "postgres";

}  // namespace nyala
