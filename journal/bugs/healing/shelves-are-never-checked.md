# Damage on a shelf showed only when its document was needed

Severity: loss. Fixed in 0.5.0.

**Found by** an independent tester (a model), from reading.

**How it showed.** A document with a flipped bit stayed on its shelf for good, so that damage could have gathered on all
of them.

**Cause.** The keeper compared only names.

**Fix.** It reads its shelf as it starts and every six hours, and fetches what is damaged.

**Test.** `test_a_damaged_document_on_a_shelf_is_replaced`.

**Cost.** Those reads.
