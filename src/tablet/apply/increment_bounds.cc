#include "tablet/apply/increment_bounds.h"

#include <cmath>
#include <limits>
#include <map>

#include "tablet/tablet_command.h"

namespace nyala {
namespace {

constexpr uint32_t kCheckBatchIndex = UINT32_MAX;

/// The magnitude of a value of any numeric type. Integers and decimals use only the first member.
struct Magnitude {
  /// Sums saturate here. Twice it does not overflow.
  static constexpr Int128 kMaxExact = std::numeric_limits<Int128>::max() / 2;

  static Magnitude from_value(const ValueView& value) {
    const auto clamp_exact = [](Int128 exact) {
      return Magnitude{exact < -kMaxExact || exact > kMaxExact ? kMaxExact
                                                               : std::max(exact, -exact)};
    };
    if (const auto* integer = std::get_if<int64_t>(&value)) return clamp_exact(*integer);
    if (const auto* wide = std::get_if<Int128>(&value)) return clamp_exact(*wide);
    // A sum with an infinity or a NaN does not overflow.
    const auto* real = std::get_if<double>(&value);
    return {.real = real != nullptr && std::isfinite(*real) ? std::abs(*real) : 0};
  }

  void add_magnitude(Magnitude other) {
    exact = std::min(exact + other.exact, kMaxExact);
    real += other.real;
  }
  void raise_to(Magnitude other) {
    exact = std::max(exact, other.exact);
    real = std::max(real, other.real);
  }

  Int128 exact = 0;
  double real = 0;
};

struct CellBound {
  /// Of the greatest value that an operation sets.
  Magnitude assigned;
  /// The sum over all increments.
  Magnitude added;
  bool is_incremented = false;
};

/// By column and key. Its order is that of the checks, and so the same on every replica.
using CellBounds = std::map<ColumnId, std::map<std::string_view, CellBound>>;

void add_operations(std::string_view operations, const absl::flat_hash_set<uint64_t>& shared_keys,
                    CellBounds& bounds) {
  thread_local OperationReader reader;
  for (reader.reset_input(operations); reader.advance_run();) {
    const WriteSpec& spec = reader.get_spec();
    while (reader.advance_row()) {
      // Other operations on a shared key are parked until no vote checks it.
      if (!can_share_keys(spec) || !shared_keys.contains(hash_bytes(reader.get_key()))) continue;
      for (size_t index = 0; index < spec.assignments.size(); ++index) {
        const Assignment& assignment = spec.assignments[index];
        const ValueView& value = reader.get_values()[index];
        if (std::holds_alternative<std::string_view>(value)) continue;
        CellBound& bound = bounds[assignment.column][reader.get_key()];
        if (assignment.update_action == UpdateAction::kIncrement) {
          // That also covers the value as an inserted one.
          bound.added.add_magnitude(Magnitude::from_value(value));
          bound.is_incremented = true;
        } else {
          bound.assigned.raise_to(Magnitude::from_value(value));
        }
      }
    }
  }
}

void add_work(const Work& work, const absl::flat_hash_set<uint64_t>& shared_keys,
              CellBounds& bounds) {
  if (work.write_index)
    return add_operations(decode_blocked_write(work.write_command).operations, shared_keys, bounds);
  // A reservation has no operations, and staged work shares no key.
  if (work.body.chunks.empty() || work.body.staged_chunk_count != 0) return;
  for (ByteReader reader(work.body.chunks.back().groups.get_view()); !reader.is_at_end();)
    add_operations(read_group(reader).operations, shared_keys, bounds);
}

/// Returns the amount that the stored value must tolerate in both directions, and its negation.
std::optional<std::pair<ValueView, ValueView>> compute_margin(const ColumnSchema& column,
                                                              const CellBound& bound) {
  Magnitude margin = bound.assigned;
  margin.raise_to(Magnitude::from_value(view_value(column.default_value)));
  margin.add_magnitude(bound.added);
  const PhysicalType type = get_physical_type(column.type);
  if (type == PhysicalType::kDouble) {
    const double limit = column.type.kind == TypeKind::kFloat32
                             ? std::numeric_limits<float>::max()
                             : std::numeric_limits<double>::max();
    // A rounding can double an amount, so the margin is wide instead of exact.
    if (margin.real > limit / 8) return std::nullopt;
    return std::pair(limit / 2, -limit / 2);
  }
  if (type == PhysicalType::kBytes || margin.exact == Magnitude::kMaxExact ||
      margin.exact > get_integer_range(column.type).max) {
    return std::nullopt;
  }
  if (type == PhysicalType::kInt128) return std::pair(margin.exact, -margin.exact);
  return std::pair(static_cast<int64_t>(margin.exact), -static_cast<int64_t>(margin.exact));
}

/// Returns false if a margin does not exist.
bool append_checks(const ColumnSchema& column, const CellBounds::mapped_type& bounds,
                   std::string& operations) {
  std::string rows;
  ByteWriter row_writer(rows);
  size_t row_count = 0;
  for (const auto& [key, bound] : bounds) {
    if (!bound.is_incremented) continue;
    const auto margin = compute_margin(column, bound);
    if (!margin) return false;
    const auto& [positive, negative] = *margin;
    for (const ValueView& amount : {positive, negative, negative, positive}) {
      row_writer.write_string(key);
      write_value(row_writer, amount);
      ++row_count;
    }
  }
  if (row_count == 0) return true;
  ByteWriter writer(operations);
  writer.write_raw(encode_write_spec(
      {OperationKind::kUpdate, {{column.id, UpdateAction::kIncrement, /*sets_on_insert=*/false}}}));
  writer.write_varint(row_count);
  writer.write_raw(rows);
  return true;
}

}  // namespace

std::optional<Work> add_bound_checks(const Schema& schema, const WorkQueue& queue, const Work& work,
                                     const absl::flat_hash_set<uint64_t>& shared_keys) {
  CellBounds bounds;
  add_work(work, shared_keys, bounds);
  queue.visit_work([&](const Work& other) { add_work(other, shared_keys, bounds); });
  std::string operations;
  for (const auto& [column_id, column_bounds] : bounds) {
    // Work of an earlier schema version is rejected if it writes a dropped column.
    const ColumnSchema* column = schema.find_column(column_id);
    if (column != nullptr && !append_checks(*column, column_bounds, operations))
      return std::nullopt;
  }
  std::string groups;
  if (!operations.empty()) {
    append_group(groups, {kCheckBatchIndex, OutcomeSet{RowOutcome::kUpdated, RowOutcome::kNotFound},
                          operations});
  }
  const TransactionBody::Chunk& chunk = work.body.chunks.back();
  groups += chunk.groups.get_view();
  return Work{.id = work.id,
              .body = {.chunks = {{chunk.schema_version, SharedBytes(std::move(groups))}},
                       .has_checked_rows = true}};
}

bool depends_on_shared_keys(const RowRejection& rejection) {
  return rejection.batch_index == kCheckBatchIndex || rejection.outcome == RowOutcome::kNotFound;
}

}  // namespace nyala
