"""Files of tokens whose documents are not kept whole."""

import numpy as np
from open_bugs import open_bug, the_bug
from token_files import EOS, FORMAT, llmc

from harness import write_records


@open_bug("llm.c puts EOS before each document, and records end with it")
def test_a_file_of_llmc_keeps_its_last_document(eshuf, tmp_path):
    tokens = np.array([EOS, 11, 12, EOS, 21, 22], "<u2")
    path = write_records(tmp_path / "a.bin", [llmc(tokens.tobytes())])
    eshuf.run("shuffle", path, "-o", tmp_path / "out", "--format", f"{FORMAT}:drop-remainder")
    with the_bug():
        assert sorted(np.fromfile(tmp_path / "out/shard-00000.bin", "<u2")) == sorted(tokens)
