"""Pushed regular expressions, text functions and math functions agree with PostgreSQL's."""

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

    texts = [None, *(draw_text(4) for _ in range(1500))]
    rows = [
        (
            index,
            generator.choice(texts),
            draw_text(70),
            generator.randint(1, 800) / 8 if index % 10 else None,
        )
        for index in range(16_000)
    ]
    columns = "id integer PRIMARY KEY, common text, rare text, size float8"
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


def test_random_patterns_capture_the_same_texts(tables):
    generator = random.Random(2)
    tokens = [*"aabb.^$()|", *r"a? a* b+ .* .+ .? [ab]* [^b]+ \w{1,2} (a*) (.*) (b?) a*?".split()]
    tokens += ["(?:ab)?", "(?:a.)?", "(?:ab)*", "(ab)?", "([ab]+)", "a?b"]
    pushed_count = 0
    for _ in range(400):
        pattern = sql.quote("".join(generator.choices(tokens, k=generator.randint(1, 5))))
        replacement = sql.quote(generator.choice([r"<\1|\2|\&>", "", "\\\\\\0é\\"]))
        flags = generator.choice(["", "", "g", "i"])
        text = "left(replace(replace(rare, 'A', 'a'), 'k', 'ab'), 9)"
        value = generator.choice(
            [
                f"regexp_replace({text}, {pattern}, {replacement}, '{flags}')",
                f"substring({text} FROM {pattern})",
            ]
        )
        query = f"SELECT {value}, sum(id) FROM phrases WHERE id < 300 GROUP BY 1"
        if not isinstance(tables.assert_same_outcome(query), str):
            pushed_count += tables.classify_execution(query) == "pushed"
    assert pushed_count > 120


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
        r"regexp_replace({}, '^ab?a(?:b\.)?([^/]+)/.*$', '\1')",
        "regexp_replace({}, '[0-9]+', '#', 'g') || substring({} FROM 'a(.*)b')",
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
        "power(size, -1.5) + 2 ^ size + power(id, 0.5::float8)",
    ],
)
def test_other_function_is_pushed(tables, expression):
    tables.assert_execution(f"SELECT {expression}, count(*), sum(id) FROM phrases GROUP BY 1")


@pytest.mark.parametrize(
    "expression",
    [
        "ln(size - 1)",
        "sqrt(-size)",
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
