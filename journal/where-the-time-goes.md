# Where the time goes

## The questions

Written before the runs. On one machine no byte crosses a network, workers share their cores, and 32 cores carry a tenth of the load.

1. **Two workers.** Do the scripts work?
2. **24 workers,** each with 42M rows and 25,000 changes a second under 900 views. Stored shipments have never run over real links. Do the standard run's eight views become ready, and in what time?
   If not, the next run would show nothing more, and is not made.
3. **120 such workers.** How long does each view take, beside the limit of that hardware? In each phase, when have half, 90% and all of the workers finished? Are they busy, held up by a few, or waiting, and for what?
