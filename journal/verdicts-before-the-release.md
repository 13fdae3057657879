# Verdicts on each promise, before the first release

The rows are those of [docs/promises.md](../docs/promises.md), and the check is [the outside one](outside-check.md).

**Known issues break rows 1, 4 to 6, 9, 11, 15, 16, 20, 43, 46, 47, 49, 52 to 56, 59, 63, 68, 69 and 78,** as a tester [showed again at `1b1b45d`](outside-check.md#at-1b1b45d),
and 13, 25 to 28, 42, 62 and 64, whose cases were not run again. Most take a request or a fault that is aimed at them. So "held" below says only that those runs didn't refute a row.

**The last two columns** are the outside check's verdicts, on a folder and on a bucket with etcd, starting with 2, 3 or 8 workers. Each row was exercised at each commit, but for row 26 at `741df12`.
The later commits have no column. At `9059453` every row held but 68, and only row 69 missed a time. At `f7367f9` only row 68 was broken, and at `741df12` and `1b1b45d` none, but [testers](testers.md) have broken rows by requests that this check doesn't make.

| commit | runs | faults | of which brief | calls |
|-|-|-|-|-|
| `be624ef` | 33 | 2,120 | 1,953 | 7,359,114 |
| `e794d37`, which is later | 5 | 252 | 224 | 987,386 |
| `9059453` | 4 | 125 | 125 | 525,483 |
| `741df12` | 3 | 115 | 115 | 359,683 |
| `f7367f9` | 4 | 129 | not counted | 712,095 |
| `1b1b45d` | 4 | 141 | 114 | 612,841 |
| `8056878` | 5 | 159 | 159 | 655,345 |

- In these runs no answer was wrong, and nothing was lost.
- **Row 68 is broken.** Under a crowd of large writes and reads, workers of 768 MiB took up to 907, in three runs. It held at `e794d37`, but one took 788 at `9059453`.
- **Row 25 is broken under a heavy load,** which this check doesn't have. [Benchmarks](five-seconds.md#runs-to-their-end) at `be624ef` missed it in 13 of 40 runs, by a staleness of up to 35 s.
- At `8056878`, rows 55 and 61 failed in one run on crowded cores, where a costly view didn't catch up.
- Rows 20 and 61 failed in three runs on crowded cores, where clients took longer than the check's minute. Row 66 failed in a run that had more workers than partitions.
- Times were missed only on crowded cores, by a staleness of up to 9.2 s. The eight runs that had four cores to themselves, and faults of full length, missed none.
- The columns count comparisons, which repeat, so the numbers overstate the variety. "Times" are waits that were measured against the row's limit.
- The load is light, most runs had only some of the clients, and most brief faults last under 4 s, so a row that held here can still have a known issue. It tries row 7 for 12 s, and has no wrong clock; a tester's own checks at `1b1b45d` had the full ten minutes, and wrong clocks.
- **All these runs were on one machine,** with each node a process. [Real machines and the loss of power](real-machines.md) were last tried at earlier commits, `d2961d1` and `afab167`.

| row | at `be624ef` | at `e794d37` |
|-|-|-|
| 1 | held in 431,290 | held in 58,822 |
| 2 | held in 264,780 | held in 38,309 |
| 3 | held in 1,444,443 | held in 222,148 |
| 4 | held in 229,509 | held in 35,474 |
| 5 | held in 45,517,920 | held in 4,678,838 |
| 6 | held in 6,501 | held in 1,353 |
| 7 | held in 60 | held in 12 |
| 8 | held in 89,641 | held in 12,195 |
| 9 | held in 18,632 | held in 2,432 |
| 10 | held in 128,276 | held in 21,565 |
| 11 | held in 28,413 | held in 1,638 |
| 12 | held in 2,491,116 | held in 358,614 |
| 13 | held in 75,836 | held in 13,485 |
| 14 | held in 486 | held in 60 |
| 15 | held in 3,300 | held in 366 |
| 16 | held in 60 | held in 12 |
| 17 | held in 14,805 | held in 2,002 |
| 18 | held in 13,266 | held in 2,122 |
| 19 | held in 14,805 | held in 2,002 |
| 20 | **broken in 4** of 111,251 | held in 19,958 |
| 21 | held in 41,868 | held in 7,798 |
| 22 | held in 5,478 | held in 773 |
| 23 | held in 3,991 | held in 903 |
| 24 | held in 4,971 | held in 633 |
| 25 | held in 23,855; 135,290 times, **924 missed** | held in 3,054; 15,946 times, none missed |
| 26 | held in 1,452; 7,765 times, **190 missed** | held in 163; 804 times, none missed |
| 27 | held in 1,174; 2,307 times, none missed | held in 243; 236 times, none missed |
| 28 | held in 7,275; 11,984 times, none missed | held in 1,868; 1,843 times, none missed |
| 29 | held in 75 | held in 12 |
| 30 | held in 56,116,462 | held in 5,697,748 |
| 31 | held in 213,836 | held in 20,295 |
| 32 | held in 227,021 | held in 15,674 |
| 33 | held in 32,133 | held in 4,180 |
| 34 | held in 11,065,506 | held in 1,150,965 |
| 35 | held in 2,517 | held in 515 |
| 36 | held in 33,995 | held in 4,545 |
| 37 | held in 11,057,335 | held in 1,082,533 |
| 38 | held in 4,235 | held in 920 |
| 39 | held in 1,636 | held in 352 |
| 40 | held in 3,258 | held in 700 |
| 41 | held in 3,225 | held in 665 |
| 42 | held in 4,391 | held in 870 |
| 43 | held in 160,485 | held in 21,676 |
| 44 | held in 187,693 | held in 26,879 |
| 45 | held in 80,556 | held in 10,877 |
| 46 | held in 1,969 | held in 424 |
| 47 | held in 15,596 | held in 3,376 |
| 48 | held in 41,102 | held in 5,898 |
| 49 | held in 38,264 | held in 5,039 |
| 50 | held in 37,945 | held in 4,992 |
| 51 | held in 1,221,100 | held in 168,838 |
| 52 | held in 453,194 | held in 61,000 |
| 53 | held in 4,928 | held in 665 |
| 54 | held in 843,641 | held in 105,191 |
| 55 | held in 115 | held in 17 |
| 56 | held in 108,225 | held in 20,382 |
| 57 | held in 105 | held in 27 |
| 58 | held in 28 | held in 8 |
| 59 | held in 120 | held in 24 |
| 60 | held in 20 | held in 4 |
| 61 | **broken in 2** of 2,794 | held in 345 |
| 62 | held in 110; 2,030 times, none missed | held in 10; 220 times, none missed |
| 63 | held in 235; 2,605 times, none missed | held in 20; 290 times, none missed |
| 64 | held in 710; 10,335 times, none missed | held in 95; 1,215 times, none missed |
| 65 | held in 4,486; 11,882 times, none missed | held in 291; 990 times, none missed |
| 66 | **broken in 1** of 672; 536 times, none missed | held in 85; 68 times, none missed |
| 67 | held in 314 | held in 65 |
| 68 | **broken in 4** of 314 | held in 65 |
| 69 | held in 10,740; 17,386 times, **308 missed** | held in 2,622; 2,621 times, none missed |
| 70 | held in 40 | held in 8 |
| 71 | held in 7; 30 times, none missed | held in 6; 8 times, none missed |
| 72 | held in 4,252 | held in 906 |
| 73 | held in 5,736 | held in 1,224 |
| 74 | held in 266 | held in 46 |
| 75 | held in 314 | held in 65 |
| 76 | held in 8,142 | held in 1,569 |
| 77 | held in 10,421 | held in 1,941 |
| 78 | held in 3,450 | held in 638 |
| 79 | held in 2,517 | held in 515 |
| 80 | held in 3,475 | held in 647 |
| 81 | held in 6,945 | held in 1,294 |
