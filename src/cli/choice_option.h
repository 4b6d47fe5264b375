// An option whose value is one of a few names.
#pragma once

#include <CLI/CLI.hpp>
#include <map>
#include <string>

namespace nyala {

/// `target` must outlive the parsing of `command`.
template <class Choice>
void add_choice_option(CLI::App& command, const std::string& name, Choice& target,
                       const std::map<std::string, Choice>& choices, const std::string& help) {
  command
      .add_option_function<std::string>(
          name, [&target, choices](const std::string& value) { target = choices.at(value); }, help)
      ->transform(CLI::IsMember(choices, CLI::ignore_case));
}

}  // namespace nyala
