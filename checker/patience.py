"""Repeats requests, as a user would while a fault lasts."""

import time
from collections.abc import Callable
from functools import partial

from checker.history import FINAL_STATES, Event, now
from checker.session import Session

Request = Callable[[], Event]


def is_answered(event: Event) -> bool:
    return event.ok or event.status in (400, 404, 409)


class Patience:
    """Each `until` returns the last attempt, which has failed only if the time is up."""

    def __init__(self) -> None:
        self._deadline = float("inf")

    def allow(self, seconds: float) -> None:
        self._deadline = now() + seconds

    def is_over(self) -> bool:
        return now() >= self._deadline

    def until_ok(self, request: Request) -> Event:
        return self.until(request, lambda event: event.ok)

    def until_answered(self, request: Request) -> Event:
        return self.until(request, is_answered)

    def until_ended(self, session: Session, job: str) -> Event:
        return self.until(
            partial(session.status, job, wait_seconds=1),
            lambda event: event.status == 404 or event.got.get("state") in FINAL_STATES,
        )

    def until_gone(self, session: Session, job: str) -> Event:
        return self.until(partial(session.status, job), lambda event: event.status == 404)

    def until_all_copies(self, session: Session, job: str) -> Event:
        return self.until(
            partial(session.status, job, wait_seconds=1, all_copies=True),
            lambda event: event.status == 404 or event.got.get("all_copies", False),
        )

    def read_and_verify(self, session: Session, job: str) -> None:
        self.until_ok(partial(session.manifest, job))
        self.until_ok(partial(session.cat, job))
        self.until_all_copies(session, job)
        self.until_ok(partial(session.verify, job))

    def until(self, request: Request, done: Callable[[Event], bool]) -> Event:
        while not done(event := request()) and not self.is_over():
            time.sleep(0.2)
        return event
