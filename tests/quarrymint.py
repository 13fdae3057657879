"""The benchmark's freight marketplace in miniature, with NULLs that the benchmark itself doesn't have."""

import re
from datetime import datetime, timedelta
from pathlib import Path

from harness import Table
from shop import or_null

[SCHEMA] = Path(__file__).parents[1].glob("tools/**/quarrymint.sql")

#: The query of each of the eight views, in their order.
VIEWS = dict(re.findall(r"CREATE MATERIALIZED VIEW (\w+) AS\s(.*?);", SCHEMA.read_text(), re.DOTALL))
assert len(VIEWS) == 8


def skewed(random, count):
    return int(count ** random.random())


def moment(random):
    return datetime(2026, 1, 1) + timedelta(seconds=random.randrange(10 * 86_400))


def nullable(random, *values):
    return [or_null(random, value) for value in values]


def carrier(random, number):
    return (number, *nullable(random, f"carrier {number}", f"region {random.randrange(12)}", random.randrange(3)))


def shipment(random, number):
    parties = [skewed(random, 100), skewed(random, 200), skewed(random, 50)]
    kinds = [random.choice(["posted", "booked", "delivered"]), random.choice(["van", "reefer", "flatbed", "tanker"])]
    amounts = [random.randrange(20_000), 100 * random.randrange(500)]
    return (number, *nullable(random, *parties, *kinds, *amounts, moment(random), random.randbytes(20).hex()))


def bid(random, number):
    state = random.choice(["open", "won", "lost", "withdrawn"])
    values = [random.randrange(1000), skewed(random, 200), random.randrange(50_000), state, moment(random)]
    return (number, *nullable(random, *values))


def ping(random, number):
    place = [random.uniform(25, 50), random.uniform(-125, -65)]
    return (
        *divmod(number, 5),
        *nullable(random, skewed(random, 200), *place, random.randrange(100, 125), moment(random)),
    )


def table(name, key, size, row, columns):
    return Table(name, dict(column.strip().split(" ", 1) for column in columns.split(",")), key, size, row)


TABLES = [
    table("carriers", ["carrier_id"], 100, carrier, "carrier_id int, name text, region text, tier int"),
    table(
        "shipments",
        ["shipment_id"],
        500,
        shipment,
        """shipment_id bigint, shipper_id int, carrier_id int, lane_id int, status text, equipment text,
        weight_kg int, price_cents bigint, created_at timestamp, reference text""",
    ),
    table(
        "bids",
        ["bid_id"],
        2000,
        bid,
        "bid_id bigint, shipment_id bigint, carrier_id int, amount_cents bigint, state text, placed_at timestamp",
    ),
    table(
        "tracking",
        ["shipment_id", "seq"],
        2500,
        ping,
        """shipment_id bigint, seq int, carrier_id int, lat double precision, lon double precision, speed_kph int,
        recorded_at timestamp""",
    ),
]
