"""Stands between a cluster and its store, so that the store can fail for the cluster alone."""

import argparse
import asyncio
import contextlib
import re
from asyncio import StreamReader, StreamWriter
from functools import partial

SLOW_DOWN = b"HTTP/1.1 503 Slow Down\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"


async def _pump(reader: StreamReader, writer: StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError):
        while data := await reader.read(1 << 20):
            writer.write(data)
            await writer.drain()


async def _pass_on(port: int, reader: StreamReader, writer: StreamWriter) -> None:
    answers, requests = await asyncio.open_connection("127.0.0.1", port)
    await asyncio.gather(_pump(reader, requests), _pump(answers, writer))


async def _throttle(reader: StreamReader, writer: StreamWriter) -> None:
    with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
        length = re.search(rb"(?i)content-length: *(\d+)", await reader.readuntil(b"\r\n\r\n"))
        await reader.readexactly(int(length[1]) if length else 0)
        writer.write(SLOW_DOWN)


async def main() -> None:
    parser = argparse.ArgumentParser(prog="python3 -m checker.relay", description=__doc__)
    parser.add_argument("address", help="to listen on")
    parser.add_argument("port", type=int)
    parser.add_argument("store_port", type=int, help="on this machine")
    parser.add_argument("--throttle", action="store_true", help="refuse all requests as too many")
    args = parser.parse_args()
    serve = _throttle if args.throttle else partial(_pass_on, args.store_port)
    await (await asyncio.start_server(serve, args.address, args.port)).serve_forever()


asyncio.run(main())
