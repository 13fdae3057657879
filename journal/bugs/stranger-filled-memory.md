# A stranger could fill a worker's memory through the Flight port

- **Showed as.** 1,200 connections, each with an unfinished HTTP/2 frame of 1 MiB, took over a gigabyte before any login.
- **Found by.** The audit of `ea64f08`.
- **Cause.** All connections got the frames and windows that producers need.
- **Fix.** Frames have HTTP/2's default size of 16 KiB. Until a call on a connection has passed the gate, its socket isn't read while any waits there
  (`gateway/flight/turnstile`).
- **Also checked.** Calls that waited for the gate buffered their whole windows, which the turnstile cures. An HTTP request's head could take 64 KiB on each
  of 5,000 connections, and now 16. SQL takes only small messages before a login.
- **Cost.** Streams send more and smaller frames. An HTTP head over 16 KiB is refused.
- **Tests.** `test_a_stranger_cant_fill_a_workers_memory_through_the_flight_port`.
