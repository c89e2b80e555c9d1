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

// What makes clients refuse a certificate although they trust its authority.
struct CertificateState {
  int64_t expires = 0;  // Unix seconds, of whichever in the chain expires first. 0 without TLS.
  int64_t begins = 0;   // Of whichever begins last.
  bool misnamed = false;
};

// `host` is the name or address that clients dial. Throws kInvalid for unusable PEM.
CertificateState InspectCertificate(const std::string& certificate_pem, const std::string& host);

// A network that only connects. Connect ends with the handshake, and throws kDenied if the server's
// certificate is not trusted. `plain` must outlive it. Throws kInvalid for unusable PEM.
std::unique_ptr<Network> MakeTlsNetwork(Network& plain, const TlsClientOptions& options);

// Accept returns at once; the handshake happens within a stream's first reads and writes,
// which one task must make alone.
// Throws kInvalid for unusable PEM.
std::unique_ptr<Listener> MakeTlsListener(std::unique_ptr<Listener> plain,
                                          const TlsServerOptions& options);

}  // namespace eshuf
