"""A team whose cache's file is changed behind the cluster's back, and later put back."""

import random
import threading
from dataclasses import dataclass
from functools import partial

from checker.client import Answer
from checker.history import now
from checker.patience import Patience
from checker.session import Session
from checker.storage import Storage

DATASET_BYTES = 1_000_000
JOBS_WHILE_CHANGED = 20
PAUSE_S = 1  # Short, since nothing that is lost meanwhile can be healed.


@dataclass(frozen=True)
class ChangingSource:
    session: Session
    patience: Patience
    draw: random.Random
    storage: Storage

    def run(self, stop: threading.Event) -> None:
        while not stop.is_set():
            self._change_and_mend(f"changing-{self.draw.getrandbits(32):08x}", stop)

    def _change_and_mend(self, name: str, stop: threading.Event) -> None:
        session, data = self.session, (name, DATASET_BYTES)
        add = partial(session.add, name, 0, 1, data)
        sent = {"dataset": name, "file": session.source_name(data)}
        if not self.patience.until_ok(add).ok:
            return
        jobs = self._shuffle(name)
        session.record("change-source", now(), Answer(), sent=sent)
        self.storage.damage(sent["file"], self.draw)
        for _ in range(JOBS_WHILE_CHANGED):
            jobs += self._shuffle(name)
            for job in self.draw.sample(jobs, min(len(jobs), 1)):
                session.cat(job)
            if stop.wait(PAUSE_S):
                break
        self.patience.until_ok(add)  # This writes the file anew.
        session.record("mend-source", now(), Answer(), sent=sent)
        for job in jobs + self._shuffle(name):
            if self.patience.until_ok(partial(session.cat, job)).ok:
                self.patience.until_answered(partial(session.remove, job))
        self.patience.until_answered(partial(session.remove_dataset, name))
        session.delete_source(data)

    def _shuffle(self, dataset: str) -> list[str]:
        """Returns the job if it has committed."""
        seed = str(self.draw.getrandbits(32))
        request = {"datasets": [dataset], "seed": seed, "epoch": 0, "shards": 2, "spare": False}
        job = self.patience.until_answered(partial(self.session.submit, request)).job
        state = job and self.patience.until_ended(self.session, job).got.get("state")
        return [job] if state == "committed" else []
