# A client whose machine had vanished kept its epoch

- **Showed as.** A backup's session kept a dropped table's objects, by the code for a week.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** Clients' connections had no keepalive.
- **Fix.** They have, and end within two minutes.
- **Cost.** An idle connection doesn't outlast a longer cut of the network.
- **Tests.** `test_a_worker_probes_its_idle_clients`.
