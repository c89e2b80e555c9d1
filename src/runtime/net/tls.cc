#include "runtime/net/tls.h"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <ctime>
#include <utility>
#include <vector>

#include "runtime/io/address.h"
#include "runtime/net/tls_stream.h"

namespace eshuf {
namespace {

using Context = Owned<SSL_CTX, SSL_CTX_free>;
using Certificate = Owned<X509, X509_free>;

void Require(bool done, std::string_view what) {
  if (!done) throw Error(ErrorKind::kInvalid, "TLS: cannot use {}: {}", what, TakeSslError());
}

Owned<BIO, BIO_free> Reading(const std::string& pem) {
  return Owned<BIO, BIO_free>(BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())));
}

// Returns at least one.
std::vector<Certificate> ReadCertificates(const std::string& pem, std::string_view what) {
  const auto source = Reading(pem);
  std::vector<Certificate> certificates;
  while (X509* const certificate = PEM_read_bio_X509(source.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(certificate);
  }
  const bool read_to_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  Require(read_to_end && !certificates.empty(), what);
  ERR_clear_error();
  return certificates;
}

// They take over a megabyte, and are slow to read, so all of a process's clients share them.
X509_STORE* SystemAuthorities() {
  static X509_STORE* const shared = [] {
    X509_STORE* const store = X509_STORE_new();
    Require(store != nullptr && X509_STORE_set_default_paths(store) == 1,
            "the system's certificates");
    return store;
  }();
  return shared;
}

void Trust(const Context& context, const std::string& ca_pem) {
  constexpr std::string_view kWhat = "the CA certificate";
  for (const Certificate& authority : ReadCertificates(ca_pem, kWhat)) {
    Require(X509_STORE_add_cert(SSL_CTX_get_cert_store(context.get()), authority.get()) == 1,
            kWhat);
  }
}

void Present(const Context& context, const TlsIdentity& identity) {
  constexpr std::string_view kWhat = "the certificate";
  const std::vector<Certificate> chain = ReadCertificates(identity.certificate_pem, kWhat);
  Require(SSL_CTX_use_certificate(context.get(), chain.front().get()) == 1, kWhat);
  for (const Certificate& intermediate : std::span(chain).subspan(1)) {
    Require(SSL_CTX_add1_chain_cert(context.get(), intermediate.get()) == 1, kWhat);
  }
  std::string no_passphrase;  // Without one, OpenSSL would ask at the terminal.
  const Owned<EVP_PKEY, EVP_PKEY_free> key(PEM_read_bio_PrivateKey(
      Reading(identity.key_pem).get(), nullptr, nullptr, no_passphrase.data()));
  Require(key && SSL_CTX_use_PrivateKey(context.get(), key.get()) == 1 &&
              SSL_CTX_check_private_key(context.get()) == 1,
          "the private key");
}

Context NewContext(const SSL_METHOD* method) {
  ERR_clear_error();
  Context context(SSL_CTX_new(method));
  Require(context != nullptr, "OpenSSL");
  SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
  SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS | SSL_MODE_ENABLE_PARTIAL_WRITE |
                                      SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER);
  // Connections are kept, so resuming sessions would gain little.
  SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_session_cache_mode(context.get(), SSL_SESS_CACHE_OFF);
  SSL_CTX_set_num_tickets(context.get(), 0);
  return context;
}

Owned<SSL, SSL_free> NewSession(const Context& context) {
  Owned<SSL, SSL_free> session(SSL_new(context.get()));
  CHECK(session != nullptr);
  return session;
}

void ExpectName(SSL* session, const std::string& name) {
  if (X509_VERIFY_PARAM_set1_ip_asc(SSL_get0_param(session), name.c_str()) == 1) return;
  Require(SSL_set1_host(session, name.c_str()) == 1 &&
              SSL_set_tlsext_host_name(session, name.c_str()) == 1,
          "the server's name");
}

class TlsNetwork final : public Network {
 public:
  TlsNetwork(Network& plain, const TlsClientOptions& options)
      : plain_(&plain), context_(NewContext(TLS_client_method())), name_(options.server_name) {
    SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER, nullptr);
    if (options.ca_pem.empty()) {
      SSL_CTX_set1_cert_store(context_.get(), SystemAuthorities());
    } else {
      Trust(context_, options.ca_pem);
    }
    if (!options.identity.certificate_pem.empty()) Present(context_, options.identity);
  }

  std::unique_ptr<Listener> Listen(const std::string& address) override {
    throw Error(ErrorKind::kInvalid, "cannot listen on {} with a TLS client's settings", address);
  }

  Task<std::unique_ptr<Stream>> Connect(std::string address) override {
    std::unique_ptr<Stream> plain = co_await plain_->Connect(address);
    auto session = NewSession(context_);
    SSL_set_connect_state(session.get());
    ExpectName(session.get(), name_.empty() ? SplitAddress(address).host : name_);
    auto stream = std::make_unique<TlsStream>(std::move(plain), std::move(session));
    const Result<> done = co_await Try(stream->Handshake());
    if (!done.ok()) throw Error(done.error().kind(), "{}: {}", address, done.error().what());
    co_return stream;
  }

 private:
  Network* plain_;
  Context context_;
  std::string name_;
};

class TlsListener final : public Listener {
 public:
  TlsListener(std::unique_ptr<Listener> plain, const TlsServerOptions& options)
      : plain_(std::move(plain)), context_(NewContext(TLS_server_method())) {
    Present(context_, options.identity);
    if (options.client_ca_pem.empty()) return;
    Trust(context_, options.client_ca_pem);
    SSL_CTX_set_verify(context_.get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
  }

  Task<std::unique_ptr<Stream>> Accept() override {
    std::unique_ptr<Stream> plain = co_await plain_->Accept();
    auto session = NewSession(context_);
    SSL_set_accept_state(session.get());
    co_return std::make_unique<TlsStream>(std::move(plain), std::move(session));
  }

  [[nodiscard]] std::string address() const override { return plain_->address(); }

 private:
  std::unique_ptr<Listener> plain_;
  Context context_;
};

}  // namespace

CertificateState InspectCertificate(const std::string& certificate_pem, const std::string& host) {
  constexpr std::string_view kWhat = "the certificate";
  const std::vector<Certificate> chain = ReadCertificates(certificate_pem, kWhat);
  X509* const own = chain.front().get();
  constexpr int kNoAddress = -2;
  int match = X509_check_ip_asc(own, host.c_str(), 0);
  if (match == kNoAddress) match = X509_check_host(own, host.data(), host.size(), 0, nullptr);
  CertificateState state{.expires = INT64_MAX, .misnamed = match != 1};
  const auto seconds_of = [&](const ASN1_TIME* time) -> int64_t {
    std::tm fields{};
    Require(ASN1_TIME_to_tm(time, &fields) == 1, kWhat);
    return timegm(&fields);
  };
  for (const Certificate& certificate : chain) {
    state.expires = std::min(state.expires, seconds_of(X509_get0_notAfter(certificate.get())));
    state.begins = std::max(state.begins, seconds_of(X509_get0_notBefore(certificate.get())));
  }
  return state;
}

std::unique_ptr<Network> MakeTlsNetwork(Network& plain, const TlsClientOptions& options) {
  return std::make_unique<TlsNetwork>(plain, options);
}

std::unique_ptr<Listener> MakeTlsListener(std::unique_ptr<Listener> plain,
                                          const TlsServerOptions& options) {
  return std::make_unique<TlsListener>(std::move(plain), options);
}

}  // namespace eshuf
