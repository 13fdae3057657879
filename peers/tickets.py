"""Times ordinary views of a help desk whose tables are several times the memory, and the same queries in DuckDB.

Keys are UUIDs and texts, and rows have long texts, decimals and JSON. Files are kept out of the page cache, so
TMPDIR must be on a disk.
"""

from workload import Draws, Workload, main

SHARES = {"agents": 0.001, "customers": 0.049, "tickets": 0.25, "messages": 0.7}
QUERIES = {
    "backlog": "SELECT state, priority, count(*) AS n, sum(credit) AS credits FROM tickets GROUP BY 1, 2",
    "by_product": "SELECT fields ->> 'product' AS product, sum(CAST(fields ->> 'seats' AS int)) AS seats"
    " FROM tickets WHERE state <> 'closed' GROUP BY 1",
    "mentions": "SELECT message_id, sent FROM messages WHERE body LIKE '%c0ffee%'",
    "team_hours": "SELECT team, date_trunc('week', sent) AS week, sum(minutes * wage) AS cost"
    " FROM messages JOIN agents USING (login) GROUP BY 1, 2",
    "by_plan": "SELECT plan, state, sum(credit) AS credits"
    " FROM tickets JOIN customers USING (customer_id) GROUP BY 1, 2",
    "long_threads": "SELECT ticket_id, count(*) AS n, sum(minutes) AS spent"
    " FROM messages GROUP BY 1 HAVING count(*) > 20",
    "last_seen": "SELECT login, max(sent) AS latest FROM messages GROUP BY 1",
    "reach": "SELECT priority, count(DISTINCT customer_id) AS n FROM tickets GROUP BY 1",
    "unanswered": "SELECT ticket_id, opened FROM tickets t WHERE priority = 'urgent' AND state = 'new'"
    " AND NOT EXISTS (SELECT 1 FROM messages m WHERE m.ticket_id = t.ticket_id)",
    "effort": "SELECT plan, priority, sum(minutes) AS spent"
    " FROM messages JOIN tickets USING (ticket_id) JOIN customers USING (customer_id) GROUP BY 1, 2",
}


def columns(draws: Draws, sizes: dict[str, int]) -> dict[str, str]:
    even, skewed, money, uuid = draws.even, draws.skewed, draws.money, draws.uuid

    def login(number: str) -> str:
        return f"left(md5({number}::text), 12) || '@help.example'"

    def ticket(number: str) -> str:
        return f"'T-' || upper(left(md5({number}::text), 16))"

    def moment(salt: int) -> str:
        return f"make_timestamp({even(salt, 365 * 86400 * 10**6)})"

    def prose(salt: int, words: int) -> str:
        text = " || ' ' || ".join(f"md5({even(salt + word, 10**15)}::text)" for word in range(words))
        return f"left({text}, 10 + {even(salt + words, 33 * words)})"

    return {
        "agents": f"{login('i')} AS login, 'team_' || {even(1, 60)} AS team, {money(2, 200)} AS wage",
        "customers": f"""{uuid("i")} AS customer_id, {prose(100, 1)} AS company,
            ['free', 'team', 'business', 'enterprise'][1 + {skewed(3, 4)}] AS plan""",
        "tickets": f"""{ticket("i")} AS ticket_id, {uuid(skewed(4, sizes["customers"]))} AS customer_id,
            ['closed', 'waiting', 'open', 'new'][1 + {skewed(5, 4)}] AS state,
            ['low', 'normal', 'high', 'urgent'][1 + {skewed(6, 4)}] AS priority,
            {moment(7)} AS opened, {money(8, 50_000)} AS credit, {prose(200, 3)} AS subject,
            json_object('product', 'product_' || {skewed(9, 300)}, 'seats', {even(10, 500)}) AS fields""",
        "messages": f"""{uuid("i")} AS message_id, {ticket(skewed(11, sizes["tickets"]))} AS ticket_id,
            {login(skewed(12, sizes["agents"]))} AS login, {moment(13)} AS sent, {money(14, 6000)} AS minutes,
            {prose(300, 14)} AS body""",
    }


if __name__ == "__main__":
    main(
        Workload(
            "tickets",
            __doc__,
            SHARES,
            columns,
            QUERIES,
            rows=12_000_000,
            rate=25_000,
            memory_mib=512,
            evicts_files=True,
        )
    )
