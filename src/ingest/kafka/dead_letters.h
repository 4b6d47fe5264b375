// The messages that cannot be applied, and the table that keeps them.
#pragma once

#include <map>
#include <set>

#include "ingest/change_sink.h"
#include "ingest/kafka/kafka_consumer.h"

namespace nyala {

inline constexpr char kDeadLetterTableName[] = "nyala_ingest_dead_letters";

/// By the index of the message in its batch.
using FailureReasons = std::map<uint32_t, std::string>;

CreateTable make_dead_letter_table_request();

/// If another message's dead letter has the same offset, as after a topic was created again, the
/// topic's name gets a suffix from "#2" on.
Result<void> add_dead_letters(ChangeSink& sink, std::string_view stream_name,
                              std::span<const KafkaMessage> messages, const FailureReasons& reasons,
                              bool ignores_sql_rules, ChangeBuffer& changes);

/// Returns those of `deletion_indexes` that `table` would skip for a row with a higher version.
/// Requires that `changes` has only rows of `table`.
Result<FailureReasons> find_outdated_deletions(ChangeSink& sink, const TableHandle& table,
                                               const ChangeBuffer& changes,
                                               const std::set<uint32_t>& deletion_indexes);

/// Returns the message that caused `rejection`. If it lacks a NOT NULL column of a new row, the
/// result also has the other such messages, each of which would otherwise cost a commit.
Result<FailureReasons> find_rejected_messages(ChangeSink& sink, const ChangeBuffer& changes,
                                              const SinkResult& rejection);

}  // namespace nyala
