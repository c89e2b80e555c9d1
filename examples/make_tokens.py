"""Writes the paragraphs of text files as documents of tokens, as nanoGPT does.

Each byte is a token, and the id 256 ends a document: --format tokens:uint16:256.
"""

import argparse
from pathlib import Path

import numpy as np

EOS = 256


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path)
    parser.add_argument("texts", type=Path, nargs="+")
    parser.add_argument("--without", help="leave out the paragraphs that hold this text")
    args = parser.parse_args()
    with args.output.open("wb") as output:
        for path in args.texts:
            for paragraph in path.read_bytes().split(b"\n\n"):
                if args.without is None or args.without.encode() not in paragraph:
                    output.write(np.array([*paragraph, EOS], "<u2").tobytes())


if __name__ == "__main__":
    main()
