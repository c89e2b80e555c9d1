"""Finds the batch that has a damaged record, and prints it with the file that each record is from.

python examples/show.py FOLDER
"""

import argparse
import subprocess
from pathlib import Path

import eshuf

GLOBAL_BATCH_SIZE = 4


def write_corpus(folder: Path) -> None:
    folder.mkdir(parents=True)
    for site in "blogs", "forums", "news":
        lines = [f"page {number} of {site}\n" for number in range(100)]
        if site == "forums":
            lines[57] = "@@@@ @@@@ @@@@\n"
        (folder / f"{site}.txt").write_text("".join(lines))


def step_of_spike(epoch: eshuf.Epoch) -> int:
    """A real run has this from its curve of losses. Steps are counted from 0."""
    batches = eshuf.Batches(epoch, GLOBAL_BATCH_SIZE, tail="drop").read()
    return next(step for step, batch in enumerate(batches) if b"@" in b"".join(batch))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--eshuf", default="eshuf")
    args = parser.parse_args()
    corpus, output = args.folder / "corpus", args.folder / "epoch-0"
    write_corpus(corpus)
    subprocess.run([args.eshuf, "shuffle", corpus, "-o", output, "--seed=42"], check=True)

    begin = step_of_spike(eshuf.open_folder(output)) * GLOBAL_BATCH_SIZE
    positions = f"{begin}:{begin + GLOBAL_BATCH_SIZE}"
    # A cluster's job knows its files, so there `eshuf show JOB BEGIN:END` is enough.
    subprocess.run([args.eshuf, "show", output, positions, "--input", corpus], check=True)


if __name__ == "__main__":
    main()
