"""The mark of a test that shows a bug which is still open.

    @known_issue("a large refill makes views late", strict=False)
    def test_a_refill_leaves_views_fresh(cluster):
        ...
        assert rows == expected
        with shows_bug():
            assert staleness_s <= 5

Only the failure within `shows_bug` is excused. A wrong row, a failed control, a dead node or a panic fails the test as
it would without the mark. The block ends the test if the bug shows, so it comes last, or other checks go in a `finally`.
"""

import contextlib
import os

import psycopg
import pytest

#: For a test that takes minutes, or that a crowded machine would upset.
long_drill = pytest.mark.skipif("LONG_DRILLS" not in os.environ, reason="set LONG_DRILLS")


class KnownBug(Exception):
    """The one failure that `known_issue` excuses. Only `shows_bug` raises it."""


def known_issue(what, strict=True):
    """The bug must show, so that a fix can't go unnoticed. Not `strict` if timing decides whether it does.
    Each marked test is named in docs/known-issues.md."""
    return pytest.mark.xfail(reason=what, strict=strict, raises=KnownBug)


@contextlib.contextmanager
def shows_bug(sqlstate=None):
    """Goes around the one assertion that shows the bug, or around the one statement that fails with `sqlstate`."""
    try:
        yield
    except (AssertionError, pytest.fail.Exception) as failure:
        if sqlstate:
            raise
        raise KnownBug(str(failure)) from failure
    except psycopg.Error as error:
        if not sqlstate or error.sqlstate != sqlstate:
            raise
        raise KnownBug(f"{sqlstate}: {error}") from error
