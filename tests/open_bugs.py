"""Tests of bugs that are still open assert the right behaviour, and are expected to fail."""

import contextlib
import time

import pytest


class StillOpenError(AssertionError):
    """The harness asserts too, and a failure of the set-up must not pass for the bug."""


def open_bug(reason, strict=True):
    """Only what fails in `the_bug` is expected. A bug that shows by chance is not `strict`."""
    return pytest.mark.xfail(strict=strict, raises=StillOpenError, reason=reason)


@contextlib.contextmanager
def the_bug():
    try:
        yield
    except AssertionError as failure:
        raise StillOpenError(failure) from failure


def within(seconds, condition):
    """Whether `condition()` comes true in that time."""
    deadline = time.monotonic() + seconds
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def state_of(cluster, job):
    return cluster.json("status", job)["state"]
