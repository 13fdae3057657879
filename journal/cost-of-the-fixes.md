# What the fixes since `586a21a3` cost

Both commits were built for release and run in turn, three times each, on a machine of 32 cores that ran nothing else. Its host had other tenants. Every run was exact.

```sh
seamline bench
seamline bench --workers 2 --threads 2 --memory 8GiB --rows 5000000 --rate 25000 --standing 900 \
    --scenario steady --seconds 36 --views speeding --check-one-copy
```

| | `586a21a3` | `10cb3022` |
| --- | --: | --: |
| the standard run: all eight views ready, s | 5.92, 6.46, 5.39 | 6.81, 5.31, 6.12 |
| most staleness, s | 1.22, 1.36, 1.11 | 1.20, 1.19, 1.14 |
| peak memory, MiB | 2261, 2538, 2287 | 2561, 2265, 2521 |
| 900 views: µs a change | 31.4, 31.0, 32.6 | 35.3, 32.0, 30.8 |
| bytes written for a change | 499, 496, 520 | 534, 517, 517 |
| most staleness, s | 1.12, 1.12, 1.16 | 1.12, 1.12, 1.16 |
| peak memory, MiB | 1296, 1309, 1346 | 1291, 1267, 1364 |

No median has risen beyond the earlier commit's range. Three runs can't exclude a cost of some percent.

The same again, on another such machine:

| | `586a21a3` | `b9e1c825` |
| --- | --: | --: |
| the standard run: all eight views ready, s | 5.78, 5.65, 5.59 | **6.13, 5.89, 6.09** |
| most staleness, s | 1.14, 1.15, 1.25 | 1.12, 1.14, 1.23 |
| peak memory, MiB | 2533, 2338, 2243 | 2246, 2224, 2553 |
| 900 views: µs a change | 31.5, 32.5, 30.6 | 31.1, 29.4, 32.1 |
| bytes written for a change | 545, 564, 541 | 551, 498, 510 |
| most staleness, s | 1.10, 1.09, 1.12 | 1.10, 1.14, 1.11 |
| peak memory, MiB | 1275, 1425, 1310 | 1293, 1285, 1299 |

**New views took 8% longer,** and the ranges don't overlap. Which fix costs that was not traced. No other median has risen beyond the earlier commit's range.
