# Cloud roles

**Problem.** A role needed the AWS CLI on every node, and all teams shared the nodes' one identity.

**A library or our own requests.** Amazon's C libraries for credentials are not in Debian 12, and would bring a second HTTP client, TLS stack and event loop into workers of 32 MB.
They were not tried. Each protocol is one to three requests, which the existing client and signer make.

**Trusting a mock.** A mock that is written with the client shares its mistakes. So botocore runs against the same mock with the same settings, and both must send
the same forms and sign with the same key. MinIO checks the signature of `AssumeRole`, and issues keys that work only in one team's folder.

**Where a root's profile is kept.** As a field of the team, it would need a new stored format, and would have to reach every read of a rebuild, an export and a cache.
Yet the profile itself must be in each node's AWS file anyway. So that file names the prefixes, and each request chooses by its URL. Two teams with the same root share its identity.

A root's profile never falls back on the machine's identity. botocore would, so the Python package removes those providers. Since a half-written file could now
choose another identity, a change counts only once two readings of the whole files agree.

**Differences from botocore.** The program asks an instance's metadata only if a setting says so, since elsewhere that costs seconds and may reach a stranger. And a
`credential_process` comes before a web identity in the variables, as it did when it was the only way to a role.
