// open_json_lines_file of input_file.h. Arrow's JSON reader rounds numbers to doubles and reports
// no line numbers, so this uses a SAX parser, which supplies the text of each number.
#include <absl/container/flat_hash_map.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <arrow/api.h>

#include <nlohmann/json.hpp>

#include "interchange/import/input_file.h"
#include "interchange/text/text_chunk_reader.h"

namespace nyala {
namespace {

using Json = nlohmann::json;

struct Member {
  std::string name;
  /// Absent for null. An array or object is its JSON text.
  std::optional<std::string> text;
  bool is_string = false;
};

/// Python and others write these, although JSON has no such numbers. The parser gets the
/// substitute, a spelling of zero that no program writes.
struct NonFiniteNumber {
  std::string_view text;
  std::string_view substitute;
};
constexpr std::array<NonFiniteNumber, 3> kNonFiniteNumbers = {
    {{"NaN", "0e-00000001"}, {"Infinity", "0e-00000002"}, {"-Infinity", "0e-00000003"}}};

std::string substitute_non_finite_numbers(std::string_view line) {
  std::string output;
  for (bool is_in_string = false; !line.empty();) {
    const auto number = std::ranges::find_if(kNonFiniteNumbers, [&](const auto& candidate) {
      return !is_in_string && line.starts_with(candidate.text);
    });
    if (number != kNonFiniteNumbers.end()) {
      output.append(" ").append(number->substitute).append(" ");
      line.remove_prefix(number->text.size());
      continue;
    }
    is_in_string ^= line[0] == '"';
    const std::string_view token = line.substr(0, line[0] == '\\' ? 2 : 1);
    output += token;
    line.remove_prefix(token.size());
  }
  return output;
}

/// Collects the members of one object.
class ObjectHandler final : public Json::json_sax_t {
 public:
  Result<std::span<const Member>> parse_line(std::string_view line) {
    if (!line.starts_with('{') || line.contains('\0')) {
      return make_error(ErrorCode::kInvalidArgument, "expected one JSON object per line: {}",
                        quote_excerpt(line));
    }
    if (parse_object(line) || parse_object(substitute_non_finite_numbers(line))) return members_;
    return make_error(ErrorCode::kInvalidArgument, "expected one JSON object per line: {}{}",
                      quote_excerpt(error_message_),
                      line.contains('\r') ? "; lines must end with LF or CRLF, not CR" : "");
  }

  bool null() override { return depth_ == 1 || append_token("null"); }
  bool boolean(bool value) override { return append_token(value ? "true" : "false"); }
  bool number_integer(int64_t value) override { return append_token(fmt::to_string(value)); }
  bool number_unsigned(uint64_t value) override { return append_token(fmt::to_string(value)); }
  bool number_float(double, const std::string& text) override {
    const auto number = std::ranges::find(kNonFiniteNumbers, text, &NonFiniteNumber::substitute);
    return append_token(number == kNonFiniteNumbers.end() ? text : number->text);
  }
  bool binary(Json::binary_t&) override { return false; }
  bool start_object(size_t) override { return depth_++ == 0 || append_token("{"); }
  bool end_object() override { return --depth_ == 0 || append_token("}"); }
  bool start_array(size_t) override { return depth_++ == 0 || append_token("["); }
  bool end_array() override { return --depth_ == 0 || append_token("]"); }

  bool string(std::string& value) override {
    if (depth_ > 1) return append_token(Json(value).dump());
    members_.back().text = value;
    members_.back().is_string = true;
    return true;
  }

  bool key(std::string& name) override {
    if (depth_ > 1) return append_token(Json(name).dump() + ':');
    members_.push_back({name});
    return true;
  }

  bool parse_error(size_t, const std::string&, const Json::exception& error) override {
    const std::string_view message = error.what();
    error_message_ = message.substr(message.find(':') + 2);
    return false;
  }

 private:
  bool parse_object(std::string_view text) {
    members_.clear();
    depth_ = 0;
    return Json::sax_parse(text, this);
  }

  bool append_token(std::string_view token) {
    std::optional<std::string>& text = members_.back().text;
    if (!text) {
      text.emplace();
    } else if (token != "]" && token != "}" && !std::string_view("[{:").contains(text->back())) {
      *text += ',';
    }
    *text += token;
    return true;
  }

  std::vector<Member> members_;
  size_t depth_ = 0;
  std::string error_message_;
};

/// The columns of the objects seen so far, in order of appearance.
class ColumnBuilders {
 public:
  explicit ColumnBuilders(const arrow::FieldVector& known_fields) {
    for (const auto& field : known_fields) find_or_add_column(field->name());
  }

  Result<void> append_row(std::span<const Member> members) {
    for (const Member& member : members) {
      ColumnBuilder& column = find_or_add_column(member.name);
      RETURN_IF_ERROR(check_field_count(columns_.size()));
      if (column.values.length() > row_count_)
        return make_error(ErrorCode::kInvalidArgument, "the key \"{}\" occurs twice", member.name);
      RETURN_IF_ERROR(convert_result(column.pad_rows(row_count_)));
      RETURN_IF_ERROR(convert_result(member.text ? column.values.Append(*member.text)
                                                 : column.values.AppendNull()));
      if (member.is_string) {
        column.is_string.resize(row_count_);
        column.is_string.push_back(true);
      }
      column.presence.resize(row_count_);
      column.presence.push_back(true);
    }
    member_count_ += members.size();
    ++row_count_;
    return {};
  }

  /// A field has metadata if and only if it has a JSON string.
  arrow::Result<std::shared_ptr<arrow::RecordBatch>> finish_batch() {
    arrow::FieldVector fields;
    arrow::ArrayVector arrays;
    for (ColumnBuilder& column : columns_) {
      ARROW_RETURN_NOT_OK(column.pad_rows(row_count_));
      ARROW_RETURN_NOT_OK(column.values.Finish(&arrays.emplace_back()));
      fields.push_back(arrow::field(column.name, arrow::utf8(),
                                    !column.is_string.empty()
                                        ? arrow::key_value_metadata({"json_type"}, {"string"})
                                        : nullptr));
    }
    return arrow::RecordBatch::Make(arrow::schema(fields), row_count_, std::move(arrays));
  }

  /// Returns InputBatch::presence.
  std::vector<std::vector<bool>> take_presence() {
    std::vector<std::vector<bool>> presence;
    if (member_count_ == row_count_ * columns_.size()) return presence;
    for (ColumnBuilder& column : columns_)
      presence.emplace_back(std::move(column.presence)).resize(row_count_);
    return presence;
  }

  /// Returns InputBatch::is_json_string.
  std::vector<std::vector<bool>> take_string_flags() {
    std::vector<std::vector<bool>> flags;
    for (ColumnBuilder& column : columns_)
      flags.emplace_back(std::move(column.is_string)).resize(row_count_);
    return flags;
  }

  static Result<void> check_field_count(size_t field_count) {
    if (field_count <= kMaxColumnCount) return {};
    return make_error(ErrorCode::kLimitExceeded, "the objects have more than {} distinct keys",
                      kMaxColumnCount);
  }

 private:
  struct ColumnBuilder {
    arrow::Status pad_rows(int64_t row_count) {
      return values.length() < row_count ? values.AppendNulls(row_count - values.length())
                                         : arrow::Status::OK();
    }

    std::string name;
    arrow::StringBuilder values;
    /// Ends at the last string.
    std::vector<bool> is_string;
    std::vector<bool> presence;
  };

  ColumnBuilder& find_or_add_column(const std::string& name) {
    const auto [entry, is_new] = indexes_.try_emplace(name, columns_.size());
    if (is_new) columns_.emplace_back().name = name;
    return columns_[entry->second];
  }

  std::deque<ColumnBuilder> columns_;
  absl::flat_hash_map<std::string, size_t> indexes_;
  int64_t row_count_ = 0;
  size_t member_count_ = 0;
};

/// The batch has `known_fields`, followed by any others of the chunk.
Result<InputBatch> decode_chunk(const TextChunk& chunk, const arrow::FieldVector& known_fields) {
  InputBatch batch;
  ObjectHandler handler;
  ColumnBuilders columns(known_fields);
  int64_t line_number = chunk.first_line_number - 1;
  for (std::string_view line : absl::StrSplit(chunk.text, '\n')) {
    ++line_number;
    line = absl::StripAsciiWhitespace(line);
    if (line.empty()) continue;
    const Result<void> appended = handler.parse_line(line).and_then(
        [&](auto members) { return columns.append_row(members); });
    if (!appended) return add_context(appended.error(), fmt::format("line {}", line_number));
    batch.line_numbers.push_back(line_number);
  }
  ASSIGN_OR_RETURN(batch.rows, convert_result(columns.finish_batch()));
  batch.presence = columns.take_presence();
  batch.is_json_string = columns.take_string_flags();
  return batch;
}

Result<BlockReader> open_reader(const TextSource& source, const arrow::FieldVector& known_fields) {
  ASSIGN_OR_RETURN(TextChunkReader reader, TextChunkReader::open_file(source));
  return std::move(reader).make_block_reader(
      [](std::string_view text) { return text.rfind('\n') + 1; },
      [known_fields](const TextChunk& chunk) { return decode_chunk(chunk, known_fields); });
}

}  // namespace

Result<InputFile> open_json_lines_file(const TextSource& source, const ProgressObserver& observer) {
  InputFile file{.path = source.path, .format = FileFormat::kJsonLines};
  arrow::FieldVector fields;
  using Block = std::pair<arrow::FieldVector, int64_t>;
  const auto get_fields = [](const InputBatch& batch) -> Result<Block> {
    return Block(batch.rows->schema()->fields(), batch.rows->num_rows());
  };
  const auto merge_fields = [&](const Block& block) {
    const auto& [batch_fields, row_count] = block;
    file.row_count += row_count;
    for (const auto& field : batch_fields) {
      const int index =
          std::ranges::find(fields, field->name(), &arrow::Field::name) - fields.begin();
      if (index == std::ssize(fields)) fields.push_back(field->RemoveMetadata());
      if (field->HasMetadata()) file.string_field_indexes.insert(index);
    }
    return ColumnBuilders::check_field_count(fields.size());
  };
  ASSIGN_OR_RETURN(BlockReader reader, open_reader(source, {}));
  RETURN_IF_ERROR(process_blocks(std::move(reader), "Reading " + source.path, observer, get_fields,
                                 merge_fields));
  file.fields = arrow::schema(fields);
  file.open_reader = [source, fields] { return open_reader(source, fields); };
  return file;
}

}  // namespace nyala
