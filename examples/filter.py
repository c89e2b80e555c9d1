"""Writes some scored documents into a folder, and shuffles the good English and German ones."""

import argparse
import json
import subprocess
from pathlib import Path

WHERE = "score >= 0.7 and meta.lang in ('en', 'de')"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--eshuf", default="eshuf")
    args = parser.parse_args()
    args.folder.mkdir(exist_ok=True)
    source = args.folder / "web.jsonl"
    with source.open("w") as file:
        for n in range(1000):
            meta = {"lang": ["en", "de", "fr", "es"][n // 250]}
            print(json.dumps({"text": f"page {n}", "score": n % 10 / 10, "meta": meta}), file=file)
    output = args.folder / "good"
    subprocess.run([args.eshuf, "shuffle", source, "-o", output, "--where", WHERE], check=True)
    subprocess.run([args.eshuf, "show", output, "0:3"], check=True)


if __name__ == "__main__":
    main()
