"""A team that is never held back, so that a restore forgets some of what it was confirmed."""

import random
import threading
from dataclasses import dataclass
from functools import partial

from checker.history import Event
from checker.patience import Patience
from checker.session import Session

DATASET_BYTES = 1_000_000
KEPT = 4
PAUSE_S = 0.5


@dataclass(frozen=True)
class Unheld:
    session: Session
    patience: Patience
    draw: random.Random

    def run(self, stop: threading.Event) -> None:
        datasets: list[str] = []
        jobs: list[str] = []
        added: list[str] = []  # These two also have those that are removed.
        submitted: list[str] = []
        while not stop.wait(PAUSE_S):
            added.append(name := f"unheld-{self.draw.getrandbits(32):08x}")
            self.patience.until_ok(partial(self.session.add, name, 0, 1, (name, DATASET_BYTES)))
            datasets.append(name)
            request = {"datasets": [self.draw.choice(datasets)], "seed": name}
            submit = partial(self.session.submit, request | {"epoch": 0, "shards": 2})
            if job := self.patience.until_answered(submit).job:
                jobs.append(job)
                submitted.append(job)
                self._read(self.draw.choice(jobs))
                self.session.status(self.draw.choice(submitted))
            if len(jobs) > KEPT:
                self._read_and_remove(jobs.pop(self.draw.randrange(1, KEPT)))
            if len(datasets) > KEPT:
                self._remove_dataset(datasets.pop(self.draw.randrange(1, KEPT)))
            listed = self.session.client.http("GET", "/v1/datasets").json()
            # A backup may have caught one while it was being loaded.
            for entry in listed.get("datasets", []) + listed.get("uploads", []):
                if entry["state"] == "withheld" and entry["name"] in set(added) - set(datasets):
                    self._remove_dataset(entry["name"])
        for job in jobs:
            self._read_and_remove(job)
        for job in submitted:
            self.patience.until_answered(partial(self.session.status, job))
        for name in added:
            self._remove_dataset(name)
            self.session.delete_source((name, DATASET_BYTES))

    def _read(self, job: str) -> Event:
        told = self.patience.until_ended(self.session, job)
        return self.session.cat(job) if told.got.get("state") == "committed" else told

    def _read_and_remove(self, job: str) -> None:
        self.patience.until_answered(partial(self._read, job))
        self.patience.until_answered(partial(self.session.remove, job))

    def _remove_dataset(self, name: str) -> None:
        self.patience.until_answered(partial(self.session.remove_dataset, name))
