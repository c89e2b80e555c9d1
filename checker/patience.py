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
    """Each method returns the last attempt, which has failed only if the time is up."""

    def __init__(self) -> None:
        self._deadline = float("inf")

    def allow(self, seconds: float) -> None:
        self._deadline = now() + seconds

    def until_ok(self, request: Request) -> Event:
        return self._repeat(request, lambda event: event.ok)

    def until_answered(self, request: Request) -> Event:
        return self._repeat(request, is_answered)

    def until_ended(self, session: Session, job: str) -> Event:
        return self._repeat(
            partial(session.status, job, wait_seconds=1),
            lambda event: event.status == 404 or event.got.get("state") in FINAL_STATES,
        )

    def _repeat(self, request: Request, done: Callable[[Event], bool]) -> Event:
        while not done(event := request()) and now() < self._deadline:
            time.sleep(0.2)
        return event
