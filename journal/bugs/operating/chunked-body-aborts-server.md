# An empty chunked body that came in pieces aborted any server

Severity: failure. Fixed in 0.3.0.

**Found by** an independent tester (a model).

**How it showed.** A valid request whose body arrived as `0\r\n`, `\r` and `\n` ended the server. The HTTP client has the same
parser, so an answer could end a client.

**Cause.** Beast 1.81 asserts that it has five bytes when it returns to a last chunk. That is false only if the last chunk is also
the first, since later ones begin with the line end of the chunk before. The fuzzers always wrote a request in one piece, and the
test that sent a body byte by byte had other chunks first.

**Fix.** The parser gets no part of a chunked body until five bytes are there, which is the length of the shortest. I read Beast's
other assertions in the parser, and none depends on the input. The fuzzers now deliver requests and answers in pieces.

**Test.** `HttpServerTest.ReadsAnEmptyChunkedBodySentByteByByte`, which aborted before.

**Cost.** None. Waiting for five bytes everywhere would have held back the end of a chunk in a stream.
