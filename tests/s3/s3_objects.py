"""Objects and faults that the tests of S3 share."""

import collections
import gzip
import random
import sys

from s3_server import ACCESS_KEY, SECRET_KEY

from harness import write_records


def lines(count, tag="r"):
    chance = random.Random(tag)
    return [b"%s %d %s\n" % (tag.encode(), i, b"x" * chance.randrange(2000)) for i in range(count)]


def fill(bucket):
    """A large object, a compressed one and a small one under in/. Returns their records."""
    large, packed, small = lines(24_000, "a"), lines(3000, "b"), lines(3, "c")
    bucket.put("in/a.txt", b"".join(large))
    bucket.put("in/b.txt.gz", gzip.compress(b"".join(packed), 1))
    bucket.put("in/c.txt", b"".join(small))
    return large + packed + small


def add_faults(proxy):
    """Requests meet each fault that can befall their method, and then succeed."""
    faults = {
        "GET": ["throttle", "cut the answer", "lose the answer"],
        "HEAD": ["throttle", "lose the answer"],
        "PUT": ["throttle", "flip a bit", "lose the answer"],
        "POST": ["error in a success", "lose the answer"],
        "DELETE": ["throttle", "lose the answer"],
    }
    tries = collections.Counter()

    def meddle(request):
        key = (request.command, request.path)
        tries[key] += 1
        fault = [*faults[request.command], None][min(tries[key] - 1, len(faults[request.command]))]
        return None if fault == "flip a bit" and request.headers["content-length"] == "0" else fault

    proxy.meddle = meddle
    return {fault for some in faults.values() for fault in some}


HIDDEN = [".give-duckdb-the-shards-not-the-folder.json", ".huggingface.yaml"]  # Of finished text.


def hidden_names(bucket):
    return [key[key.index("/.") + 1 :] for key in bucket.list_keys() if "/." in key]


def use_credential_process(folder, minio, seconds):
    """It assumes a role, and needs more memory than a worker has. Returns its log."""
    script = f"""
import botocore.session, datetime, json, sys
room = bytearray(100_000_000)
open(sys.argv[1], "a").write("run\\n")
sts = botocore.session.Session().create_client(
    "sts", "us-east-1", endpoint_url="http://{minio.address}",
    aws_access_key_id="{ACCESS_KEY}", aws_secret_access_key="{SECRET_KEY}")
keys = sts.assume_role(RoleArn="arn:xxx:xxx:xxx:xxxx", RoleSessionName="test")["Credentials"]
end = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds={seconds})
print(json.dumps(keys | {{"Version": 1, "Expiration": end.isoformat()}}))
"""
    program, log = write_records(folder / "my keys.py", [script.encode()]), folder / "runs"
    config = f'[default]\ncredential_process = {sys.executable} "{program}" {log}\n'
    write_records(folder / ".aws" / "config", [config.encode()])
    return log


def is_put(request, name):
    return request.command == "PUT" and name in request.path
