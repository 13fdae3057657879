# Large objects never got through a narrow link, and dead connections were waited for

- **Showed as.** Over 8 to 32 Mbit/s, a large write, a backup or a restore never ended. After connections had died silently, commits stopped for 12 to 30 s.
- **Found by.** The audit of `ea64f08`.
- **Cause.** A request had 30 s, however well it progressed, and was repeated once, on a pooled connection. A connection to etcd was used until its keep-alive ended it.
- **Fix.** The first attempt goes on for as long as the store answers probes, and hedges race it on new connections. Uploads in flight are bounded. A connection to etcd on
  which a call has timed out is forgotten. See [bucket-faults](../bucket-faults.md).
- **Also checked.** Downloads, listings and probes. The S3 client's pauses between retries grew to 15 s, and now stay under half a second. A backup waited for ever for a worker that hung.
- **Cost.** A process uploads 64 MiB at a time at most. In an outage of the bucket, a read gets `57P03` after a few seconds and not after half a minute or more, and a backup gives up sooner.
  `AWS_TIMEOUT` is ignored.
- **Tests.** Those under "Connections that die silently, and narrow links" in `test_partial_failures.py`, and those of `store/bucket/hedge`.
