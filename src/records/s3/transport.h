// Sends HTTP requests by the proxies and authorities of the AWS settings.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>

#include "records/s3/proxy.h"
#include "records/s3/settings.h"
#include "runtime/base/task.h"
#include "runtime/net/http_client.h"

namespace eshuf {

// For a store that moves no byte.
constexpr Duration kS3Timeout = 30s;

class S3Transport {
 public:
  explicit S3Transport(Host& host) : host_(&host), plain_(host) {}

  // As HttpClient::Open.
  Task<HttpDownload> Open(Url target, HttpRequest request, const HttpUpload& upload,
                          const S3Settings& settings, Duration timeout);

 private:
  // A client for https. Each member uses those before it.
  struct SecureRoute {
    std::unique_ptr<Network> to_proxy;  // Only if that is itself reached by https.
    std::unique_ptr<Network> tunnel;
    std::unique_ptr<Network> tls;
    std::unique_ptr<HttpClient> client;
  };

  HttpClient& SecureClient(const std::optional<Proxy>& proxy, const std::string& ca_file);

  Host* host_;
  // By the proxy's origin and the authorities' file. Made at the first need, as they take memory.
  std::map<std::pair<std::string, std::string>, SecureRoute> secure_;
  HttpClient plain_;
};

}  // namespace eshuf
