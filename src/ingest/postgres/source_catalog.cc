#include "ingest/postgres/source_catalog.h"

#include <absl/strings/str_replace.h>

#include <algorithm>

#include "ingest/postgres/source_catalog_json.h"

namespace nyala {
namespace {

/// The columns of `class`. `element` is a column's type without its domains and arrays. A type that
/// Nyala lacks, or cannot have in a key, becomes text.
constexpr char kColumnsQuery[] = R"sql(
  SELECT attnum AS number, attname AS name, atttypid::int8 AS type_oid, atttypmod AS type_modifier,
    coalesce((SELECT 'default ' || oid FROM pg_attrdef WHERE adrelid = attrelid AND adnum = attnum),
      attribute.xmin::text) AS catalog_version,
    quote_nullable(array_to_string(attmissingval, '')) AS initial_value,
    ARRAY(
      SELECT json_build_object('oid', oid::int8, 'label', enumlabel, 'catalog_version', xmin::text)
      FROM pg_enum WHERE element.typtype IN ('e', 'r', 'm') AND enumtypid = ANY (ARRAY(
        WITH RECURSIVE nested (oid) AS (
          SELECT element.oid
          UNION ALL
          SELECT coalesce((SELECT rngsubtype FROM pg_range WHERE oid IN (rngtypid, rngmultitypid)),
            (SELECT greatest(typbasetype, typelem) FROM pg_type WHERE oid = nested.oid))
          FROM nested WHERE oid <> 0)
        TABLE nested))
      ORDER BY oid) AS enum_values,
    CASE
      WHEN typtype = 'c' THEN ''
      WHEN attname = ANY (key.names) AND (array_depth > 0 OR NOT is_key_type) THEN 'text'
      WHEN array_depth <= 1 AND (is_key_type OR element.oid = ANY (
          '{bpchar,numeric,interval,json,jsonb,time,timetz,inet,cidr,macaddr}'::regtype[]))
        THEN format_type(element.oid, modifier) || repeat('[]', array_depth)
      WHEN array_depth = 1 AND typtype = 'e' THEN 'text[]'
      ELSE 'text'
    END AS target_type
  FROM pg_attribute attribute,
    LATERAL (
      WITH RECURSIVE chain (oid, modifier, array_depth, depth) AS (
        SELECT atttypid, atttypmod, 0, 0
        UNION ALL
        SELECT CASE typtype WHEN 'd' THEN typbasetype ELSE typelem END,
          CASE typtype WHEN 'd' THEN typtypmod ELSE modifier END,
          array_depth + (typtype <> 'd')::int, depth + 1
        FROM chain JOIN pg_type USING (oid) WHERE typtype = 'd' OR typinput = 'array_in'::regproc)
      SELECT chain.*, typtype,
        oid = ANY ('{bool,int2,int4,int8,float4,float8,text,varchar,bytea,uuid,date,
          timestamp,timestamptz}'::regtype[]) OR oid = 'bpchar'::regtype AND modifier >= 0 OR
        -- The modifier of numeric is 4 + (precision << 16 | scale).
        oid = 'numeric'::regtype AND (modifier - 4) >> 16 BETWEEN (modifier - 4) & 65535 AND 38
          AS is_key_type
      FROM chain JOIN pg_type USING (oid) ORDER BY depth DESC LIMIT 1) element
  WHERE attrelid = class.oid AND attnum > 0 AND NOT attisdropped
    AND (prattrs IS NULL OR attnum = ANY (prattrs))
    AND (attgenerated = '' OR prattrs IS NOT NULL OR
      attgenerated::text = to_json(publication) ->> 'pubgencols')
  ORDER BY attnum)sql";

/// Whether `publication` has `class`, by itself or as a partition, and through which catalog rows.
constexpr char kMembershipQuery[] = R"sql(
  WITH RECURSIVE ancestor (oid, namespace_oid, version) AS (
    SELECT class.oid, class.relnamespace, ''
    UNION ALL
    SELECT parent.oid, parent.relnamespace, pg_inherits.xmin::text
    FROM ancestor, pg_inherits, pg_class parent
    WHERE class.relispartition AND inhrelid = ancestor.oid AND parent.oid = inhparent)
  SELECT count(coalesce(by_table, by_schema)) > 0 AS is_listed,
    string_agg(concat_ws(':', version, by_table, by_schema), ',' ORDER BY oid) AS version
  FROM (
    SELECT *,
      (SELECT oid::text FROM pg_publication_rel
        WHERE prpubid = publication.oid AND prrelid = ancestor.oid) AS by_table,
      (SELECT oid || '.' || pg_depend.xmin FROM pg_publication_namespace, pg_depend
        WHERE pnpubid = publication.oid AND pnnspid = namespace_oid AND objid = ancestor.oid
          AND classid = 'pg_class'::regclass AND refclassid = 'pg_namespace'::regclass) AS by_schema
    FROM ancestor OFFSET 0) entry)sql";

/// The view pg_publication_tables would ignore the snapshot, and wait for each table's lock.
constexpr char kTablesQuery[] = R"sql(
  SELECT to_json(definition) FROM (
    SELECT class.oid::int8, nspname AS schema_name, relname AS name, key.names AS key_names,
      relfilenode::int8 AS file_node, reltoastrelid::int8 AS toast_oid,
      relkind = 'p' AS is_partitioned, pg_publication_rel.oid IS NULL AS can_be_unlogged,
      ARRAY(SELECT to_json(entry) FROM ($columns) entry) AS columns,
      concat_ws(' ', publication.xmin, membership.version,
        coalesce((SELECT oid FROM pg_constraint
          WHERE conrelid = class.oid AND conindid = key.index_oid AND contype <> 'f'),
          key.index_oid),
        -- Release 0.5.0 stored such keys with the source's padding, so its tables need a reload.
        CASE WHEN key.has_padding AND getdatabaseencoding() = 'SQL_ASCII' THEN 'padded' END)
        AS publication_version,
      (SELECT coalesce(string_agg(coalesce('default ' || pg_attrdef.oid, attribute.xmin::text), ','
          ORDER BY attnum), '')
        FROM pg_depend
          JOIN pg_attribute attribute ON attrelid = refobjid AND attnum = refobjsubid
          LEFT JOIN pg_attrdef ON adrelid = attrelid AND adnum = attnum
        WHERE prqual IS NOT NULL AND classid = 'pg_publication_rel'::regclass
          AND objid = pg_publication_rel.oid AND refobjid = class.oid) AS filter_version
    FROM pg_publication publication
      CROSS JOIN pg_class class
      JOIN pg_namespace namespace ON namespace.oid = relnamespace
      LEFT JOIN pg_publication_rel ON prpubid = publication.oid AND prrelid = class.oid,
      LATERAL ($membership) membership,
      LATERAL (
        SELECT coalesce(array_agg(attname ORDER BY ordinal), '{}') AS names,
          min(indexrelid) AS index_oid,
          bool_or((SELECT typoutput = 'bpcharout'::regproc FROM pg_type WHERE oid = atttypid))
            AS has_padding
        FROM pg_index, unnest(indkey) WITH ORDINALITY AS part (number, ordinal), pg_attribute
        WHERE indrelid = class.oid AND indimmediate AND ordinal <= indnkeyatts
          AND CASE relreplident WHEN 'i' THEN indisreplident ELSE indisprimary END
          AND attrelid = class.oid AND attnum = number) key
    WHERE pubname = $name AND (puballtables OR is_listed) AND relpersistence = 'p'
      AND (relkind = 'r' OR relkind = 'p' AND pubviaroot)
      AND class.oid >= 16384  -- The tables that initdb creates are never published.
  ) definition
  ORDER BY oid)sql";

Result<void> check_publication(PostgresConnection& connection, const std::string& name) {
  ASSIGN_OR_RETURN(const TextRows rows,
                   connection.execute_sql("SELECT pubinsert AND pubupdate AND pubdelete AND "
                                          "pubtruncate FROM pg_publication WHERE pubname = " +
                                          quote_literal(name)));
  if (rows.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the source has no publication {0}: run CREATE PUBLICATION {0} FOR TABLE ...",
                      quote_identifier(name));
  }
  if (rows[0][0] == "t") return {};
  return make_error(ErrorCode::kUnsupported,
                    "publication {} must have publish = 'insert, update, delete, truncate'",
                    quote_identifier(name));
}

}  // namespace

const SourceColumn* SourceTable::find_column(int32_t number) const {
  const auto column = std::ranges::find(columns, number, &SourceColumn::number);
  return column == columns.end() ? nullptr : &*column;
}

std::string SourceTable::qualify_name(std::string_view relation_name) const {
  return quote_identifier(schema_name) + '.' + quote_identifier(relation_name);
}

Result<std::vector<SourceTable>> read_published_tables(PostgresConnection& connection,
                                                       const std::string& publication_name) {
  ASSIGN_OR_RETURN(const TextRows rows,
                   connection.execute_sql(absl::StrReplaceAll(
                       kTablesQuery, {{"$columns", kColumnsQuery},
                                      {"$membership", kMembershipQuery},
                                      {"$name", quote_literal(publication_name)}})));
  RETURN_IF_ERROR(check_publication(connection, publication_name));
  std::vector<SourceTable> tables;
  try {
    for (const auto& row : rows) tables.push_back(nlohmann::json::parse(row[0]));
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "the source's catalog query returned {}",
                      exception.what());
  }
  return tables;
}

}  // namespace nyala
