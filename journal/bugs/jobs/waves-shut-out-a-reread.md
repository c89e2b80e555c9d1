# A job in waves kept out the reading that it waited for

Severity: failure. Fixed in 0.4.0.

Three workers of 128 MB shuffled a cache whose files each had a record of 4 MB, and one was killed. Reading such a file again does not fit beside
the order tasks. They gave up their memory after standing still for 5 s, as designed. But the pool keeps a task out only while no other holds lasting memory,
so the two tasks of a worker each took theirs back before the other let go. A lone task would have let in one request a round. The job had not ended after 200 s.

A worker's tasks now stay away for 2 s, and twice as long each further time, up to 30 s. That job takes 8.5 s. It still loses its first lap,
which tasks that could store their part and shrink would not. This was never released.
