"""The mark of a test that shows a bug which is still open."""

import pytest


def known_issue(what, strict=True):
    """The test must fail, so that a fix can't go unnoticed. Not `strict` if timing decides whether the bug shows.
    Each is listed in docs/known-issues.md."""
    return pytest.mark.xfail(reason=what, strict=strict)
