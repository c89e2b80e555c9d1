"""Times every way into and out of eshuf on this machine, beside its limits and its peers.

The limits are `cp` of the input on all cores, and `sendfile` of it to 16 downloads. `downloads`
are 16 at once from a lone worker, and `download` is one at a time from a cluster. Every record is
checked for its bytes and its place. Needs pyarrow, curl, and the files of `bench.common.real_text`.
"""

import argparse
import itertools
import secrets
import tempfile
from pathlib import Path

from bench.common.workload import BUILD, ROOT
from bench.interfaces import limits
from bench.interfaces.inputs import KINDS, Gzip, Lines, Parquet, remove
from bench.interfaces.meter import Table
from bench.interfaces.ways import WAYS, Turn


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--programs", nargs="+", default=[f"={BUILD}/eshuf"], help="NAME=PATH; they take turns")
    add("--text", type=Path, default=Path("text"), help="the folder that real_text has made")
    add("--kinds", nargs="+", choices=list(KINDS), default=list(KINDS))
    add("--bytes", nargs="+", type=float, default=[3e5, 6.1e9], help="of records")
    add("--only", nargs="+", choices=["limits", *WAYS], default=["limits", *WAYS])
    add("--against", nargs="+", default=[], choices=list(limits.PEER_SETTINGS["ample"]))
    add("--memory", nargs="+", default=["ample"], help="of a shuffle: ample, or sizes like 2GB")
    add("--s3", help="s3://BUCKET/PREFIX, under which exports are written and left")
    add("--runs", type=int, default=3)
    add("--files", type=int, default=64)
    add("--workers", type=int, default=4)
    add("--worker-memory", default="4GB")
    add("--lone-memory", default="16GB", help="of the worker that serves `downloads`")
    add("--lone-cores", type=int, default=16)
    add("--dir", type=Path, default=Path("/dev/shm"), help="for all files")
    add("--data-seed", type=int, default=secrets.randbits(32))
    add("--data-tool", type=Path, default=BUILD / "eshuf-bench-data")
    add("--package", type=Path, default=ROOT / "python", help="where Python finds eshuf")
    add("--peer-python", default=ROOT / "bench/peers/.env/bin/python", help="see peers/install")
    return parser.parse_args()


def run_round(args: argparse.Namespace, source: Lines, table: Table) -> None:
    output = source.folder.with_name("out")
    if "limits" in args.only:
        table.add("limit: cp", limits.copy(source, output))
        table.add("limit: sendfile", limits.send_files(source))
    for entry in args.programs:
        name, _, path = entry.rpartition("=")
        Turn(args, name and f", {name}", Path(path).resolve(), source, table).run()
    for memory, peer in itertools.product(args.memory, args.against):
        # The peers read neither random bytes nor, in any useful time, lines of 8 bytes.
        if source.kind in ("text", "gzip", "parquet") and peer in limits.PEER_SETTINGS.get(
            memory, {}
        ):
            figures = limits.shuffle_by_peer(args, peer, memory, source, output)
            table.add(f"shuffle {memory}, {peer}", figures)


def main() -> None:
    args = parse_arguments()
    for size, kind in itertools.product(args.bytes, args.kinds):
        with tempfile.TemporaryDirectory("", "eshuf-bench-", args.dir) as folder:
            source = {"parquet": Parquet, "gzip": Gzip}.get(kind, Lines)(
                args, kind, size, Path(folder, "in")
            )
            table = Table(kind, source.bytes)
            for _ in range(args.runs):
                run_round(args, source, table)
            table.show()
            remove(source.folder)


if __name__ == "__main__":
    main()
