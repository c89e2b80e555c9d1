"""Reads files and ranges of them from a folder on a disk or in a bucket."""

import contextlib
import datetime
import email.utils
import functools
import os
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, BinaryIO, ClassVar, Protocol, TypeAlias

from eshuf.errors import RefusedError
from eshuf.net.api import Patience
from eshuf.read.s3_keys import BusyIssuerError, credentials_of
from eshuf.read.s3_trouble import trouble_of

_ROTATION_STEP_SECONDS = 30  # Three values change in two steps, one for each try of `read`.

ReadRange: TypeAlias = Callable[[int, int], bytes]


class Store(Protocol):
    # Bytes that are cheaper to read and drop than another request is.
    gap_bytes: ClassVar[int]

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        """Those bytes of the file, or fewer if it ends before. Any thread may call."""

    def read_each(self, name: str, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
        """As `read`, for each begin and end."""


@contextlib.contextmanager
def opened(store: Store, name: str, begin: int, end: int) -> Iterator[ReadRange]:
    """For reads within that range, of which each tells where the next one is. Only a disk answers
    so many small reads quickly."""
    if isinstance(store, DiskStore):
        with store.open(name) as file:
            yield lambda first, last: _read_at(file, first, last)
    else:
        whole = store.read(name, begin, end)
        yield lambda first, last: whole[first - begin : last - begin]


def _read_at(file: BinaryIO, begin: int, end: int) -> bytes:
    content = os.pread(file.fileno(), end - begin, begin)
    if len(content) == end - begin:
        return content
    file.seek(begin)
    return file.read(end - begin)


def read_across_gaps(
    read: ReadRange, ranges: Iterable[tuple[int, int]], gap_bytes: int
) -> Iterator[bytes]:
    """The bytes of each range. They ascend, and neighbours share a read."""
    groups: list[list[tuple[int, int]]] = []
    for begin, end in ranges:
        if not groups or begin - groups[-1][-1][1] > gap_bytes:
            groups.append([])
        groups[-1].append((begin, end))
    for group in groups:
        whole = read(first := group[0][0], group[-1][1])
        yield from (whole[begin - first : end - first] for begin, end in group)


@dataclass(frozen=True)
class DiskStore:
    folder: Path
    gap_bytes: ClassVar[int] = 0

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        with self.open(name) as file:
            file.seek(begin)
            return file.read(-1 if end is None else end - begin)

    def read_each(self, name: str, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
        with self.open(name) as file:
            for begin, end in ranges:
                yield _read_at(file, begin, end)

    def open(self, name: str) -> BinaryIO:
        try:
            return (self.folder / name).open("rb")
        except (FileNotFoundError, NotADirectoryError) as error:
            raise RefusedError(f"{self.folder} has no {name}") from error


@dataclass(eq=False)
class S3Store:
    bucket: str
    prefix: str  # Empty, or ends in a slash.
    patience_seconds: float
    has_read: bool = False  # So keys that do not fit may be in the middle of a rotation.
    clock_lag_minutes: int = 0  # How far this machine is behind the store.
    gap_bytes: ClassVar[int] = 512 << 10

    def read(self, name: str, begin: int = 0, end: int | None = None) -> bytes:
        with contextlib.suppress(RefusedError):
            return self._read(name, begin, end)
        _s3_client.cache_clear()  # A client keeps its first keys, which may have been renewed.
        return self._read(name, begin, end)

    def read_each(self, name: str, ranges: Iterable[tuple[int, int]]) -> Iterator[bytes]:
        return read_across_gaps(functools.partial(self.read, name), ranges, self.gap_bytes)

    def _read(self, name: str, begin: int, end: int | None) -> bytes:
        import urllib3
        from botocore import exceptions

        request = {"Bucket": self.bucket, "Key": self.prefix + name}
        if end is not None:
            request["Range"] = f"bytes={begin}-{end - 1}"
        place = f"s3://{self.bucket}/{self.prefix}{name}"
        patience, rotated_by = Patience(self.patience_seconds), None
        for _ in patience.attempts():
            try:
                content = self._get(request, place)
            except (
                exceptions.HTTPClientError,
                exceptions.IncompleteReadError,
                exceptions.ConnectionError,
                exceptions.FlexibleChecksumError,
                urllib3.exceptions.HTTPError,  # botocore lets some through while a body is read.
                BusyIssuerError,
            ) as error:
                failure: Exception = error
            except exceptions.ClientError as error:
                status, failure = error.response["ResponseMetadata"]["HTTPStatusCode"], error
                trouble = trouble_of(status, error.response["Error"].get("Code") or "")
                if trouble == "clock":  # For the second try of `read`.
                    self._take_time_from(error.response)
                if self.has_read and trouble == "keys":
                    rotated_by = rotated_by or time.monotonic() + _ROTATION_STEP_SECONDS
                    _s3_client.cache_clear()
                    if time.monotonic() < rotated_by:
                        continue
                if trouble != "passing":
                    raise RefusedError(f"{place}: {error}") from error
            else:
                self.has_read = True
                return content
        raise patience.give_up(f"{place}: {failure}") from failure

    def _get(self, request: dict[str, str], place: str) -> bytes:
        from botocore.exceptions import ClientError

        try:
            client = _s3_client(os.getpid(), self._profile, self.clock_lag_minutes)
            return bytes(client.get_object(**request)["Body"].read())
        except RuntimeError as error:
            if "credentials are still expired" not in str(error):
                raise
            # botocore has judged them by our clock. Any answer has the store's, for the second try.
            try:
                answer = _s3_client(os.getpid(), self._profile, 0, signs=False).head_object(
                    **request
                )
            except ClientError as refusal:
                answer = refusal.response
            self._take_time_from(answer)
            raise RefusedError(f"{place}: {error}") from error

    @functools.cached_property
    def _profile(self) -> str | None:
        import botocore.session

        profiles = botocore.session.Session().full_config["profiles"]
        return _profile_of_root(profiles, f"s3://{self.bucket}/{self.prefix}")

    def _take_time_from(self, answer: dict[str, Any]) -> None:
        if told := email.utils.parsedate_tz(answer["ResponseMetadata"]["HTTPHeaders"].get("date")):
            self.clock_lag_minutes = round((email.utils.mktime_tz(told) - time.time()) / 60)


def _sign_later(client: Any, minutes: int) -> None:  # noqa: ANN401
    """botocore has no setting for this. Its own signer keeps the time in the request's context."""
    from botocore import auth

    class Context(dict[str, object]):
        def __setitem__(self, name: str, value: object) -> None:
            if name == "timestamp":
                value = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime(time.time() + 60 * minutes))
            super().__setitem__(name, value)

    def replace_context(request: Any, **_: object) -> None:  # noqa: ANN401
        request.context = Context(request.context)

    def avoid_awscrt(context: dict[str, object], **_: object) -> str | None:
        return "eshuf-s3v4" if context.get("auth_type") == "v4" else None

    auth.AUTH_TYPE_MAPS["eshuf-s3v4"] = auth.S3SigV4Auth
    client.meta.events.register("choose-signer.s3.GetObject", avoid_awscrt)
    client.meta.events.register("before-sign", replace_context)


def _expire_later(credentials: Any, minutes: int) -> None:  # noqa: ANN401
    """botocore takes a clock for temporary keys only where it makes them."""
    from botocore.credentials import RefreshableCredentials

    if isinstance(credentials, RefreshableCredentials):
        lag, utc = datetime.timedelta(minutes=minutes), datetime.timezone.utc
        vars(credentials)["_time_fetcher"] = lambda: datetime.datetime.now(utc) + lag


def _profile_of_root(profiles: dict[str, dict[str, str]], folder: str) -> str | None:
    """The profile whose `eshuf_roots` has the folder's longest root, as the program chooses it."""
    named: dict[str, set[str]] = {}
    for name, profile in profiles.items():
        for root in profile.get("eshuf_roots", "").split():
            if not root.startswith("s3://") or root.endswith(","):
                raise RefusedError(f"eshuf_roots takes s3:// URLs with spaces between them: {root}")
            if folder.startswith(root := root.removesuffix("/") + "/"):
                named.setdefault(root, set()).add(name)
    if not named:
        return None
    first, *others = sorted(named[longest := max(named)])
    if others:
        raise RefusedError(
            f"the AWS profiles {first} and {others[-1]} both have {longest} in eshuf_roots"
        )
    return first


@functools.cache
def _s3_client(
    _process: int, profile: str | None, clock_lag_minutes: int, *, signs: bool = True
) -> Any:  # noqa: ANN401
    """One for each process, since a fork must not share its parent's connections."""
    import botocore.config
    import botocore.session

    session = botocore.session.Session(profile=profile)
    config = botocore.config.Config(max_pool_connections=32, retries={"total_max_attempts": 1})
    credentials = credentials_of(session, is_of_root=bool(profile)) if signs else None
    if credentials is None:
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
    if clock_lag_minutes:
        _sign_later(client, clock_lag_minutes)
        _expire_later(credentials, clock_lag_minutes)
    return client
