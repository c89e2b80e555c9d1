# S3 settings differed from botocore's

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A profile with `role_arn` signed as the base user. `~` and `$HOME` in paths, values over two lines
and several spellings of `Expiration` were not understood. For Parquet, a `credential_process` lost `LD_LIBRARY_PATH`.

**Cause.** The settings had been written from the documentation, and never compared with botocore. The Arrow program
changes its own environment.

**Fix.** A role is refused by name, the other settings are read as botocore does, and the command gets the user's
environment.

**Test.** tests/local/test_s3_settings.py, which asks botocore for each case.

**Cost.** A profile with a role needs a `credential_process`.
