"""One team's requests. Each is made once, and recorded whatever comes of it."""

import hashlib
import random
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from checker import expected
from checker.client import Answer, Client
from checker.history import Event, Recorder, now
from checker.storage import Storage


@dataclass(frozen=True)
class Session:
    team: str
    client: Client
    recorder: Recorder
    grant: str = ""  # As in Event.
    sources: Storage | None = None  # If there is one, its datasets are caches of files there.

    def add(self, dataset: str, part: int, parts: int, data: expected.Data) -> Event:
        flags = ["--format=lines", *([f"--part={part}/{parts}"] if parts > 1 else [])]
        with self._input(data) as words:
            begin = now()
            answer = self.client.command("dataset", "add", _name(dataset), *words, *flags)
        sent = {"dataset": dataset, "part": part, "parts": parts, "data": data}
        sent["cache"] = bool(self.sources)
        return self.record("add", begin, answer, via="add", sent=sent)

    def source_name(self, data: expected.Data) -> str:
        return f"{self.team}-{hashlib.sha256(repr(data).encode()).hexdigest()[:16]}.txt"

    def delete_source(self, data: expected.Data) -> None:
        """Once its dataset and all epochs of that have been removed."""
        if self.sources:
            self.sources.write(self.source_name(data), None)

    @contextmanager
    def _input(self, data: expected.Data) -> Iterator[list[str]]:
        if self.sources:
            name, body = self.source_name(data), b"".join(expected.records(data))
            if self.sources.read(name) != body:  # A file that is written anew counts as changed.
                self.sources.write(name, body)
            yield [f"{self.sources.root}/{name}", "--cache"]
            return
        with tempfile.NamedTemporaryFile(prefix="eshuf-checker-", suffix=".txt") as file:
            file.writelines(expected.records(data))
            file.flush()
            yield [file.name]

    def remove_dataset(self, dataset: str) -> Event:
        begin, answer = now(), self.client.http("DELETE", f"/v1/datasets/{_name(dataset)}")
        return self.record("remove-dataset", begin, answer, sent={"dataset": dataset})

    def submit(self, request: dict[str, Any]) -> Event:
        body = request | {"datasets": list(map(_name, request["datasets"]))}
        begin, answer = now(), self.client.http("POST", "/v1/jobs", body)
        job = answer.json().get("job", "")
        return self.record("submit", begin, answer, job=job, sent=request, got=_state(answer))

    def status(self, job: str, wait_seconds: int = 0, all_copies: bool = False) -> Event:
        query = f"wait={wait_seconds}" + "&all_copies=1" * all_copies
        begin, answer = now(), self.client.http("GET", f"/v1/jobs/{job}?{query}")
        return self.record("status", begin, answer, job=job, got=_state(answer))

    def cancel(self, job: str) -> Event:
        begin, answer = now(), self.client.http("POST", f"/v1/jobs/{job}/cancel")
        return self.record("cancel", begin, answer, job=job, got=_state(answer))

    def remove(self, job: str) -> Event:
        begin, answer = now(), self.client.http("DELETE", f"/v1/jobs/{job}")
        return self.record("remove", begin, answer, job=job)

    def manifest(self, job: str) -> Event:
        begin, answer = now(), self.client.http("GET", f"/v1/jobs/{job}/manifest")
        got = {"text": answer.body.decode(errors="replace")} if answer.ok else {}
        return self.record("manifest", begin, answer, job=job, got=got)

    def fetch(self, job: str, shard: int, span: tuple[int, int] | None = None) -> Event:
        """Reads a shard over HTTP, or the first to the last byte of `span`."""
        sent = {"shard": shard} | ({"first": span[0], "last": span[1]} if span else {})
        headers = {"Range": f"bytes={span[0]}-{span[1]}"} if span else {}
        path = f"/v1/jobs/{job}/shards/{shard_name(shard)}"
        begin, answer = now(), self.client.http("GET", path, **headers)
        return self.record("read", begin, answer, job=job, sent=sent, got=content(answer))

    def pick(self, job: str, position: int, stride: int) -> Event:
        """Reads every `stride`-th record from `position` to the end of its segment."""
        listing = f"/v1/jobs/{job}/segments?position={position}&limit=1"
        begin, answer = now(), self.client.http("GET", listing)
        end, found = position + 1, answer.json()
        if found and not found["segments"]:
            answer.body = bytes(4)  # As a read of no records, which is right only past the end.
        elif found:
            end, holders = (found["segments"][0][name] for name in ("end", "holders"))
            query = f"begin={position}&end={end}&offset={position % stride}&run=1&stride={stride}"
            answer = self.client.http("GET", f"{random.choice(holders)}{found['path']}?{query}")
        sent = {"positions": [position, end, stride]}
        return self.record("read", begin, answer, job=job, sent=sent, got=content(answer))

    def cat(self, job: str, shard: int | None = None) -> Event:
        flags = [] if shard is None else [f"--shard={shard}"]
        begin, answer = now(), self.client.command("cat", job, *flags)
        sent, got = {"shard": shard}, content(answer)
        return self.record("read", begin, answer, job=job, via="cat", sent=sent, got=got)

    def get(self, job: str) -> Event:
        with tempfile.TemporaryDirectory(prefix="eshuf-checker-") as parent:
            folder = Path(parent, "epoch")
            begin, answer = now(), self.client.command("get", job, "-o", folder)
            answer.body = b"".join(path.read_bytes() for path in sorted(folder.glob("shard-*")))
            if folder.exists():  # It claims to be whole by being there.
                answer.status, answer.whole = 200, True
        sent, got = {"shard": None}, content(answer)
        return self.record("read", begin, answer, job=job, via="get", sent=sent, got=got)

    def export(self, job: str, path: str, damaged: bool) -> Event:
        begin, answer = now(), self.client.http("POST", f"/v1/jobs/{job}/export", {"path": path})
        got = {"export": answer.json().get("state"), "error": answer.json().get("error")}
        return self.record("export", begin, answer, job=job, sent={"damaged": damaged}, got=got)

    def verify(self, job: str) -> Event:
        begin, answer = now(), self.client.command("verify", job)
        return self.record("verify", begin, answer, job=job, via="verify")

    def remove_unknown_jobs(self) -> None:
        """Those of submissions that were applied though their answers were lost."""
        for entry in self.client.http("GET", "/v1/jobs").json().get("jobs", []):
            self.client.http("DELETE", f"/v1/jobs/{entry['job']}")

    def locate(self, job: str, position: int) -> Event:
        begin, answer = now(), self.client.http("GET", f"/v1/jobs/{job}/positions/{position}")
        sent = {"position": position}
        return self.record("locate", begin, answer, job=job, sent=sent, got=answer.json())

    def lend_token(self) -> "Session | None":
        """The session of a new read-only token, if the cluster answers."""
        path = f"/v1/teams/{self.team}/tokens"
        if not (made := self.client.http("POST", path, {"read_only": True}).json()):
            return None
        client = replace(self.client, token=made["token"])
        return replace(self, client=client, grant=f"{path}/{made['token_id']}")

    def share(self, job: str, guest: "Session") -> "Session | None":
        """The guest's session for this job, if the cluster answers."""
        path = f"/v1/jobs/{job}/shares/{guest.team}"
        shared = self.client.http("PUT", path).ok
        return replace(self, client=guest.client, grant=path) if shared else None

    def withdraw(self, grant: str) -> Event:
        begin, answer = now(), self.client.http("DELETE", grant)
        return replace(self, grant=grant).record("withdraw", begin, answer)

    def try_token(self, url: str) -> Event:
        begin, answer = now(), self.client.http("GET", f"{url}/v1/jobs")
        return self.record("token", begin, answer)

    def addresses(self, job: str) -> list[str]:
        """The first shard's signed addresses, at a coordinator and at a worker."""
        if not (ticket := self.client.http("GET", f"/v1/jobs/{job}/ticket").json()):
            return []
        path = f"{ticket['path'].rstrip('/')}/{shard_name(0)}"
        return [path, self.client.http("GET", path).url]

    def fetch_signed(self, job: str, address: str, asked: float) -> Event:
        """`asked` is when the address was asked for."""
        begin, answer = now(), replace(self.client, token="").http("GET", address)
        sent, got = {"shard": 0, "asked": asked}, content(answer)
        return self.record("read", begin, answer, job=job, via="address", sent=sent, got=got)

    def note_calm(self) -> None:
        self.record("calm", now(), Answer())

    def record(self, kind: str, begin: float, answer: Answer, **fields: Any) -> Event:  # noqa: ANN401
        outcome: dict[str, Any] = {"status": answer.status, "ok": answer.ok, "error": answer.error}
        event = Event(kind, self.team, begin, now(), grant=self.grant, **outcome, **fields)
        self.recorder.add(event)
        return event


def shard_name(number: int) -> str:
    return f"shard-{number:05}.txt"


def _name(dataset: str) -> str:
    return dataset.partition("#")[0]


def _state(answer: Answer) -> dict[str, Any]:
    kept = ("state", "error", "waiting_for", "all_copies", "expires", "bytes", "bytes_moved")
    return {name: value for name, value in answer.json().items() if name in kept}


def content(answer: Answer) -> dict[str, Any]:
    if answer.status >= 400:
        return {"bytes": 0}
    digest = hashlib.sha256(answer.body).hexdigest()
    return {"bytes": len(answer.body), "sha256": digest, "etag": answer.headers.get("etag")}
