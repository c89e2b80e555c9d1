"""A `shuffle --cluster` from a bucket to the same bucket, and what it leaves on the cluster."""

import contextlib
import gzip
import threading

from s3_objects import is_put, lines
from s3_server import hold

RECORDS = lines(3000)


def put_input(bucket, records=RECORDS):
    for number in range(3):
        text = b"".join(records[number * 1000 : (number + 1) * 1000])
        bucket.put(f"in/{number}.txt.gz", gzip.compress(text))


def command(bucket, *flags):
    return "shuffle", bucket.url("in/"), "-o", bucket.url("out"), "--cluster", "--shards=8", *flags


def holdings(cluster):
    listing = cluster.json("dataset", "list")
    return listing["datasets"] + listing["uploads"] + cluster.json("jobs")["jobs"]


def fail_at_the_export(cluster, proxy, bucket, *flags):
    proxy.meddle = lambda request: "deny" if "shard-00005" in request.path else None
    errors = cluster.fail(*command(bucket, *flags))
    assert "AccessDenied" in errors
    proxy.meddle = lambda request: None
    proxy.requests.clear()
    return errors


def stop_after_some_shards(cluster, proxy, bucket, shuffle, **options):
    """The store refuses the last of eight shards, once it has the first."""

    def meddle(request):
        if not is_put(request, "shard-00007"):
            return None
        hold(proxy, lambda: any("/shard-00000." in key for key in bucket.list_keys()))
        return "deny"

    proxy.meddle = meddle
    cluster.fail(*shuffle, **options)
    proxy.meddle = lambda request: None


@contextlib.contextmanager
def held_request(proxy, matches):
    """Keeps back the requests that match, until the block ends. Gives the event of the first."""
    arrived, released = threading.Event(), threading.Event()

    def meddle(request):
        if not released.is_set() and matches(request):
            arrived.set()
            hold(proxy, released.is_set)

    proxy.meddle = meddle
    try:
        yield arrived
    finally:
        released.set()
