"""Prose in a folder such as `lang=en` is taken for a partitioned table."""

import pytest
from open_bugs import open_bug, the_bug

from harness import write_records


@pytest.mark.parametrize(("file", "first"), [("train_data.txt", b"Hi."), ("a.txt", b"{{Infobox}}")])
@open_bug("any name with `_data.`, and any first line in braces, is taken for a table's")
def test_prose_in_partitions_is_not_refused_as_a_table(eshuf, tmp_path, file, first):
    for language in "en", "de":
        write_records(tmp_path / f"in/lang={language}/{file}", [first, b"\nWell, yes, no.\n"])
    shuffle = eshuf.attempt("shuffle", tmp_path / "in", "-o", tmp_path / "out")
    with the_bug():
        assert shuffle.returncode == 0, shuffle.stderr
