"""Random calls of every function, operator and cast, and random literals, against PostgreSQL.

`SEAMLINE_PATIENCE_S=600 FUZZ_CALLS=1000000 pytest tests/language/test_functions.py -n 4` compares that many on fresh seeds, which a
failure names. The patience keeps the harness from taking so long a test for a hung one.
`FUZZ_SEED` repeats one, and `FUZZ_ONLY=regexp_` keeps to the functions that a pattern finds.
"""

import os
from random import Random, SystemRandom

import pytest

from fuzz.calls import Calls, Library

# FUZZ_CALLS compares more calls, on fresh seeds: a million found one wrong value at `be624ef`. Off because they took 24
# minutes. Turn it on after a change to a function or a type. FUZZ_SEED and FUZZ_ONLY narrow a run, by a saving that was
# not measured; they are off so that all is covered, and are for chasing a failure. See journal/fuzzing-functions.md and
# journal/long-runs.md.
PARTS = 4 if "FUZZ_CALLS" in os.environ else 1
CALLS = int(os.environ.get("FUZZ_CALLS", 20_000)) // PARTS


@pytest.mark.parametrize("part", range(PARTS))
def test_random_calls_equal_postgres(launch, postgres, part):
    seed = int(os.environ.get("FUZZ_SEED") or (SystemRandom().randrange(1 << 32) if PARTS > 1 else 1))
    with launch(workers=1).connect() as ours, postgres.empty_schema() as theirs:
        library = Library(ours, theirs)
        assert len(library.functions) > 150 and len(library.operators) > 30 and len(library.scalars) > 15
        calls = Calls(Random(seed), library, ours, theirs)
        calls.run(CALLS, os.environ.get("FUZZ_ONLY"))
    print(f"seed {seed}: {dict(calls.counts)} of {len(library.functions)} functions and {len(library.operators)} operators")
    assert calls.counts["refused"] < CALLS / 10 or "FUZZ_ONLY" in os.environ, "so many refusals could hide differences"
    if calls.differences:
        pytest.fail("\n".join([f"seed {seed}: {len(calls.differences)} differences", *calls.differences[:1000]]), pytrace=False)
