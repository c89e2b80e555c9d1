"""Names in S3 are not taken for those of local folders and files."""

import pytest
from s3_server import Bucket


def test_parquet_is_read_from_a_bucket_named_like_icebergs_folder(eshuf, minio, tmp_path):
    pa, pq = pytest.importorskip("pyarrow"), pytest.importorskip("pyarrow.parquet")
    pq.write_table(pa.table({"id": [1, 2, 3]}), tmp_path / "a.parquet")
    (bucket := Bucket(minio, "data")).put("web/a.parquet", (tmp_path / "a.parquet").read_bytes())
    assert eshuf.json("shuffle", bucket.url("web/"), "-o", tmp_path / "out")["records"] == 3


def test_a_new_source_may_have_the_file_names_of_a_dataset(s3_cluster, bucket, tmp_path):
    bucket.put("web/part-00000.txt", b"web\n")
    bucket.put("maths/part-00000.txt", b"maths\n")
    s3_cluster.run("dataset", "add", "web", bucket.url("web/"))
    after = "--seed=1", "--epoch=1", "--after", s3_cluster.shuffle("web", "--seed=1")
    shuffle = "shuffle", bucket.url("maths/"), "-o", tmp_path / "out"
    assert s3_cluster.json(*shuffle, *after)["records"] == 1
