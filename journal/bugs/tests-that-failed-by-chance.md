# Two races in the tests' harness failed sound tests

- **Showed as.** `test_the_first_user_closes_an_open_cluster_for_good` failed once in 1,700 runs, with `FileNotFoundError`. Another test gave up waiting for PostgreSQL, whose port was taken.
- **Found by.** A test of the suite.
- **Cause.** `rglob` over a running cluster's folder met a folder of the commit log as it was removed. And a port was free to take between being chosen and being listened on.
- **Fix.** Tests list a running cluster's files with `Cluster.files`, and `free_ports` claims what it hands out.
- **Also checked.** Two more tests listed a live store in that way.
- **Cost.** None.
- **Tests.** None of their own.
