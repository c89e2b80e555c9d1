# An upload of thousands of parts held up its own healing, and lost confirmed parts

Severity: loss. Fixed in 0.6.0.

**Found by** an independent tester (a model).

**How it showed.** 2,500 of 2,501 parts were confirmed on 12 idle machines, and one machine was replaced every 10 s. For 40 s no block was copied, and 44 parts were destroyed.
With 3,000 parts a notice of 30 s ran out.

**Cause.** Until its last part arrives, an upload has a document for each. The healer saved, mirrored and swapped those one after the other, at about 20 ms each,
and made no new plan meanwhile. It fetched them one by one too.

**Fix.** Up to 32 documents, or about 2 MiB of them, are fetched or saved at once. That alone only moves the limit, so the saving also gives way to a new plan once the holders change.
Each part is swapped by itself, so what has been saved stays, and the next survey asks the workers that have the unlisted copies. Swaps were not put into
shared transactions: one changed record would fail them all, and a part's record may hold a long header.

**Test.** `ManyParts.ConfirmedPartsOutliveALossEveryTenSeconds`. Before the fix, half of its 600 parts were down to one copy or none.

**Cost.** While machines keep going, some parts' lists stay out of date for longer.
