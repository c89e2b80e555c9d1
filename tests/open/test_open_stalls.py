"""Open bugs in which a fault stalls more than it should."""

import os

from hanging_mount import RECORDS
from open_bugs import open_bug, the_bug, within

from harness import wait_until, write_records


@open_bug("a write that hangs keeps its worker's turn for exports for two minutes")
def test_an_export_whose_writes_hang_delays_no_other(start_cluster, tmp_path, flag, monkeypatch):
    def a_write_hangs():
        return flag.stat().st_mtime > 0

    monkeypatch.setenv("HANGING_ONLY_WRITES", "1")  # A read is left behind after 5 s.
    one = start_cluster(workers=1, memory="64MB")
    one.run("dataset", "add", "data", write_records(tmp_path / "a.txt", RECORDS))
    large, small = one.shuffle("data", "--seed=1", "--shards=500"), one.shuffle("data", "--seed=2")
    silent = tmp_path / "mount" / "out"
    exports = [one.start("export", large, silent)]
    try:
        wait_until(lambda: any(silent.glob("*.txt")), "the export has begun")
        flag.touch()
        os.utime(flag, (0, 0))
        wait_until(a_write_hangs, "a write hangs")
        exports.append(one.start("export", small, tmp_path / "sound"))
        with the_bug():
            assert within(30, lambda: any(tmp_path.glob("sound/*.txt")))
    finally:
        flag.unlink(missing_ok=True)
        for export in exports:
            export.kill()
            export.communicate()
