"""The tables that most tests use. Every column but the key is sometimes NULL, and values often repeat."""

from dataclasses import replace
from datetime import datetime, timedelta
from decimal import Decimal

from harness import Table


def or_null(random, value):
    return None if random.random() < 0.1 else value


def order(random, number):
    values = [
        random.randrange(240),  # Some customers have no orders, and some orders no customer.
        random.choice(["open", "paid", "sent", "Sent", "", "überfällig"]),
        random.randrange(-5, 40),
        Decimal(random.randrange(-10_000, 1_000_000)) / 100,
        random.randrange(-400, 4000) / 8,  # Eighths add exactly, so PostgreSQL's sum doesn't depend on their order.
        datetime(2026, 1, 1) + timedelta(minutes=random.randrange(20_000)),
        random.random() < 0.3,
    ]
    return (number, *(or_null(random, value) for value in values))


def customer(random, number):
    return (
        number,
        or_null(random, random.choice(["north", "south", "east", "west"])),
        or_null(random, random.randrange(5)),
    )


ORDERS = Table(
    "orders",
    {
        "id": "bigint",
        "customer": "int",
        "status": "text",
        "quantity": "int",
        "price": "numeric(12,2)",
        "weight": "double precision",
        "placed": "timestamp",
        "rush": "boolean",
    },
    key=["id"],
    size=1500,
    row=order,
)

CUSTOMERS = Table("customers", {"id": "int", "region": "text", "tier": "int"}, key=["id"], size=150, row=customer)

#: The copy shows which row is wrong. The totals show a row that came twice, which a keyed copy could hide.
WITNESSES = {
    "copied": "SELECT * FROM orders",
    "totals": "SELECT status, count(*) AS orders, sum(id) AS ids, sum(price) AS price FROM orders GROUP BY status",
}

#: One view for each kind of plan that a scan can feed.
PLANS = {
    "filtered": "SELECT id FROM orders WHERE quantity = 7",
    "grouped": WITNESSES["totals"],
    "distinct_count": "SELECT customer, count(DISTINCT status) FROM orders GROUP BY customer",
    "joined": "SELECT o.id, c.region FROM orders o LEFT JOIN customers c ON c.id = o.customer",
    "united": "SELECT id FROM orders UNION ALL SELECT id FROM customers",
    "ranked": """SELECT id FROM (SELECT id, row_number() OVER (PARTITION BY status ORDER BY price, id) AS place
        FROM orders) ranked WHERE place <= 2""",
}


def orders(size):
    return replace(ORDERS, size=size)
