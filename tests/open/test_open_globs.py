"""Open bugs of globs."""

import pytest
from open_bugs import open_bug, the_bug
from test_listing import rows

from harness import write_records


@open_bug("an output with as many records as its neighbour is taken for an epoch of it")
@pytest.mark.parametrize(("glob", "quoted"), [("*", True), ("*", False), ("*/*.jsonl", False)])
def test_a_glob_takes_in_two_outputs_of_as_many_other_records(eshuf, tmp_path, glob, quoted):
    data = tmp_path / "data"
    for label in ("a", "bb"):
        eshuf.run("shuffle", write_records(tmp_path / "a.jsonl", rows(label)), "-o", data / label)
    inputs = [data / glob] if quoted else sorted(data.glob(glob))
    assert eshuf.json("shuffle", *inputs, "-o", tmp_path / "elsewhere")["records"] == 20
    with the_bug():
        assert eshuf.json("shuffle", *inputs, "-o", data / "both")["records"] == 20
