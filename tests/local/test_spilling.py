"""What `eshuf shuffle` spills is compressed while its input keeps it waiting."""

import subprocess
import time
from pathlib import Path

from harness import PATIENCE_S, assert_output


def scratch_bytes(pid):
    files = Path(f"/proc/{pid}/fd").iterdir()
    return sum(file.stat().st_size for file in files if ".eshuf-scratch" in str(file.readlink()))


def test_slow_input_spills_few_bytes_and_gives_the_same_output(eshuf, tmp_path):
    records = [b"%d sheep, " % number * 30 + b"\n" for number in range(200_000)]
    flags = ["-o", tmp_path / "out", "--seed", "42", "--memory", "32MB"]
    launched = time.monotonic()
    with eshuf.start("shuffle", "-", *flags, stdin=subprocess.PIPE) as process:
        slept = 0
        for first in range(0, len(records), 10_000):
            process.stdin.write(b"".join(records[first : first + 10_000]))
            process.stdin.flush()
            # However busy the machine is, three quarters of the time go by without input.
            pause = max(0, 3 * (time.monotonic() - launched - slept) - slept)
            time.sleep(pause)
            slept += pause
        spilled = scratch_bytes(process.pid)
        _, errors = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == 0, errors
    assert 0 < spilled < sum(map(len, records)) / 2
    assert_output(tmp_path / "out", records, "42")
