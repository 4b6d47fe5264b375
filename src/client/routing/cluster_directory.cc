#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "client/blocking_client.h"
#include "common/local_path.h"

namespace nyala {

Result<ConnectOptions> read_cluster_directory(const std::string& directory) {
  RETURN_IF_ERROR(check_local_path(directory));
  const std::filesystem::path path = std::filesystem::path(directory) / "cluster.json";
  std::ifstream file(path);
  if (!file) {
    return make_error(ErrorCode::kNotFound,
                      "cannot read {}: create the cluster with `nyala cluster start --dir {}`",
                      path.string(), directory);
  }
  ConnectOptions options;
  try {
    nlohmann::json::parse(file).at("master_addresses").get_to(options.client.master_addresses);
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.string(),
                      exception.what());
  }
  options.credentials_directory = std::filesystem::path(directory) / "credentials" / "admin";
  return options;
}

}  // namespace nyala
