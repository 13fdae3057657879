# A cluster on a replica of the bucket took itself for the original

- **Showed as.** A drill at a second site emptied the table of production's sink, and dropped its slot.
- **Found by.** A tester of the operator's tools, a model.
- **Cause.** A store's fingerprint was its URL, and its marker's time and ETag. A store's own replication keeps all three.
- **Fix.** A node's fingerprint has its S3 endpoint too. Admission equates the endpoints of one cluster, as it does the paths of a folder. The first endpoint adds nothing, so existing stores keep their sources (`store/bucket/fingerprint`).
- **Also checked.** Backups go without the endpoint, as they may be taken from anywhere. A replica at the same endpoint, or one from before the upgrade, still can't be told.
- **Cost.** If all nodes move to a new endpoint at once, sources stop until `ALTER SYSTEM ADOPT SOURCES`, and sinks must be created anew.
- **Tests.** `test_only_an_endpoint_that_the_cluster_has_met_has_its_sinks`.
