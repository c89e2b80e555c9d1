"""A team whose epochs remove themselves, beside others that must stay."""

import random
import threading
from dataclasses import dataclass
from functools import partial
from typing import Any

from checker.history import now
from checker.patience import Patience
from checker.session import Session

DATASET_BYTES = 300_000
EXPIRY_S = 3
PUT_OFF_S = 600  # A clock that is ahead puts an expiry off, and nobody waits for that.


@dataclass(frozen=True)
class Retention:
    session: Session
    patience: Patience
    draw: random.Random

    def run(self, stop: threading.Event) -> None:
        name = f"kept-{self.draw.getrandbits(32):08x}"
        self.patience.until_ok(partial(self.session.add, name, 0, 1, (name, DATASET_BYTES)))
        while not stop.is_set():
            self._run_series(name)
        self.patience.until_answered(partial(self.session.remove_dataset, name))

    def _run_series(self, dataset: str) -> None:
        seed, keep = str(self.draw.getrandbits(32)), self.draw.choice([1, 2])
        plain = {"datasets": [dataset], "seed": seed, "epoch": 9, "shards": 1}
        series = plain | {"keep_last": keep}
        others = [
            plain,
            series | {"seed": f"{seed}b"},
            series | {"holdout": "0.5", "holdout_by": "content"},
        ]
        staying = [self._commit(request) for request in others]
        expiring = self._commit(plain | {"epoch": 8, "expire_after_seconds": EXPIRY_S})
        epochs = [self._commit(series | {"epoch": epoch}) for epoch in range(keep + 2)]
        told = self.patience.until_answered(partial(self.session.status, expiring))
        is_put_off = told.got.get("expires", 0) > now() + PUT_OFF_S
        (staying if is_put_off else epochs).insert(0, expiring)
        for job in filter(None, epochs[:-keep]):
            self.session.fetch(job, 0)
            self.patience.until_gone(self.session, job)
        for job in filter(None, staying + epochs[-keep:]):
            self.patience.until_answered(partial(self.session.fetch, job, 0))
            self.patience.until_answered(partial(self.session.remove, job))

    def _commit(self, request: dict[str, Any]) -> str:
        if job := self.patience.until_answered(partial(self.session.submit, request)).job:
            self.patience.until_ended(self.session, job)
        return job
