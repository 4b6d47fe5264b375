// The plan of INSERT, UPDATE, DELETE, MERGE or COPY FROM on a Nyala table.
//
// An ordinary query produces source rows, each of which names one row of the table. A source row
// becomes a blind write if the statement has that form. Otherwise the gateway reads the row,
// evaluates the statement on it and writes the result with compare-and-set.
//
// In the expressions below, a Var with OUTER_VAR is a column of the source row, one with INNER_VAR
// a column of the row that INSERT proposes, and one with kTargetVarno a column of the table's row.
#pragma once

#include <string_view>
#include <vector>

#include "common/data/row_operation.h"
#include "gateway/postgres.h"

namespace nyala {

inline constexpr int kTargetVarno = 1;

enum class SqlWriteCommand {
  kInsert,
  kInsertOrSkip,  ///< ON CONFLICT DO NOTHING.
  kUpsert,        ///< ON CONFLICT DO UPDATE.
  kUpdate,
  kDelete,
  kMerge,
};

constexpr bool is_insertion(SqlWriteCommand command) { return command <= SqlWriteCommand::kUpsert; }

/// What a statement does to a row. MERGE has one for each WHEN clause other than DO NOTHING.
struct WriteClause {
  SqlWriteCommand command = SqlWriteCommand::kUpdate;
  /// A part of WritePlan::assignments. In MERGE, kInsert assigns every column.
  List* assignments = NIL;
};

/// A value that a blind write carries for an existing row. It does not depend on that row.
struct BlindValue {
  AttrNumber attribute = InvalidAttrNumber;
  UpdateAction action = UpdateAction::kKeep;
  VersionGuard guard = VersionGuard::kNone;
  /// The statement subtracts the value.
  bool is_negated = false;
  Expr* expression = nullptr;
};

/// Trivially destructible. The lists hold nodes, so that a cached plan can be copied.
struct WritePlan {
  Oid relation_id = InvalidOid;
  SqlWriteCommand command = SqlWriteCommand::kInsert;
  /// Integers: the attribute that each leading column of a source row is a value of. For UPDATE,
  /// DELETE and MERGE these are the key, in key order; a value may have a wider type than its
  /// column.
  List* source_attributes = NIL;
  /// TargetEntry: the new value of attribute `resno` of an existing row.
  List* assignments = NIL;
  /// The conjuncts that an existing row must satisfy.
  List* conditions = NIL;
  /// String: a view for each leading element of `conditions`. A row that fails it is an error.
  List* condition_views = NIL;
  /// TargetEntry with a source Var: the source query has used this value of attribute `resno` in a
  /// way that cannot be evaluated again, so the row must still have it.
  List* assumed_values = NIL;
  /// TargetEntry.
  List* returning = NIL;
  bool is_blind = false;
  /// It is not blind only because RETURNING lists stored columns, and writes at most one row. See
  /// transaction/returned_row.h.
  bool can_return_at_commit = false;
  /// Read it with list_blind_values.
  List* blind_values = NIL;
  /// Read it with get_row_program.
  List* program = NIL;
  /// For each value that the program refers to: its expression, then a Var with its type.
  List* program_inputs = NIL;
  /// Producing a source row calls a function that can write, or read under a snapshot of its own.
  bool has_volatile_source = false;
  /// No function can observe that source rows are produced before the earlier ones are evaluated.
  bool can_queue_rows = true;
  /// A join, a subquery or a function may read a Nyala table, and the commit checks no such read.
  bool has_unchecked_reads = false;
  /// A join or a subquery reads the written table.
  bool has_self_reference = false;
  /// An assigned value can stem from such a read, or from that of a function.
  bool assigns_read_values = false;
  /// The source query finds the rows of an UPDATE, DELETE or MERGE in its snapshot.
  bool scans_target = false;
  /// The statement is one blind write whose rows depend only on its parameters. So do its results,
  /// apart from its count and errors, and a rollback undoes all but its use of sequences.
  bool is_deferrable = false;
  /// The kUpsert stands for a plain INSERT into a table with a version column, whose rows may have
  /// equal keys.
  bool allows_repeated_keys = false;
  /// Read it with list_clauses. The source column after the key has the index of a row's clause, or
  /// NULL for a row that is not written. An inserted row's key is NULL.
  List* merge_clauses = NIL;
  /// Integers: the indexes among the subplans of the writes in WITH whose results this one reads.
  List* input_writes = NIL;
  /// WithCheckOption: the bounds of the partition through which the statement writes.
  List* partition_checks = NIL;
};

/// These require PostgreSQL mode.
List* encode_write_plan(const WritePlan& plan);
WritePlan decode_write_plan(const List* encoded);
void append_blind_value(WritePlan& plan, const BlindValue& value);
void set_row_program(WritePlan& plan, std::string_view program, List* inputs);
void append_merge_clause(WritePlan& plan, const WriteClause& clause);
/// Returns a TargetEntry with a NULL constant for each column of RETURNING.
List* describe_result_columns(const WritePlan& plan);

/// Requires C++ mode.
std::vector<WriteClause> list_clauses(const WritePlan& plan);

/// True if the column has equal values that differ, 0 and -0, so that a key does not determine it.
bool has_signed_zeros(Relation relation, int attribute);

std::vector<BlindValue> list_blind_values(const WritePlan& plan);
/// Returns an encoded RowProgram whose value references count program_inputs, or "" for none.
std::string_view get_row_program(const WritePlan& plan);

/// Returns the attributes of range table entry `varno` that `node` uses, subqueries included. A
/// whole-row reference gives all attributes, and a system column an error. Requires PostgreSQL
/// mode.
Bitmapset* find_used_attributes(Node* node, int varno, Relation relation);

}  // namespace nyala
