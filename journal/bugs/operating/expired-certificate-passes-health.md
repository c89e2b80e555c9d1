# `health` passed while an expired certificate failed reads

Severity: wrong answer. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** One worker's certificate had expired. Most downloads over HTTP failed, and `health` exited with 0.

**Cause.** Nothing looked at a certificate's dates, and `health` does not use the workers' HTTP ports.

**Fix.** A worker's heartbeat tells when its certificate expires, and `health` names the workers whose time has passed. The
node still starts, since its etcd and its copies do not need the certificate.

**Test.** `test_health_names_a_worker_whose_certificate_has_expired`.

**Cost.** None.
