# The runs behind the figures of 0.33.0

[BENCHMARKS.md](../BENCHMARKS.md) is drawn from two comparisons, each of release builds in turn, three times, on a fresh 32-core AMD EPYC VM with 128 GiB. This is all that they printed.
[`tools/bench/suite.py`](../tools/bench/suite.py) has each benchmark's command, and runs lanes of them side by side. Each build ran its own `seamline bench`.

| in a line | |
| --- | --- |
| `exit`, `took` | the exit code, or `stopped` at the round's limit; the seconds of the whole benchmark |
| `stale`, `before`, `settled` | the most staleness; that before the disturbance; the time until all was settled after it, in seconds |
| `ready`, `standing` | seconds until the new views were ready, in all; the same for the standing views |
| `us`, `bytes`, `MiB` | processor time and bytes written for a change; a worker's peak memory |
| `capacity` | the changes a second that the cluster was measured to sustain |
| `views` | each view's seconds, or Seamline's and DuckDB's milliseconds. `@` gives the share of the load that was taken, if under 95%, and `!` marks an answer that differed |

## Beside 0.30.0

```sh
suite.py --data DIR --limit 230 12:standard,duckdb,kill 6:steady,scattered 6:diverse,text-keys 8:rolling-restart
```

`52283bc1` is 0.33.0 before [storing and merging on backfill-only workers](builders.md) was withdrawn. None of these runs had such a worker.

**The machine's speed varied by nearly a factor of two.** DuckDB took 5.3 to 8.9 s for the same rows. In the six runs, the VM's cores waited 136, 32, 27, 9, 0.4 and 0.3 s for the host's.
The slow spells fell mostly on 0.30.0, so ratios of medians would overstate the gains. The last pair is the fairest. The limit of 230 s was too short for two of 0.30.0's rounds.

```text
0.30.0, run 1
steady exit=0 took=101 exact=true stale=1.96 MiB=1522 ready=0.44 refused=0 us=50.6 bytes=570 standing=30.20
diverse exit=0 took=146 exact=true stale=3.80 MiB=3055 ready=1.22 refused=0 us=109.3 bytes=1330 standing=69.77
rolling-restart exit=0 took=148 before=2.57 settled=0.00 exact=true stale=3.90 MiB=1555 ready=93.85 refused=0 capacity=422107
standard exit=0 took=158 exact=true stale=2.38 MiB=2568 ready=12.41 refused=0 views=0.44,1.14,4.41,2.90,1.52,1.18,0.55,0.26
duckdb exit=0 took=35 views=0.101,0.988,2.112,3.988,0.473,0.242,0.990,0.023
scattered exit=0 took=124 exact=true stale=3.78 MiB=858 ready=1.57 refused=0 us=312.1 bytes=2600 standing=69.87
text-keys exit=stopped took=85 exact=unknown stale=3.17 refused=0 'error: interrupted'
kill exit=stopped took=39 exact=unknown stale=2.55 refused=0 capacity=730737 'error: interrupted'

52283bc1, run 1
standard exit=0 took=91 exact=true stale=1.10 MiB=2181 ready=4.75 refused=0 views=0.27,0.38,1.78,1.17,0.49,0.31,0.29,0.06
steady exit=0 took=95 exact=true stale=1.13 MiB=1154 ready=0.06 refused=0 us=28.9 bytes=603 standing=25.71
rolling-restart exit=0 took=108 before=2.49 settled=0.00 exact=true stale=2.58 MiB=1604 ready=61.15 refused=0 capacity=740959
duckdb exit=0 took=21 views=0.062,0.640,1.273,2.082,0.313,0.141,0.736,0.016
diverse exit=0 took=119 exact=true stale=2.35 MiB=1877 ready=0.09 refused=0 us=54.7 bytes=1306 standing=47.14
text-keys exit=0 took=39 exact=true stale=1.63 MiB=376 ready=8.47 refused=0 views=0.20,0.83,1.67,1.71,2.56,0.97,0.47,0.07
scattered exit=0 took=82 exact=true stale=1.64 MiB=815 ready=0.12 refused=0 us=145.2 bytes=2988 standing=34.27
kill exit=0 took=72 before=2.56 settled=0.00 exact=true stale=2.56 MiB=1596 ready=35.62 refused=0 capacity=1490587

0.30.0, run 2
steady exit=0 took=96 exact=true stale=1.60 MiB=1601 ready=0.31 refused=0 us=46.9 bytes=670 standing=25.48
standard exit=0 took=125 exact=true stale=1.86 MiB=2563 ready=8.71 refused=0 views=0.39,0.84,3.33,1.89,0.96,0.75,0.36,0.20
diverse exit=0 took=133 exact=true stale=2.72 MiB=2975 ready=1.11 refused=0 us=93.5 bytes=1280 standing=57.95
rolling-restart exit=0 took=136 before=2.46 settled=0.00 exact=true stale=3.07 MiB=1635 ready=86.80 refused=0 capacity=530158
duckdb exit=0 took=32 views=0.092,0.916,1.917,3.466,0.462,0.212,0.966,0.023
scattered exit=0 took=107 exact=true stale=2.96 MiB=845 ready=1.11 refused=0 us=283.6 bytes=2685 standing=56.31
text-keys exit=stopped took=98 exact=unknown stale=2.84 refused=0 'error: interrupted'
kill exit=stopped took=76 before=2.69 settled=0.00 exact=unknown stale=4.46 refused=0 capacity=866846 'error: interrupted'

52283bc1, run 2
steady exit=0 took=96 exact=true stale=1.25 MiB=1056 ready=0.13 refused=0 us=43.9 bytes=601 standing=25.70
rolling-restart exit=0 took=114 before=2.55 settled=0.00 exact=true stale=2.69 MiB=1573 ready=66.99 refused=0 capacity=580313
standard exit=0 took=123 exact=true stale=1.15 MiB=2410 ready=9.55 refused=0 views=0.22,0.75,3.53,2.23,1.54,0.67,0.54,0.07
diverse exit=0 took=127 exact=true stale=2.59 MiB=1976 ready=0.08 refused=0 us=78.4 bytes=1297 standing=52.34
duckdb exit=0 took=29 views=0.076,0.821,1.795,3.271,0.375,0.172,0.815,0.019
text-keys exit=0 took=48 exact=true stale=1.74 MiB=383 ready=10.98 refused=0 views=0.25,0.97,2.43,1.91,3.86,0.95,0.55,0.07
scattered exit=0 took=96 exact=true stale=2.40 MiB=820 ready=0.14 refused=0 us=161.7 bytes=2986 standing=47.17
kill exit=0 took=69 before=2.75 settled=0.00 exact=true stale=2.82 MiB=1574 ready=34.40 refused=0 capacity=1487926

0.30.0, run 3
standard exit=0 took=85 exact=true stale=1.26 MiB=2562 ready=6.11 refused=0 views=0.27,0.60,2.22,1.38,0.59,0.45,0.37,0.23
steady exit=0 took=88 exact=true stale=1.17 MiB=1508 ready=0.18 refused=0 us=32.9 bytes=688 standing=18.74
duckdb exit=0 took=23 views=0.056,0.641,1.337,2.369,0.366,0.168,0.779,0.017
diverse exit=0 took=110 exact=true stale=2.53 MiB=3001 ready=0.70 refused=0 us=66.0 bytes=1376 standing=36.20
rolling-restart exit=1 took=161 before=2.63 exact=unknown stale=59.11 refused=0 capacity=1227722 'error: 60s after the disturbance, staleness is 59.1s, and the workers that lack their share are []'
scattered exit=0 took=87 exact=true stale=2.53 MiB=835 ready=0.74 refused=0 us=192.5 bytes=3491 standing=35.06
text-keys exit=0 took=72 exact=true stale=2.51 MiB=381 ready=28.90 refused=0 views=1.18,1.86,6.78,7.92,7.80,1.88,0.85,0.63
kill exit=0 took=75 before=2.79 settled=0.00 exact=true stale=2.94 MiB=1639 ready=37.11 refused=0 capacity=1364234

52283bc1, run 3
standard exit=0 took=76 exact=true stale=1.12 MiB=2374 ready=4.57 refused=0 views=0.12,0.46,1.86,1.04,0.48,0.31,0.26,0.04
steady exit=0 took=84 exact=true stale=1.14 MiB=1161 ready=0.07 refused=0 us=26.7 bytes=596 standing=15.11
duckdb exit=0 took=23 views=0.058,0.614,1.358,2.270,0.353,0.163,0.810,0.017
diverse exit=0 took=105 exact=true stale=2.48 MiB=2004 ready=0.11 refused=0 us=56.2 bytes=1396 standing=32.32
rolling-restart exit=0 took=124 before=2.55 settled=0.00 exact=true stale=2.67 MiB=1679 ready=73.32 refused=0 capacity=1289161
text-keys exit=0 took=40 exact=true stale=1.62 MiB=384 ready=8.57 refused=0 views=0.36,0.90,1.91,1.59,2.53,0.79,0.43,0.05
scattered exit=0 took=82 exact=true stale=1.86 MiB=815 ready=0.13 refused=0 us=150.7 bytes=2890 standing=33.44
kill exit=0 took=72 before=2.60 settled=0.00 exact=true stale=2.68 MiB=1618 ready=36.61 refused=0 capacity=1442566
```

A disturbed run's load is half of the capacity that it measures at its start. The rolling restarts measured theirs while the other lanes were loading, so in the first two pairs it was low, and the load light.
Only the last pair had over 600,000 changes a second. There 0.30.0 failed, and `52283bc1` stayed within 2.7 s.
