# Versions of stored data, and what ships with the program

## The problem

Every stored format had a version, or seemed to. Writing down what each reader does with a later one
showed two that did not refuse it:

- A blob ends with `ESB1`. A worker took any other ending for damage, and deletes damaged blobs so
  that they get copied again. An older eshuf, started on a newer one's folders, would have deleted
  every copy that it read. This was found by reading the code, not by a failure.
- Datasets' and epochs' documents carried a version that was written and never read.

## Options for blobs

| option | verdict |
|---|---|
| Refuse a blob that ends with `ESB` and another digit | one flipped bit turns `1` into `3`, `5` or `9`, and that blob would then never heal |
| A version for the whole folder, in the identity file | chosen. It has a CRC of its own, so damage and a later version are told apart, and the worker stops before it opens a blob |

Only the second was built. It did not hold if a downgrade and a damaged identity file came together; see
[bugs/operating/downgrade-with-damaged-identity.md](bugs/operating/downgrade-with-damaged-identity.md).

## The stored cluster in the tests

A backup and the workers' folders would have been enough to open an old epoch, but would not show
that an old etcd folder opens. So the archive holds the three members' logs too. They are 64 MB each,
nearly all zeros, and the whole archive is 96 kB with xz. A member's log holds its peers' addresses,
which is why that cluster has fixed ports.

## etcd in the packages

Debian's `etcd-server` starts a service when it is installed, so the `.deb` cannot depend on it. Both
packages hold that package's program in `lib/eshuf/`, where eshuf finds it and `PATH` does not. It makes
up 21.5 MB of the 32 MB installed, and a fix to etcd needs a new eshuf package.
