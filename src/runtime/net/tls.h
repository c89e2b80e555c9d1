// TLS 1.2 and later over any Network or Listener.
#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "runtime/io/network.h"

namespace eshuf {

// A certificate, followed by any intermediate ones, and its unencrypted private key.
struct TlsIdentity {
  std::string certificate_pem;
  std::string key_pem;
};

struct TlsClientOptions {
  std::string ca_pem;       // The authorities to trust. If empty, the system's, or SSL_CERT_FILE's.
  std::string server_name;  // What a server's certificate must name. If empty, the host dialled.
  TlsIdentity identity;     // Shown to servers that ask for one. May be empty.
};

struct TlsServerOptions {
  TlsIdentity identity;
  std::string client_ca_pem;  // Unless empty, clients must show a certificate from one of these.
};

// When the first of these certificates expires, in Unix seconds. Throws kInvalid for unusable PEM.
int64_t CertificateExpiry(const std::string& certificate_pem);

// A network that only connects. Connect ends with the handshake, and throws kDenied if the server's
// certificate is not trusted. `plain` must outlive it. Throws kInvalid for unusable PEM.
std::unique_ptr<Network> MakeTlsNetwork(Network& plain, const TlsClientOptions& options);

// Accept returns at once; the handshake happens within a stream's first reads and writes,
// which one task must make alone.
// Throws kInvalid for unusable PEM.
std::unique_ptr<Listener> MakeTlsListener(std::unique_ptr<Listener> plain,
                                          const TlsServerOptions& options);

}  // namespace eshuf
