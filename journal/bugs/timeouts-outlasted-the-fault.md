# Commits resumed 13 to 18 s after the bucket was well again

- **Found by.** A tester, which was a model.
- **Showed as.** After large packets to the bucket were lost for 3 s, nothing committed for 18 s more. After an outage of a bucket that had been slow, nothing did for 13 s.
- **Cause.** A large upload was hedged only after a sample, and a lost sample was awaited for 20 s. A late one was followed by a pause of four times its delay.
  Hedges waited for three and twelve times the learnt latency, which only answers could lower.
- **Fix.** [Only fresh evidence ends a wait.](../commit-deadlines.md#another-request-storebuckethedge-storebucketsamples) Samples are hedged themselves, and the latest bounds the wait for a large upload.
  One small request is hedged every 2 s whatever the latency has been, and a hedge that wins gives the latency anew.
- **Also checked.** Large uploads and downloads backed off fourfold with each hedge that a fault had swallowed, so a fault of 15 s could cost a minute. A download now backs off only while large answers arrive.
- **Cost.** A node whose requests are silent makes one more every 2 s, and over a narrow link 16 KiB of samples in that time.
- **Tests.** The first two in `tests/faults/test_bucket_deadlines.py`. Their controls, and the other forms, are in `crates/store/src/bucket/hedge/tests.rs`.
