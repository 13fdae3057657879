# The Helm chart's waits and guards fail in common set-ups

- **Found by.** A tester, a model, by reading, at 0.33.0.
- **Shows as.** Nothing was run on Kubernetes. By its source and Argo CD's guide, rollouts don't wait between nodes, a worker on a local volume can't move, and Argo CD passes both guards. The chart's schema also refuses an Iceberg catalog in `external`.
- **Likely cause,** from reading. `templates/nodes.yaml` relies on `minReadySeconds` with parallel pods, keeps its claims, and guards by `lookup`, which finds nothing under `helm template`. `init.yaml` is an install hook. `values.schema.json` has the pattern `^s3://`.
- **Open.** No fix has been tried. A proposal: make a worker ready only once it has its partitions back, offer an ephemeral volume, and widen the pattern.
- **Tests.** None.
