-- Views over the benchmark's tables whose state can be far larger than their results: extremes, top N, joins, distinct text and a window.

-- extremes
SELECT carrier_id, min(amount_cents) AS lowest, max(amount_cents) AS highest FROM bids GROUP BY 1;

-- top_bids
SELECT bid_id, amount_cents FROM bids ORDER BY 2 DESC, 1 LIMIT 100;

-- same_reference
SELECT s.lane_id, count(*) AS n FROM shipments s JOIN shipments t USING (reference) WHERE t.status = 'cancelled' GROUP BY 1;

-- tracked_bids
SELECT count(*) AS n FROM tracking JOIN bids USING (shipment_id, carrier_id) WHERE amount_cents > speed_kph;

-- bids_in_tier
SELECT c.tier, count(*) AS n
FROM bids b JOIN carriers c ON c.carrier_id / 2 = b.carrier_id AND amount_cents BETWEEN tier * 10000 AND tier * 90000 GROUP BY 1;

-- shipment_facts
SELECT shipment_id, status, b.n, t.m, region FROM shipments
LEFT JOIN (SELECT shipment_id, count(*) AS n FROM bids GROUP BY 1) b USING (shipment_id)
LEFT JOIN (SELECT shipment_id, count(*) AS m FROM tracking GROUP BY 1) t USING (shipment_id)
LEFT JOIN carriers USING (carrier_id);

-- lane_references
SELECT lane_id, count(DISTINCT reference) AS n FROM shipments GROUP BY 1;

-- carrier_money
SELECT carrier_id, sum(coalesce(CAST(amount_cents AS numeric(18, 2)), 0) + 1) AS total FROM bids GROUP BY 1;

-- hardest_acceleration
SELECT max(gain) AS gain FROM (SELECT speed_kph - lag(speed_kph) OVER (PARTITION BY shipment_id ORDER BY seq) AS gain FROM tracking) pings;
