"""Generates random, well-typed queries over the sample tables of reference_tables.py."""

import random
import re

# Each <name> in a template is replaced by an expression of that kind. The first list has the
# leaves. Floating-point operations are those that keep the sums of the sample values exact.
GRAMMAR = {
    "integer": (
        ["small", "medium", "large", "s.depot_id", "0", "3", "-7", "40000", "NULL::integer"],
        [
            "<integer> + <integer>",
            "<integer> - <integer>",
            "<integer> * small",
            "<integer> / nullif(<integer>, 0)",
            "<integer> % 5",
            "abs(<integer>)",
            "(<decimal>)::bigint",
            "(<float>)::bigint",
            "(<boolean>)::integer",
            "<date> - <date>",
            "length(<text>)",
        ],
    ),
    "decimal": (
        ["price", "rate", "wide", "0.0", "2.50", "-0.125", "100::numeric", "NULL::numeric"],
        [
            "<decimal> + <decimal>",
            "<decimal> - <integer>",
            "<decimal> * <decimal>",
            "<decimal> % 1.5",
            "price / 7",
            "<decimal> / nullif(<decimal>, 0)",
            "<integer> / 60.0",
            "-(<decimal>)",
            "abs(<decimal>)",
            "round(<decimal>, 1)",
            "floor(<decimal>)",
            "ceil(<decimal> / 0.3)",
            "(<integer>)::numeric",
            "(<decimal>)::numeric(34,3)",
            "extract(epoch FROM <interval>)",
            "floor(extract(epoch FROM <instant>) / 900)",
            "extract(<field> FROM <instant>)",
            "extract(<field> FROM <local>)",
        ],
    ),
    "float": (
        ["measure", "single::float8", "0.5::float8", "-3::float8"],
        [
            "<float> + <float>",
            "<float> * small",
            "floor(<float>)",
            "abs(<float>)",
            "date_part('<field>', <instant>)",
        ],
    ),
    "text": (
        ["label", "code", "'a'::text", "'é'::text", "NULL::text"],
        [
            "lower(<text>)",
            "upper(<text>)",
            "<text> || <text>",
            "concat(<text>, '-', <integer>)",
            "substring(<text>, <count>, 2)",
            "substr(<text>, <count>)",
            "left(<text>, <count>)",
            "right(<text>, <count>)",
            "(<integer>)::text",
            "reverse(<text>)",
        ],
    ),
    "date": (
        ["day", "'2024-03-10'::date"],
        ["<date> + small", "(<instant>)::date", "(<local>)::date"],
    ),
    "local": (
        ["local_time", "'2024-11-03 01:30'::timestamp"],
        [
            "(<instant>)::timestamp",
            "<instant> AT TIME ZONE 'Europe/Dublin'",
            "date_trunc('<unit>', <local>)",
            "<date> + interval '90 minutes'",
            "<date> + interval '1 year 1 month'",
        ],
    ),
    "instant": (
        ["started", "finished", "'2018-11-04 03:00+00'::timestamptz", "date_trunc('year', now())"],
        [
            "date_trunc('<unit>', <instant>)",
            "date_bin('7 hours', <instant>, '2000-01-01')",
            "<instant> - interval '1 day 30 minutes'",
            "<instant> - interval '8 months 1 day'",
            "(<local>)::timestamptz",
            "(<date>)::timestamptz",
        ],
    ),
    "interval": (
        ["(finished - started)", "interval '5 hours'", "interval '30 hours'"],
        ["<instant> - <instant>", "<local> - <local>"],
    ),
    "boolean": (
        ["flag", "(small > 0)", "(payload <> '')", "(token IS NULL)", "(id < 300)", "(id = 5)"],
        [
            "<boolean> AND <boolean>",
            "<boolean> OR <boolean>",
            "NOT <boolean>",
            "<boolean> IS NOT FALSE",
            "<integer> <comparison> <integer>",
            "<integer> <comparison> <decimal>",
            "<decimal> <comparison> <decimal>",
            "<decimal> <comparison> <float>",
            "<text> <comparison> <text>",
            "<instant> <comparison> <instant>",
            "<date> <comparison> <instant>",
            "<local> <comparison> <instant>",
            "<date> <comparison> <local>",
            "<interval> <comparison> <interval>",
            "<integer> IN (1, 3, <integer>)",
            "<decimal> NOT IN (0, 0.125, 2.5)",
            "<text> IN ('a', 'A', NULL)",
            "<text> LIKE '%a_%'",
            "<text> ILIKE '%É_'",
            "<text> ~ '^[aA]'",
            "<text> ~ '(?s)^[aA]'",
            "<decimal> IS DISTINCT FROM <integer>",
            "<instant> IS NULL",
            "(<integer>, <text>) > (<integer>, <text>)",
        ],
    ),
}
VALUE_KINDS = list(GRAMMAR)
KEYWORDS = {
    "count": ["-2", "0", "1", "2", "5"],
    "spread": ["stddev", "stddev_pop", "variance", "var_pop"],
    "comparison": ["=", "<>", "<", "<=", ">", ">="],
    "unit": ["minute", "hour", "day", "week", "month", "quarter", "year"],
    "field": ["minute", "hour", "dow", "day", "doy", "month", "year"],
}
CONDITIONALS = [
    "CASE WHEN <boolean> THEN <same> ELSE <same> END",
    "CASE small WHEN 1 THEN <same> WHEN -1 THEN <same> END",
    "coalesce(<same>, <same>)",
    "nullif(<same>, <same>)",
]
AGGREGATES = [
    "count(*)",
    "count(<decimal>)",
    "count(DISTINCT <integer>)",
    "count(DISTINCT <text>)",
    "<spread>(<integer>)",
    "<spread>(<decimal>)",
    "bool_or(<boolean>)",
    "bool_and(<boolean>)",
    *(
        f"{function}(<{kind}>)"
        for function in ("sum", "avg")
        for kind in ("integer", "decimal", "float", "interval")
    ),
    *(
        f"{function}(<{kind}>)"
        for function in ("min", "max")
        for kind in ("integer", "float", "text", "date", "instant")
    ),
]
# Equal numerics and intervals can print differently, and a group shows an arbitrary one of them.
GROUP_KEYS = [
    *(f"<{kind}>" for kind in VALUE_KINDS if kind not in ("decimal", "interval")),
    "round(<decimal>, 2)",
]
SOURCES = [
    "samples s",
    "samples s",
    "samples s JOIN depots d ON d.depot_id = s.depot_id AND d.fee > s.small",
    "samples s LEFT JOIN depots d ON d.depot_id = s.depot_id",
    "samples s JOIN tariffs d ON d.depot_id = s.depot_id",
    "samples s LEFT JOIN tariffs d ON d.depot_id = s.depot_id AND d.tariff_code = s.code",
]
HAVING_CONDITIONS = [
    "count(*) > 1",
    "sum(<decimal>) <comparison> 0 OR min(<text>) < 'a'",
    "avg(<integer>) <comparison> 1.5",
    "avg(<float>) <comparison> max(<integer>)",
    "sum(price) / count(*) <comparison> sum(small)",
]
# In these templates, <source> is one of SOURCES and <aggregate> one of AGGREGATES.
RECURSIVE_QUERIES = [
    f"WITH RECURSIVE reached (node, depth) AS (SELECT * FROM (VALUES (1, 0), (3, 0)) v {union}"
    f" ({step})) SELECT * FROM reached"
    for union in ("UNION", "UNION ALL")
    for step in [
        "SELECT id::integer, depth + 1 FROM reached JOIN samples s ON s.depot_id = node"
        " WHERE depth < 3 AND <boolean> ORDER BY id, depth LIMIT 7",
        "SELECT s.depot_id, depth + 1 FROM samples s JOIN reached ON id = node + 1"
        " WHERE depth < 5 AND <boolean> LIMIT 1000",
        "SELECT DISTINCT s.depot_id, depth + 1 FROM samples s JOIN reached ON small = node"
        " WHERE depth < 2 AND <boolean>",
        "SELECT total, depth + 1 FROM reached, LATERAL (SELECT (count(<decimal>) % 20)::integer"
        " total FROM <source> WHERE s.depot_id = node AND <boolean>) t WHERE depth < 4",
        "WITH previous AS (TABLE reached) SELECT (count(*) % 20)::integer, depth + 1 FROM samples s"
        " JOIN previous ON s.depot_id = node WHERE depth < 4 AND <boolean> GROUP BY depth",
    ]
]
OUTER_REFERENCE_QUERIES = [
    f"SELECT keys.k, t.* FROM (VALUES (1), (2), (NULL)) keys (k), LATERAL (SELECT {first},"
    f" {second}, <aggregate> FROM <source> WHERE <boolean> {condition}"
    f" GROUP BY {grouping}) t"
    for first in ("k", "k + 1", "k + small", "(SELECT k)", "coalesce(k, 0)", "flag")
    for second in ("<boolean>", "k * 2")
    for condition in ("", "AND small > k")
    for grouping in (
        "ROLLUP (1, 2)",
        "CUBE (1, 2)",
        "GROUPING SETS (1, 2, ())",
        "1, ROLLUP (2)",
        "1, 2",
    )
]
AGGREGATE_SUBQUERY_QUERIES = [
    f"SELECT {key}, <aggregate>, {output} FROM <source> WHERE <boolean>"
    f" GROUP BY {grouping} HAVING {condition}"
    for key in ("small", "reverse(code)")
    for grouping in ("1", "ROLLUP (1)")
    for output in (
        "count(*)",
        "(SELECT max(fee) FROM depots x WHERE x.depot_id < min(s.depot_id) + count(s.id) % 5)",
        "EXISTS (SELECT FROM tariffs x WHERE x.tariff_id = count(s.flag))",
        "sum(small) IN (SELECT tariff_id FROM tariffs)",
    )
    for condition in (
        "true",
        "EXISTS (SELECT FROM samples x WHERE x.medium = sum(s.small))",
        "NOT EXISTS (SELECT FROM depots x WHERE x.depot_id = count(s.id) AND x.fee = max(s.small))",
        "count(*) > (SELECT count(*) FROM depots) OR avg(<integer>) > ALL (SELECT fee FROM depots)",
        "sum(<decimal>) > (SELECT avg(price) FROM samples)",
    )
]
# count_call returns the number of its calls in the transaction. No plan may change that number.
VOLATILE_QUERIES = [
    f"WITH result AS MATERIALIZED ({query})"
    " SELECT result::text FROM result UNION ALL SELECT count_call()::text"
    for query in [
        "SELECT <aggregate> FROM samples s JOIN generate_series(count_call(), 9) n"
        " ON s.depot_id = n",
        "SELECT <aggregate> FROM samples s JOIN generate_series(count_call(), 200) n"
        " ON s.depot_id = n % 2",
        "SELECT id, n FROM samples s JOIN (VALUES (count_call()), (7)) v (n) ON s.depot_id = n"
        " ORDER BY small + <integer>, id, n LIMIT 9",
        "SELECT sum((SELECT count_call()) * small) FROM <source> WHERE <boolean> AND <boolean>",
        "SELECT sum(CASE WHEN <boolean> AND id < 9 THEN (SELECT count_call()) END) FROM <source>",
        "SELECT max(coalesce(<integer>, (SELECT count_call()))) FROM samples s WHERE id < 4",
        "SELECT sum((SELECT count_call())) FILTER (WHERE <boolean>) FROM samples s WHERE id < 3",
        "SELECT count(*) FILTER (WHERE <boolean> OR small > (SELECT count_call())) FROM samples s"
        " WHERE id < 3",
        "SELECT id FROM samples s"
        " WHERE CASE WHEN id < 3 AND <boolean> THEN small < (SELECT count_call()) END",
        "SELECT id FROM samples s WHERE id < 4 AND <boolean>"
        " ORDER BY small * (SELECT count_call()), id LIMIT 2",
        "SELECT count(*), sum(count_call()) FROM <source> WHERE <boolean>",
        "SELECT count(*) * (count_call() * 0), count(*) * (count_call() * 0) FROM <source>"
        " WHERE <boolean> GROUP BY ROLLUP (flag)",
        "SELECT small FROM <source> WHERE <boolean> GROUP BY 1 HAVING count_call() + count(*) > 0",
        "SELECT small FROM samples s WHERE id < 3 AND <boolean> GROUP BY 1"
        " HAVING count(*) >= (SELECT count_call())",
        "SELECT id, count_call() FROM samples s WHERE <boolean> ORDER BY id LIMIT 5 OFFSET 2",
    ]
]
# Each outer row repeats a scan of `samples`, which a cache of batched keys serves.
OUTER_ROWS = "(SELECT id k, medium m, label l, price p, day y FROM samples WHERE id % 5 = 0) o"
LOOKUP_CONDITIONS = [
    "id = k",
    "id = m + 1",
    "medium = m",
    "medium = p",
    "price = m / 4",
    "code = l AND small = m % 3",
    "day = y AND medium < m",
    "s.depot_id = k % 30 AND medium > m + 900",
    "id BETWEEN k AND k + 1",
    "id = k AND s.depot_id IN (SELECT depot_id FROM depots)",
    "medium = m AND small < (SELECT max(fee) FROM depots)",
]
LOOKUP_QUERIES = [
    template.format(outer=OUTER_ROWS, condition=f"{condition} AND <boolean>")
    for condition in LOOKUP_CONDITIONS
    for template in [
        "SELECT k, t.* FROM {outer},"
        " LATERAL (SELECT id, <text> FROM samples s WHERE {condition} OFFSET 0) t",
        "SELECT k, t.* FROM {outer} LEFT JOIN"
        " LATERAL (SELECT id FROM samples s WHERE {condition} ORDER BY id LIMIT 2) t ON true",
        "SELECT k, t.* FROM {outer},"
        " LATERAL (SELECT <aggregate> FROM samples s WHERE {condition}) t",
        "SELECT k, t.* FROM {outer}, LATERAL (SELECT flag, <aggregate> FROM <source>"
        " WHERE {condition} GROUP BY 1 HAVING count(*) < 3) t",
        "SELECT k, (SELECT <aggregate> FROM samples s WHERE {condition}) FROM {outer}",
        "SELECT k, (SELECT sum(small + o.m) FROM samples s WHERE {condition}) FROM {outer}",
        "SELECT k, ARRAY(SELECT id FROM samples s WHERE {condition} ORDER BY 1) FROM {outer}",
        "SELECT k FROM {outer} WHERE NOT EXISTS (SELECT FROM samples s WHERE {condition})",
        "SELECT k, id FROM {outer} LEFT JOIN samples s ON {condition}",
        "SELECT n, (SELECT count(id) FROM {outer} LEFT JOIN samples s ON {condition} AND small <> n"
        " WHERE k % 2 = n % 2) FROM generate_series(1, 3) n",
    ]
]
LIMITED_JOIN_QUERIES = [
    f"SELECT id, d.country FROM samples s LEFT JOIN {joined} WHERE {condition}"
    f" ORDER BY small + <integer> {order}, id LIMIT 9 OFFSET 1"
    for joined in (
        "depots d ON d.depot_id = s.depot_id AND d.fee > small",
        "depots d ON d.depot_id = s.depot_id AND <boolean>"
        " LEFT JOIN (SELECT id k FROM samples) x ON k = fee + medium",
        "(SELECT id k, label country FROM samples) d ON k = medium",
    )
    for condition in ("<boolean>", "d.country IS NULL", "coalesce(d.country, 'a') < label")
    for order in ("", "DESC")
]
SORT_KEYS = [f"<{kind}>" for kind in VALUE_KINDS]
GROUP_LIMIT_QUERIES = [
    query
    for keys in ("s.depot_id", "flag, code", "<boolean>", "small / 2, day IS NULL")
    for sort_key in SORT_KEYS
    for order in ("", "DESC", "NULLS FIRST", "DESC NULLS LAST")
    for query in [
        f"SELECT id FROM (SELECT DISTINCT ON (1) ({keys.split(',')[0]}), id, {sort_key}"
        f" FROM samples s WHERE <boolean> ORDER BY 1, 3 {order}, 2) t",
        *(
            f"SELECT id, n FROM (SELECT id, {function}() OVER (PARTITION BY {keys}"
            f" ORDER BY {sort_key} {order} {tie_breaker}) n FROM samples s WHERE <boolean>) t"
            f" WHERE {condition}"
            for function, tie_breaker, condition in [
                ("row_number", ", id", "n <= 3"),
                ("row_number", ", id", "n = 2"),
                ("rank", "", "4 > n"),
                ("dense_rank", "", "n < 3"),
            ]
        ),
    ]
]
PERCENTILE_QUERIES = [
    f"SELECT {keys} {call.format(fraction=fraction, order=order)} {condition}, <aggregate>"
    f" FROM <source> WHERE <boolean> {grouping}"
    for keys, grouping in [
        ("", ""),
        ("flag, <text>,", "GROUP BY 1, 2"),
        ("small,", "GROUP BY 1 HAVING count(*) > 2 ORDER BY 1 LIMIT 5"),
    ]
    for call in [
        *(
            f"percentile_disc({{fraction}}) WITHIN GROUP (ORDER BY {value} {{order}})"
            for value in ("<integer>", "round(<decimal>, 2)", "<float>", "<date>", "<instant>")
        ),
        *(
            f"percentile_cont({{fraction}}) WITHIN GROUP (ORDER BY {value} {{order}})"
            for value in ("<integer>", "price", "<float>", "finished - started")
        ),
    ]
    for fraction in (0, 0.1, 0.5, 0.937, 1)
    for order in ("", "DESC")
    for condition in ("", "FILTER (WHERE <boolean>)")
]
RANKED_PERCENTILE_QUERIES = [
    query.replace("ORDER BY 1 LIMIT", "ORDER BY count(*), 1 LIMIT") for query in PERCENTILE_QUERIES
]
UNION_QUERIES = [
    f"{definition} SELECT {keys} <aggregate>, <aggregate> FROM ({branches}) s"
    f" WHERE <boolean> {grouping}"
    for definition, branches in [
        ("", "SELECT * FROM samples WHERE id < 900 UNION ALL SELECT * FROM samples WHERE flag"),
        ("", "TABLE samples UNION ALL (TABLE samples ORDER BY id LIMIT 9) UNION ALL TABLE samples"),
        ("", "TABLE samples UNION SELECT * FROM samples WHERE small > 0"),
        (
            "WITH part AS (SELECT * FROM samples WHERE small <> 0)",
            "TABLE part UNION ALL SELECT * FROM part WHERE medium > 0",
        ),
    ]
    for keys, grouping in [
        ("", ""),
        ("<text>, <boolean>,", "GROUP BY 1, 2 HAVING count(*) > 1"),
        ("small, flag, GROUPING(small),", "GROUP BY CUBE (1, 2)"),
        ("small + 1, rank() OVER (ORDER BY sum(price), small),", "GROUP BY small"),
    ]
]
SHARED_CTE_QUERIES = [
    f"WITH part AS (SELECT * FROM samples s WHERE {condition}) {query}"
    for condition in ("small <> 0", "small IN (1, 2, 3, 4, 5, -1)", "small <> 0 AND <boolean>")
    for query in [
        "SELECT flag, <aggregate>, (SELECT count(*) FROM part) FROM part s GROUP BY 1",
        "SELECT count(*), (SELECT max(id) FROM part) FROM part WHERE 10 / small > 2",
        "SELECT a.id, b.id FROM part a JOIN part b ON a.medium = b.id WHERE a.flag",
    ]
]
# The servers cannot perform most of these joins, so they aggregate `samples` first.
AGGREGATED_JOIN_QUERIES = [
    f"SELECT {keys} {aggregates} FROM {source} {condition} {grouping}"
    for source in [
        "depots d LEFT JOIN samples s ON s.depot_id = d.depot_id AND <boolean>",
        "depots d LEFT JOIN samples s USING (depot_id)",
        "samples s RIGHT JOIN tariffs d ON s.depot_id = d.depot_id AND small > 0",
        "samples s FULL JOIN tariffs d ON s.depot_id = d.depot_id AND flag",
        "samples s LEFT JOIN depots d ON small > d.fee AND flag",
        "tariffs t LEFT JOIN (samples s JOIN depots d ON small < fee AND <boolean>)"
        " ON t.depot_id = s.depot_id AND flag",
        "depots d LEFT JOIN samples s ON small = fee JOIN tariffs t ON flag IS NULL OR small = 1",
        "(SELECT country, max(fee) fee FROM depots GROUP BY 1) d, samples s",
        "(SELECT country, max(fee) fee FROM depots GROUP BY 1) d JOIN samples s ON small = fee",
    ]
    for condition in ("", "WHERE flag IS NOT TRUE", "WHERE code > 'a' AND d.country <> 'Japan'")
    for keys, grouping in [
        ("", ""),
        ("d.country,", "GROUP BY 1 HAVING count(*) > 1"),
        ("d.country, flag, GROUPING(flag),", "GROUP BY ROLLUP (1, 2)"),
        ("date_trunc('century', started),", "GROUP BY 1"),
    ]
    for aggregates in [
        "count(*), count(id), sum(price * small), avg(medium), min(label), max(d.country)",
        "count(*) FILTER (WHERE small > 0), sum(coalesce(small, 5)), count(1)",
        "sum(measure), avg(rate) FILTER (WHERE flag), count(DISTINCT code), bool_or(small IS NULL)",
        "count(*), count(d.country)",
        "<aggregate>",
    ]
]
# PostgreSQL removes a self-join that equates the primary keys.
OTHER_SAMPLES = "(SELECT id k, medium m, small n, label l FROM samples) o"
SELF_JOIN_QUERIES = [
    template.format(source=source.format(other=OTHER_SAMPLES, condition=condition))
    for condition in (
        "id = k",
        "id = k AND medium = m",
        "id = k AND label = l AND small = n",
        "id = k AND medium = n",
        "id = m",
        "id = k + 1 AND small < n",
    )
    for source in (
        "samples s JOIN {other} ON {condition} WHERE <boolean>",
        "samples s LEFT JOIN {other} ON {condition} AND <boolean> WHERE n IS DISTINCT FROM 1",
        "samples s WHERE EXISTS (SELECT FROM {other} WHERE {condition}) AND <boolean>",
        "samples s WHERE NOT EXISTS (SELECT FROM {other} WHERE {condition}) AND <boolean>",
    )
    for template in (
        "SELECT id FROM {source}",
        "SELECT flag, <aggregate> FROM {source} GROUP BY 1",
        "SELECT id FROM {source} ORDER BY medium DESC, id LIMIT 7",
    )
]
THREE_TABLE_QUERIES = [
    f"SELECT id, k, d.country FROM {OTHER_SAMPLES} {join} depots d ON d.depot_id = n + 5"
    f" JOIN samples s ON {key} WHERE {restriction} AND <boolean>"
    f" ORDER BY {order}, k LIMIT 6 OFFSET 1"
    for join in ("JOIN", "LEFT JOIN")
    for key in ("s.depot_id = k", "s.depot_id = d.depot_id", "medium = m", "id = m")
    for restriction in ("k = 7", "k = (SELECT count(*) FROM depots)", "k < 20", "d.depot_id = 3")
    for order in ("id DESC", "small + <integer>, id", "d.country, id")
]
SQL_JSON_QUERIES = [
    template.format(value=value)
    for value in (
        "JSON_OBJECT('a': <integer>, 'b': label RETURNING text)",
        "JSON_ARRAY(<text>, small RETURNING text)",
        "JSON_SERIALIZE(JSON_SCALAR(<integer>))",
        "JSON_VALUE(medium::text, '$' DEFAULT 'none' ON EMPTY)",
        "JSON_QUERY(JSON_ARRAY(code, <boolean>), '$[1]' RETURNING text)",
        "JSON_EXISTS(small::text, '$ ? (@ > $x)' PASSING <integer> AS x)::text",
        "(<text> IS JSON)::text",
    )
    for template in (
        "SELECT id FROM <source> WHERE {value} > '3' AND <boolean>",
        "SELECT <aggregate> FROM <source> WHERE {value} > '3'",
        "SELECT max({value}), count(DISTINCT {value}) FROM <source> WHERE <boolean>",
        "SELECT {value}, <aggregate> FROM <source> GROUP BY 1",
        "SELECT {value}, id FROM <source> ORDER BY 1, 2 LIMIT 5",
        "SELECT JSON_ARRAYAGG({value} ORDER BY id) FROM samples s WHERE id < 9",
    )
]
# Each of these makes the execution fall back: a tiny quotient, a NaN, and a product of 54 digits.
FALLBACK_QUERIES = [
    f"SELECT {outputs}, <aggregate>, {trigger} FROM <source> WHERE <boolean> GROUP BY {grouping}"
    for trigger in (
        "sum(small / 1e9)",
        "count(*) FILTER (WHERE price + 'NaN' > 0)",
        "max(wide * wide)",
    )
    for outputs, grouping in [
        ("code, flag, GROUPING(code), GROUPING(flag)", "ROLLUP (flag, code)"),
        ("small, code, flag", "CUBE (flag, code), small HAVING GROUPING(code) = 0"),
        ("GROUPING(small, reverse(code), flag)", "GROUPING SETS (flag, (reverse(code), small))"),
        ("reverse(code), flag", "2, 1 HAVING count(*) > 3"),
        ("small, count(DISTINCT code)", "1 ORDER BY 1 LIMIT 4 OFFSET 1"),
    ]
]
COMPOSITE_QUERIES = {
    "self_join": SELF_JOIN_QUERIES,
    "three_tables": THREE_TABLE_QUERIES,
    "sql_json": SQL_JSON_QUERIES,
    "fallback": FALLBACK_QUERIES,
    "ranked_percentile": RANKED_PERCENTILE_QUERIES,
    "lookup": LOOKUP_QUERIES,
    "limited_join": LIMITED_JOIN_QUERIES,
    "group_limit": GROUP_LIMIT_QUERIES,
    "percentile": PERCENTILE_QUERIES,
    "union": UNION_QUERIES,
    "shared_cte": SHARED_CTE_QUERIES,
    "recursive": RECURSIVE_QUERIES,
    "outer_reference": OUTER_REFERENCE_QUERIES,
    "aggregate_subquery": AGGREGATE_SUBQUERY_QUERIES,
    "volatile": VOLATILE_QUERIES,
}
# Every plan evaluates these expressions for the same rows, so their errors must agree too.
FAILING_QUERIES = [
    template.format(value=value, rows=rows)
    for value in (
        "medium / (<integer> % 50)",
        "price / (<decimal> % 50)",
        "(medium * <integer>)::smallint",
        "large * 100000 * <integer>",
        "(price * <decimal>)::numeric(6,2)",
        "(measure * <float> * 100)::smallint",
        "measure * 1e305::float8 * <float>",
        "<date> + medium * 3000",
        "coalesce(local_time, <local>) + interval '292280 years'",
    )
    for rows in ("", "WHERE id < 3", "WHERE id = 7")
    for template in (
        "SELECT count({value}) FROM samples s {rows}",
        "SELECT flag, max(({value})::text) FROM samples s {rows} GROUP BY 1",
        "SELECT ({value}) IS NULL, count(*) FROM samples s {rows} GROUP BY 1",
        "SELECT id FROM samples s {rows} ORDER BY {value}, id LIMIT 2",
        "SELECT id FROM samples s WHERE ({value}) IS NOT NULL",
    )
]


class QueryGenerator:
    def __init__(self, seed, grammar=GRAMMAR):
        self.grammar = grammar
        self.random = random.Random(seed)

    def expand_template(self, template, depth):
        return re.sub(
            r"<([a-z]+)>", lambda match: self.generate_expression(match[1], depth), template
        )

    def generate_expression(self, kind, depth):
        if kind in KEYWORDS:
            return self.random.choice(KEYWORDS[kind])
        leaves, templates = self.grammar[kind]
        if depth == 0 or self.random.random() < 0.25:
            return f"({self.random.choice(leaves)})"
        if self.random.random() < 0.2:
            template = self.random.choice(CONDITIONALS).replace("<same>", f"<{kind}>")
        else:
            template = self.random.choice(templates)
        return f"({self.expand_template(template, depth - 1)})"

    def generate_limit(self, sort_keys):
        orders = ["", "DESC", "NULLS FIRST", "DESC NULLS LAST"]
        keys = ", ".join(f"{key} {self.random.choice(orders)}" for key in sort_keys)
        limit, offset = self.random.randint(1, 30), self.random.randint(0, 2)
        return f" ORDER BY {keys} LIMIT {limit} OFFSET {offset}"

    def generate_composite_query(self, templates):
        template = self.random.choice(templates)
        template = template.replace("<source>", self.random.choice(SOURCES))
        template = re.sub("<aggregate>", lambda _: self.random.choice(AGGREGATES), template)
        return self.expand_template(template, 2)

    def generate_policy(self):
        """Returns a condition on `samples` that hides some of its rows."""
        restriction = self.random.choice(
            ["id % 3 <> 0", "label ~ '(?s)^[ad]'", "depot_id IN (SELECT depot_id FROM depots)"]
        )
        condition = self.expand_template("<boolean> IS NOT FALSE", 1)
        return f"{restriction} AND {condition.replace('s.depot_id', 'depot_id')}"

    def generate_query(self, index):
        """Returns a row query for every third index, and otherwise an aggregate query."""
        return self.generate_row_query() if index % 3 == 0 else self.generate_aggregate_query()

    def generate_row_query(self):
        value = self.generate_expression(self.random.choice(VALUE_KINDS), 2)
        source = self.random.choice(SOURCES)
        query = self.expand_template(
            f"SELECT {value}, id FROM {source} WHERE <boolean> AND <boolean>", 3
        )
        return query + (self.generate_limit([1, 2]) if self.random.random() < 0.4 else "")

    def generate_aggregate_query(self):
        source = self.random.choice(SOURCES)
        keys = self.random.sample(GROUP_KEYS, self.random.randint(0, 2))
        if "JOIN" in source:
            keys.append("d.country")
        aggregates = [
            aggregate + (" FILTER (WHERE <boolean>)" if self.random.random() < 0.2 else "")
            for aggregate in self.random.sample(AGGREGATES, 2)
        ]
        query = self.expand_template(
            f"SELECT {', '.join(keys + aggregates)} FROM {source} WHERE <boolean>", 2
        )
        if not keys:
            return query
        positions = list(range(1, len(keys) + 1))
        grouping = ", ".join(map(str, positions))
        if self.random.random() < 0.15:
            return f"{query} GROUP BY ROLLUP ({grouping})"
        query += f" GROUP BY {grouping}"
        if self.random.random() < 0.3:
            query += self.expand_template(f" HAVING {self.random.choice(HAVING_CONDITIONS)}", 1)
        if self.random.random() < 0.4:
            query += self.generate_limit([len(keys) + 1, *positions])
        return query
