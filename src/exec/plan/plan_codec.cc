#include "exec/plan/plan_codec.h"

#include "common/bytes.h"
#include "common/limits.h"
#include "common/list_reader.h"
#include "exec/expression/lookup_table.h"

namespace nyala {
namespace {

constexpr uint8_t kPlanFormatVersion = 4;
/// A plan without the fields of kScanBoundsFeature has this version.
constexpr uint8_t kUnboundedFormatVersion = 3;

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

template <class ReadKeys, class ReadTree>
Result<ScanPlan> read_plan(ByteReader& reader, ReadKeys read_keys, ReadTree read_tree) {
  const size_t size_bytes = reader.get_remaining().size();
  const auto read_optional_tree = [&] -> std::optional<Expression> {
    if (!read_flag(reader)) return std::nullopt;
    return read_tree();
  };
  const auto version = reader.read_fixed<uint8_t>();
  if (version != kPlanFormatVersion && version != kUnboundedFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "decode_scan_plan: unknown format version: expected={} actual={}",
                      kPlanFormatVersion, version);
  }
  ScanPlan plan;
  if (read_flag(reader)) plan.keys = read_keys();
  plan.filter = read_optional_tree();
  plan.projections = read_list(reader, read_tree);
  plan.aggregates = read_list(reader, [&] {
    return Aggregate{reader.read_fixed<AggregateKind>(), read_optional_tree(),
                     read_optional_tree()};
  });
  plan.is_aggregation = read_flag(reader);
  plan.sort_keys = read_list(
      reader, [&] { return SortKey{read_uint32(reader), read_flag(reader), read_flag(reader)}; });
  if (read_flag(reader)) plan.limit = reader.read_varint();
  if (read_flag(reader)) plan.max_group_count = reader.read_varint();
  plan.group_filter = read_optional_tree();
  plan.allows_group_pruning = read_flag(reader);
  plan.copy_count = read_uint32(reader);
  plan.allows_scan_cache = read_flag(reader);
  plan.absent_since = {reader.read_varint()};
  plan.checks_all_writes = read_flag(reader);
  if (version != kUnboundedFormatVersion) {
    if (read_flag(reader)) plan.max_result_bytes = reader.read_varint();
    plan.block_sampling_factor = read_uint32(reader);
  }
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "decode_scan_plan: the plan is malformed or nested more than {} levels deep: "
                      "size_bytes={}",
                      kMaxExpressionDepth, size_bytes);
  }
  return plan;
}

/// A value in a vector that has grown by doubling, and its entries in a LookupTable.
constexpr size_t kBytesPerValue = 160;
/// A string is in the plan, in the identity of its node, and in a key selection or a pattern.
constexpr size_t kStringCopyCount = 3;
constexpr size_t kBytesPerWildcard = 128;

/// Consumes the values of an expression of `kind`.
size_t estimate_value_bytes(ByteReader& reader, ExpressionKind kind) {
  const size_t count = reader.read_count();
  const size_t key_count = kind == ExpressionKind::kLookup ? count / 2 : count;
  size_t size_bytes = count * kBytesPerValue;
  exec::Bounds key_bounds;
  for (size_t index = 0; index < count && !reader.has_failed(); ++index) {
    const Value value = read_value(reader);
    if (const auto* text = std::get_if<std::string>(&value)) {
      size_bytes += kStringCopyCount * text->size();
      if (kind != ExpressionKind::kLike) continue;
      size_bytes +=
          kBytesPerWildcard * (std::ranges::count(*text, '_') + std::ranges::count(*text, '%'));
    } else if (const auto* key = std::get_if<int64_t>(&value);
               key != nullptr && index < key_count) {
      key_bounds.include_bounds({*key, *key});
    }
  }
  return size_bytes +
         sizeof(uint32_t) * exec::LookupTable::count_dense_codes(key_bounds, key_count);
}

}  // namespace

std::string encode_scan_plan(const ScanPlan& plan) {
  std::string encoded;
  ByteWriter writer(encoded);
  const bool has_bounds = plan.max_result_bytes || plan.block_sampling_factor != 1;
  writer.write_fixed(has_bounds ? kPlanFormatVersion : kUnboundedFormatVersion);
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
  writer.write_varint(plan.absent_since.value);
  writer.write_fixed<uint8_t>(plan.checks_all_writes);
  if (!has_bounds) return encoded;
  writer.write_fixed<uint8_t>(plan.max_result_bytes.has_value());
  if (plan.max_result_bytes) writer.write_varint(*plan.max_result_bytes);
  writer.write_varint(plan.block_sampling_factor);
  return encoded;
}

Result<ScanPlan> decode_scan_plan(std::string_view encoded) {
  ByteReader reader(encoded);
  const auto read_key = [&] { return std::string(reader.read_string()); };
  return read_plan(
      reader, [&] { return read_list(reader, read_key); }, [&] { return read_expression(reader); });
}

Result<size_t> estimate_plan_bytes(std::string_view encoded) {
  ByteReader reader(encoded);
  size_t size_bytes = 0;
  const auto skip_keys = [&] {
    for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
      size_bytes += kStringCopyCount * (sizeof(std::string) + reader.read_string().size());
    }
    return std::nullopt;
  };
  const auto skip_values = [&](ExpressionKind kind) {
    size_bytes += estimate_value_bytes(reader, kind);
    return std::vector<Value>();
  };
  RETURN_IF_ERROR(
      read_plan(reader, skip_keys, [&] { return read_expression(reader, skip_values); }));
  return size_bytes;
}

}  // namespace nyala
