"""Fixtures of the black-box tests. ESHUF_BINARY names the program; the default is build/eshuf."""

import contextlib
import ctypes
import os
import random
import signal
import subprocess

import pytest

pytest.register_assert_rewrite("answers", "harness", "networks", "small_jobs")
pytest_plugins = ["hanging_mount", "nodes", "released", "s3_server"]

from harness import Cluster, Eshuf, hold_port, new_name  # noqa: E402

SEED = os.environ.get("ESHUF_TEST_SEED", "1")  # Tests draw their inputs from the module `random`.
CLONE_NEWNET = 0x40000000
SLOW_FILES = {"test_guide", "test_memory", "test_packages", "test_uniformity"}
LONGEST_TEST = "test_two_machines_lost_at_once[False]"  # It runs first, so that it ends in time.


def pytest_configure():
    # A shell's background jobs ignore SIGINT, and the commands under test would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    # Or LLVM's OpenMP leaves a file in /dev/shm for each loader worker that PyTorch forks.
    os.environ["KMP_INIT_AT_FORK"] = "FALSE"


def pytest_collection_finish(session):
    """A dead worker's peers go on dialling its port, which the kernel may lend to another test. So
    each process has a network of its own, but for the large tests, which download programs."""
    if os.geteuid() != 0 or any(item.get_closest_marker("large") for item in session.items):
        return
    if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:  # A container may forbid it.
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


@pytest.hookimpl(tryfirst=True)
def pytest_runtest_setup(item):
    random.seed(f"{SEED} {item.nodeid}")


def pytest_terminal_summary(terminalreporter):
    terminalreporter.write_line(f"ESHUF_TEST_SEED={SEED}")


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    """Quick tests need few processes, or are the sample of the others that the sanitizers run."""
    for item in items:
        folder = item.path.parent.name
        is_light = folder in ("local", "order", "parquet", "project", "tokens", "trainers")
        if (is_light and item.path.stem not in SLOW_FILES) or item.get_closest_marker("sanitized"):
            item.add_marker("quick")
    items.sort(key=lambda item: item.name != LONGEST_TEST)


def pytest_sessionfinish(session):
    reporter = session.config.pluginmanager.get_plugin("terminalreporter")
    if "ESHUF_SKIP_NOTHING" in os.environ and reporter and reporter.stats.get("skipped"):
        reporter.write_line("\nFAILED: tests were skipped, and ESHUF_SKIP_NOTHING is set")
        session.exitstatus = pytest.ExitCode.TESTS_FAILED


@pytest.fixture(autouse=True)
def _default_sigterm():
    """A `fit` that fails may leave Lightning's handler, and then no later fork could be ended."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


@contextlib.contextmanager
def _clusters(tmp_path_factory):
    with contextlib.ExitStack() as stack:

        def start(workers=3, memory="64MB", binary=Eshuf.binary, environment=None, **flags):
            folder = tmp_path_factory.mktemp("cluster")
            cluster = Cluster(folder, workers=workers, memory=memory, **flags)
            cluster.binary = binary
            cluster.environment |= environment or {}
            stack.callback(_keep_only_logs, folder)
            stack.callback(cluster.down)
            cluster.up()
            # Holding the last of its 32 ports keeps new clusters off them while it is down.
            stack.enter_context(hold_port(int(cluster.etcd[0].address.split(":")[1]) | 31))
            return cluster

        yield start


def _keep_only_logs(folder):
    for path in folder.rglob("*"):
        if path.is_file() and not path.name.endswith("log"):
            path.unlink()


@pytest.fixture(scope="session")
def eshuf():
    """The command line, with no cluster in its environment."""
    return Eshuf()


@pytest.fixture
def start_cluster(tmp_path_factory):
    """Starts clusters for one test. Keywords are flags: `start_cluster(workers=5, copies=1)`."""
    with _clusters(tmp_path_factory) as start:
        yield start


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """Three workers of 64 MB that tests share. Do them no harm, and use `name` for a dataset."""
    with _clusters(tmp_path_factory) as start:
        yield start()


@pytest.fixture
def name():
    """A dataset name that no other test uses."""
    return new_name()
