// Turns the key and the value of a Kafka message into a change of one table.
#pragma once

#include <map>
#include <set>

#include "ingest/change_buffer.h"
#include "ingest/kafka/debezium_values.h"

namespace nyala {

class KafkaMessage;

enum class MessageFormat : uint8_t { kJson, kDebezium };

struct DecoderOptions {
  MessageFormat format = MessageFormat::kJson;
  bool ignores_unknown_columns = false;
  /// The producer may repeat a deletion without a version, and then the writes that followed it.
  bool may_repeat_deletions = true;
  /// For Debezium's messages without a schema.
  FieldEncoding default_encoding;
};

/// What the earlier messages of a partition have shown about their producer.
struct ProducerTraits {
  /// It has sent a deletion without a version, whose tombstone has the version of the stored row.
  /// If that deletion was a repetition, a write of this version follows, and must apply again.
  bool omits_deletion_versions = false;
  /// The scales and units of the key columns in the last value's schema, for a key without one.
  FieldEncodings key_encodings;

  friend bool operator==(const ProducerTraits&, const ProducerTraits&) = default;
};

/// Stored values, by the index of their column in RowBuilder::get_schema.
using ColumnValues = std::map<size_t, Value>;

/// What the decoder needs to know about its table.
struct DecoderTarget {
  TableHandle table;
  bool ignores_sql_rules = false;
  /// The present constant default of the version column, or NULL.
  Value default_version;
  /// kProvisionalTombstonesFeature is enabled.
  bool has_provisional_tombstones = false;
};

/// What a rejected commit has shown about one message.
struct MessageCorrection {
  /// These replace the message's unavailable values.
  const ColumnValues* earlier_values = nullptr;
  /// While this is absent, a write in the JSON format that may be one rejects its commit.
  std::optional<bool> is_late_copy;
};

/// For one version of a table, on one thread. docs/guide/ingest-kafka.md defines the formats.
class MessageDecoder {
 public:
  /// `target` must outlive the object.
  MessageDecoder(const DecoderTarget& target, const DecoderOptions& options);

  /// Adds at most one row to `changes`, and updates the `traits` of the message's partition. An
  /// error is the reason for a dead letter.
  Result<void> decode_message(const KafkaMessage& message, uint32_t source_index,
                              ProducerTraits& traits, ChangeBuffer& changes,
                              const MessageCorrection& correction = {});
  /// True if the last message is a deletion whose version may be a default of the source.
  bool has_uncertain_version() const { return has_uncertain_version_; }
  /// Returns the columns with FieldEncoding::may_replace_null in the schemas of the recent values.
  std::set<std::string> list_defaulted_columns();
  const TableHandle& get_table() const { return row_.get_table(); }

 private:
  using Members = std::span<const JsonMember>;
  struct Payload {
    Members members;
    /// Null without a schema.
    const FieldEncodings* encodings = nullptr;
  };
  struct PayloadReaders {
    JsonReader outer;
    JsonReader inner;
    /// By the text of the schema.
    absl::flat_hash_map<std::string, FieldEncodings> encodings;
  };

  /// Removes Kafka Connect's object with "schema" and "payload" if there is one.
  Result<Payload> read_payload(std::string_view text, PayloadReaders& readers) const;
  Result<void> decode_json(std::string_view value);
  Result<void> decode_envelope(std::string_view value);
  /// A deletion `has_fillers` if it comes from Debezium.
  Result<void> decode_row(OperationKind kind, const Payload& payload, bool has_fillers);
  /// Sets the version of a deletion unless it is a filler: in a NOT NULL column outside the
  /// source's replica identity, Debezium writes the column's default, or else zero.
  Result<void> set_deletion_version(size_t index, const JsonMember& member, const Payload& payload);
  /// True if `members` has other columns than the key and the version, and each is null or empty.
  bool has_only_fillers(Members members, size_t version_index);
  /// These two set the flags for a repeated deletion. The first is for one without a version.
  void allow_restoration();
  void restore_deleted_row();
  void update_key_encodings(const Payload& payload);
  Result<void> check_unchanged_key(const JsonValue& before, Members after);
  /// Sets the key columns that the value lacks.
  Result<void> decode_key(std::optional<std::string_view> key);
  std::optional<size_t> find_column_index(std::string_view name);
  bool is_key(std::optional<size_t> index) const {
    return index && std::ranges::contains(key_indexes_, *index);
  }
  Result<void> set_cell(size_t index, const JsonMember& member, const FieldEncodings* encodings);

  const DecoderTarget& target_;
  const DecoderOptions options_;
  RowBuilder row_;
  /// kInsert for a table without a primary key.
  const OperationKind write_kind_;
  absl::flat_hash_map<std::string, std::optional<size_t>> column_indexes_;
  std::vector<size_t> key_indexes_;
  /// These two have an element for each column.
  std::vector<std::optional<SqlType>> sql_types_;
  std::vector<std::string> converted_texts_;
  PayloadReaders key_readers_;
  PayloadReaders envelope_readers_;
  JsonReader row_reader_;
  /// These three are of the current message.
  MessageCorrection correction_;
  ProducerTraits* traits_ = nullptr;
  bool has_uncertain_version_ = false;
};

}  // namespace nyala
