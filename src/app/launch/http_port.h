// A process's port for HTTP, which is under TLS if the settings name a certificate.
#pragma once

#include <memory>
#include <string>

#include "app/launch/settings.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/tls.h"

namespace eshuf {

class HttpPort {
 public:
  // Throws if the certificate or its key is unusable. `settings` must outlive it.
  HttpPort(std::unique_ptr<Listener> plain, const Settings& settings);

  Listener& listener() { return *listener_; }

  // Of the certificate that new connections get.
  [[nodiscard]] const CertificateState& certificate() const { return certificate_; }

  // Rereads the files until cancelled. While they are unusable, as in the middle of a renewal, the
  // last certificate stays.
  Task<> FollowRenewals(Host& host);

 private:
  Task<> Reread(Host& host);

  const Settings* settings_;
  std::unique_ptr<Listener> listener_;
  TlsListener* tls_ = nullptr;  // The same listener, or null without TLS.
  TlsIdentity identity_;
  CertificateState certificate_;
};

}  // namespace eshuf
