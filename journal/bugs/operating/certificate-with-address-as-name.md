# `health` passed a certificate that had the node's address only as a name

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** With `/CN=10.0.0.5` or `DNS:10.0.0.5`, clients refused that worker, and `health` exited 0.

**Cause.** The check accepted an entry of either kind. For an address, clients accept only an `IP` entry.

**Fix.** It looks at names only if the host is no address.

**Test.** `test_an_address_needs_an_entry_for_addresses` in `tests/operating/test_certificate_names.py`.

**Cost.** Nothing.
