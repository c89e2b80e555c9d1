# Installing with pip, and running on Kubernetes

**Problem.** A newcomer needed Debian 12 or a compiler, and had no image or chart.

## The wheel

The program needed one symbol that RHEL 9 lacks: `std::condition_variable::wait` at `GLIBCXX_3.4.30`.

| option | verdict |
|---|---|
| link libstdc++ statically | Not built. Arrow and two bundled libraries load the shared one too, so a process would have two. |
| compile against older headers | Not built. It needs a second toolchain for one symbol. |
| have the linker wrap that symbol, and bind the older version | Chosen. A test lists every versioned symbol, so the next one is noticed. |

The wrong guess was that this was all. Ubuntu 22.04 has older zstd and libgcrypt, so both are bundled. OpenSSL is not, since Debian's build would look for
authorities in Debian's folders. The wheel has 20.5 MB. It ran a cluster job in a chroot with only glibc 2.34 from conda-forge's sysroot, GCC 11's libstdc++ and OpenSSL 3.0, and gave
the reference digest. It has not run on either distribution itself.

A wheel cannot hold links, and etcd must not land on the user's `PATH`, so the command is a launcher in Python. That takes `--version` from 9 to 27 ms of CPU (means of 20), and also knows where pyarrow is.
Arrow's library is used only if its file name has the version that the program was built against, which is Arrow's own mark of a binary interface.
PyPI's build hides its Snappy, so the program's faster decoder does not replace it there. That build was not at hand, and is untested.

## One signal, two meanings

Kubernetes sends SIGTERM both for a restart, which should move nothing, and when it scales a worker away, which must move everything.

| option | verdict |
|---|---|
| always drain | A first chart moved twice the stored data in one rolling restart. |
| never drain | Scaling down by three can remove all copies of a block at once. |
| drain in a Helm hook | `kubectl scale` and autoscalers bypass it. |
| a `preStop` script reads the StatefulSet's size | Chosen. A pod whose ordinal remains enters maintenance, and any other ends its maintenance and drains. |

Ending the maintenance matters: a pod that is scaled away soon after a restart would otherwise leave undrained. If the API server does not answer, the pod drains, which
costs only time. If the release is gone or the pool has size 0, nobody could take the data, so it stops at once.

Each half was taken out once, on a real kubelet. Without the maintenance, a rollout moved blobs and its test failed. Without ending it, scaling from eight workers
to four left three blobs with no copy on a running worker, and a job stood still. With both, a rollout of three metadata hosts and four workers under load took about a minute.

A coordinator's `/readyz` says nothing of its own etcd member, so a metadata host is ready only once all members vote.
