"""A team that ends things and then tries them again: names, tokens, shares and addresses."""

import random
import threading
import time
from dataclasses import dataclass
from functools import partial

from checker.history import ADDRESS_GRACE_S, now
from checker.patience import Patience, is_answered
from checker.session import Session

DATASET_BYTES = 300_000


@dataclass(frozen=True)
class Endings:
    session: Session
    guest: Session  # Of a team that has only what is shared with it.
    patience: Patience
    draw: random.Random

    def run(self, stop: threading.Event) -> None:
        while not stop.is_set():
            for dataset, job in self._use_a_name_twice().items():
                self._lend_and_remove(job, dataset)

    def _use_a_name_twice(self) -> dict[str, str]:
        """Only once if a request went unanswered, since that could still hit the second dataset."""
        session, name, jobs = self.session, f"name-{self.draw.getrandbits(32):08x}", {}
        for dataset in (f"{name}#1", f"{name}#2"):
            request = {"datasets": [dataset], "seed": "same", "epoch": 0, "shards": 1}
            add = partial(session.add, dataset, 0, 1, (dataset, DATASET_BYTES))
            if not (added := add()).ok:
                self.patience.until_ok(add)
            if job := self.patience.until_answered(partial(session.submit, request)).job:
                jobs[dataset] = job
            if not (removed := session.remove_dataset(dataset)).ok:
                self.patience.until_answered(partial(session.remove_dataset, dataset))
            late = session.submit(request | {"seed": "late"})
            if not all(map(is_answered, (added, removed, late))):
                break
        return jobs

    def _lend_and_remove(self, job: str, dataset: str) -> None:
        session, remove = self.session, partial(self.session.remove, job)
        if self.patience.until_ended(session, job).got.get("state") != "committed":
            return
        if not self.patience.until_ok(partial(session.cat, job)).ok:
            return
        ending = self.draw.choice(["revoke", "unshare", "remove"])
        reader = session.share(job, self.guest) if ending == "unshare" else session.lend_token()
        if reader:
            asked, addresses = now(), reader.addresses(job)
            self._read(reader, job, addresses, asked)
            withdraw = partial(session.withdraw, reader.grant)
            self.patience.until_answered(remove if ending == "remove" else withdraw)
            reader.fetch(job, 0)
            time.sleep(ADDRESS_GRACE_S)
            self._read(reader, job, addresses, asked)
        self.patience.until_answered(remove)
        session.delete_source((dataset, DATASET_BYTES))

    def _read(self, reader: Session, job: str, addresses: list[str], asked: float) -> None:
        for address in addresses:
            reader.fetch_signed(job, address, asked)
        self.draw.choice([reader.cat, reader.manifest, reader.status])(job)
