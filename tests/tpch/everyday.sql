-- Views that an analyst might write over TPC-H's tables, with what its own queries lack: large results, windows, floats and text.

-- distinct_users
SELECT l_shipmode, count(DISTINCT l_partkey) AS parts, count(*) AS lines FROM lineitem GROUP BY l_shipmode;

-- distinct_twice
SELECT l_shipdate, count(DISTINCT l_suppkey) AS suppliers, count(DISTINCT l_orderkey) AS orders FROM lineitem GROUP BY l_shipdate;

-- distinct_rows
SELECT DISTINCT l_suppkey, l_shipmode FROM lineitem;

-- text_keys
SELECT o_clerk, o_orderpriority, count(*) AS orders, sum(o_totalprice) AS total FROM orders GROUP BY o_clerk, o_orderpriority;

-- long_text_keys
SELECT o_comment, count(*) AS orders FROM orders GROUP BY o_comment;

-- text_functions
SELECT upper(substr(l_comment, 1, 3)) || '-' || lower(l_shipmode) AS tag, count(*) AS lines, sum(length(l_comment)) AS letters
FROM lineitem GROUP BY 1;

-- text_search
SELECT l_orderkey, l_linenumber, l_comment FROM lineitem WHERE l_comment LIKE '%furious%deposits%';

-- averages
SELECT l_orderkey, avg(l_quantity) AS quantity, avg(l_extendedprice) AS price FROM lineitem GROUP BY l_orderkey;

-- quotients
SELECT l_shipmode, sum(round(l_extendedprice / l_quantity, 2)) AS prices FROM lineitem GROUP BY l_shipmode;

-- float_sums
SELECT l_suppkey, sum(l_extendedprice::float8 * l_discount::float8) AS discounts, avg(l_quantity::float8) AS quantity
FROM lineitem GROUP BY l_suppkey;

-- deviations
SELECT l_suppkey, stddev(l_quantity) AS exact, stddev(l_extendedprice::float8) AS inexact FROM lineitem GROUP BY l_suppkey;

-- extremes
SELECT l_suppkey, min(l_extendedprice) AS least, max(l_extendedprice) AS most, max(l_shipdate) AS latest FROM lineitem GROUP BY l_suppkey;

-- months
SELECT date_trunc('month', l_shipdate::timestamp) AS month, extract(dow FROM l_shipdate) AS day, count(*) AS lines,
       sum(l_quantity) FILTER (WHERE l_returnflag = 'R') AS returned, sum(CASE WHEN l_tax > 0.04 THEN l_extendedprice ELSE 0 END) AS taxed
FROM lineitem GROUP BY 1, 2;

-- labels
SELECT l_orderkey, l_linenumber, l_extendedprice * (1 - l_discount) AS net,
       CASE WHEN l_quantity > 40 THEN 'bulk' WHEN l_quantity > 10 THEN 'box' ELSE 'single' END AS size
FROM lineitem WHERE l_shipmode <> 'AIR';

-- enriched
SELECT o_orderkey, o_totalprice, c_name, n_name FROM orders JOIN customer ON c_custkey = o_custkey JOIN nation ON n_nationkey = c_nationkey;

-- outer_joins
SELECT c_custkey, c_name, count(o_orderkey) AS orders, coalesce(sum(o_totalprice), 0) AS total
FROM customer LEFT JOIN orders ON o_custkey = c_custkey GROUP BY c_custkey, c_name;

-- star
SELECT p_brand, n_name, sum(l_extendedprice) AS total, count(*) AS lines
FROM lineitem JOIN part ON p_partkey = l_partkey JOIN supplier ON s_suppkey = l_suppkey JOIN nation ON n_nationkey = s_nationkey
GROUP BY p_brand, n_name;

-- never_sold
SELECT p_partkey, p_name FROM part WHERE NOT EXISTS (SELECT 1 FROM lineitem WHERE l_partkey = p_partkey AND l_quantity > 45);

-- running_sums
SELECT o_orderkey, sum(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderdate, o_orderkey) AS so_far,
       lag(o_orderdate) OVER (PARTITION BY o_custkey ORDER BY o_orderdate, o_orderkey) AS previous
FROM orders;

-- latest
SELECT o_custkey, o_orderkey, o_totalprice
FROM (SELECT *, row_number() OVER (PARTITION BY o_custkey ORDER BY o_orderdate DESC, o_orderkey) AS place FROM orders) AS ranked
WHERE place = 1;

-- top_overall
SELECT l_orderkey, l_linenumber, l_extendedprice FROM lineitem ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 100;

-- extremes_overall
SELECT min(l_extendedprice) AS least, max(l_extendedprice) AS most, count(*) AS lines FROM lineitem;
