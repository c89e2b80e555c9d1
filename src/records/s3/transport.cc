#include "records/s3/transport.h"

#include <fstream>
#include <iterator>

#include "runtime/net/tls.h"

namespace eshuf {
namespace {

std::string ReadAuthorities(const std::string& path) {
  if (path.empty()) return "";
  std::ifstream file(path);
  std::string pem(std::istreambuf_iterator<char>(file), {});
  if (pem.empty()) throw Error(ErrorKind::kInvalid, "AWS_CA_BUNDLE: cannot read {}", path);
  return pem;
}

}  // namespace

Task<HttpDownload> S3Transport::Open(Url target, HttpRequest request, const HttpUpload& upload,
                                     const S3Settings& settings, Duration timeout) {
  std::optional<Proxy> proxy = ProxyFor(target, settings.proxies);
  if (proxy && !target.secure) {  // The proxy is asked for the whole URL, and needs no tunnel.
    request.path.insert(0, target.origin);
    request.headers.merge(proxy->headers);
    target = proxy->url;
    proxy.reset();
  }
  HttpClient& client = target.secure ? SecureClient(proxy, settings.ca_file) : plain_;
  return client.Open(target.origin, std::move(request), timeout, upload);
}

HttpClient& S3Transport::SecureClient(const std::optional<Proxy>& proxy,
                                      const std::string& ca_file) {
  SecureRoute& route = secure_[{proxy ? proxy->url.origin : "", ca_file}];
  if (route.client) return *route.client;
  const TlsClientOptions options{.ca_pem = ReadAuthorities(ca_file)};
  Network* carrier = &host_->network();
  if (proxy && proxy->url.secure) {
    route.to_proxy = MakeTlsNetwork(*carrier, options);
    carrier = route.to_proxy.get();
  }
  if (proxy) {
    route.tunnel = MakeTunnelNetwork(*host_, *carrier, *proxy);
    carrier = route.tunnel.get();
  }
  route.tls = MakeTlsNetwork(*carrier, options);
  route.client = std::make_unique<HttpClient>(*host_, route.tls.get());
  return *route.client;
}

}  // namespace eshuf
