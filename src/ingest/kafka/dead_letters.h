// The messages that cannot be applied, and the table that keeps them.
#pragma once

#include <map>

#include "ingest/change_sink.h"
#include "ingest/kafka/kafka_consumer.h"

namespace nyala {

inline constexpr char kDeadLetterTableName[] = "nyala_ingest_dead_letters";

/// By the index of the message in its batch.
using FailureReasons = std::map<uint32_t, std::string>;

CreateTable make_dead_letter_table_request();

/// `row` must be a builder of that table.
Result<void> add_dead_letter(std::string_view stream_name, const KafkaMessage& message,
                             std::string_view reason, RowBuilder& row, ChangeBuffer& changes);

/// Returns the message that caused `rejection`. If it lacks a NOT NULL column of a new row, the
/// result also has the other such messages, each of which would otherwise cost a commit.
Result<FailureReasons> find_rejected_messages(ChangeSink& sink, const ChangeBuffer& changes,
                                              const SinkResult& rejection);

}  // namespace nyala
