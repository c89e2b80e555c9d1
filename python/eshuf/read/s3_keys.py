"""Has botocore find keys, and keeps it from going on as someone else where it finds none."""

from typing import Any

from eshuf.errors import RefusedError
from eshuf.read.s3_trouble import trouble_of

# For each `credential_source` of the machine, botocore's provider and its member that asks.
_MACHINES = {
    "ecscontainer": ("container-role", "_fetcher"),
    "ec2instancemetadata": ("iam-role", "_role_fetcher"),
}


class BusyIssuerError(Exception):
    """The keys may be had later."""


class _Watched:
    """An HTTP session. botocore takes a busy instance for one without a role, and gives up on a
    container's agent after three tries."""

    def __init__(self, session: Any, *, is_named: bool) -> None:  # noqa: ANN401
        self._session, self._is_named = session, is_named

    def send(self, request: Any) -> Any:  # noqa: ANN401
        response = self._session.send(request)
        # Every machine is asked for an instance's keys, and a proxy's 503 may say that it has none.
        exists = self._is_named or "x-aws-ec2-metadata-token" in request.headers
        status = response.status_code
        if status == 429 or (exists and trouble_of(status, "") == "passing"):
            raise BusyIssuerError(f"the issuer of keys answers with the status {status}")
        return response


def credentials_of(session: Any, *, is_of_root: bool) -> Any:  # noqa: ANN401
    """None if the session has no identity. A root's profile has only the one that it names."""
    providers, profile = session.get_component("credential_provider"), session.get_scoped_config()
    has_login = "login_session" in profile  # An older botocore passes over that.
    for source, (name, member) in _MACHINES.items():
        fetcher = getattr(providers.get_provider(name), member)
        fetcher._session = _Watched(fetcher._session, is_named=source == "ecscontainer")
        if (is_of_root or has_login) and profile.get("credential_source", "").lower() != source:
            providers.remove(name)
    credentials = session.get_credentials()
    if has_login and credentials is None:
        raise RefusedError("the AWS profile is one of `aws login`, which needs a newer botocore")
    return credentials
