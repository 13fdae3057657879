# docs/manual/deploying.md explains how to install this chart, and docs/reference/kubernetes.md how to run it.

# An image that is built from the repository's Dockerfile, such as registry.example.com/seamline:1.
image: ""
imagePullSecrets: []

# Where committed data lives, as s3://bucket/prefix.
store: ""
# Where commits are decided, as etcds://host:port,.../prefix. With etcd:// it is reached without TLS.
meta: ""
# Set this for the first installation only. Otherwise an empty store, as after a typing mistake, founds no cluster.
newCluster: false
# Runs no pods, and keeps the workers' caches. A change of the image needs this first.
stopped: false

secrets:
  # A Secret with the keys `secret`, which nodes prove to each other, and `admin-password`.
  cluster: ""
  # A Secret with tls.crt, tls.key and ca.crt. The certificate must name RELEASE.NAMESPACE.svc and *.RELEASE-nodes.NAMESPACE.svc.
  tls: ""
  # A Secret whose keys become environment variables, such as AWS_ACCESS_KEY_ID. Leave it out if the service account has the rights.
  bucket: ""
# An existing service account for all pods.
serviceAccountName: default
# More environment variables, such as AWS_REGION and AWS_ENDPOINT. Quote numbers and booleans.
env: {}
# The s3://bucket/prefix locations in which COPY may read and create files.
external: []

coordinators:
  replicas: 2
  cpus: 1
  memoryMiB: 2048
  # More flags of `seamline coordinator`, such as --partitions=4096 or --freshness=2s.
  flags: []
  nodeSelector: {}
  tolerations: []

# For workers and builders, cpus is also --threads, memoryMiB is --memory and cacheGiB is --cache.
# A pod gets a quarter more memory and disk than that.
workers:
  replicas: 3
  cpus: 4
  memoryMiB: 8192
  # The size and the class of the cache's volume. To change either, uninstall and install again, which loses only the caches.
  cacheGiB: 32
  # Choose local SSDs. Empty takes the default class.
  storageClassName: ""
  # More flags of `seamline worker`, such as --accept-rollback.
  flags: []
  nodeSelector: {}
  tolerations: []

# Workers that own nothing and only help with backfills. They can be stopped at any moment, so spot machines suit them.
builders:
  replicas: 0
  cpus: 4
  memoryMiB: 8192
  cacheGiB: 8
  flags: []
  nodeSelector: {}
  tolerations: []

service:
  type: ClusterIP
  annotations: {}

monitoring:
  # A Secret with the `username` and `password` of a user with the role reader. With it, the chart adds a PodMonitor and a
  # PrometheusRule for the Prometheus operator, and a ConfigMap with a dashboard for Grafana's sidecar.
  secret: ""
  # The labels by which your Prometheus selects the first two.
  labels: {}
