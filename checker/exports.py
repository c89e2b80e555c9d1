"""A team that exports epochs, and reads each folder while the workers write it."""

import random
import threading
from dataclasses import dataclass
from functools import partial

from checker.client import Answer
from checker.history import Event, now
from checker.patience import Patience
from checker.session import Session, content, shard_name
from checker.storage import Storage


@dataclass(frozen=True)
class Exports:
    session: Session
    patience: Patience
    draw: random.Random
    storage: Storage
    pause_seconds: float

    def run(self, stop: threading.Event, dataset_bytes: int) -> None:
        session, name = self.session, f"sent-{self.draw.getrandbits(32):08x}"
        self.patience.until_ok(partial(session.add, name, 0, 1, (name, dataset_bytes)))
        while not stop.wait(self.draw.uniform(0, 2 * self.pause_seconds)):
            seed, shards = str(self.draw.getrandbits(32)), self.draw.choice([1, 4, 30])
            request = {"datasets": [name], "seed": seed, "epoch": 0, "shards": shards}
            request["spare"] = self.draw.random() < 0.5
            if job := self.patience.until_answered(partial(session.submit, request)).job:
                self._export(job, shards, damaged=False)
                if self.storage.damage(
                    f"{job}/{shard_name(self.draw.randrange(shards))}", self.draw
                ):
                    self._export(job, shards, damaged=True)
                self.patience.until_answered(partial(session.remove, job))
                for file in ["_manifest.json", *map(shard_name, range(shards))]:
                    self.storage.write(f"{job}/{file}", None)
        self.patience.until_answered(partial(session.remove_dataset, name))

    def _export(self, job: str, shards: int, damaged: bool) -> None:
        self.patience.until(
            partial(self._ask_and_look, job, shards, damaged),
            lambda event: event.status == 404 or event.got.get("export") == "done",
        )

    def _ask_and_look(self, job: str, shards: int, damaged: bool) -> Event:
        """A shard claims to be whole by being there, and the manifest claims that all are."""
        asked = self.session.export(job, f"{self.storage.root}/{job}", damaged)
        if damaged and asked.got.get("export") != "done":
            return asked
        record = partial(self.session.record, begin=now(), job=job, via="export")
        manifest = self.storage.read(f"{job}/_manifest.json")
        if manifest is not None or asked.got.get("export") == "done":
            text = (manifest or b"").decode(errors="replace")
            record("manifest", answer=Answer(200, whole=True), got={"text": text})
            bodies = (self.storage.read(f"{job}/{shard_name(n)}") for n in range(shards))
            shard, body = None, b"".join(filter(None, bodies))
        else:
            shard = self.draw.randrange(shards)
            if (found := self.storage.read(f"{job}/{shard_name(shard)}")) is None:
                return asked
            body = found
        answer = Answer(200, body, whole=True)
        record("read", answer=answer, sent={"shard": shard}, got=content(answer))
        return asked
