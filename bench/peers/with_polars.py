"""Polars: all records in one frame, sampled without replacement. It cannot be given a limit."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import polars

from bench.peers.peer_job import PeerJob

SHARDS = 64
job = PeerJob()


def scan() -> polars.LazyFrame:
    if job.parquet:
        return polars.scan_parquet(job.files)
    return polars.scan_csv(
        job.files, schema={"line": polars.String}, has_header=False, separator="\t", quote_char=None
    )


def write(shard: int, rows: polars.DataFrame) -> None:
    if job.parquet:
        rows.write_parquet(f"{job.output}/{shard}.parquet", compression="snappy")
    else:
        rows.write_csv(f"{job.output}/{shard}.txt", include_header=False, quote_style="never")


def shuffle() -> None:
    frame = scan().collect().sample(fraction=1, shuffle=True, seed=job.seed)
    Path(job.output).mkdir()
    with ThreadPoolExecutor(job.threads) as pool:
        list(pool.map(write, range(SHARDS), frame.iter_slices(frame.height // SHARDS + 1)))


job.time(shuffle)
