# The scrubber skipped a blob

Severity: minor. Fixed in 0.4.0.

A round began at a random place in a folder, went to its end, and then took as many names from the start as it had skipped. A blob that
arrived meanwhile, such as the repair of damage that the same round had found, moved the others. One was then left unread until the next round, six hours later.

`Losses.ACopyThatCannotBeReadIsMadeAgain` met this once other changes had shifted its random draws. Of 80 seeds, 3 failed, and now none. The second walk now ends at the name
with which the first began. If that blob is gone, some are read twice.
