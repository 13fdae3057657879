"""Times ordinary views of a payments schema under heavy load, and the same queries in DuckDB on its own tables.

Keys are UUIDs and texts. Rows are wide, and have decimals and JSON.
"""

from workload import Draws, Workload, main

SHARES = {"merchants": 0.002, "accounts": 0.098, "payments": 0.7, "refunds": 0.2}
QUERIES = {
    "by_status": "SELECT status, currency, count(*) AS n, sum(amount) AS total FROM payments GROUP BY 1, 2",
    "by_account": "SELECT account_id, count(*) AS n, sum(amount) AS total FROM payments GROUP BY 1",
    "net_by_merchant": "SELECT merchant_id, sum(amount * rate - coalesce(fee, 0)) AS net FROM payments GROUP BY 1",
    "by_channel": "SELECT details ->> 'channel' AS channel, sum(CAST(details ->> 'tip' AS numeric(10, 2))) AS tips"
    " FROM payments WHERE CAST(details -> 'risk' ->> 'score' AS int) > 50 GROUP BY 1",
    "by_category": "SELECT category, date_trunc('day', created) AS day, sum(amount) AS total"
    " FROM payments JOIN merchants USING (merchant_id) GROUP BY 1, 2",
    "by_country": "SELECT country, status, sum(amount) AS total"
    " FROM payments JOIN accounts USING (account_id) GROUP BY 1, 2",
    "refund_chain": "SELECT country, category, count(*) AS n, sum(refunded) AS total"
    " FROM refunds JOIN payments USING (payment_id)"
    " JOIN accounts USING (account_id) JOIN merchants USING (merchant_id) GROUP BY 1, 2",
    "payers": "SELECT merchant_id, count(DISTINCT account_id) AS n FROM payments GROUP BY 1",
    "largest": "SELECT merchant_id, max(amount) AS most FROM payments GROUP BY 1",
    "latest": "SELECT account_id, payment_id, amount FROM (SELECT account_id, payment_id, amount,"
    " row_number() OVER (PARTITION BY account_id ORDER BY created DESC, payment_id) AS place"
    " FROM payments) ranked WHERE place = 1",
}


def columns(draws: Draws, sizes: dict[str, int]) -> dict[str, str]:
    draw, skewed, money, uuid = draws.even, draws.skewed, draws.money, draws.uuid

    def merchant(number: str) -> str:
        return f"'merchant_' || left(md5({number}::text), 14)"

    extras = [f"'tag_' || {draw(30 + n, 10 ** (1 + n % 6))}" if n % 2 else draw(30 + n, 10**n) for n in range(1, 13)]
    return {
        "merchants": f"{merchant('i')} AS merchant_id, 'category_' || {draw(1, 40)} AS category",
        "accounts": f"""{uuid("i")} AS account_id, 'country_' || {skewed(2, 100)} AS country,
            {draw(3, 10**9)} || '@example.com' AS email""",
        "payments": f"""{uuid("i")} AS payment_id, {uuid(skewed(4, sizes["accounts"]))} AS account_id,
            {merchant(skewed(5, sizes["merchants"]))} AS merchant_id, {money(6, 10**6)} AS amount,
            CASE WHEN {draw(7, 4)} > 0 THEN {money(8, 500)} END AS fee,
            ({draw(9, 20_000)} * 0.0001)::decimal(8, 4) AS rate,
            ['paid', 'open', 'failed', 'disputed'][1 + {skewed(10, 4)}] AS status,
            ['USD', 'EUR', 'JPY'][1 + {draw(11, 3)}] AS currency,
            make_timestamp({draw(12, 90 * 86400 * 10**6)}) AS created,
            json_object('channel', ['web', 'app', 'store'][1 + {draw(13, 3)}], 'tip', {money(14, 2000)},
                'risk', json_object('score', {draw(15, 100)})) AS details,
            {", ".join(f"{extra} AS extra_{n}" for n, extra in enumerate(extras))}""",
        "refunds": f"""'re_' || md5(i::text) AS refund_id, {uuid(draw(16, sizes["payments"]))} AS payment_id,
            {money(17, 10**5)} AS refunded""",
    }


if __name__ == "__main__":
    main(
        Workload(
            "payments",
            __doc__,
            SHARES,
            columns,
            QUERIES,
            rows=10_000_000,
            rate=100_000,
            memory_mib=4096,
            evicts_files=False,
        )
    )
