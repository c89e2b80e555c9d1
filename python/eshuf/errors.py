"""What can go wrong outside the caller's program. A wrong argument is a ValueError."""


class EshufError(Exception):
    """The base of the others. `code` is the cluster's name for the cause, or else the class's."""

    code = "invalid"

    def __init__(self, *args: object, code: str | None = None) -> None:
        super().__init__(*args)
        if code:
            self.code = code


class RefusedError(EshufError):
    """Asking again will not help: a bad token, a failed or removed job, a folder of no output."""


class NotFoundError(RefusedError):
    """The job or dataset was removed, or never existed."""

    code = "not_found"


class QuotaError(RefusedError):
    """The team is at its quota of stored bytes or of jobs, until some end or are removed."""

    code = "exhausted"


class UnavailableError(EshufError):
    """No coordinator, or no copy, could be had in time."""

    code = "unavailable"


class CorruptError(EshufError):
    """Bytes are missing, or fail their checksum."""

    code = "corrupt"

    @classmethod
    def in_folder(cls, place: str, what: str) -> "CorruptError":
        return cls(f"{place}: {what} is damaged, or belongs to another epoch")
