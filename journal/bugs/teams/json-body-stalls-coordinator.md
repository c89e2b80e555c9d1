# A body of many objects stalled a coordinator

Severity: failure. Fixed in 0.3.0.

**Found by** an independent audit (by a model).

**How it showed.** A read-only token posted 60,000 empty objects, in 240 kB. The coordinator answered nobody for 10 s.

**Cause.** The depth of a body was checked by a callback of the parser. With one, the library searches the whole array after
each object for values to discard.

**Fix.** A first pass checks the depth and keeps nothing, and a second builds the value without a callback.

**Test.** `test_a_body_of_many_objects_is_refused_as_cheaply_as_any`.

**Cost.** A body is parsed twice.
