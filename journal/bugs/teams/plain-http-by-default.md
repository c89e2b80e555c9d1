# A node sent tokens and records in the clear by default

Severity: leak. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A node that listened beyond loopback and had no certificate served HTTP without a word.

**Cause.** TLS was an option, and leaving it out was taken for a choice.

**Fix.** Such a node refuses to start unless it has `--tls-cert` and `--tls-key`, or `--plain-http`. The systemd unit and the
Slurm script say so.

**Test.** `test_a_node_beyond_loopback_needs_a_certificate_or_leave_to_do_without`.

**Cost.** An upgrade needs a certificate or the flag.
