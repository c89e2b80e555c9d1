"""What can go wrong outside the caller's program. A wrong argument is a ValueError."""


class EshufError(Exception):
    """The base of the others."""


class RefusedError(EshufError):
    """Asking again will not help: a bad token, a failed or removed job, a folder of no output."""


class NotFoundError(RefusedError):
    """The job or dataset was removed, or never existed."""


class QuotaError(RefusedError):
    """The team is at its quota of stored bytes or of jobs, until some end or are removed."""


class UnavailableError(EshufError):
    """No coordinator, or no copy, could be had in time."""


class CorruptError(EshufError):
    """Bytes are missing, or fail their checksum."""

    @classmethod
    def in_folder(cls, place: str, what: str) -> "CorruptError":
        return cls(f"{place}: {what} is damaged, or belongs to another epoch")
