"""What the administrator does and sees, recorded in the same history as the teams' requests."""

import json
import os
import random
import threading
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path

from checker import census, disks, history
from checker.client import Answer, Client
from checker.facts import History
from checker.history import Event, Recorder, now
from checker.patience import Patience, is_answered
from checker.session import Session

WATCH_INTERVAL_S = 5
RESTORE_BATCH = 50
HEALING_FIELDS = ("dataset_copies_missing", "copies_away", "blobs_lost", "blobs_sharing_racks")


def _endings_beside(backup: Path) -> Path:
    return backup.with_name(f"{backup.name}.endings")


def _request(dataset: str, seed: str) -> dict[str, object]:
    return {"datasets": [dataset], "seed": seed, "epoch": 0, "shards": 1}


@dataclass(frozen=True)
class Administrator:
    client: Client
    recorder: Recorder
    patience: Patience

    @property
    def _session(self) -> Session:
        return Session("", self.client, self.recorder)

    def watch_memory(self, stop: threading.Event) -> None:
        while not stop.wait(WATCH_INTERVAL_S):
            begin, answer = now(), self.client.http("GET", "/v1/workers")
            if workers := answer.json().get("workers"):
                worst = max(workers, key=lambda x: x["peak_rss_bytes"] - x["memory_bytes"])
                got = {name: worst[name] for name in ("name", "peak_rss_bytes", "memory_bytes")}
                self._session.record("memory", begin, answer, got=got)

    def wait_for_healing(self) -> bool:
        def ask() -> Event:
            begin, answer = now(), self.client.http("GET", "/v1/healing")
            got = {name: answer.json().get(name, 0) for name in HEALING_FIELDS}
            got["outdated"] = not answer.json().get("current")
            return self._session.record("healing", begin, answer, got=got)

        def is_healed(event: Event) -> bool:
            return event.ok and not any(event.got.values())

        return is_healed(self.patience.until(ask, is_healed))

    def begin_census(self, after: str) -> None:
        """Just after `healing`, a `drain` or a `notice` has ended, so that all copies are owed."""

        def ask() -> Event:
            begin, answer = now(), self.client.http("GET", "/v1/workers")
            draining = [x["id"] for x in answer.json().get("workers", []) if x["draining"]]
            answer = self.client.http("GET", "/v1/datasets") if answer.ok else answer
            listed = answer.json().get("datasets", [])
            ids = {f"{x['team']}/{x['name'].rpartition('/')[2]}": x["id"] for x in listed}
            got = {"draining": draining, "datasets": ids}
            return self._session.record("census", begin, answer, sent={"after": after}, got=got)

        self.patience.until_ok(ask)

    def look(self, nodes: Sequence[Path], pause_s: float = 0) -> None:
        """Notes what these nodes hold, for the census that was begun last."""
        self.recorder.add(self._look(nodes, pause_s))

    def wait_for_copies(self) -> None:
        """Looks until nothing is missing, since a worker may just have dropped a damaged copy."""
        events = history.load([self.recorder.path])

        def is_whole(look: Event) -> bool:
            return not any(census.violations(History([*events, look])))

        self.recorder.add(self.patience.until(partial(self._look, self.client.nodes, 0), is_whole))

    def _look(self, nodes: Sequence[Path], pause_s: float) -> Event:
        begin, found = now(), disks.look(nodes, pause_s)
        return Event("look", "", begin, now(), got={"disks": found})

    def drain(self, machines: list[str]) -> bool:
        """Whether all their workers can now be stopped for good."""
        return self._command_for_workers("drain", machines, "--wait")

    def maintain(self, machines: list[str], seconds: int) -> bool:
        return self._command_for_workers("maintain", machines, f"--for={seconds}s")

    def _command_for_workers(self, kind: str, machines: list[str], flag: str) -> bool:
        while not (workers := self.client.http("GET", "/v1/workers").json().get("workers")):
            if self.patience.is_over():
                return False
        names = [worker["name"] for worker in workers if worker["machine"] in machines]
        if not names:
            raise ValueError(f"no worker is on {machines}")
        with ThreadPoolExecutor(len(names)) as pool:
            return all(list(pool.map(partial(self._command, kind, flags=(flag,)), names)))

    def back_up(self, file: Path) -> bool:
        """Then ends a token, a dataset and a job that the backup holds, for `restore` to try."""
        session, until_answered = self._session, self.patience.until_answered
        name = f"check-restored-{random.getrandbits(32):08x}"
        kept = self.client.command("team", "add", name, "--json").json()
        revoked = self.client.http("POST", f"/v1/teams/{name}/tokens", {"read_only": True}).json()
        self.patience.until_ok(partial(session.add, name, 0, 1, (name, 1000)))
        job = until_answered(partial(session.submit, _request(name, "before"))).job
        self.patience.until_ended(session, job)
        if not (kept and revoked and job and self._command("backup", str(file))):
            return False
        grant = f"/v1/teams/{name}/tokens/{revoked['token_id']}"
        tokens = {"": kept["token"], grant: revoked["token"]}
        _endings_beside(file).write_text(json.dumps([tokens, name, job]))
        until_answered(partial(session.remove, job))
        until_answered(partial(session.remove_dataset, name))
        return self.patience.until_ok(partial(session.withdraw, grant)).ok

    def note_loss(self) -> None:
        """Of the metadata: after its hosts have stopped, and before they start again."""
        self._session.record("loss", now(), Answer())

    def restore_half(self, file: Path) -> bool:
        """Sends what `eshuf restore` has sent if it is killed halfway."""
        backup = json.loads(file.read_text())
        half = backup["entries"][: len(backup["entries"]) // 2]

        def send(first: int) -> Event:
            body = {"sha256": backup["sha256"], "entries": half[first : first + RESTORE_BATCH]}
            begin, answer = now(), self.client.http("POST", "/v1/restore", body)
            return self._session.record("half-restore", begin, answer, sent={"target": str(file)})

        batches = range(0, len(half), RESTORE_BATCH)
        return all(self.patience.until_ok(partial(send, first)).ok for first in batches)

    def restore(self, file: Path) -> bool:
        """Then gives all teams their access back. Some worker must remember what has ended."""
        if not self._command("restore", str(file)):
            return False
        tokens, dataset, job = json.loads(_endings_beside(file).read_text())
        self._try_tokens(tokens)
        if not self.patience.until_ok(partial(self._confirm_teams, file)).ok:
            return False
        self.patience.until_answered(partial(self._session.status, job))
        self.patience.until_answered(partial(self._session.submit, _request(dataset, "after")))
        self.patience.until_answered(partial(self._session.remove_dataset, dataset))  # Withheld.
        self._try_tokens(tokens)
        return self._command("orphans", "--remove")

    def _confirm_teams(self, file: Path) -> Event:
        begin, answer = now(), self.client.http("GET", "/v1/teams")
        for team in answer.json().get("teams", []):
            if answer.ok and team["closed"]:
                answer = self.client.command("team", "confirm", team["name"], "--keep-access")
        return self._session.record("confirm", begin, answer, sent={"target": str(file)})

    def _try_tokens(self, tokens: dict[str, str]) -> None:
        for grant, token in tokens.items():
            session = replace(self._session, client=replace(self.client, token=token), grant=grant)
            for url in self.client.urls:
                self.patience.until(
                    partial(session.try_token, url), lambda e: is_answered(e) or e.status == 401
                )

    def _command(self, kind: str, target: str, flags: tuple[str, ...] = ()) -> bool:
        def run() -> Event:
            begin, answer = now(), self.client.command(kind, target, *flags)
            return self._session.record(kind, begin, answer, via=kind, sent={"target": target})

        return self.patience.until_ok(run).ok

    def wait_for_empty_disks(self, folder: Path) -> None:
        """Looks into the workers' folders under `folder`, once everything has been removed."""

        def look() -> Event:
            blobs = [f"{x}/{name}" for x, _, names in os.walk(folder) for name in names]
            blobs = [path for path in blobs if "/blobs/" in path]
            got = {"blobs": len(blobs), "examples": blobs[:5]}
            answer, sent = Answer(200, whole=True), {"target": f"{os.uname().nodename}:{folder}"}
            return self._session.record("disk", now(), answer, sent=sent, got=got)

        self.patience.until(look, lambda event: not event.got["blobs"])
