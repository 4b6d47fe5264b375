"""An expression whose translation would grow exponentially stays in the gateway."""

import pytest


@pytest.mark.parametrize(
    "template",
    ["nullif({}, 7)", "abs({})", "greatest({}, -7)", "({} IS DISTINCT FROM amount)::int"],
)
def test_deep_nesting_is_not_pushed(session, template):
    session.execute("CREATE TABLE orders (id int PRIMARY KEY, amount int)")
    session.execute("INSERT INTO orders VALUES (1, 5)")
    expression = "id"
    for depth in range(1, 31):
        expression = template.format(expression)
        if depth in (2, 11, 30):
            query = f"SELECT id FROM orders WHERE {expression} = 1"
            assert session.execute(query).fetchall() == [(1,)]
            plan = str(session.execute(f"EXPLAIN {query}").fetchall())
            assert ("Pushed Filter" in plan) == (depth == 2)
