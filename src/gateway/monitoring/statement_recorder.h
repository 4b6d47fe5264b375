// Measures each statement of a client for the query history. A statement lasts from its first hook
// to the first hook of the next, or to ReadyForQuery, so it includes the commit that follows it.
// Requires PostgreSQL mode.
#pragma once

#include <chrono>
#include <optional>
#include <string_view>

#include "gateway/postgres.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace nyala {

class StatementSums;

/// These two run in the postmaster. See shared_state.h.
void request_statement_memory();
void initialize_statement_memory();
StatementSums& get_statement_sums();

/// Call it once, after the authentication. It records the statement that the session abandons.
void start_statement_recording();
/// These two do nothing within a statement. The first finds it in a string of several.
void begin_analyzed_statement(const ParseState* state, const Query* query);
void begin_statement_record();
/// Returns true if it has begun the record of a FunctionCall message, which has no text.
bool begin_function_call_record();
/// Attributes the running statement to a resource group. Returns the time since its first hook
/// after any Parse message, or nothing without such a statement.
std::optional<std::chrono::nanoseconds> assign_statement_group(Oid group_role_id,
                                                               uint64_t group_id);
/// Ends the statement's wait for admission.
void record_admission();
/// The statement has ended, but its CommandComplete follows later ones. See held_replies.h.
void record_held_completion();
/// Call it for each message to the client. Raises no error.
void observe_reply(char type, std::string_view body);

/// True if standard_conforming_strings has been on whenever the backend with `pid` has parsed a
/// statement.
bool has_standard_strings(int pid);

}  // namespace nyala
