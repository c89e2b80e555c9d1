"""One process of `bench.reading.under_jax`. Its last line has its figures as JSON."""

import json
import sys
import time
import zlib
from typing import Any

import jax
import numpy as np
from jax.experimental import multihost_utils

import eshuf

ROW_BYTES = 64


def read(job: str, global_batch_size: int, state: Any, rows: Any) -> tuple[Any, dict[str, float]]:  # noqa: ANN401
    """Goes on from `state`, and returns the state after half of the epoch.

    Each batch becomes a global array with the sharding `rows`, unless that is None.
    """
    multihost_utils.sync_global_devices("start")
    began, cpu_seconds = time.monotonic(), time.process_time()
    (bookmark := eshuf.Bookmark()).load_array(state)
    batches = eshuf.Batches(eshuf.Client().job(job).wait(), global_batch_size, tail="drop")
    half, crc, figures = batches.count() // 2, 0, {}
    for step, lines in enumerate(bookmark.follow(batches), 1):
        crc = zlib.crc32(b"".join(lines), crc)
        if rows is not None:
            tokens = np.array(lines, f"S{ROW_BYTES}").view(np.uint8).reshape(-1, ROW_BYTES)
            jax.make_array_from_process_local_data(rows, tokens).block_until_ready()
        if step == 1:
            figures["first_batch_seconds"] = time.monotonic() - began
        if step == half:
            saving, state = time.monotonic(), bookmark.to_array()
            figures["save_seconds"] = time.monotonic() - saving
    figures["seconds"] = time.monotonic() - began
    return state, figures | {"cpu_seconds": time.process_time() - cpu_seconds, "crc": crc}


def main() -> None:
    job, address = sys.argv[1:3]
    global_batch_size, processes, process = map(int, sys.argv[3:])
    jax.distributed.initialize(address, processes, process, coordinator_bind_address=address)
    mesh = jax.sharding.Mesh(np.array(jax.devices()), ("data",))
    rows = jax.sharding.NamedSharding(mesh, jax.sharding.PartitionSpec("data"))
    fresh, ways = eshuf.Bookmark().to_array(), {}
    _, ways["arrays"] = read(job, global_batch_size, fresh, rows)
    middle, ways["records"] = read(job, global_batch_size, fresh, None)
    _, ways["resumed"] = read(job, global_batch_size, middle, None)
    print(json.dumps(ways))


if __name__ == "__main__":
    main()
