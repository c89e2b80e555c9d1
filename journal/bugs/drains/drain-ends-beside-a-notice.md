# A drain ended early while another machine rebooted with notice

Severity: loss. Fixed in 0.4.0.

**Found by** the simulator, in one of about 35,000 seeds.

**How it showed.** One of four machines was drained while another had given notice. The drain ended with blocks on only two other machines, so
two more losses could have taken one before the third was back and had been healed.

**Cause.** A drain owed as many copies as there were machines that stay, and one that has given notice did not count as staying. But it may
only be rebooting.

**Fix.** An operator's drain counts it, and so waits until it is back or is drained too. A notice still does not, or machines that stop
together would wait for each other.

**Test.** `Notice.AnotherMachinesDrainStillOwesItCopies`.
