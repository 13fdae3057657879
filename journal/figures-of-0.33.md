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

**The machine's speed varied by a factor of 1.7.** DuckDB took 5.3 to 8.9 s for the same rows. In the six runs, the VM's cores waited 136, 32, 27, 9, 0.4 and 0.3 s for the host's.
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

## Beside the baseline, and alone

```sh
suite.py --data DIR 32:standard-20M,duckdb-20M    # the baseline `cd563f6` and `9caba7ab` in turn, with the machine to themselves
suite.py --data DIR --limit 455 10:tpcds,nexmark 10:tpch,kill-zone,half-speed,standard,duckdb 6:payments,tickets,steady 6:steady-80M,heavy-load    # `9caba7ab`, between those
```

`9caba7ab` is 0.33.0. In the three rounds, the VM's cores waited 3, 1 and 231 s for the host's. **The lanes were too long for the limit.** It stopped `tickets` before its last view or two, `heavy-load`,
`nexmark` and `standard`, so that `duckdb` and `steady` never began. Each `tpcds` exits with 1 for one rank in q49, where DuckDB divides in floats.

```text
The baseline, run 1
standard-20M exit=0 took=22 exact=true stale=2.56 MiB=1069 ready=6.53 views=0.17,0.59,1.55,1.34,1.69,0.61,0.40,0.19

9caba7ab, run 1
tpch exit=0 took=130 ready=23.7 duckdb=5.2 stale=2.08 views=1002/230,200/55,3594/221,1650/193,1312/208,269/57,504/171,404/182,1448/665,1760/474,278/37,529/169,969/567,331/153,412/97,713/158,275/137,4616/618,755/123,282/143,2034/378,314/125
payments exit=0 took=209 views=150/50,1630/180,620/120,1390/670,1130/150,1590/460,5140/600,1900/710,1140/160,2090/1200
kill-zone exit=0 took=92 before=2.65 settled=0.00 exact=true stale=4.33 MiB=1577 ready=52.60 refused=0 capacity=972207
steady-80M exit=0 took=263 exact=true stale=2.72 MiB=3439 ready=1.88 refused=0 us=70.6 bytes=645 standing=165.32
half-speed exit=0 took=124 before=2.55 settled=4.63 exact=true stale=3.96 MiB=1642 ready=82.03 refused=0 capacity=1051105
tpcds exit=1 took=411 ready=107.4 duckdb=23.5 stale=1.23 views=315/72,919/143,141/38,5014/1134,466/199,314/158,269/117,215/87,632/429,322/66,1608/577,161/49,523/118,2333/914,178/55,216/27,580/157,436/174,210/59,148/48,4928/33,3991/736,3784/1559,608/102,277/51,182/104,307/112,570/494,392/157,174/102,526/433,180/15,256/95,238/73,588/208,343/134,1392/31,1532/271,23500/186,299/26,127/22,149/46,342/101,332/101,248/138,380/225,2324/719,547/127,211/128!q49:"1 rows differ, as (('catalog', 87925, Decimal('0E-20'), 1, 340), ('catalog', 87925, 0.0, 1, 342))",210/176,3087/1366,167/45,188/73,308/87,134/49,261/136,1623/356,275/119,1385/542,276/162,207/92,157/58,187/73,615/362,690/251,371/124,8448/3132,326/115,269/166,409/140,273/72,5075/247,196/50,1340/515,1525/608,428/125,307/105,6625/904,420/128,376/105,308/170,1721/68,163/44,115/30,275/81,140/50,1427/268,403/262,311/76,80/17,108/20,141/21,109/83,123/34,841/272,113/32,787/248,172/75,227/51 'over 10 times DuckDB plus a second: q21 q37 q39 q72 q82; not exact: q49'
nexmark exit=stopped took=44 'KeyboardInterrupt'
standard exit=stopped took=111 exact=unknown stale=1.15 refused=0 'error: interrupted'
duckdb was not started
tickets exit=stopped took=249 views=620/30,1020/110,2950/820,5760/150,2420/180,6760/540,5320/70,1770/100,10000/660 '/arrow/cpp/src/arrow/status.cc:180: Close() failed: IOError: Flight returned unavailable error, with message: Stream removed (recvmsg:Connection reset'
steady was not started
heavy-load exit=stopped took=195 exact=unknown stale=18.87 refused=0 capacity=1041665 'error: interrupted'
standard-20M exit=0 took=13 exact=true stale=1.09 MiB=970 ready=0.93 refused=0 views=0.03,0.12,0.24,0.20,0.08,0.14,0.10,0.02
duckdb-20M exit=0 took=2 views=0.009,0.066,0.107,0.209,0.040,0.019,0.068,0.003

The baseline, run 2
standard-20M exit=0 took=19 exact=true stale=2.61 MiB=1108 ready=4.15 views=0.11,0.38,1.01,0.90,1.06,0.33,0.26,0.10

9caba7ab, run 2
tpch exit=0 took=118 ready=17.3 duckdb=4.1 stale=1.88 views=876/186,167/37,678/151,384/138,1661/151,171/46,707/138,428/153,1914/566,907/352,159/25,369/131,956/417,256/114,351/99,695/122,347/128,3568/422,695/99,263/131,1532/332,254/127
payments exit=0 took=172 views=110/50,1580/250,970/160,550/730,280/160,4000/430,3670/670,2080/610,770/90,1280/890
kill-zone exit=0 took=97 before=2.61 settled=0.00 exact=true stale=3.63 MiB=1678 ready=57.09 refused=0 capacity=1251140
steady-80M exit=0 took=222 exact=true stale=2.49 MiB=3433 ready=1.29 refused=0 us=60.0 bytes=632 standing=131.91
tpcds exit=1 took=383 ready=92.9 duckdb=19.6 stale=1.89 views=277/63,651/122,117/30,4050/815,392/157,314/119,270/94,248/93,587/403,313/78,1301/463,102/51,353/129,1614/863,134/48,149/38,365/130,376/163,174/57,129/41,3555/32,3759/596,3227/1780,519/115,253/44,146/89,215/68,484/338,361/95,154/55,463/271,155/13,218/70,171/71,405/160,237/108,1050/27,1148/230,19920/160,224/16,119/17,125/34,289/88,263/84,184/75,288/170,2013/528,440/108,156/120!q49:"1 rows differ, as (('catalog', 87925, Decimal('0E-20'), 1, 340), ('catalog', 87925, 0.0, 1, 342))",171/148,2336/946,122/27,169/45,275/45,127/26,247/72,1495/130,269/59,1370/282,250/82,245/64,164/41,166/52,600/262,608/238,361/80,10191/2510,546/132,234/162,366/141,261/84,5013/464,182/66,1082/498,1411/461,334/86,244/67,4056/903,305/127,295/115,244/140,1117/60,168/30,104/31,271/72,137/49,1306/271,361/255,277/66,73/15,97/24,124/19,113/84,127/34,1050/217,156/29,770/170,154/65,279/45 'over 10 times DuckDB plus a second: q21 q39; not exact: q49'
half-speed exit=1 took=211 before=2.63 exact=unknown stale=6.54 refused=0 capacity=1373400 'error: 118s after the disturbance, staleness is 5.0s, and the workers that lack their share are []'
nexmark exit=stopped took=73 'KeyboardInterrupt'
standard exit=stopped took=30 'error: interrupted'
duckdb was not started
tickets exit=stopped took=285 views=580/20,470/100,10730/820,6750/120,2900/130,6560/500,7040/50,2780/60,5750/630 '/arrow/cpp/src/arrow/status.cc:180: Close() failed: IOError: Flight returned unavailable error, with message: Stream removed (Socket closed). gRPC cli'
steady was not started
heavy-load exit=stopped took=236 exact=unknown stale=20.82 refused=0 capacity=953056 'error: interrupted'
standard-20M exit=0 took=12 exact=true stale=1.07 MiB=919 ready=0.88 refused=0 views=0.03,0.11,0.23,0.19,0.08,0.13,0.09,0.02
duckdb-20M exit=0 took=2 views=0.009,0.069,0.107,0.199,0.042,0.019,0.070,0.003

The baseline, run 3
standard-20M exit=0 took=18 exact=true stale=2.51 MiB=1067 ready=4.02 views=0.09,0.39,0.93,0.79,1.10,0.33,0.29,0.11

9caba7ab, run 3
tpch exit=0 took=113 ready=14.9 duckdb=4.1 stale=1.39 views=922/169,157/44,626/155,377/158,596/163,223/46,438/149,265/160,1604/511,1108/368,217/25,339/148,638/445,203/129,272/93,533/121,287/120,3161/408,772/82,389/141,1464/331,287/123
payments exit=0 took=162 views=90/50,1440/220,250/150,640/800,290/130,2090/320,2270/410,1990/360,1560/80,1410/680
kill-zone exit=1 took=110 before=2.59 exact=unknown stale=5.36 refused=0 capacity=1311210 'error: 67s after the disturbance, staleness is 5.4s, and the workers that lack their share are []'
steady-80M exit=0 took=228 exact=true stale=3.06 MiB=3520 ready=1.60 refused=0 us=63.6 bytes=585 standing=137.19
half-speed exit=1 took=152 before=3.45 exact=unknown stale=42.07 refused=0 capacity=1440827 'error: 60s after the disturbance, staleness is 42.1s, and the workers that lack their share are []'
tpcds exit=1 took=385 ready=104.2 duckdb=19.1 stale=1.25 views=223/54,557/100,131/34,4056/787,377/135,321/145,196/93,177/83,463/401,227/72,1107/418,111/33,395/109,1363/823,139/55,174/28,432/124,331/196,166/69,133/41,3837/40,3835/580,3765/1473,574/123,293/56,161/80,249/96,524/418,324/105,163/54,428/239,148/12,211/71,173/68,489/169,246/114,1031/27,884/245,18694/177,261/19,130/19,207/39,317/94,273/90,228/92,356/174,2373/363,411/97,344/99!q49:"1 rows differ, as (('catalog', 87925, Decimal('0E-20'), 1, 340), ('catalog', 87925, 0.0, 1, 342))",359/139,4551/1117,188/33,316/54,391/57,202/32,340/82,2592/196,518/84,2030/383,452/102,490/80,172/51,298/57,963/270,1332/223,514/80,10978/2379,763/109,384/135,505/108,394/53,5714/299,195/51,901/460,1045/302,325/79,302/74,5381/866,473/140,480/107,247/141,1572/44,303/31,171/22,374/58,166/38,2157/293,493/288,428/76,192/17,170/21,159/21,148/89,137/44,671/265,132/34,695/253,203/96,258/59 'over 10 times DuckDB plus a second: q21 q39 q72 q82; not exact: q49'
nexmark exit=stopped took=71 'KeyboardInterrupt'
heavy-load exit=stopped took=231 exact=unknown stale=4.75 refused=0 capacity=570673 'error: interrupted'
tickets exit=stopped took=297 views=5990/20,800/100,2740/860,23800/220,3270/240,16260/900,5290/120,1850/100 '/arrow/cpp/src/arrow/status.cc:180: Close() failed: IOError: Flight returned unavailable error, with message: Stream removed (recvmsg:Connection reset'
steady was not started
standard exit=stopped took=84 exact=unknown stale=1.14 refused=0 'error: interrupted'
duckdb was not started
standard-20M exit=0 took=16 exact=true stale=1.11 MiB=839 ready=1.11 refused=0 views=0.04,0.14,0.27,0.21,0.22,0.09,0.11,0.03
duckdb-20M exit=0 took=4 views=0.014,0.097,0.167,0.291,0.066,0.029,0.090,0.005
```

Three of the six disturbed runs here failed, and none was traced. Two were in the third round, when the host took time from the VM. The third, `half-speed` in the second round, had no such excuse:
a run is watched for 118 s only while its new view isn't ready.
