#include "ingest/kafka/kafka_source.h"

#include <absl/strings/ascii.h>

#include <fstream>
#include <future>

#include "ingest/kafka/group_member.h"
#include "ingest/kafka/stream_registration.h"

namespace nyala {
namespace {

/// The error omits `line`, which may be a password.
Result<void> add_property(std::string_view line, std::string_view origin,
                          KafkaProperties& properties) {
  const size_t separator_offset = line.find('=');
  if (separator_offset == std::string_view::npos)
    return make_error(ErrorCode::kInvalidArgument, "{}: expected NAME=VALUE", origin);
  properties[std::string(absl::StripAsciiWhitespace(line.substr(0, separator_offset)))] =
      absl::StripAsciiWhitespace(line.substr(separator_offset + 1));
  return {};
}

Result<KafkaProperties> read_properties(const KafkaOptions& options) {
  KafkaProperties properties;
  if (const std::string& path = options.properties_path; !path.empty()) {
    std::ifstream file(path);
    size_t line_number = 1;
    for (std::string line; std::getline(file, line); ++line_number) {
      absl::StripAsciiWhitespace(&line);
      if (line.empty() || line.starts_with('#')) continue;
      RETURN_IF_ERROR(add_property(line, fmt::format("{}:{}", path, line_number), properties));
    }
    if (!file.eof()) return make_error(ErrorCode::kIoError, "cannot read {}", path);
  }
  for (const std::string& property : options.properties)
    RETURN_IF_ERROR(add_property(property, "--property", properties));
  if (!properties.emplace("group.id", options.group).second)
    return make_error(ErrorCode::kInvalidArgument, "pass --group instead of property group.id");
  if (!options.brokers.empty()) properties["bootstrap.servers"] = options.brokers;
  if (!properties.contains("bootstrap.servers"))
    return make_error(ErrorCode::kInvalidArgument, "pass --brokers HOST:PORT,...");
  return properties;
}

}  // namespace

Result<void> ingest_from_kafka(const IngestContext& context, KafkaOptions options) {
  const bool has_default_group = options.group.empty();
  if (has_default_group) options.group = make_default_group(options.table_name);
  std::ranges::sort(options.topics);
  options.topics.erase(std::ranges::unique(options.topics).begin(), options.topics.end());
  ASSIGN_OR_RETURN(const KafkaProperties properties, read_properties(options));
  RETURN_IF_ERROR(register_stream(context, options, properties, has_default_group));
  std::atomic<bool> has_failed = false;
  IngestContext member_context = context;
  member_context.is_stop_requested = [&] { return has_failed || context.is_stop_requested(); };
  const auto run_member = [&](size_t index) noexcept {
    KafkaProperties member_properties = properties;
    if (properties.contains("group.instance.id"))
      member_properties["group.instance.id"] += fmt::format("-{}", index);
    Result<void> result =
        run_group_member(member_context, options, member_properties, has_default_group);
    if (!result) has_failed = true;
    return result;
  };
  std::vector<std::future<Result<void>>> members(options.thread_count);
  for (size_t index = 0; index < members.size(); ++index)
    members[index] = std::async(std::launch::async, run_member, index);
  Result<void> first_failure;
  for (auto& member : members) {
    Result<void> result = member.get();
    if (first_failure && !result && result.error().code != ErrorCode::kCancelled)
      first_failure = std::move(result);
  }
  return first_failure;
}

}  // namespace nyala
