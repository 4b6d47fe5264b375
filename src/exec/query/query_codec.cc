#include "exec/query/query_codec.h"

#include <concepts>

#include "common/bytes.h"
#include "exec/plan/plan_codec.h"

namespace nyala {
namespace {

constexpr uint8_t kTaskFormatVersion = 1;

/// Calls `visit` with the fields of `value`, in the order of the format.
template <class T, class Visit>
void visit_fields(T& value, Visit visit) {
  using Struct = std::remove_const_t<T>;
  if constexpr (std::same_as<Struct, TaskPlan>) {
    visit(value.plan.nodes, value.partition_key_indexes);
  } else if constexpr (std::same_as<Struct, QueryNode>) {
    visit(value.operation, value.inputs, value.estimated_row_count);
  } else if constexpr (std::same_as<Struct, TableNode>) {
    visit(value.table_index, value.plan, value.is_partial);
  } else if constexpr (std::same_as<Struct, InputNode>) {
    visit(value.input_index, value.types, value.partition_key_indexes);
  } else if constexpr (std::same_as<Struct, ValuesNode>) {
    visit(value.rows);
  } else if constexpr (std::same_as<Struct, SelectNode>) {
    visit(value.plan, value.is_partial);
  } else if constexpr (std::same_as<Struct, JoinNode>) {
    visit(value.kind, value.keys, value.condition, value.output_indexes);
  } else if constexpr (std::same_as<Struct, JoinKey>) {
    visit(value.left_index, value.right_index, value.null_comparison);
  } else if constexpr (std::same_as<Struct, SortNode>) {
    visit(value.keys, value.offset, value.limit);
  } else if constexpr (std::same_as<Struct, SortKey>) {
    visit(value.output_index, value.is_descending, value.has_nulls_first);
  } else if constexpr (std::same_as<Struct, WindowNode>) {
    visit(value.partition_indexes, value.order_keys, value.functions, value.tie_keys);
  } else if constexpr (std::same_as<Struct, WindowFunction>) {
    visit(value.kind, value.argument_index, value.parameter, value.default_index, value.frame.unit,
          value.frame.start_offset, value.frame.end_offset);
  } else {
    static_assert(std::same_as<Struct, UnionNode>);
  }
}

struct FieldWriter {
  ByteWriter& writer;

  template <class T>
  void write_field(const T& value) {
    if constexpr (std::is_scalar_v<T>) {
      writer.write_fixed(value);
    } else {
      visit_fields(value, [&](const auto&... fields) { (write_field(fields), ...); });
    }
  }
  template <class T>
  void write_field(const std::vector<T>& elements) {
    writer.write_varint(elements.size());
    for (const T& element : elements) write_field(element);
  }
  template <class T>
  void write_field(const std::optional<T>& value) {
    write_field(value.has_value());
    if (value) write_field(*value);
  }
  template <class... Alternatives>
  void write_field(const std::variant<Alternatives...>& value) {
    writer.write_varint(value.index());
    std::visit([&](const auto& alternative) { write_field(alternative); }, value);
  }
  void write_field(const Type& type) { write_type(writer, type); }
  void write_field(const Expression& expression) { write_expression(writer, expression); }
  void write_field(const ScanPlan& plan) { writer.write_string(encode_scan_plan(plan)); }
  void write_field(const ColumnBatch& batch) { write_column_batch(writer, batch); }
};

struct FieldReader {
  ByteReader& reader;

  template <class T>
  void read_field(T& value) {
    if constexpr (std::is_scalar_v<T>) {
      value = reader.read_fixed<T>();
    } else {
      visit_fields(value, [&](auto&... fields) { (read_field(fields), ...); });
    }
  }
  template <class T>
  void read_field(std::vector<T>& elements) {
    const size_t count = reader.read_count();
    while (elements.size() < count && !reader.has_failed()) read_field(elements.emplace_back());
  }
  template <class T>
  void read_field(std::optional<T>& value) {
    bool has_value = false;
    read_field(has_value);
    value.reset();
    if (has_value) read_field(value.emplace());
  }
  template <class... Alternatives>
  void read_field(std::variant<Alternatives...>& value) {
    const uint64_t index = reader.read_varint();
    uint64_t candidate = 0;
    ((candidate++ == index ? read_field(value.template emplace<Alternatives>()) : void()), ...);
    if (index >= candidate) reader.mark_failed();
  }
  void read_field(bool& flag) {
    const auto byte = reader.read_fixed<uint8_t>();
    if (byte > 1) reader.mark_failed();
    flag = byte == 1;
  }
  void read_field(Type& type) { type = read_type(reader); }
  void read_field(Expression& expression) { expression = read_expression(reader); }
  void read_field(ScanPlan& plan) { store_result(decode_scan_plan(reader.read_string()), plan); }
  void read_field(ColumnBatch& batch) { store_result(read_column_batch(reader), batch); }

  template <class T>
  void store_result(Result<T> result, T& value) {
    if (!result) return reader.mark_failed();
    value = *std::move(result);
  }
};

}  // namespace

std::string encode_task_plan(const TaskPlan& plan) {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_fixed(kTaskFormatVersion);
  FieldWriter{writer}.write_field(plan);
  return encoded;
}

Result<TaskPlan> decode_task_plan(std::string_view encoded) {
  ByteReader reader(encoded);
  if (reader.read_fixed<uint8_t>() != kTaskFormatVersion) reader.mark_failed();
  TaskPlan plan;
  FieldReader{reader}.read_field(plan);
  if (reader.has_failed() || !reader.is_at_end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "decode_task_plan: malformed plan: size_bytes={} expected_format_version={}",
                      encoded.size(), kTaskFormatVersion);
  }
  return plan;
}

}  // namespace nyala
