//! What answers don't show: the shape of plans, parameters' types, errors' positions, and the bounds on size.

use seamline_core::cluster::Command;
use seamline_core::expr::Expr;
use seamline_core::plan::{Aggregate, JoinKind, JoinStrategy, Operand, Plan};
use seamline_core::write::{Action, Dml, Write};
use seamline_core::{RelationId, SqlState};
use seamline_sql::{Statement, Type, parse};
use std::sync::Arc;

use crate::{Memory, context, execute};

async fn tables() -> Memory {
    let mut memory = Memory::default();
    let sql = "CREATE TABLE orders (id bigint PRIMARY KEY, customer int, price numeric(10, 2), weight float8, note varchar(9));
               CREATE TABLE customers (id int PRIMARY KEY, name text, region text)";
    execute(&mut memory, sql).await.unwrap();
    memory
}

fn plan(memory: &Memory, sql: &str) -> Statement {
    parse(sql).unwrap()[0].plan(&context(memory), &[]).unwrap()
}

#[tokio::test]
async fn a_view_reads_only_what_it_needs_and_probes_the_side_with_the_key() {
    let sql = "CREATE MATERIALIZED VIEW v AS
               SELECT region, sum(price) FROM customers c, orders o WHERE c.id = o.customer GROUP BY 1";
    let Statement::CreateView(Command::Create { relation, .. }) = plan(&tables().await, sql) else { panic!() };
    let scan = |id, columns: &[usize]| Box::new(Plan::Scan { relation: RelationId(id), columns: columns.into() });
    let join = Plan::Join {
        left: scan(2, &[1, 2]),
        right: scan(3, &[0, 2]),
        kind: JoinKind::Inner,
        strategy: JoinStrategy::ToOne,
        on: vec![(0, 0)],
        condition: None,
    };
    let input = Box::new(Plan::Project(Box::new(join), vec![Expr::Column(1), Expr::Column(3)]));
    let aggregates = vec![Aggregate::Sum(Operand { column: 0, distinct: false })];
    assert_eq!(
        *relation.view().unwrap().plan,
        Plan::Aggregate { input, keys: vec![1], aggregates, has_small_groups: false }
    );
}

/// The stateful operators of a view, from the top down, and the tables at the bottom.
async fn outline(query: &str) -> String {
    fn outline(plan: &Plan) -> String {
        let inputs = Vec::from_iter(plan.inputs().into_iter().map(outline)).join(", ");
        match plan {
            Plan::Scan { relation, .. } => ["orders", "customers"][relation.0 as usize - 2].into(),
            Plan::Filter(..) | Plan::Project(..) => inputs,
            Plan::Join { kind, on, .. } => format!("{kind:?} on {}({inputs})", on.len()),
            Plan::Now => "now".into(),
            _ => format!(
                "{}({inputs})",
                String::from_iter(format!("{plan:?}").chars().take_while(char::is_ascii_alphabetic))
            ),
        }
    }
    let statement = plan(&tables().await, &format!("CREATE MATERIALIZED VIEW v AS {query}"));
    let Statement::CreateView(Command::Create { relation, .. }) = statement else { panic!() };
    outline(&relation.view().unwrap().plan)
}

#[tokio::test]
async fn subqueries_and_joins_take_their_cheap_forms() {
    for (query, expected) in [
        (
            "SELECT name FROM customers c WHERE NOT EXISTS (SELECT 1 FROM orders WHERE customer = c.id AND id > c.id)",
            "Mark on 1(customers, orders)",
        ),
        (
            "SELECT (SELECT count(*) FROM orders WHERE customer = c.id) FROM customers c",
            "Left on 1(customers, Aggregate(orders))",
        ),
        ("SELECT id FROM orders WHERE price > (SELECT avg(price) FROM orders)", "Compare(orders, Aggregate(orders))"),
        (
            "SELECT name FROM orders JOIN customers c ON c.id = customer WHERE note::date > now() - interval '1 day'",
            "Inner on 1(Compare(orders, now), customers)",
        ),
        (
            "SELECT c.id, name, max(region), sum(price) FROM orders JOIN customers c ON c.id = customer GROUP BY 1",
            "Inner on 1(Aggregate(orders), customers)",
        ),
        (
            "SELECT c.id, sum(price) FROM orders JOIN customers c ON c.id = customer WHERE region = 'x' GROUP BY 1",
            "Aggregate(Inner on 1(orders, customers))",
        ),
        ("SELECT id, sum(price) FROM orders GROUP BY id", "orders"),
        ("SELECT count(*) FROM orders LIMIT 5", "Aggregate(orders)"),
        ("SELECT DISTINCT customer FROM orders EXCEPT SELECT id FROM customers", "Aggregate(Union(orders, customers))"),
        (
            "SELECT 1 FROM orders o LEFT JOIN customers a ON a.id = o.customer JOIN customers b ON b.id = length(a.name)",
            "Inner on 1(Left on 1(orders, customers), customers)",
        ),
        (
            "SELECT 1 FROM customers a LEFT JOIN orders o ON a.id = o.id JOIN customers b ON b.id = o.customer",
            "Inner on 1(Inner on 1(customers, orders), customers)",
        ),
        // As written, it would pair all customers of a region.
        (
            "SELECT 1 FROM customers a, customers b, orders o WHERE a.region = b.region AND a.id = o.customer AND b.id = o.id",
            "Inner on 2(customers, Inner on 1(orders, customers))",
        ),
    ] {
        assert_eq!(outline(query).await, expected, "{query}");
    }
}

#[tokio::test]
async fn idioms_take_their_cheap_forms() {
    for (query, expected) in [
        (
            "SELECT customer, (array_agg(price ORDER BY id))[1], (array_agg(note ORDER BY id))[1] AS n FROM orders GROUP BY 1",
            "TopN(orders)",
        ),
        (
            "SELECT a[1], cardinality(a) FROM (SELECT array_agg(price ORDER BY weight) AS a FROM orders GROUP BY note) o",
            "Left on 2(Aggregate(orders), TopN(orders))",
        ),
        ("SELECT (array_agg(id ORDER BY price))[1:3] FROM orders GROUP BY note", "Aggregate(Window(TopN(orders)))"),
        ("SELECT note FROM orders GROUP BY 1 HAVING array_length(array_agg(id), 1) > 1", "Aggregate(orders)"),
        ("SELECT string_agg(DISTINCT note, ',') FROM orders GROUP BY customer", "Aggregate(Window(Aggregate(orders)))"),
        (
            "SELECT count(DISTINCT note), count(DISTINCT CASE WHEN price > 1 THEN note END) AS n FROM orders GROUP BY customer",
            "Aggregate(Aggregate(orders))",
        ),
        (
            "SELECT DISTINCT note, count(*) OVER (PARTITION BY note) FROM orders",
            "Aggregate(Left on 2(Aggregate(orders), Aggregate(orders)))",
        ),
        (
            "SELECT DISTINCT ON (note) note, id, count(*) OVER (PARTITION BY note) FROM orders ORDER BY note, price",
            "Left on 2(TopN(orders), Aggregate(orders))",
        ),
        (
            "SELECT count(*) OVER (), note FROM orders ORDER BY price LIMIT 9",
            "Left on 0(TopN(orders), Aggregate(orders))",
        ),
        ("SELECT id, max(price) OVER (PARTITION BY note) FROM orders", "Left on 2(orders, Aggregate(orders))"),
        (
            "SELECT first_value(price) OVER (PARTITION BY note ORDER BY id) FROM orders",
            "Left on 2(orders, TopN(orders))",
        ),
        ("SELECT id, count(*) OVER (PARTITION BY note) FROM orders", "Window(orders)"),
        (
            "WITH o AS (SELECT note::date AS at FROM orders) SELECT window_end, count(*) FROM HOP(o, at, '1 day', '7 days') GROUP BY 1",
            "Aggregate(Unnest(Aggregate(orders)))",
        ),
        (
            "WITH o AS (SELECT note::date AS at FROM orders) SELECT count(*) FROM HOP(o, at, '1 day', '7 days') WHERE window_end > now()",
            "Aggregate(Compare(Unnest(Aggregate(orders)), now))",
        ),
        (
            "SELECT (SELECT max(customer) FROM orders WHERE customer <= c.id % 9) FROM customers c",
            "RangeJoin(customers, Window(orders))",
        ),
        (
            "SELECT name, note FROM customers c LEFT JOIN orders o ON c.id >= o.id AND (c.id < customer OR customer IS NULL)",
            "RangeJoin(customers, orders)",
        ),
    ] {
        assert_eq!(outline(query).await, expected, "{query}");
    }
    let not_in = outline("SELECT id FROM orders WHERE (customer, note) NOT IN (SELECT id, name FROM customers)").await;
    assert_eq!([not_in.matches("Mark").count(), not_in.matches("Mark on 2").count()], [4, 4], "{not_in}");
}

#[tokio::test]
async fn tests_of_a_key_pin_it() {
    let memory = Arc::new(tables().await);
    let tests = [
        ("id = 1", 1),
        ("'2' = id AND price > 0", 1),
        ("id IN (1, 2.0, 2)", 2),
        ("id = 1 OR id = 5", 2),
        ("id > 1", 0),
        ("id = 1 OR price = 1", 0),
    ];
    for (test, values) in tests {
        let Statement::Mutation(delete) = plan(&memory, &format!("DELETE FROM orders WHERE {test}")) else { panic!() };
        let (write, _) =
            delete.into_write(memory.clone(), memory.clone(), Arc::default(), Default::default()).await.unwrap();
        let Write::Dml(Dml { action: Action::Delete(selection), .. }) = write else { panic!() };
        let pinned = selection.pins.iter().find(|pin| pin.column == 0);
        assert_eq!(pinned.map_or(0, |pin| pin.values.num_rows()), values, "{test}");
    }
}

#[tokio::test]
async fn parameters_take_their_types_from_where_they_stand() {
    use Type::*;
    let memory = tables().await;
    for (sql, types) in [
        ("SELECT $1", vec![Text]),
        ("SELECT $2::date, $1 + 1", vec![Int, Date]),
        (
            "SELECT * FROM orders WHERE id = $1 AND price > $2 AND note LIKE $3 LIMIT $4",
            vec![BigInt, Numeric, Text, BigInt],
        ),
        ("INSERT INTO orders VALUES ($1, $2, $3, $4, $5)", vec![BigInt, Int, Numeric, Double, Varchar(None)]),
        ("INSERT INTO customers SELECT $1, $2", vec![Int, Text]),
        ("UPDATE orders SET weight = weight * $1 WHERE customer IN ($2, $3)", vec![Double, Int, Int]),
    ] {
        assert_eq!(parse(sql).unwrap()[0].describe(&context(&memory), &[]).unwrap().parameters, types, "{sql}");
    }
}

#[tokio::test]
async fn a_description_holds_whatever_the_values() {
    let memory = tables().await;
    let parsed = &parse("SELECT $1, $1 + 1, price * $2, extract(second FROM $3::timestamp) FROM orders").unwrap()[0];
    let described = parsed.describe(&context(&memory), &[]).unwrap();
    let values = described.parameters.iter().zip(["1", "2.50", "epoch"]);
    let values: Vec<_> = values.map(|(&ty, text)| (ty, ty.parse([Some(text)]).unwrap())).collect();
    let Statement::Query(query) = parsed.plan(&context(&memory), &values).unwrap() else { panic!() };
    assert_eq!(query.fields(), described.fields.unwrap());
}

#[tokio::test]
async fn errors_point_at_their_cause() {
    let mut memory = tables().await;
    for (sql, position) in [
        ("SELECT 'é', nope FROM orders", 13),
        ("SELECT 1;\nSELECT * FROM nope", 25),
        ("SELECT nope(1)", 8),
        ("SELECT id = 'x' FROM orders", 13),
        ("SELEC 1", 1),
        ("SELECT (1", 10),
        ("SELECT 1 2", 10),
    ] {
        assert_eq!(execute(&mut memory, sql).await.unwrap_err().position, Some(position), "{sql}");
    }
}

#[tokio::test]
async fn what_cannot_be_maintained_is_refused_by_name() {
    let mut memory = tables().await;
    for (query, construct) in [
        ("SELECT id, now() FROM orders", "now()"),
        ("SELECT id FROM orders WHERE clock_timestamp() > 'epoch'", "clock_timestamp()"),
        ("SELECT id FROM orders WHERE random() < 0.5", "random()"),
        ("SELECT to_number(id::text, '9EEEE') FROM orders", "EEEE"),
        ("SELECT generate_series(0, 1000000)", "generate_series"),
        ("SELECT id::regclass::text FROM orders", "catalog"),
        ("SELECT current_epoch()", "current_epoch()"),
        ("SELECT name FROM seamline.views", "seamline.views"),
        ("WITH RECURSIVE r AS (SELECT 1 UNION (SELECT * FROM r UNION SELECT 2)) SELECT * FROM r", "recursive term"),
    ] {
        let error = execute(&mut memory, &format!("CREATE MATERIALIZED VIEW v AS {query}")).await.unwrap_err();
        assert!(error.state == SqlState::NOT_SUPPORTED && error.message.contains(construct), "{query}: {error}");
    }
}

/// On a test's thread, whose stack is no larger than a worker's.
#[tokio::test]
async fn huge_statements_are_answered_or_refused() {
    type Shape = fn(usize) -> String;
    let shapes: [Shape; 14] = [
        |n| format!("SELECT id{} FROM orders", " + id".repeat(n)),
        |n| format!("SELECT {}1{}", "(".repeat(n), ")".repeat(n)),
        |n| format!("SELECT {}id = 1 FROM orders", "NOT ".repeat(n)),
        |n| format!("SELECT id{} FROM orders", "::text::int".repeat(n)),
        |n| format!("SELECT 1 FROM orders WHERE id > 0{}", " OR id < 0".repeat(n)),
        |n| format!("SELECT 1, 2{}", " UNION ALL SELECT 1, 2".repeat(n)),
        |n| format!("SELECT 1, 2{}", " EXCEPT SELECT 3, 4".repeat(n)),
        |n| format!("{}SELECT 1{}", "SELECT (".repeat(n), ")".repeat(n)),
        |n| format!("{}orders{}", "SELECT DISTINCT id FROM (".repeat(n), ") o".repeat(n)).replace("(orders)", "orders"),
        |n| format!("SELECT {}id{} FROM orders", "nullif(".repeat(n), ", 1)".repeat(n)),
        |n| format!("SELECT {}1{}", "CASE WHEN true THEN ".repeat(n), " END".repeat(n)),
        |n| format!("SELECT 1::int{}", "[]".repeat(n)),
        |n| (0..n).fold("SELECT 1 FROM orders".into(), |sql, i| sql + &format!(" JOIN orders o{i} USING (id)")),
        |n| {
            (0..n).fold("WITH c0 AS (SELECT 1)".into(), |sql: String, i| {
                sql + &format!(", c{} AS (SELECT * FROM c{i} UNION ALL SELECT * FROM c{i})", i + 1)
            }) + " SELECT 1"
        },
    ];
    let mut memory = tables().await;
    execute(&mut memory, "INSERT INTO orders VALUES (1)").await.unwrap();
    for (index, shape) in shapes.iter().enumerate() {
        for n in [5, 30, 60, 95, 190, 1000, 2900, 5900, 50_000] {
            if let Err(error) = execute(&mut memory, &shape(n)).await {
                // Out of depth, the parser tries `NOT` or `CASE` as a name, and reports that.
                assert!(
                    ["54001", "0A000", "42601"].contains(&error.state.as_str()),
                    "shape {index} of size {n}: {error}"
                );
            }
        }
    }
}

#[tokio::test]
async fn the_copies_of_a_subquery_that_can_fail_do_not_guard_each_other() {
    let nest = |test: &str, depth| {
        let wrap = |inner, level| format!("SELECT id + 1 FROM orders o{level} WHERE customer {test} ({inner})");
        (0..depth).fold("SELECT 12 / id FROM customers".to_owned(), wrap)
    };
    let mut memory = tables().await;
    execute(&mut memory, &nest("NOT IN", 6)).await.unwrap();
    execute(&mut memory, &format!("CREATE MATERIALIZED VIEW v AS {}", nest("= ALL", 4))).await.unwrap();
}

#[tokio::test]
async fn long_chains_of_guarded_subqueries_stay_within_the_limit_on_operators() {
    let subquery = |n| format!("(SELECT {n} / c.id FROM customers c WHERE c.id = customer + {n})");
    let each =
        |form: &dyn Fn(String) -> String, between| Vec::from_iter((0..12).map(|n| form(subquery(n)))).join(between);
    let queries = [
        format!("SELECT CASE {} END FROM orders", each(&|it| format!("WHEN {it} > 0 THEN {it}"), " ")),
        format!("SELECT ARRAY[{}] FROM orders", each(&|it| format!("CASE WHEN {it} > 0 THEN {it} END"), ", ")),
        format!("SELECT id FROM orders WHERE {}", each(&|it| format!("id IN {it}"), " AND ")),
        format!("SELECT id FROM orders WHERE {}", each(&|it| format!("id NOT IN {it}"), " AND ")),
    ];
    for query in queries {
        let mut memory = tables().await;
        execute(&mut memory, &format!("{query}; CREATE MATERIALIZED VIEW v AS {query}")).await.expect(&query);
    }
}

#[test]
fn a_syntax_error_in_a_subquery_is_at_its_own_token() {
    for sql in [
        "SELECT * FROM (SELECT a, b FROM m WHERE a = ^= 1) s",
        "SELECT * FROM (SELECT 1) r, (SELECT * FROM (SELECT a FROM m WHERE a = ^= 1) s) t",
        "SELECT * FROM m WHERE x IN (SELECT a, b FROM m WHERE a = ^= 1)",
        "SELECT * FROM ((SELECT a FROM m WHERE a = ^= 1) UNION (SELECT 1)) s",
        "SELECT * FROM (SELECT 1) s WHERE a = ^= 1",
    ] {
        let error = parse(&sql.replace('^', "")).err().expect(sql);
        assert_eq!(error.position, sql.find('^').map(|at| at as u32 + 1), "{sql}");
    }
}
