# The status gave `57P03` if the store failed just after DDL

- **Showed as.** No login and no `seamline.nodes` until the store was back.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A snapshot needs its commit's catalog, which only the store gave.
- **Fix.** If the store fails or takes a second, the worker asks the leader for it (`node/worker/catalogs.rs`).
- **Also checked.** The catalog that a worker's barriers make was tried first. It lacks new views' physical plans, which the simulation noticed in 7 of 150 seeds.
- **Cost.** None.
- **Tests.** `test_the_status_can_be_read_in_an_outage_of_the_store_that_begins_just_after_a_definition`.
