// The benchmark's data. Every value is a pure function of the seed, the shipment and the version of
// its column group, so the checker stores versions instead of rows.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/schema.h"
#include "common/data/types.h"
#include "common/result.h"

namespace nyala::workload {

inline constexpr int64_t kMicrosecondsPerSecond = 1'000'000;
inline constexpr int64_t kMicrosecondsPerHour = 3600 * kMicrosecondsPerSecond;
inline constexpr uint64_t kDepotCount = 500;
inline constexpr uint64_t kCustomerCount = 100'000;
inline constexpr auto kRegions =
    std::to_array<std::string_view>({"baltic", "benelux", "alpine", "iberia", "nordic", "balkans",
                                     "france", "germany", "italy", "poland", "danube", "isles"});

/// The columns that one kind of write sets. An insert sets all three groups.
enum class ColumnGroup : uint8_t { kStatic, kTelemetry, kBilling };

class ValueSource;

struct ColumnDefinition {
  std::string_view name;
  Type type;
  ColumnGroup group;
  /// The fraction of rows in which the column is NULL.
  double null_fraction;
  ValueView (*generate_value)(ValueSource& source);
};

/// shipment_id is first.
std::span<const ColumnDefinition> get_shipment_columns();
size_t find_column_index(std::string_view name);

/// Holds the text of a generated value.
using TextBuffer = std::array<char, 32>;

class Dataset {
 public:
  Dataset(uint64_t seed, uint64_t initial_row_count, bool updates_text = false)
      : seed_(seed), initial_row_count_(initial_row_count), updates_text_(updates_text) {}

  uint64_t get_seed() const { return seed_; }
  bool has_text_updates() const { return updates_text_; }
  /// The initial shipments have the IDs [0, initial_row_count).
  uint64_t get_initial_row_count() const { return initial_row_count_; }
  /// "Recent" is this many of the newest rows.
  uint64_t get_recent_row_count() const { return initial_row_count_ / 6; }
  /// Ascends with `shipment_id`. The initial rows span 72 hours whatever their count.
  int64_t get_creation_time(uint64_t shipment_id) const;
  /// With `updates_text`, telemetry also sets two dictionary and two unique text columns.
  ColumnGroup get_column_group(size_t column_index) const;

  /// `version` is 0 for an inserted row, and otherwise the event number of the write that set the
  /// column's group. A text result may refer to `buffer`.
  ValueView generate_value(size_t column_index, uint64_t shipment_id, uint64_t version,
                           TextBuffer& buffer) const;

 private:
  uint64_t seed_;
  uint64_t initial_row_count_;
  bool updates_text_;
};

/// Maps a uniform fraction to a rank in [0, count) with Zipf exponent 0.99.
class ZipfDistribution {
 public:
  explicit ZipfDistribution(uint64_t count);
  uint64_t get_rank(double fraction) const;

 private:
  uint64_t count_;
  double lower_integral_;
  double integral_range_;
};

/// Returns the customer with popularity `rank`.
int64_t get_customer_id(uint64_t rank);
std::string_view get_depot_country(uint64_t depot_id);

/// Returns the statement that creates a table with the columns of `shipments`.
std::string make_create_statement(std::string_view table_name, size_t tablet_count);
/// Returns the statements that create `shipments`, and create and fill `depots`.
std::vector<std::string> get_setup_statements(size_t tablet_count);

/// Fails unless `schema` starts with the columns that get_setup_statements creates.
Result<void> check_shipment_columns(const Schema& schema);

}  // namespace nyala::workload
