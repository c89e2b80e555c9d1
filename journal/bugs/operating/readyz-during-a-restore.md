# `/readyz` passed during a restore

Severity: wrong answer. Fixed in 0.5.0.

**Found by** an independent tester (a model).

**How it showed.** It answered 200 while every submission got a 503.

**Cause.** It only asked whether etcd answers, and whether the workers are heard.

**Fix.** It fails while the metadata is lost or half restored. `cluster up` must return then too, and so asks `/readyz?for_restore=1`.

**Test.** `test_readyz_fails_from_the_loss_to_the_end_of_the_restore`.

**Cost.** Behind a load balancer that asks plain `/readyz`, `restore` needs a coordinator's own address.
