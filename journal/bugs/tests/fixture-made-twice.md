# A test failed when a process came back to its file

Severity: minor. Fixed in 0.3.0.

**Found by** an independent audit (by a model), after CI had refused correct work.

**How it showed.** `test_locate_names_the_input_record` failed now and then.

**Cause.** A process that steals tests can leave a file and return. The file's fixture was then made again, under the same dataset
name on the shared cluster.

**Fix.** Every such fixture takes its names from `new_name()`, or from its own temporary folder.

**Test.** Running that test after one of its file and one of another now passes.

**Cost.** None.
