# What a change costs outside the views' flows

**Problem.** A change should cost at most 20 µs of processor time with 900 views, but [seven views already cost 13.6](pending-totals.md).

## How it is measured

`seamline bench --workers 2 --threads 2 --memory 8GiB --rate 25000 --standing 900 --scenario steady`, with each thread's time from `/proc`.
`--binary` starts the cluster from another release, so that both get the same load. The standard views have under 30 different keys between them, which flatters whatever
views share. In `--variant diverse` they have over 400, with their own expressions and filters, text keys, numerics and NULLs.
