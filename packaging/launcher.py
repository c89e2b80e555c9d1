"""The `eshuf` command of the platform wheel, which keeps this file beside the program.

Every command waits for these imports, so pathlib is not among them.
"""

import importlib.util
import os
import signal
import sys

# ruff: noqa: PTH


def arrow_folder() -> str | None:
    """Arrow's libraries are inside a pyarrow from pip, and in the `lib` above one from conda."""
    pyarrow = importlib.util.find_spec("pyarrow")
    if pyarrow is None or pyarrow.origin is None:
        return None
    package = os.path.dirname(pyarrow.origin)
    if any(name.startswith("libparquet.so") for name in os.listdir(package)):
        return package
    return os.path.normpath(f"{package}/../../..")


def main() -> None:
    if folder := arrow_folder():
        os.environ.setdefault("ESHUF_ARROW_DIR", folder)
    for ignored_by_python in signal.SIGPIPE, signal.SIGXFSZ:
        signal.signal(ignored_by_python, signal.SIG_DFL)
    program = os.path.join(os.path.dirname(__file__), "eshuf")
    os.execv(program, [program, *sys.argv[1:]])
