# A cache was confirmed with its document on one shelf

Severity: loss. Fixed in 0.5.0.

**Found by** an independent audit (by a model), from reading.

**How it showed.** With two of three shelves failing, the load succeeded. Losing the third host and the document's
workers would then have lost the dataset.

**Cause.** A vital document needed only one shelf.

**Fix.** A load or a move of a cache needs half of the shelves, rounded up. One of them outlasts any loss of hosts that
etcd does.

**Test.** `test_a_cache_is_not_confirmed_with_its_document_on_one_of_three_shelves`.

**Cost.** No cache can be added while most coordinators are down.
