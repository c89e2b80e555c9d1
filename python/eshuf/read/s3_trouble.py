"""What a store's error says about trying again. src/records/s3/trouble.cc has the same table."""

from typing import Literal, TypeAlias

# Throttling passes too. With "keys" other keys may help, and with "clock" the store's time.
Trouble: TypeAlias = Literal["passing", "keys", "clock", "final"]

# Each is a part of a code, as in KMS.ThrottlingException or SlowDownRead.
WORDS: dict[str, Trouble] = {
    "BandwidthLimitExceeded": "passing",
    "RequestLimitExceeded": "passing",
    "RequestRateLimitExceeded": "passing",
    "ServerBusy": "passing",
    "ServiceUnavailable": "passing",
    "SlowDown": "passing",
    "Throttl": "passing",
    "TooManyRequests": "passing",
    "BadDigest": "passing",
    "ClientDisconnect": "passing",
    "ConditionalRequestConflict": "passing",
    "IncompleteBody": "passing",
    "InternalError": "passing",
    "OperationAborted": "passing",
    "PriorRequestNotComplete": "passing",
    "RequestTimeout": "passing",
    "XAmzContentSHA256Mismatch": "passing",
    "ExpiredToken": "keys",
    "InvalidAccessKeyId": "keys",
    "InvalidToken": "keys",
    "SignatureDoesNotMatch": "keys",
    "TokenRefreshRequired": "keys",
    "ExpiredRequest": "clock",
    "RequestTimeTooSkewed": "clock",
}


def trouble_of(status: int, code: str) -> Trouble:
    if status in (429, 503):
        return "passing"
    for word, trouble in WORDS.items():
        if word in code:
            return trouble
    if status in (307, 408) or (status >= 499 and status != 501):
        return "passing"
    return "keys" if status == 401 else "final"
