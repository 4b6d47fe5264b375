// Command-line options whose values are paths.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "common/local_path.h"

namespace nyala {

/// check_local_path as a validator of CLI11. Returns an empty string for a local path.
inline std::string validate_path_option(const std::string& path) {
  const Result<void> result = check_local_path(path);
  return result ? "" : result.error().message;
}

/// As CLI::App::add_option, for one or more local paths.
CLI::Option* add_path_option(CLI::App& command, const std::string& name, auto& target,
                             const std::string& description) {
  return command.add_option(name, target, description)
      ->type_name("PATH")
      ->check(validate_path_option);
}

}  // namespace nyala
