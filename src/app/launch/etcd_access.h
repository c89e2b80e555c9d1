// The way to etcd, whose ports admit only holders of a certificate that follows from the secret.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "app/launch/settings.h"
#include "cluster/coordinator/meta/etcd_gateway.h"
#include "runtime/io/host.h"
#include "runtime/net/http_client.h"
#include "runtime/net/tls.h"

namespace eshuf {

struct EtcdCredentials {
  std::string authority_pem;
  TlsIdentity identity;  // Of members and their clients alike.
};

// Gives equal results on every machine and clock. The identity names the members' hosts.
EtcdCredentials DeriveEtcdCredentials(std::string_view secret,
                                      const std::vector<std::string>& member_bases);

std::string EtcdUrl(const std::string& member_base, PortOffset port);
std::vector<std::string> EtcdUrls(const std::vector<std::string>& member_bases, PortOffset port);

struct EtcdAccess {
  EtcdAccess(Host& host, std::string_view secret, const std::vector<std::string>& member_bases);

  EtcdCredentials credentials;
  std::unique_ptr<Network> network;
  HttpClient http;
  EtcdGateway gateway;
};

}  // namespace eshuf
