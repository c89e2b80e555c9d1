# A restored cluster without teams never asked a machine that came late

Severity: wrong answer. Fixed in 0.5.0.

**Found by** a developer (a model), while trying a lead that the last part of a withheld upload retries without end. It does not: such a load ends with an error.

**How it showed.** A restore had missed the only disk that knew of a dataset's removal. When that came back, the dataset was still not withheld.

**Cause.** Metadata without any token or revocation asked no worker, since it may have been lost.

**Fix.** Once it has been restored, it asks.

**Test.** `test_a_load_ends_if_its_upload_is_withheld_meanwhile`.

**Cost.** One read of etcd every 5 s for each coordinator, until the first token or removal.
