"""Gives a process a wall clock of its own."""

from pathlib import Path

import pytest

FAKETIME = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"), None)
needs_faketime = pytest.mark.skipif(not FAKETIME, reason="needs libfaketime")


def make_clock(file, hours):
    """Returns the variables for a process, and a function that sets it so many hours ahead."""

    def set_clock(hours):
        file.with_suffix(".next").write_text(f"{hours:+}h")
        file.with_suffix(".next").replace(file)

    set_clock(hours)
    variables = {
        "LD_PRELOAD": str(FAKETIME),
        "FAKETIME_TIMESTAMP_FILE": str(file),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }
    return variables, set_clock


def restart_with_a_clock(cluster, process, file, hours=0):
    """Returns the function that sets the process's clock."""
    variables, set_clock = make_clock(file, hours)
    process.kill()
    usual = cluster.environment
    cluster.environment = usual | variables
    cluster.up()
    cluster.environment = usual
    return set_clock
