# The planner's samples took a small worker past its memory

- **Found by** `test_size_fuzz.py`, seed 1, in most runs, once `COPY` had lost its limit of size: a worker of 256 MiB took up to 513.
- **Cause.** Each join read up to 64 MiB of its table for a sample, whatever the memory, and unpacked that in one go.
- **Wrong guesses.** Every stack showed a page being read, so the reads' pages were blamed. Pausing them with their account, cutting them short, and reserving room for wide rows all changed nothing,
  and were taken out. Printing the size that each large page had been asked for found it at once.
- **Fix.** A sample reads a thirty-second of `--memory` at most.
