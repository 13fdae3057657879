# Fuzzing the decoders

**Problem.** libFuzzer needs a second, instrumented build of everything, which `./test` can't afford. So `tools/fuzz` mutates valid
inputs, puts them to a real cluster in one process, and keeps those that get an answer not seen before. That guides it well where errors
say much, as in SQL and `COPY`, and hardly at all in the binary formats. Any panic counts, even one that a session would survive.

`cargo run -p seamline-fuzz -- TARGET --seed 1`: ten minutes each, in a dev build at the lowest priority on a busy machine. None crashed.

| target | inputs | kinds of answer |
| --- | --- | --- |
| `postgres` | 1,172,881 | 41,308 |
| `login` | 25,949,479 | 13 |
| `copy` | 908,646 | 56,073 |
| `flight` | 410,451 | 150 |
| `http` | 8,609,947 | 57,190 |
| `peer` | 45,784,910 | 49 |
| `manifest` | 19,981,267 | 12 |
| `block` | 41,662,896 | 4 |

**What earlier runs found.** Nothing on the clients' ports. Behind the secret and the checksums:

- A block's footer was trusted, so a bitmap that lay outside the block was a panic. `store/block/check.rs` now checks the footer at
  every opening, and the strings once, as they come from the bucket. Its first version let text pass as wide integers, which the
  fuzzer found within half a minute.
- An extent whose end overflows, in two places.

A manifest that pointed to a run that its listing lacks was also a panic; that one was found by reading.

**A wrong guess.** The `peer` target ran for ten minutes with no valid input for two of its eight kinds of message. It now refuses to.

**Not covered.** A peer's message is decoded, but not acted on, and the strings in a peer's block are not checked: peers are trusted.
Nor are a mutated manifest's runs read. `login` never gets as far as the proof, as it can't know the nonce. TLS and HTTP/2 are
left to their libraries, and so is Kafka's protocol. The sources' own decoders are [fuzzed apart](sources.md#can-the-checks-fail).
