"""A bucket in a MinIO on this machine. Anyone who reaches it may write to it."""

import json
import subprocess
from dataclasses import dataclass
from pathlib import Path

from checker.daemon import Daemon, wait_until
from checker.storage import Storage

NAME, USER = "exports", "checker"
OPEN_TO_ALL = {
    "Version": "2012-10-17",
    "Statement": [
        {
            "Effect": "Allow",
            "Principal": "*",
            "Action": "s3:*",
            "Resource": [f"arn:aws:s3:::{NAME}", f"arn:aws:s3:::{NAME}/*"],
        }
    ],
}


@dataclass(frozen=True)
class Bucket:
    host: str
    password: str
    port: int = 9000
    listen: str = ""  # By default, on all of this machine's addresses.

    @property
    def storage(self) -> Storage:
        return Storage(f"s3://{NAME}", f"http://{self.host}:{self.port}/{NAME}")

    @property
    def environment(self) -> dict[str, str]:
        """For those who export to it."""
        return {
            "AWS_ENDPOINT_URL_S3": f"http://{self.host}:{self.port}",
            "AWS_ACCESS_KEY_ID": USER,
            "AWS_SECRET_ACCESS_KEY": self.password,
            "no_proxy": self.host,
        }

    def serve(self, daemon: Daemon, minio: Path, folder: Path) -> None:
        settings = {"MINIO_ROOT_USER": USER, "MINIO_ROOT_PASSWORD": self.password}
        settings |= {f"MINIO_{name}": "off" for name in ("BROWSER", "UPDATE", "CALLHOME_ENABLE")}
        settings |= {"HOME": str(folder), "AWS_EC2_METADATA_DISABLED": "true"}
        settings |= {"MINIO_API_DELETE_CLEANUP_INTERVAL": "10s"}
        daemon.start(
            [minio, "server", "--quiet", f"--address={self.listen}:{self.port}", folder / "data"],
            settings,
        )
        wait_until(lambda: self._put("", ""), "the bucket is made", 60)
        wait_until(lambda: self._put("?policy=", json.dumps(OPEN_TO_ALL)), "it is open", 10)

    def _put(self, query: str, body: str) -> bool:
        command = [
            *("curl", "--silent", "--fail", "--noproxy", "*", "--request", "PUT", "--data", body),
            *("--aws-sigv4", "aws:amz:us-east-1:s3", "--user", f"{USER}:{self.password}"),
            *("--header", "x-amz-content-sha256: UNSIGNED-PAYLOAD", self.storage.url + query),
        ]
        return subprocess.run(command, stdout=subprocess.DEVNULL).returncode == 0
