# A replaced host with its real address in `/etc/hosts` kept evicting its replacement

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** The old machine had the line `10.9.0.11 a`, as Debian's installer writes for a static address. When it booted
again, it removed its replacement from etcd about every 7 s, and `health` passed 0 of 15 times.

**Cause.** [An earlier fix](replaced-host-believes-itself.md) had a host ask the others only with `--advertise` or a loopback
address. But any answer of its resolver may be one that no other machine gets.

**Fix.** A host that takes the name for its own always asks, and goes by the last answer that it got. With no answer yet it believes
its resolver. Waiting for an answer instead would keep all hosts down for good, once DNS had led all their names away for a moment.

**Test.** `test_a_host_with_its_own_address_in_its_hosts_file_gives_way_to_its_replacement` in `tests/operating/test_networks.py`.
`test_all_hosts_come_back_once_their_names_do` passed before too, and guards the case without an answer.

**Cost.** Every metadata host makes a few small calls every 3 s, and starts up to 2 s later while another is silent. A replacement
runs nothing while the others' caches still lead them to the running old machine.

**Left then.** An old host that booted while its replacement was down [ran until that was back](replaced-host-boots-beside-a-stopped-replacement.md).
