# A large batch at zstd's highest levels left its table down on any worker

- **Showed as.** By the code: a batch that unpacks to over 16 MiB was never read.
- **Found by.** A model that read the project's own documents.
- **Cause.** zstd's window was limited to 16 MiB, whatever the memory.
- **Fix.** It may take a sixteenth of `--memory`, as a message may, and counts only as far as the batch fills it.
- **Left open.** Larger batches on workers of under 2 GiB.
- **Cost.** That memory, while such a batch is read.
- **Tests.** `a_batch_with_zstds_widest_window_is_read_if_it_fits_the_memory`.
