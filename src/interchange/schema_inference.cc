#include "interchange/schema_inference.h"

#include <absl/strings/ascii.h>
#include <arrow/api.h>

#include <bitset>
#include <map>
#include <ranges>

#include "interchange/datetime_text.h"
#include "interchange/number_text.h"
#include "interchange/text_conversion.h"

namespace nyala {
namespace {

/// In order of preference. Text, which holds every value, follows them.
constexpr std::array<Type, 9> kCandidateTypes = {{{TypeKind::kInt64},
                                                  {TypeKind::kFloat64},
                                                  {TypeKind::kDecimal, kMaxDecimalPrecision, 0},
                                                  {TypeKind::kDecimal, kMaxDecimalPrecision, 18},
                                                  {TypeKind::kBoolean},
                                                  {TypeKind::kDate},
                                                  {TypeKind::kTimestamp},
                                                  {TypeKind::kTimestampTz},
                                                  {TypeKind::kUuid}}};

/// The values per block and column that decide whether a text column looks like another type.
constexpr size_t kSampleCount = 16;

struct ColumnEvidence {
  void merge_evidence(const ColumnEvidence& later) {
    excluded_types |= later.excluded_types;
    sample_count += later.sample_count;
    typed_sample_count += later.typed_sample_count;
    if (first_text_value.empty()) first_text_value = later.first_text_value;
  }

  std::bitset<kCandidateTypes.size()> excluded_types;
  size_t sample_count = 0;
  /// The samples that some candidate type holds.
  size_t typed_sample_count = 0;
  /// Describes the first value that no candidate type holds.
  std::string first_text_value;
};

/// True for a code such as 007 or +4930123, whose spelling a number would lose.
bool is_numeric_code(std::string_view text) {
  return text.size() > 1 && (text[0] == '0' || text[0] == '+') &&
         std::ranges::all_of(text.substr(1), absl::ascii_isdigit);
}

/// True if the nearest double prints as the same number.
bool is_exact_double(std::string_view text, double value) {
  const std::optional<DecimalNumber> printed = scan_number(fmt::to_string(value), '.');
  return !printed || printed == scan_number(text, '.') || printed == scan_number(text, ',');
}

/// Tries every convention, so that an ambiguous value is reported later instead of becoming text.
class TypeTester {
 public:
  explicit TypeTester(Type type)
      : parsers_{{{type, {NumberStyle::kDecimalPoint, DateOrder::kDayFirst}},
                  {type, {NumberStyle::kDecimalComma, DateOrder::kMonthFirst}}}},
        column_(type) {}

  bool can_hold(std::string_view text) {
    const TypeKind kind = column_.get_type().kind;
    if (kind <= TypeKind::kDecimal && is_numeric_code(text)) return false;
    // Single letters are more often codes than booleans, and 1.234 is more often a fraction.
    if (kind == TypeKind::kBoolean && text.size() == 1) return false;
    if (kind == TypeKind::kInt64 && text.find_first_of(".,") != std::string_view::npos)
      return false;
    if ((kind == TypeKind::kDate || kind == TypeKind::kTimestamp) && has_utc_offset(text))
      return false;
    if (kind == TypeKind::kDate && text.contains(':')) return false;
    if (kind == TypeKind::kUuid && !text.contains('-')) return false;
    column_.clear_rows();
    return std::ranges::any_of(parsers_,
                               [&](const TextParser& parser) {
                                 return parser.append_value(text, column_).has_value();
                               }) &&
           (kind != TypeKind::kFloat64 || is_exact_double(text, column_.get_double(0)));
  }

 private:
  std::array<TextParser, 2> parsers_;
  Column column_;
};

ColumnEvidence examine_column(const InputFile& file, const InputBatch& batch, int field_index) {
  const auto& strings = static_cast<const arrow::StringArray&>(*batch.rows->column(field_index));
  const auto get_text = [&](int64_t row) {
    return absl::StripAsciiWhitespace(strings.GetView(row));
  };
  std::vector<int64_t> rows;
  for (int64_t row = 0; row < strings.length(); ++row) {
    if (strings.IsValid(row) && !get_text(row).empty()) rows.push_back(row);
  }
  ColumnEvidence evidence;
  std::vector<TypeTester> testers;
  for (size_t index = 0; index < kCandidateTypes.size(); ++index) {
    if (file.string_field_indexes.contains(field_index) &&
        kCandidateTypes[index].kind <= TypeKind::kDecimal) {
      evidence.excluded_types[index] = true;
      continue;
    }
    TypeTester& tester = testers.emplace_back(kCandidateTypes[index]);
    evidence.excluded_types[index] =
        !std::ranges::all_of(rows, [&](int64_t row) { return tester.can_hold(get_text(row)); });
  }
  const auto is_typed = [&](int64_t row) {
    return std::ranges::any_of(testers,
                               [&](TypeTester& tester) { return tester.can_hold(get_text(row)); });
  };
  for (const int64_t row : std::views::stride(rows, rows.size() / kSampleCount + 1)) {
    ++evidence.sample_count;
    evidence.typed_sample_count += is_typed(row);
  }
  if (!evidence.excluded_types.all()) return evidence;
  if (const auto row = std::ranges::find_if_not(rows, is_typed); row != rows.end()) {
    evidence.first_text_value = fmt::format("{} in {}, {}", quote_excerpt(get_text(*row)),
                                            file.path, batch.describe_position(*row));
  }
  return evidence;
}

Type choose_type(const ColumnEvidence& evidence) {
  for (size_t index = 0; evidence.sample_count > 0 && index < kCandidateTypes.size(); ++index) {
    if (!evidence.excluded_types[index]) return kCandidateTypes[index];
  }
  return {TypeKind::kText};
}

using EvidenceMap = std::map<std::string, ColumnEvidence>;

Result<void> examine_file(const InputFile& file, const ProgressObserver& observer,
                          EvidenceMap& evidence_by_name) {
  const auto examine_batch = [&](const InputBatch& batch) -> Result<std::vector<ColumnEvidence>> {
    std::vector<ColumnEvidence> columns;
    for (int index = 0; index < file.fields->num_fields(); ++index) {
      columns.push_back(examine_column(file, batch, index));
    }
    return columns;
  };
  const auto merge_evidence = [&](const std::vector<ColumnEvidence>& columns) -> Result<void> {
    for (size_t index = 0; index < columns.size(); ++index) {
      evidence_by_name[normalize_name(file.fields->field(index)->name())].merge_evidence(
          columns[index]);
    }
    return {};
  };
  return process_file(file, "Inferring types from " + file.path, observer, examine_batch,
                      merge_evidence);
}

}  // namespace

Result<Schema> infer_schema(std::span<const InputFile> files,
                            std::span<const std::string> key_names,
                            const ProgressObserver& observer) {
  EvidenceMap evidence_by_name;
  for (const InputFile& file : files) {
    if (file.format != FileFormat::kParquet)
      RETURN_IF_ERROR(examine_file(file, observer, evidence_by_name));
  }
  for (const auto& [name, evidence] : evidence_by_name) {
    if (evidence.first_text_value.empty() ||
        2 * evidence.typed_sample_count <= evidence.sample_count)
      continue;
    observer.report_notice(
        fmt::format("column {:?} is text because of the value {}. For another type, correct the "
                    "file or pass --null",
                    name, evidence.first_text_value));
  }
  arrow::FieldVector fields;
  const auto find_field = [&](std::string_view name) {
    return std::ranges::find(fields, normalize_name(name),
                             [](const auto& field) { return normalize_name(field->name()); });
  };
  for (const InputFile& file : files) {
    for (const auto& field : file.fields->fields()) {
      const std::string name = normalize_name(field->name());
      if (name.empty() || find_field(name) != fields.end()) continue;
      fields.push_back(
          file.format == FileFormat::kParquet
              ? field
              : arrow::field(name, get_arrow_type(choose_type(evidence_by_name[name]))));
    }
  }
  std::vector<std::string> key_field_names;
  for (const std::string& name : key_names) {
    const auto field = find_field(name);
    key_field_names.push_back(field == fields.end() ? name : (*field)->name());
  }
  return make_table_schema(arrow::Schema(fields), key_field_names);
}

}  // namespace nyala
