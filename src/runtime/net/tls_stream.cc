#include "runtime/net/tls_stream.h"

#include <openssl/err.h>

#include <algorithm>
#include <utility>

namespace eshuf {

std::string TakeSslError() {
  const char* const reason = ERR_reason_error_string(ERR_get_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "unknown failure";
}

TlsStream::TlsStream(std::unique_ptr<Stream> plain, Owned<SSL, SSL_free> session)
    : plain_(std::move(plain)), session_(std::move(session)) {
  BIO* const bio = BIO_new(Transport());
  CHECK(bio != nullptr);
  BIO_set_data(bio, this);
  BIO_set_init(bio, 1);
  SSL_set_bio(session_.get(), bio, bio);
}

TlsStream::~TlsStream() {
  if (!failure_) SSL_shutdown(session_.get());  // Tells the peer that nothing was cut off.
  ERR_clear_error();
}

const BIO_METHOD* TlsStream::Transport() {
  static const BIO_METHOD* const transport = [] {
    BIO_METHOD* const method = BIO_meth_new(BIO_TYPE_SOURCE_SINK, "eshuf stream");
    CHECK(method != nullptr);
    BIO_meth_set_read_ex(method, ReadPlain);
    BIO_meth_set_write_ex(method, WritePlain);
    BIO_meth_set_ctrl(method, [](BIO*, int command, int64_t, void*) -> int64_t {
      return command == BIO_CTRL_FLUSH ? 1 : 0;
    });
    return method;
  }();
  return transport;
}

int TlsStream::ReadPlain(BIO* bio, char* into, size_t size, size_t* count) {
  TlsStream& self = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  *count = 0;
  try {
    const std::optional<size_t> read = self.plain_->TryRead({into, size});
    if (!read) throw Error(ErrorKind::kUnavailable, "TLS: the connection was cut");
    *count = *read;
    if (*count == 0) BIO_set_retry_read(bio);
  } catch (const Error& error) {
    self.failure_ = error;
  }
  return *count > 0 ? 1 : 0;
}

int TlsStream::WritePlain(BIO* bio, const char* bytes, size_t size, size_t* count) {
  TlsStream& self = *static_cast<TlsStream*>(BIO_get_data(bio));
  BIO_clear_retry_flags(bio);
  *count = 0;
  try {
    const std::string_view piece(bytes, size);
    *count = self.plain_->TryWrite({&piece, 1});
    if (*count == 0) BIO_set_retry_write(bio);
  } catch (const Error& error) {
    self.failure_ = error;
  }
  return *count > 0 ? 1 : 0;
}

int TlsStream::Need(int result) {
  const int need = SSL_get_error(session_.get(), result);
  if (need == SSL_ERROR_WANT_READ || need == SSL_ERROR_WANT_WRITE) return need;
  const std::string reason = TakeSslError();
  if (const int64_t verdict = SSL_get_verify_result(session_.get()); verdict != X509_V_OK) {
    failure_ = Error(ErrorKind::kDenied, "TLS: the peer's certificate is not trusted: {}",
                     X509_verify_cert_error_string(verdict));
  }
  if (!failure_) failure_ = Error(ErrorKind::kUnavailable, "TLS: {}", reason);
  throw Error(*failure_);
}

Task<> TlsStream::WaitFor(int need) {
  return need == SSL_ERROR_WANT_READ ? plain_->Readable() : plain_->Writable();
}

bool TlsStream::TryHandshake() {
  ERR_clear_error();
  const int result = SSL_do_handshake(session_.get());
  reader_needs_ = result == 1 ? SSL_ERROR_WANT_READ : Need(result);
  return result == 1;
}

Task<> TlsStream::Handshake() {
  while (!TryHandshake()) co_await Readable();
}

std::optional<size_t> TlsStream::TryRead(std::span<char> into) {
  if (into.empty()) return 0;
  ERR_clear_error();
  reader_needs_ = SSL_ERROR_WANT_READ;
  size_t count = 0;
  if (SSL_read_ex(session_.get(), into.data(), into.size(), &count) == 1) return count;
  if (SSL_get_error(session_.get(), 0) == SSL_ERROR_ZERO_RETURN) return std::nullopt;
  reader_needs_ = Need(0);
  return 0;
}

size_t TlsStream::TryWrite(std::span<const std::string_view> pieces) {
  ERR_clear_error();
  writer_needs_ = SSL_ERROR_WANT_WRITE;
  size_t total = 0;
  for (std::string_view piece : pieces) {
    while (!piece.empty()) {
      // OpenSSL keeps a record of 16 kB until all of it is sent, and a peer may stall for long.
      if (!record_begun_ && !plain_->HasRoom()) return total;
      const size_t size = std::min<size_t>(piece.size(), SSL3_RT_MAX_PLAIN_LENGTH);
      size_t count = 0;
      record_begun_ = SSL_write_ex(session_.get(), piece.data(), size, &count) != 1;
      if (record_begun_) {
        writer_needs_ = Need(0);
        return total;
      }
      piece.remove_prefix(count);
      total += count;
    }
  }
  return total;
}

Task<> TlsStream::Readable() {
  if (SSL_pending(session_.get()) == 0) co_await WaitFor(reader_needs_);
}

Task<> TlsStream::Writable() { return WaitFor(writer_needs_); }

}  // namespace eshuf
