"""Pushed regular expressions, text functions and math functions agree with PostgreSQL's."""

import json
import random

import pytest
from psycopg import sql

# With the Kelvin sign, a title case letter, an Arabic digit and a no-break space.
CHARACTERS = "aaabbABkK\u212aéÉß\u01c4\u01c5\u01c6日019\u0663 \u00a0\n_-./]"
PATTERN_TOKENS = [
    *"aabBkÉ\u212a\u01c5\u01c6日1 -/]}...^$||**+?()",
    *r"(a|b) (?:ab) () (?i) {2} {0} {1,2} {1,} {2,1} {,2} \d \D \s \S \w \W \. \n \A \Z \y".split(),
    *r"[ab] [^a] [a-k] [^A-Z] []a] [a-] [-a] [k-a] [a-b-k] [\d_] [\w-a] [\]] [--/] [à-ÿ]".split(),
    *(f"[[:{name}:]]" for name in ("alpha", "alnum", "lower", "upper", "space", "xdigit")),
]


@pytest.fixture(scope="session")
def tables(reference_tables):
    """`common` has a dictionary, and `rare` has too many values for one."""
    generator = random.Random(1)

    def draw_text(max_length):
        return "".join(generator.choices(CHARACTERS, k=generator.randint(0, max_length)))

    def draw_document():
        values = [None, 12.5, True, draw_text(3), "x" * generator.randint(50, 70), {"name": 1}]
        names = [*generator.sample(["a", "nam", "name", "names", ", "], 3), draw_text(3)]
        return json.dumps({name: generator.choice(values) for name in names})

    texts = [None, *(draw_text(4) for _ in range(1500))]
    rows = [
        (
            index,
            generator.choice(texts),
            draw_text(70),
            generator.randint(1, 800) / 8 if index % 10 else None,
            draw_document(),
        )
        for index in range(16_000)
    ]
    columns = "id integer PRIMARY KEY, common text, rare text, size float8, document jsonb"
    reference_tables.create_table("phrases", columns, rows, tablet_count=1)
    return reference_tables


def test_random_patterns_match_the_same_rows(tables):
    generator = random.Random(1)
    pushed_count = 0
    for _ in range(800):
        pattern = "".join(generator.choices(PATTERN_TOKENS, k=generator.randint(1, 4)))
        operator = generator.choice(["~", "~*", "!~", "!~*"])
        query = f"""SELECT count(*), sum(id) FROM phrases
            WHERE id < 2000 AND common {operator} {sql.quote(pattern)}"""
        if not isinstance(tables.assert_same_outcome(query), str):
            pushed_count += tables.classify_execution(query) == "pushed"
    assert pushed_count > 400


@pytest.mark.parametrize("pattern", ["[kK]|b", "(?i)k|b", "(k|K)|b", "a|[aA]", "1[kK]|1b"])
def test_alternatives_have_no_other_case_folding(tables, pattern):
    tables.assert_execution(f"SELECT count(*) FROM phrases WHERE rare ~ '{pattern}'")


@pytest.mark.parametrize("column", ["common", "rare"])
@pytest.mark.parametrize(
    "expression",
    [
        "{} ~ '^(a|É).*[0-9]$'",
        "{} ILIKE '%kA%' OR lower({}) LIKE '%b_9%ab%'",
        "{} = 'a'",
        "{} SIMILAR TO '%(a|b)_'",
        "regexp_like(lower({}), 'k.')",
        "strpos({}, 'a') + position('' IN {})",
        "strpos(upper({}), 'ÉA')",
        "split_part({}, 'a', 1) || split_part({}, 'a', 3) || split_part({}, 'a', 99)",
        "split_part({}, 'é', 2)",
        "replace(replace({}, 'a', '日'), 'bb', '')",
        "trim({}) || '|'",
        "btrim({}, 'aé日') || ltrim({}, 'b') || rtrim({}, '')",
        "CASE WHEN id % 2 = 0 THEN upper({}) WHEN id % 3 = 0 THEN upper({}) END",
    ],
)
def test_text_function_is_pushed(tables, expression, column):
    key = expression.replace("{}", column)
    tables.assert_execution(f"SELECT {key}, count(*), sum(id) FROM phrases GROUP BY 1")


@pytest.mark.parametrize(
    "expression",
    [
        *(f"{name}(size)" for name in ("round", "sqrt", "ln", "log", "log10", "exp")),
        "(size - 50)::integer",
        "width_bucket(size, 10, 77.7, 13) * 100 + width_bucket(id, -1, 9000, 9)",
        "round((size / 3 - 9)::numeric, 2) + (size / 7)::real::numeric(12, 9)",
        "round((size / 7)::real::float8::numeric, 12) + round((size * 1e-300)::numeric)",
        "round((id - 8000) * 0.05, 1)",
        "power(size, -1.5) + 2 ^ size + power(id, 0.5::float8)",
        *(f"document ->> '{name}'" for name in ("a", "name", "names", ", ")),
    ],
)
def test_other_function_is_pushed(tables, expression):
    tables.assert_execution(f"SELECT {expression}, count(*), sum(id) FROM phrases GROUP BY 1")


@pytest.mark.parametrize(
    "expression",
    [
        "ln(size - 1)",
        "sqrt(-size)",
        "width_bucket(size * 'NaN', 0, 9, 3)",
        "width_bucket(size * 'Infinity', 0, 9, 3) + width_bucket(size, 90, 0, 3)",
        "round((size * 'NaN')::numeric, 1) + round((size * 1e50)::numeric, 1)",
        "size::numeric(2, 1)",
        "exp(size * 10)",
        "exp(size * -10)",
        "power(size - 1, -1)",
        "power(-size, 0.5)",
        "sqrt(size * 'NaN')",
        "exp(size - 'Infinity')",
        "split_part(rare, 'a', 0)",
        "split_part(rare, 'a', -1)",
        "split_part(rare, '', 1)",
        "replace(rare, '', 'x')",
        "replace(rare, 'a', 'a long text')",
        "strpos(rare, (SELECT NULL::text))",
    ],
)
def test_special_case_has_the_same_outcome(tables, expression):
    tables.assert_same_outcome(f"SELECT {expression}, sum(id) FROM phrases GROUP BY 1")
    tables.assert_same_outcome(f"SELECT id FROM phrases WHERE {expression} IS NULL")


def test_formatting_of_a_converted_time_groups_by_its_unit(sample_tables):
    sample_tables.assert_execution(
        """SELECT to_char(started AT TIME ZONE 'Asia/Kathmandu', 'Dy HH24'),
        extract(week FROM local_time + interval '30 hours'), count(*) FROM samples GROUP BY 1, 2""",
        "regrouped",
    )
