# A request's target aborted any server

Severity: failure. Fixed in 0.3.0.

**Found by** CI's fuzzer (`GET /healthz?#x`), and by an independent tester (a model) (`GET http:?`).

**How it showed.** Either request, without a token, ended a worker or a coordinator with a failed assertion.

**Cause.** Boost.URL 1.81 is that library's first release, and asserts on valid and invalid input: once while it lists an empty
query before a fragment, and once inside its parser.

**Fix.** URLs are parsed by uriparser, and Boost.URL is gone. A guard for each input would have left the next assertion, and
turning assertions off would have let the library run on in a state that it calls impossible. An assertion handler that throws
does not work, since those functions are `noexcept`. The query is split by our own few lines, because uriparser's function ends a
value at a zero byte.

**Tests.** `Url.AnyEndingIsSplitOrRefused` tries all short endings of URL punctuation.
`HttpServerTest.AnswersATargetWithAnEmptyQueryAndAFragment` and `RefusesWhatIsMalformedOrTooLarge` send the two requests. All
three aborted before.

**Cost.** One more shared library, `liburiparser1`, which the .deb depends on and the tarball brings.
