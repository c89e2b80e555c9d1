"""These tests have the store and the proxy of the other tests of S3."""

from s3.conftest import bucket, eshuf, proxy, s3_cluster

__all__ = ["bucket", "eshuf", "proxy", "s3_cluster"]
