#include "interchange/import/csv_header.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <ranges>

#include "interchange/text/text_chunk_reader.h"

namespace nyala {
namespace {

constexpr size_t kMaxHeaderRowNumber = 30;

/// A leading row of the file under one delimiter, read as a header.
struct Candidate : CsvHeader {
  size_t count_names() const {
    return names.size() - std::ranges::count(normalized_names, std::string());
  }
  size_t count_matches(std::span<const std::string> column_names) const {
    return std::ranges::count_if(column_names, [&](const std::string& name) {
      return std::ranges::contains(normalized_names, normalize_name(name));
    });
  }
  bool is_typed(size_t index) const {
    return resembles_typed_value(absl::StripAsciiWhitespace(names[index]));
  }
  bool has_typed_value() const {
    return std::ranges::any_of(std::views::iota(size_t{0}, names.size()),
                               std::bind_front(&Candidate::is_typed, this));
  }
  int64_t get_next_line_number() const {
    int64_t next_line_number = line_number + 1;
    for (const std::string& name : names) next_line_number += count_line_breaks(name);
    return next_line_number;
  }
};
using Candidates = std::vector<Candidate>;

/// Returns the first rows from options.header_line_number on, without empty ones.
Candidates list_candidates(std::string_view text, char delimiter, const CsvOptions& options) {
  const bool has_quoting = options.has_quoting.value_or(true);
  std::string_view rest = text;
  const auto skip_line = [&](size_t offset) {
    rest = text.substr(std::min(text.find_first_of("\r\n", offset), text.size() - 1));
    rest.remove_prefix(rest.starts_with("\r\n") ? 2 : 1);
  };
  // Spreadsheets read the delimiter from such a line.
  const bool has_delimiter_line = absl::StartsWithIgnoreCase(text, "sep=") &&
                                  text.find_first_of("\r\n") == std::string_view("sep=,").size();
  const int64_t first_line_number = options.header_line_number.value_or(has_delimiter_line ? 2 : 1);
  for (int64_t line_number = 1; line_number < first_line_number && !rest.empty(); ++line_number)
    skip_line(text.size() - rest.size());

  Candidates candidates;
  std::vector<CsvField> fields;
  std::string buffer;
  const size_t max_row_count = options.header_line_number ? 1 : kMaxHeaderRowNumber;
  for (size_t row_count = 0; row_count < max_row_count && !rest.empty(); ++row_count) {
    const size_t offset = text.size() - rest.size();
    if (!consume_csv_row(rest, delimiter, fields, has_quoting)) {
      skip_line(offset);  // A title may have any quotes.
      continue;
    }
    if (std::ranges::all_of(fields, is_blank)) continue;
    Candidate& header = candidates.emplace_back(
        CsvHeader{.delimiter = delimiter,
                  .has_quoting = has_quoting,
                  .line_number = 1 + count_line_breaks(text.substr(0, offset)),
                  .end_offset = text.size() - rest.size()});
    for (const CsvField& field : fields) {
      header.names.emplace_back(get_field_value(field, buffer));
      header.normalized_names.push_back(normalize_name(field.text));
      header.is_name_quoted.push_back(field.is_quoted);
    }
    const auto is_padded = [](const CsvField& field) {
      return field.is_quoted ? *(field.text.data() - 2) == ' ' : field.text.starts_with(' ');
    };
    header.has_padding =
        fields.size() > 1 && std::all_of(fields.begin() + 1, fields.end(), is_padded);
  }
  return candidates;
}

/// Returns the earliest row that `is_eligible` accepts, under the delimiter that gives it the most
/// fields, or nullptr.
const Candidate* find_first_candidate(std::span<const Candidates> readings,
                                      const std::function<bool(const Candidate&)>& is_eligible) {
  const Candidate* best = nullptr;
  for (const Candidate& row : std::views::join(readings)) {
    if (is_eligible(row) &&
        (best == nullptr || row.line_number < best->line_number ||
         (row.line_number == best->line_number && row.names.size() > best->names.size()))) {
      best = &row;
    }
  }
  return best;
}

std::unexpected<Error> reject_ambiguous_header(const Candidate& first, const Candidate& second) {
  return make_error(ErrorCode::kInvalidArgument,
                    "the header may be line {0} or line {1}; pass --header-line {0} or "
                    "--header-line {1}",
                    first.line_number, second.line_number);
}

/// Returns the row that names the most columns, or nullptr if none names one.
Result<const Candidate*> match_columns(std::span<const Candidates> readings,
                                       std::span<const std::string> column_names) {
  size_t max_match_count = 1;
  for (const Candidate& row : std::views::join(readings))
    max_match_count = std::max(max_match_count, row.count_matches(column_names));
  const Candidate* best = find_first_candidate(readings, [&](const Candidate& row) {
    return row.count_matches(column_names) == max_match_count;
  });
  // The rows below an earlier header would be skipped.
  const Candidate* complete = find_first_candidate(readings, [&](const Candidate& row) {
    return row.count_names() > 0 && row.count_matches(column_names) == row.count_names();
  });
  if (best != nullptr && complete != nullptr && complete->line_number < best->line_number)
    return reject_ambiguous_header(*complete, *best);
  return best;
}

/// True if the rows after `rows.front()` have its number of fields.
bool is_rectangular(std::span<const Candidate> rows) {
  return std::ranges::all_of(
      rows, [&](const Candidate& row) { return row.names.size() == rows.front().names.size(); });
}

/// True if a column has a name in `rows.front()`, and below it typed values and otherwise NULLs.
bool names_typed_column(std::span<const Candidate> rows, const CsvOptions& options) {
  constexpr std::array<std::string_view, 8> kMissingValues = {"",     "na",   "n/a",     "nan",
                                                              "null", "none", "missing", "unknown"};
  const auto is_missing = [&](const Candidate& row, size_t index) {
    return std::ranges::contains(kMissingValues, row.normalized_names[index]) ||
           std::ranges::contains(options.null_values, row.names[index]);
  };
  for (size_t index = 0; index < rows.front().names.size(); ++index) {
    auto values = rows.subspan(1) | std::views::filter([&](const Candidate& row) {
                    return row.is_typed(index) || !is_missing(row, index);
                  });
    if (!is_missing(rows.front(), index) && std::ranges::distance(values) > 1 &&
        std::ranges::all_of(values, [&](const Candidate& row) { return row.is_typed(index); }))
      return true;
  }
  return false;
}

/// Returns a later row that looks like the header below a title of several cells, or nullptr.
const Candidate* find_header_below_title(std::span<const Candidate> rows,
                                         const CsvOptions& options) {
  constexpr size_t kMaxTitleRowCount = 3;
  for (size_t index = 1; index <= kMaxTitleRowCount && index + 1 < rows.size(); ++index) {
    const Candidate& row = rows[index];
    // An export quotes its text, and not its names.
    const bool is_exported_row = std::ranges::contains(row.is_name_quoted, true) &&
                                 std::ranges::contains(rows.front().is_name_quoted, false);
    if (row.has_typed_value() || is_exported_row) return nullptr;
    if (row.names.size() < 2 || row.count_names() < row.names.size() ||
        !is_rectangular(rows.subspan(index))) {
      continue;
    }
    const bool follows_empty_line = index == 1 &&
                                    row.line_number > rows.front().get_next_line_number() &&
                                    rows[2].line_number == row.get_next_line_number();
    if (follows_empty_line || names_typed_column(rows.subspan(index), options)) return &row;
  }
  return nullptr;
}

/// Without known names, the header is the first row, unless that has the form of a title.
Result<const Candidate*> infer_header(std::span<const Candidates> readings,
                                      const CsvOptions& options) {
  const Candidate* first = find_first_candidate(readings, [](const Candidate&) { return true; });
  if (first == nullptr) return first;
  const bool is_first_consistent = std::ranges::any_of(readings, [&](const Candidates& rows) {
    return rows.data() == first && first->count_names() > 1 && is_rectangular(rows);
  });
  for (const Candidates& rows : readings) {
    const auto header = std::ranges::find_if(
        rows, [](const Candidate& row) { return row.count_names() > 1 && !row.has_typed_value(); });
    if (header == rows.end() || header->line_number == first->line_number ||
        !is_rectangular({header, rows.end()})) {
      continue;
    }
    // pandas and R leave the first name of a header empty.
    const auto is_title = [](const Candidate& row) {
      return row.count_names() == 1 && !row.normalized_names[0].empty();
    };
    const bool has_typed_rows =
        std::ranges::any_of(header + 1, rows.end(), &Candidate::has_typed_value);
    if (!is_first_consistent && std::ranges::all_of(rows.begin(), header, is_title) &&
        (has_typed_rows || rows.front().names.size() > 1)) {
      // The values of a single column may contain any delimiter but the first.
      if (header != rows.begin() && first->names.size() == 1 && is_rectangular(readings.front()) &&
          &rows != readings.data())
        return reject_ambiguous_header(*first, *header);
      return &*header;
    }
    // An export quotes its text, and not its names.
    const bool is_exported_row = std::ranges::contains(header->is_name_quoted, true) &&
                                 std::ranges::contains(first->is_name_quoted, false);
    if (rows.data() == first && first->has_typed_value() && has_typed_rows && !is_exported_row)
      return reject_ambiguous_header(*first, *header);
  }
  const Candidates& rows =
      *std::ranges::find(readings, first, [](const Candidates& reading) { return reading.data(); });
  const Candidate* later = find_header_below_title(rows, options);
  if (later != nullptr) return reject_ambiguous_header(*first, *later);
  return first;
}

}  // namespace

bool is_blank(const CsvField& field) {
  return !field.is_quoted && absl::StripAsciiWhitespace(field.text).empty();
}

bool resembles_typed_value(std::string_view text) {
  constexpr std::array<std::string_view, 5> kWords = {"true", "false", "nan", "inf", "infinity"};
  constexpr size_t kUuidLength = 36;
  return !text.empty() && (absl::ascii_isdigit(text[0]) || text[0] == '-' ||
                           text.starts_with("\\x") || std::ranges::contains(kWords, text) ||
                           (text.size() == kUuidLength && std::ranges::count(text, '-') == 4));
}

Result<CsvHeader> find_csv_header(std::string_view text, std::string_view delimiters,
                                  const CsvOptions& options, const CsvTarget& target) {
  std::vector<Candidates> readings;
  for (const char delimiter : delimiters)
    readings.push_back(list_candidates(text, delimiter, options));
  const Candidate* header = nullptr;
  std::string requirement;
  if (!target.key_names.empty()) {
    requirement = fmt::format(" with the key columns {}", target.key_names);
    header = find_first_candidate(readings, [&](const Candidate& row) {
      return row.count_matches(target.key_names) == target.key_names.size();
    });
  } else if (!target.column_names.empty()) {
    requirement = fmt::format(" with one of the columns {}", target.column_names);
    ASSIGN_OR_RETURN(header, match_columns(readings, target.column_names));
  } else {
    ASSIGN_OR_RETURN(header, infer_header(readings, options));
  }
  if (header != nullptr) return CsvHeader(*header);
  return make_error(ErrorCode::kInvalidArgument,
                    "{} a header{}; line 1 is {}. --encoding selects an encoding other than UTF-8, "
                    "and --delimiter an unusual delimiter",
                    options.header_line_number
                        ? fmt::format("line {} is not", *options.header_line_number)
                        : fmt::format("none of the first {} rows is", kMaxHeaderRowNumber),
                    requirement, quote_excerpt(text.substr(0, text.find_first_of("\r\n"))));
}

}  // namespace nyala
