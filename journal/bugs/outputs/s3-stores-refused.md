# Stores that botocore handles were refused

Severity: failure. Fixed in 0.4.0.

**Found by** an independent tester (a model), with mocks of their habits.

**How it showed.** ETags without quotes made every object "changed". A prefix of a namespace or another name of the root made an answer "not
S3". An object with `Content-Encoding: gzip` came decoded. Directory buckets and Requester Pays refused every request, and a redirect to the
bucket's region used up an attempt.

**Fix.** ETags are compared with quotes. The XML reader drops prefixes, and takes a root of any name that has the expected elements. A directory
bucket gets its zone's endpoint and the signing name `s3express`, as botocore gives them with sessions turned off, and is listed by whole
folders. `AWS_REQUEST_PAYER` sends that header.

`Accept-Encoding: gzip` is sent only after an answer that was not the stored bytes. Sent always, it would invite a CDN to compress plain objects and
ignore ranges. It is not signed, since Google's servers are reported to change it.

A second tester (a model) found that a page with a token but without `IsTruncated` ended the listing, and so lost objects in silence. Only an
explicit `false`, or a page with neither, ends it now.

**Test.** The last tests of `tests/s3/`, through a proxy before MinIO. None has run against the real services.
