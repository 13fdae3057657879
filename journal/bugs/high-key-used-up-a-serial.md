# One high key used up a serial column

- **Showed as.** With the keys 1 and 2147483647, every insert failed with `22003`, for good.
- **Found by.** The audit of `ea64f08`.
- **Cause.** After a collision, the counter jumped past the highest key.
- **Fix.** It reads which numbers are in use, in growing windows, and reserves just as far as it needs free ones.
- **Also checked.** A long run of imported keys, with gaps, takes one more reservation.
- **Cost.** Up to 2 MiB for a statement that skips keys.
- **Tests.** `test_writes.py`: `test_one_high_key_doesnt_use_up_a_serial_column`.
