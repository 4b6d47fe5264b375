#include "exec/plan_codec.h"

#include "common/bytes.h"
#include "common/limits.h"
#include "common/list_reader.h"

namespace nyala {
namespace {

constexpr uint8_t kPlanFormatVersion = 3;

void write_optional_expression(ByteWriter& writer, const std::optional<Expression>& expression) {
  writer.write_fixed<uint8_t>(expression.has_value());
  if (expression) write_expression(writer, *expression);
}

bool read_flag(ByteReader& reader) {
  const auto flag = reader.read_fixed<uint8_t>();
  if (flag > 1) reader.mark_failed();
  return flag == 1;
}

uint32_t read_uint32(ByteReader& reader) {
  const uint64_t value = reader.read_varint();
  if (value > UINT32_MAX) reader.mark_failed();
  return static_cast<uint32_t>(value);
}

std::optional<Expression> read_optional_expression(ByteReader& reader) {
  if (!read_flag(reader)) return std::nullopt;
  return read_expression(reader);
}

}  // namespace

std::string encode_scan_plan(const ScanPlan& plan) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed(kPlanFormatVersion);
  writer.write_fixed<uint8_t>(plan.keys.has_value());
  if (plan.keys) {
    writer.write_varint(plan.keys->size());
    for (const std::string& key : *plan.keys) writer.write_string(key);
  }
  write_optional_expression(writer, plan.filter);
  writer.write_varint(plan.projections.size());
  for (const Expression& projection : plan.projections) write_expression(writer, projection);
  writer.write_varint(plan.aggregates.size());
  for (const Aggregate& aggregate : plan.aggregates) {
    writer.write_fixed(aggregate.kind);
    write_optional_expression(writer, aggregate.argument);
    write_optional_expression(writer, aggregate.filter);
  }
  writer.write_fixed<uint8_t>(plan.is_aggregation);
  writer.write_varint(plan.sort_keys.size());
  for (const SortKey& sort_key : plan.sort_keys) {
    writer.write_varint(sort_key.output_index);
    writer.write_fixed<uint8_t>(sort_key.is_descending);
    writer.write_fixed<uint8_t>(sort_key.has_nulls_first);
  }
  for (const std::optional<uint64_t>& count : {plan.limit, plan.max_group_count}) {
    writer.write_fixed<uint8_t>(count.has_value());
    if (count) writer.write_varint(*count);
  }
  write_optional_expression(writer, plan.group_filter);
  writer.write_fixed<uint8_t>(plan.allows_group_pruning);
  writer.write_varint(plan.copy_count);
  writer.write_fixed<uint8_t>(plan.allows_scan_cache);
  return encoded;
}

Result<ScanPlan> decode_scan_plan(std::string_view encoded) {
  ByteReader reader(encoded);
  if (const auto version = reader.read_fixed<uint8_t>(); version != kPlanFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "decode_scan_plan: unknown format version: expected={} actual={}",
                      kPlanFormatVersion, version);
  }
  ScanPlan plan;
  if (read_flag(reader)) {
    plan.keys = read_list(reader, [&] { return std::string(reader.read_string()); });
  }
  plan.filter = read_optional_expression(reader);
  plan.projections = read_list(reader, [&] { return read_expression(reader); });
  plan.aggregates = read_list(reader, [&] {
    return Aggregate{reader.read_fixed<AggregateKind>(), read_optional_expression(reader),
                     read_optional_expression(reader)};
  });
  plan.is_aggregation = read_flag(reader);
  plan.sort_keys = read_list(
      reader, [&] { return SortKey{read_uint32(reader), read_flag(reader), read_flag(reader)}; });
  if (read_flag(reader)) plan.limit = reader.read_varint();
  if (read_flag(reader)) plan.max_group_count = reader.read_varint();
  plan.group_filter = read_optional_expression(reader);
  plan.allows_group_pruning = read_flag(reader);
  plan.copy_count = read_uint32(reader);
  plan.allows_scan_cache = read_flag(reader);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "decode_scan_plan: the plan is malformed or nested more than {} levels deep: "
                      "size_bytes={}",
                      kMaxExpressionDepth, encoded.size());
  }
  return plan;
}

}  // namespace nyala
