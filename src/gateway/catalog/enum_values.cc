#include "gateway/catalog/enum_values.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "gateway/catalog/table_access_method.h"
#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <catalog/pg_enum.h>
#include <commands/seclabel.h>
#include <utils/catcache.h>
#include <utils/inval.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

struct EnumType {
  std::vector<EnumValue> values;
  absl::flat_hash_map<Oid, std::string> texts_by_id;
  absl::flat_hash_map<std::string, Oid> ids_by_text;
};

}  // namespace

struct CachedEnumTypes {
  absl::flat_hash_map<Oid, EnumType> types;
  uint64_t invalidation_count = 0;
};

namespace {

CachedEnumTypes& get_cache() { return get_process_context().enum_types.get_state(); }

std::vector<FormData_pg_enum> read_enum_rows(Oid type_id) {
  CatCList* list =
      pg_call([&] { return SearchSysCacheList1(ENUMTYPOIDNAME, ObjectIdGetDatum(type_id)); });
  std::vector<FormData_pg_enum> rows;
  for (CatCTup* member : std::span(list->members, list->n_members))
    rows.push_back(*static_cast<Form_pg_enum>(GETSTRUCT(&member->tuple)));
  ReleaseCatCacheList(list);
  std::ranges::sort(rows, {}, &FormData_pg_enum::enumsortorder);
  return rows;
}

/// The security label has elements of the form "OID=TEXT ", with TEXT in hexadecimal.
EnumType read_enum_type(Oid type_id) {
  const ObjectAddress address{TypeRelationId, type_id, 0};
  const char* security_label =
      pg_call([&] { return GetSecurityLabel(&address, kAccessMethodName); });
  const absl::flat_hash_map<std::string, std::string> encoded_texts = absl::StrSplit(
      absl::NullSafeStringView(security_label), absl::ByAnyChar("= "), absl::AllowEmpty());
  EnumType type;
  for (const FormData_pg_enum& row : read_enum_rows(type_id)) {
    EnumValue& value =
        type.values.emplace_back(row.oid, NameStr(row.enumlabel), NameStr(row.enumlabel));
    if (const auto encoded = encoded_texts.find(std::to_string(row.oid));
        encoded != encoded_texts.end() &&
        !absl::HexStringToBytes(encoded->second, &value.stored_text)) {
      throw SqlError{.message =
                         fmt::format("the security label of enum type {} is malformed", type_id)};
    }
    type.texts_by_id[value.id] = value.stored_text;
    type.ids_by_text[value.stored_text] = value.id;
  }
  return type;
}

/// The result is valid until the next call of PostgreSQL that processes invalidations.
const EnumType& get_enum_type(Oid type_id) {
  CachedEnumTypes& cache = get_cache();
  while (true) {
    if (const auto entry = cache.types.find(type_id); entry != cache.types.end())
      return entry->second;
    const uint64_t initial_invalidation_count = cache.invalidation_count;
    EnumType type = read_enum_type(type_id);
    // The two catalogs may have been read on different sides of a commit.
    pg_call([] { AcceptInvalidationMessages(); });
    if (cache.invalidation_count == initial_invalidation_count)
      cache.types[type_id] = std::move(type);
  }
}

/// Returns nullptr if even the latest local catalog lacks `key`.
template <class Map>
const Map::mapped_type* find_enum_entry(Oid type_id, Map EnumType::* map, const auto& key) {
  if (!(get_enum_type(type_id).*map).contains(key)) {
    pg_call([] { AcceptInvalidationMessages(); });
    get_cache().types.erase(type_id);
  }
  const Map& entries = get_enum_type(type_id).*map;
  const auto entry = entries.find(key);
  return entry == entries.end() ? nullptr : &entry->second;
}

void report_unknown_value(Oid type_id, Node* error_context) {
  errsave(error_context, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
          errmsg("enum type %s was changed concurrently", format_type_be(type_id)));
}

}  // namespace

std::vector<EnumValue> list_enum_values(Oid type_id) { return get_enum_type(type_id).values; }

void change_enum_values(Oid type_id, const std::function<void()>& run_statement) {
  const EnumType before = read_enum_type(type_id);
  run_statement();
  pg_call([] { CommandCounterIncrement(); });
  std::string security_label;
  for (const FormData_pg_enum& row : read_enum_rows(type_id)) {
    std::string text = NameStr(row.enumlabel);
    if (const auto existing = before.texts_by_id.find(row.oid);
        existing != before.texts_by_id.end()) {
      text = existing->second;
    } else {
      while (before.ids_by_text.contains(text)) text += '+';
    }
    if (text != NameStr(row.enumlabel))
      security_label += fmt::format("{}={} ", row.oid, absl::BytesToHexString(text));
  }
  const ObjectAddress address{TypeRelationId, type_id, 0};
  pg_call([&] {
    SetSecurityLabel(&address, kAccessMethodName,
                     security_label.empty() ? nullptr : security_label.c_str());
    CommandCounterIncrement();
  });
  invalidate_enum_values(ENUMOID);
}

const char* format_enum_text(Oid type_id, Datum value) {
  const std::string* text = cpp_call(
      [&] { return find_enum_entry(type_id, &EnumType::texts_by_id, DatumGetObjectId(value)); });
  if (text != nullptr) return pstrdup(text->c_str());
  report_unknown_value(type_id, nullptr);
  pg_unreachable();
}

Datum parse_enum_text(Oid type_id, std::string_view stored_text, Node* error_context) {
  const Oid* id =
      cpp_call([&] { return find_enum_entry(type_id, &EnumType::ids_by_text, stored_text); });
  if (id == nullptr) report_unknown_value(type_id, error_context);
  return ObjectIdGetDatum(id == nullptr ? InvalidOid : *id);
}

void invalidate_enum_values(int cache_id) {
  if (cache_id != ENUMOID) return;
  ++get_cache().invalidation_count;
  get_cache().types.clear();
}

}  // namespace nyala
