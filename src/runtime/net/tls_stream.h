// One TLS connection over a Stream. runtime/net/tls.h makes them.
#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string>

#include "runtime/io/network.h"

namespace eshuf {

// Frees an OpenSSL object: `Owned<SSL, SSL_free>`.
template <auto Free>
struct FreeWith {
  void operator()(auto* object) const { Free(object); }
};
template <typename T, auto Free>
using Owned = std::unique_ptr<T, FreeWith<Free>>;

// The reason for this thread's last OpenSSL failure, which is then forgotten.
std::string TakeSslError();

// Until the handshake is over only one task may use it. Bytes that TryWrite did not take must be
// the next ones offered, because their encryption may have begun.
class TlsStream final : public Stream {
 public:
  // `session` is set to connect or to accept.
  TlsStream(std::unique_ptr<Stream> plain, Owned<SSL, SSL_free> session);
  TlsStream(const TlsStream&) = delete;
  TlsStream& operator=(const TlsStream&) = delete;
  ~TlsStream() override;

  // Optional: the first reads and writes do the same. Throws kDenied for an untrusted peer.
  Task<> Handshake();

  // One step of it, which may be offloaded. Unless that was the last, await Readable.
  bool TryHandshake();

  std::optional<size_t> TryRead(std::span<char> into) override;
  size_t TryWrite(std::span<const std::string_view> pieces) override;
  Task<> Readable() override;
  Task<> Writable() override;
  [[nodiscard]] std::string_view peer() const override { return plain_->peer(); }

 private:
  static const BIO_METHOD* Transport();
  static int ReadPlain(BIO* bio, char* into, size_t size, size_t* count);
  static int WritePlain(BIO* bio, const char* bytes, size_t size, size_t* count);

  // For a call that made no progress: SSL_ERROR_WANT_READ or SSL_ERROR_WANT_WRITE, or it throws.
  int Need(int result);
  Task<> WaitFor(int need);

  std::unique_ptr<Stream> plain_;
  Owned<SSL, SSL_free> session_;
  std::optional<Error> failure_;  // Final. It also carries plain_'s errors across OpenSSL's C code.
  int reader_needs_ = SSL_ERROR_WANT_READ;
  int writer_needs_ = SSL_ERROR_WANT_WRITE;
  bool record_begun_ = false;
};

}  // namespace eshuf
