"""The binaries of earlier releases, which `./test` builds, for the tests of upgrades."""

import contextlib
import os
from pathlib import Path

import pytest

from . import cluster


def _binary(variable, commit):
    if variable not in os.environ:
        pytest.skip(f"set {variable} to the binary of {commit}")
    return Path(os.environ[variable])


def previous_binary():
    """Skips the test if there is none."""
    return _binary("SEAMLINE_PREVIOUS", "586a21a3")


@contextlib.contextmanager
def _running(binary):
    with pytest.MonkeyPatch.context() as earlier:
        earlier.setattr(cluster, "BINARY", binary)
        yield


def previous_release():
    """Clusters that start within the block, and commands that run there, are of that release."""
    return _running(previous_binary())


def release_of_format_30():
    """Clusters that start within the block, and commands that run there, are of the release that wrote format 30."""
    return _running(_binary("SEAMLINE_FORMAT_30", "7216076e"))


def release_of_format_31():
    """The same, for format 31."""
    return _running(_binary("SEAMLINE_FORMAT_31", "e863ec0b"))


def release_of_format_33():
    """The same, for format 33."""
    return _running(_binary("SEAMLINE_FORMAT_33", "c49b8290"))


def first_release():
    """The same, for the first of all."""
    return _running(_binary("SEAMLINE_RELEASED", "0a942d44"))
