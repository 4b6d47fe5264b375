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


class QueryGenerator:
    def __init__(self, seed):
        self.random = random.Random(seed)

    def expand_template(self, template, depth):
        return re.sub(
            r"<([a-z]+)>", lambda match: self.generate_expression(match[1], depth), template
        )

    def generate_expression(self, kind, depth):
        if kind in KEYWORDS:
            return self.random.choice(KEYWORDS[kind])
        leaves, templates = GRAMMAR[kind]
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
