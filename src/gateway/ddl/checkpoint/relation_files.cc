#include "gateway/ddl/checkpoint/relation_files.h"

#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/sequence/sequence_values.h"

extern "C" {
#include <catalog/index.h>
#include <catalog/storage.h>
#include <catalog/storage_xlog.h>
#include <storage/bulk_write.h>
#include <storage/smgr.h>
}

namespace nyala {
namespace {

// These three require PostgreSQL mode.

void write_sequence_page(Relation sequence, ForkNumber fork, int64_t first_value) {
  // SEQ_MAGIC of PostgreSQL's sequence.c, which exports no function that writes a first page.
  constexpr uint32 kSequenceMagic = 0x1717;
  const Datum values[] = {Int64GetDatum(first_value), Int64GetDatum(0), BoolGetDatum(false)};
  const bool nulls[std::size(values)] = {};
  const HeapTuple tuple = heap_form_tuple(RelationGetDescr(sequence), values, nulls);
  HeapTupleHeaderSetXmin(tuple->t_data, FrozenTransactionId);
  HeapTupleHeaderSetXminFrozen(tuple->t_data);
  HeapTupleHeaderSetCmin(tuple->t_data, FirstCommandId);
  HeapTupleHeaderSetXmax(tuple->t_data, InvalidTransactionId);
  tuple->t_data->t_infomask |= HEAP_XMAX_INVALID;
  ItemPointerSet(&tuple->t_data->t_ctid, 0, FirstOffsetNumber);

  BulkWriteState* writer = smgr_bulk_start_rel(sequence, fork);
  const BulkWriteBuffer buffer = smgr_bulk_get_buf(writer);
  const ::Page page = buffer->data;
  PageInit(page, BLCKSZ, sizeof kSequenceMagic);
  memcpy(PageGetSpecialPointer(page), &kSequenceMagic, sizeof kSequenceMagic);
  PageAddItem(page, reinterpret_cast<Item>(tuple->t_data), tuple->t_len, FirstOffsetNumber, false,
              false);
  smgr_bulk_write(writer, 0, buffer, true);
  smgr_bulk_finish(writer);
}

void create_sequence_file(Relation sequence, int64_t first_value) {
  const char persistence = sequence->rd_rel->relpersistence;
  RelationCreateStorage(sequence->rd_locator, persistence, true);
  write_sequence_page(sequence, MAIN_FORKNUM, first_value);
  if (persistence != RELPERSISTENCE_UNLOGGED) return;
  // Crash recovery copies this fork over the main one.
  smgrcreate(RelationGetSmgr(sequence), INIT_FORKNUM, false);
  log_smgrcreate(&sequence->rd_locator, INIT_FORKNUM);
  write_sequence_page(sequence, INIT_FORKNUM, first_value);
}

void create_index_file(Relation table, Relation index) {
  RelationCreateStorage(index->rd_locator, RELPERSISTENCE_PERMANENT, true);
  index_build(table, index, BuildIndexInfo(index), /*isreindex=*/true, /*parallel=*/false);
}

}  // namespace

void create_relation_file(Oid relation_id) {
  // No other transaction can see the relation.
  const OpenRelation open_relation(relation_id, NoLock);
  const Relation relation = open_relation.get_relation();
  const char kind = relation->rd_rel->relkind;
  if (!RELKIND_HAS_STORAGE(kind) || relation->rd_tableam == get_table_access_method()) return;
  if (kind == RELKIND_SEQUENCE) {
    const int64_t first_value = get_first_value(relation);
    pg_call([&] { create_sequence_file(relation, first_value); });
  } else if (kind == RELKIND_INDEX) {
    const OpenRelation table(relation->rd_index->indrelid, NoLock);
    pg_call([&] { create_index_file(table.get_relation(), relation); });
  } else {
    throw SqlError{.message = fmt::format("cannot create the file of relation \"{}\": relkind={}",
                                          RelationGetRelationName(relation), kind)};
  }
}

}  // namespace nyala
