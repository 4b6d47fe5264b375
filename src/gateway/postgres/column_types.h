// How a column stores the values of a PostgreSQL type. Requires PostgreSQL mode.
#pragma once

#include <optional>
#include <string_view>

#include "gateway/postgres/datum_conversion.h"

namespace nyala {

/// A type without a TypeKind is stored as PostgreSQL's text under fixed settings.
enum class TextForm : uint8_t {
  kNone,
  /// The tablet servers can order these three.
  kNumeric,
  kInterval,
  kEnum,  ///< See enum_values.h.
  kArray,
  kOther,
};

struct ColumnType {
  /// The type itself, or the base type of a domain.
  PostgresType base;
  TextForm text_form = TextForm::kNone;
  /// Absent if no column can have the type.
  std::optional<Type> stored_type;

  bool is_stored_as_text() const { return text_form != TextForm::kNone; }
  bool has_sort_key() const {
    return text_form >= TextForm::kNumeric && text_form <= TextForm::kEnum;
  }
  /// Returns the n of char(n), and otherwise nothing.
  std::optional<int> find_padded_length() const {
    return base.oid == BPCHAROID && base.modifier > 0 ? std::optional<int>(base.modifier - VARHDRSZ)
                                                      : std::nullopt;
  }
  /// True if equal values are stored as equal bytes.
  bool can_be_key() const {
    return !is_stored_as_text() || text_form == TextForm::kEnum || find_padded_length();
  }
};

ColumnType resolve_column_type(Oid type_id, int32 modifier);
ColumnType resolve_column_type(const FormData_pg_attribute& attribute);
ColumnType resolve_expression_type(const void* expression);
/// As getBaseType, but needs no lookup for a built-in type.
Oid get_base_type(Oid type_id);

/// Converts the non-NULL stored texts of one type. Checks no constraint of a domain.
class StoredTextParser {
 public:
  explicit StoredTextParser(const ColumnType& type);
  /// With an ErrorSaveContext as `error_context`, an invalid text raises no error.
  Datum parse_text(std::string_view text, Node* error_context = nullptr);

 private:
  ColumnType type_;
  Oid io_parameter_ = InvalidOid;
  FmgrInfo input_function_{};
};

/// Returns what a text column stores for a non-NULL Datum of the given type.
std::string_view format_stored_text(Oid type_id, Datum datum);
/// Returns the char(length) that equals `text`. If there is none, the result is longer.
std::string_view pad_text(std::string_view text, int length);
/// Converts a non-NULL Datum of the attribute that `column` stores, or raises an error.
ValueView convert_column_datum(const ColumnSchema& column, Oid type_id, Datum datum);
/// The inverse. Allocates in the current memory context.
Datum make_column_datum(const FormData_pg_attribute& attribute, const ValueView& value);

}  // namespace nyala
