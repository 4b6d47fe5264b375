#include "gateway/ddl/checkpoint/catalog_image.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <map>
#include <span>
#include <vector>

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/ddl/checkpoint/relation_files.h"
#include "gateway/ddl/checkpoint/temporary_rows.h"
#include "gateway/postgres/catalog_scan.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/pg_am_d.h>
#include <catalog/pg_authid_d.h>
#include <catalog/pg_database_d.h>
#include <catalog/pg_namespace_d.h>
#include <catalog/pg_seclabel_d.h>
#include <catalog/pg_statistic_d.h>
#include <catalog/pg_statistic_ext_data_d.h>
#include <commands/defrem.h>
#include <commands/seclabel.h>
#include <storage/lmgr.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

/// The columns of one row. Requires PostgreSQL mode.
class CatalogRow {
 public:
  CatalogRow(Relation catalog, HeapTuple tuple, bool has_local_password)
      : catalog_(catalog), has_local_password_(has_local_password) {
    heap_deform_tuple(tuple, RelationGetDescr(catalog), values_, nulls_);
  }

  /// Valid in the catalogs that have local columns.
  Oid get_id() const { return DatumGetObjectId(values_[0]); }
  void set_value(AttrNumber number, Datum value) { values_[number - 1] = value; }
  HeapTuple form_tuple() const {
    return heap_form_tuple(RelationGetDescr(catalog_), values_, nulls_);
  }

  /// Returns those that no DDL determines: file numbers, statistics and transaction IDs.
  std::span<const AttrNumber> list_local_columns() const {
    static constexpr AttrNumber kRelationColumns[] = {
        Anum_pg_class_relfilenode,   Anum_pg_class_relpages,     Anum_pg_class_reltuples,
        Anum_pg_class_relallvisible, Anum_pg_class_relallfrozen, Anum_pg_class_relfrozenxid,
        Anum_pg_class_relminmxid};
    static constexpr AttrNumber kDatabaseColumns[] = {Anum_pg_database_datfrozenxid,
                                                      Anum_pg_database_datminmxid};
    static constexpr AttrNumber kSuperuserColumns[] = {Anum_pg_authid_rolpassword};
    const Oid catalog_id = RelationGetRelid(catalog_);
    if (catalog_id == RelationRelationId) return kRelationColumns;
    if (catalog_id == DatabaseRelationId) return kDatabaseColumns;
    if (catalog_id == AuthIdRelationId && has_local_password_ && get_id() == BOOTSTRAP_SUPERUSERID)
      return kSuperuserColumns;
    return {};
  }

  void copy_local_columns(HeapTuple source) {
    for (const AttrNumber number : list_local_columns()) {
      set_value(number,
                heap_getattr(source, number, RelationGetDescr(catalog_), &nulls_[number - 1]));
    }
  }

  /// Returns the row as an image has it. Resets `scratch`, and allocates the result there.
  std::string_view encode_row(MemoryContext scratch) && {
    MemoryContextReset(scratch);
    const MemoryContext outer_context = MemoryContextSwitchTo(scratch);
    const TupleDesc descriptor = RelationGetDescr(catalog_);
    for (const AttrNumber number : list_local_columns()) nulls_[number - 1] = true;
    for (int index = 0; index < descriptor->natts; ++index) {
      if (!nulls_[index] && TupleDescCompactAttr(descriptor, index)->attlen == -1)
        values_[index] = PointerGetDatum(PG_DETOAST_DATUM(values_[index]));
    }
    const HeapTuple tuple = form_tuple();
    MemoryContextSwitchTo(outer_context);
    return {reinterpret_cast<const char*>(tuple->t_data), tuple->t_len};
  }

  /// Gives the pg_class row of a new relation its local columns.
  void initialize_relation() {
    for (const AttrNumber number : list_local_columns()) nulls_[number - 1] = false;
    set_value(Anum_pg_class_reltuples, Float4GetDatum(-1));
    if (RELKIND_HAS_STORAGE(DatumGetChar(values_[Anum_pg_class_relkind - 1])))
      set_value(Anum_pg_class_relfilenode, ObjectIdGetDatum(get_id()));
  }

 private:
  Relation catalog_;
  bool has_local_password_;
  /// No catalog has more columns than pg_class. A null has the value 0.
  Datum values_[Natts_pg_class] = {};
  bool nulls_[Natts_pg_class] = {};
};

/// It ends with the transaction.
MemoryContext create_scratch_context() {
  return pg_call([] {
    return AllocSetContextCreate(CurTransactionContext, "catalog row", ALLOCSET_DEFAULT_SIZES);
  });
}

/// Requires PostgreSQL mode.
HeapTuple decode_row(std::string_view bytes) {
  HeapTupleData tuple{.t_len = static_cast<uint32>(bytes.size()),
                      .t_data = reinterpret_cast<HeapTupleHeader>(const_cast<char*>(bytes.data()))};
  // The copy is aligned.
  return heap_copytuple(&tuple);
}

bool is_definition_catalog(HeapTuple tuple) {
  const auto& row = *static_cast<Form_pg_class>(GETSTRUCT(tuple));
  return row.oid < FirstNormalObjectId && row.relnamespace == PG_CATALOG_NAMESPACE &&
         row.relkind == RELKIND_RELATION && row.oid != StatisticRelationId &&
         row.oid != StatisticExtDataRelationId;
}

// The next two require PostgreSQL mode.

Datum get_label_column(Relation catalog, HeapTuple tuple, AttrNumber number) {
  bool is_null = false;
  return heap_getattr(tuple, number, RelationGetDescr(catalog), &is_null);
}

/// True for the label that mark_entry_applied writes.
bool is_position_label(Relation catalog, HeapTuple tuple) {
  return RelationGetRelid(catalog) == SecLabelRelationId &&
         DatumGetObjectId(get_label_column(catalog, tuple, Anum_pg_seclabel_classoid)) ==
             AccessMethodRelationId &&
         strcmp(TextDatumGetCString(get_label_column(catalog, tuple, Anum_pg_seclabel_provider)),
                kAccessMethodName) == 0;
}

/// Returns an image without rows.
pb::CatalogImage read_image_labels() {
  pb::CatalogImage image;
  image.set_has_local_password(true);
  const OpenRelation open_catalog(SecLabelRelationId, NoLock);
  const Relation catalog = open_catalog.get_relation();
  const auto read_label = [&](HeapTuple tuple) {
    const auto get_text = [&](AttrNumber number) {
      return TextDatumGetCString(get_label_column(catalog, tuple, number));
    };
    if (strcmp(get_text(Anum_pg_seclabel_provider), kPasswordLabelProvider) == 0)
      image.set_has_local_password(false);
    if (is_position_label(catalog, tuple))
      image.set_position(std::strtoull(get_text(Anum_pg_seclabel_label), nullptr, 10));
  };
  scan_catalog(SecLabelRelationId, read_label, GetActiveSnapshot());
  return image;
}

void write_position_label(uint64_t position) {
  const std::string label = std::to_string(position);
  pg_call([&] {
    const ObjectAddress address = {AccessMethodRelationId,
                                   get_table_am_oid(kAccessMethodName, false), 0};
    SetSecurityLabel(&address, kAccessMethodName, label.c_str());
    CommandCounterIncrement();
  });
}

/// Deletes the rows that `target` lacks, and inserts those that the catalog lacks. The changes are
/// invisible until the next command. Appends the OIDs of new relations to `new_relation_ids`.
void replace_rows(const pb::CatalogImage::SystemCatalog& target, bool has_local_password,
                  std::vector<Oid>& new_relation_ids) {
  const OpenRelation open_catalog(target.relation_id(), RowExclusiveLock);
  const Relation catalog = open_catalog.get_relation();
  const MemoryContext scratch = create_scratch_context();
  // pg_depend has duplicate rows.
  absl::flat_hash_map<std::string_view, int> missing_counts;
  for (const std::string& bytes : target.rows()) ++missing_counts[bytes];
  const auto take_missing_row = [&](std::string_view bytes) {
    const auto entry = missing_counts.find(bytes);
    return entry != missing_counts.end() && entry->second-- > 0;
  };
  std::map<Oid, HeapTuple> deleted_rows;
  scan_catalog(target.relation_id(), [&](HeapTuple tuple) {
    const CatalogRow row(catalog, tuple, has_local_password);
    if (take_missing_row(auto(row).encode_row(scratch))) return;
    if (!row.list_local_columns().empty()) deleted_rows[row.get_id()] = heap_copytuple(tuple);
    CatalogTupleDelete(catalog, &tuple->t_self);
  });
  pg_call([&] {
    const CatalogIndexState indexes = CatalogOpenIndexes(catalog);
    for (const std::string& bytes : target.rows()) {
      if (!take_missing_row(bytes)) continue;
      CatalogRow row(catalog, decode_row(bytes), has_local_password);
      if (const auto deleted = deleted_rows.find(row.get_id()); deleted != deleted_rows.end()) {
        row.copy_local_columns(deleted->second);
      } else if (target.relation_id() == RelationRelationId) {
        row.initialize_relation();
        new_relation_ids.push_back(row.get_id());
      }
      CatalogTupleInsertWithInfo(catalog, row.form_tuple(), indexes);
    }
    CatalogCloseIndexes(indexes);
  });
}

void verify_catalogs(const pb::CatalogImage& expected) {
  const std::optional<pb::CatalogImage> actual = read_catalog_image(SIZE_MAX);
  if (!actual || actual->SerializeAsString() != expected.SerializeAsString())
    throw SqlError{.message = "the installed catalog differs from the image"};
}

}  // namespace

std::optional<pb::CatalogImage> read_catalog_image(size_t max_bytes,
                                                   const std::function<void()>& on_progress) {
  auto catalogs = read_catalog_rows<FormData_pg_class>(RelationRelationId, is_definition_catalog);
  std::ranges::sort(catalogs, {}, &FormData_pg_class::oid);
  for (const FormData_pg_class& catalog : catalogs) {
    for (const Oid id : {catalog.oid, catalog.reltoastrelid}) {
      if (OidIsValid(id) &&
          !pg_call([&] { return ConditionalLockRelationOid(id, AccessShareLock); }))
        return std::nullopt;
    }
  }
  pg_call([] { PushActiveSnapshot(GetTransactionSnapshot()); });
  pb::CatalogImage image = read_image_labels();
  const TemporaryRows temporary_rows;
  const MemoryContext scratch = create_scratch_context();
  size_t total_bytes = 0;
  for (const FormData_pg_class& catalog : catalogs) {
    const OpenRelation open_catalog(catalog.oid, NoLock);
    const Relation relation = open_catalog.get_relation();
    pb::CatalogImage::SystemCatalog& output = *image.add_catalogs();
    output.set_relation_id(catalog.oid);
    const auto add_row = [&](HeapTuple tuple) {
      if (temporary_rows.contains_row(relation, tuple) || is_position_label(relation, tuple))
        return;
      const std::string_view bytes =
          CatalogRow(relation, tuple, image.has_local_password()).encode_row(scratch);
      total_bytes += bytes.size();
      if (total_bytes > max_bytes) elog(ERROR, "the catalog exceeds max_bytes=%zu", max_bytes);
      output.add_rows(bytes);
    };
    scan_catalog(catalog.oid, add_row, GetActiveSnapshot());
    std::ranges::sort(*output.mutable_rows());
    on_progress();
  }
  pg_call([] { PopActiveSnapshot(); });
  return image;
}

void install_catalog_image(const pb::CatalogImage& image) {
  // TOAST values need a snapshot.
  pg_call([] { PushActiveSnapshot(GetTransactionSnapshot()); });
  std::vector<Oid> new_relation_ids;
  for (const pb::CatalogImage::SystemCatalog& catalog : image.catalogs())
    replace_rows(catalog, image.has_local_password(), new_relation_ids);
  pg_call([] { CommandCounterIncrement(); });
  write_position_label(image.position());
  for (const Oid relation_id : new_relation_ids) create_relation_file(relation_id);
  pg_call([] { PopActiveSnapshot(); });
  verify_catalogs(image);
}

}  // namespace nyala
