// Defines encode_stage_plan and decode_stage_plan of stage_plan.h.
#include "exec/exchange/stage_plan.h"
#include "exec/plan/plan_codec.h"

namespace nyala {
namespace {

constexpr uint8_t kStageFormatVersion = 1;

/// Lists the fields of a part of a stage in wire order, for both directions.
template <class Part>
void visit_parts(auto& codec, Part& part) {
  using Plain = std::remove_const_t<Part>;
  if constexpr (std::is_same_v<Plain, StagePlan>) {
    codec.code_parts(part.source, part.joins, part.plan, part.output);
  } else if constexpr (std::is_same_v<Plain, PartitionSource>) {
    codec.code_parts(part.row_types, part.aggregation, part.first_rows, part.columns,
                     part.has_partial_groups, part.partitions_per_bucket);
  } else if constexpr (std::is_same_v<Plain, StageJoin>) {
    codec.code_parts(part.kind, part.filter, part.keys, part.build_types, part.first_column,
                     part.condition, part.is_partitioned);
  } else if constexpr (std::is_same_v<Plain, StageOutput>) {
    codec.code_parts(part.key_indexes, part.partition_count, part.is_by_bucket, part.pass_index,
                     part.pass_count, part.combiner);
  } else if constexpr (std::is_same_v<Plain, FirstRowSelection>) {
    codec.code_parts(part.key_count, part.sort_keys);
  } else if constexpr (std::is_same_v<Plain, SortKey>) {
    codec.code_parts(part.output_index, part.is_descending, part.has_nulls_first);
  } else {
    static_assert(std::is_same_v<Plain, ColumnId>);
    codec.code_parts(part.value);
  }
}

struct PartEncoder {
  ByteWriter writer;

  void code_parts(const auto&... parts) { (write_part(parts), ...); }

  void write_part(const Type& type) { write_type(writer, type); }
  void write_part(const Expression& expression) { write_expression(writer, expression); }
  void write_part(const ScanPlan& plan) { writer.write_string(encode_scan_plan(plan)); }
  template <class T>
  void write_part(const std::optional<T>& part) {
    write_part(part.has_value());
    if (part) write_part(*part);
  }
  template <class T>
  void write_part(const std::vector<T>& parts) {
    writer.write_varint(parts.size());
    for (const T& part : parts) write_part(part);
  }
  template <class T>
  void write_part(const T& part) {
    if constexpr (std::is_scalar_v<T>) {
      writer.write_varint(static_cast<uint64_t>(part));
    } else {
      visit_parts(*this, part);
    }
  }
};

struct PartDecoder {
  ByteReader reader;

  void code_parts(auto&... parts) { (read_part(parts), ...); }

  template <class T>
  T read_scalar(T min, T max) {
    const uint64_t value = reader.read_varint();
    if (value >= static_cast<uint64_t>(min) && value <= static_cast<uint64_t>(max)) {
      return static_cast<T>(value);
    }
    reader.mark_failed();
    return min;
  }
  void read_part(bool& flag) { flag = read_scalar(false, true); }
  void read_part(uint32_t& number) { number = read_scalar<uint32_t>(0, UINT32_MAX); }
  void read_part(JoinKind& kind) { kind = read_scalar(JoinKind::kInner, JoinKind::kAnti); }
  void read_part(Type& type) { type = read_type(reader); }
  void read_part(Expression& expression) { expression = read_expression(reader); }
  void read_part(ScanPlan& plan) {
    Result<ScanPlan> decoded = decode_scan_plan(reader.read_string());
    if (!decoded) return reader.mark_failed();
    plan = *std::move(decoded);
  }
  template <class T>
  void read_part(std::optional<T>& part) {
    if (read_scalar(false, true)) read_part(part.emplace());
  }
  template <class T>
  void read_part(std::vector<T>& parts) {
    const size_t count = reader.read_count();
    while (parts.size() < count && !reader.has_failed()) read_part(parts.emplace_back());
  }
  template <class T>
  void read_part(T& part) {
    visit_parts(*this, part);
  }
};

}  // namespace

std::string encode_stage_plan(const StagePlan& stage) {
  std::string encoded(1, static_cast<char>(kStageFormatVersion));
  PartEncoder{ByteWriter(encoded)}.write_part(stage);
  return encoded;
}

Result<StagePlan> decode_stage_plan(std::string_view encoded) {
  PartDecoder decoder{ByteReader(encoded)};
  const auto version = decoder.reader.read_fixed<uint8_t>();
  if (version != kStageFormatVersion) decoder.reader.mark_failed();
  StagePlan stage;
  decoder.read_part(stage);
  if (!decoder.reader.has_failed() && decoder.reader.is_at_end()) return stage;
  return make_error(ErrorCode::kInvalidArgument,
                    "decode_stage_plan: malformed stage: size_bytes={} format_version={} "
                    "expected_format_version={}",
                    encoded.size(), version, kStageFormatVersion);
}

}  // namespace nyala
