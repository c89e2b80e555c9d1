"""Reads files and ranges of them from a folder on a disk or in a bucket."""

import contextlib
import functools
import os
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar, Protocol

from eshuf.api import Patience
from eshuf.errors import RefusedError


class Store(Protocol):
    # Bytes that are cheaper to read and drop than another request is.
    gap_bytes: ClassVar[int]
    # Threads that hide its delay. More would only fight over the interpreter.
    reads_ahead: ClassVar[int]

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        """Those bytes of the file, or fewer if it ends before. Any thread may call."""


@dataclass(frozen=True)
class DiskStore:
    folder: Path
    gap_bytes: ClassVar[int] = 0
    reads_ahead: ClassVar[int] = 2

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        try:
            with (self.folder / name).open("rb") as file:
                file.seek(begin)
                return file.read(-1 if end is None else end - begin)
        except (FileNotFoundError, NotADirectoryError) as error:
            raise RefusedError(f"{self.folder} has no {name}") from error


@dataclass(frozen=True)
class S3Store:
    bucket: str
    prefix: str  # Empty, or ends in a slash.
    patience_seconds: float
    gap_bytes: ClassVar[int] = 512 << 10
    reads_ahead: ClassVar[int] = 8

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        with contextlib.suppress(RefusedError):
            return self._read(name, begin, end)
        _s3_client.cache_clear()  # A client keeps its first keys, which may have been renewed.
        return self._read(name, begin, end)

    def _read(self, name: str, begin: int, end: int | None) -> bytes:
        from botocore import exceptions

        request = {"Bucket": self.bucket, "Key": self.prefix + name}
        if end is not None:
            request["Range"] = f"bytes={begin}-{end - 1}"
        place = f"s3://{self.bucket}/{self.prefix}{name}"
        patience = Patience(self.patience_seconds)
        for _ in patience.attempts():
            try:
                return bytes(_s3_client(os.getpid()).get_object(**request)["Body"].read())
            except (
                exceptions.HTTPClientError,
                exceptions.IncompleteReadError,
                exceptions.ConnectionError,
            ) as error:
                failure: Exception = error
            except exceptions.ClientError as error:
                status = error.response["ResponseMetadata"]["HTTPStatusCode"]
                timed_out = error.response["Error"].get("Code") == "RequestTimeout"
                if status < 500 and status not in (408, 429) and not timed_out:
                    raise RefusedError(f"{place}: {error}") from error
                failure = error
        raise patience.give_up(f"{place}: {failure}") from failure


@functools.cache
def _s3_client(_process: int) -> Any:  # noqa: ANN401
    """One for each process, since a fork must not share its parent's connections."""
    import botocore.config
    import botocore.session

    session = botocore.session.Session()
    config = botocore.config.Config(max_pool_connections=32, retries={"total_max_attempts": 1})
    if session.get_credentials() is None:
        config = config.merge(botocore.config.Config(signature_version=botocore.UNSIGNED))
    # botocore knows only AWS_DEFAULT_REGION. The program, like the AWS CLI, prefers this one.
    make = functools.partial(session.create_client, "s3", os.environ.get("AWS_REGION") or None)
    client = make(config=config)
    amazons = config.merge(botocore.config.Config(ignore_configured_endpoint_urls=True))
    if (
        "endpoint_url" in (client.meta.config.s3 or {})
        and client.meta.endpoint_url == make(config=amazons).meta.endpoint_url
    ):
        raise RefusedError(
            "the AWS profile has its endpoint_url under `s3 =`, where AWS's tools ignore it; "
            "move it up into the profile itself"
        )
    return client
