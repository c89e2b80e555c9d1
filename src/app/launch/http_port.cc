#include "app/launch/http_port.h"

#include <utility>

#include "app/launch/settings.h"

namespace eshuf {
namespace {

constexpr Duration kRereadPeriod = 2 * kSlowPoll;

TlsIdentity ReadIdentity(const Settings& settings) {
  return {ReadSmallFile(settings.tls_certificate_file), ReadSmallFile(settings.tls_key_file)};
}

}  // namespace

HttpPort::HttpPort(std::unique_ptr<Listener> plain, const Settings& settings)
    : settings_(&settings), listener_(std::move(plain)) {
  if (settings.tls_key_file.empty()) return;
  identity_ = ReadIdentity(settings);
  std::unique_ptr<TlsListener> tls = MakeTlsListener(std::move(listener_), {.identity = identity_});
  tls_ = tls.get();
  listener_ = std::move(tls);
  certificate_ = InspectCertificate(identity_.certificate_pem, settings.advertised_host);
}

Task<> HttpPort::FollowRenewals(Host& host) {
  if (tls_ == nullptr) {
    Signal never;
    co_await never.Wait();
  }
  for (std::string logged;;) {
    co_await host.Sleep(kRereadPeriod);
    const Result<> reread = co_await Try(Reread(host));
    const std::string failure = reread.ok() ? "" : reread.error().what();
    if (std::exchange(logged, failure) != failure && !reread.ok()) {
      host.Log("certificate_unusable", "the earlier one stays: {}", failure);
    }
  }
}

Task<> HttpPort::Reread(Host& host) {
  TlsIdentity read;
  co_await host.Offload([&] { read = ReadIdentity(*settings_); });
  if (read.certificate_pem == identity_.certificate_pem && read.key_pem == identity_.key_pem) {
    co_return;
  }
  const CertificateState state =
      InspectCertificate(read.certificate_pem, settings_->advertised_host);
  tls_->Renew({.identity = read});
  identity_ = std::move(read);
  certificate_ = state;
  host.Log("certificate_renewed", "{}", settings_->tls_certificate_file);
}

}  // namespace eshuf
