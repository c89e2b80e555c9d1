// What a coordinator is started with.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "cluster/coordinator/membership/forgetting.h"
#include "runtime/net/tls.h"

namespace eshuf {

struct CoordinatorOptions {
  std::string name;
  std::string machine;  // As its workers call it, if it has any.
  std::string rack;     // Empty if none was named.
  std::string secret;
  uint32_t copies = 2;  // Of epochs.
  Duration forget_after = kForgetAfterDefault;
  bool has_nodes = true;  // False under `eshuf cluster up`, where SIGTERM never drains.

  // How other coordinators reach the RPC listener: "HOST:PORT". If empty, the listener's address.
  std::string address;

  // The addresses of all the cluster's coordinators, whether they run or not.
  std::vector<std::string> all_addresses;
  std::vector<std::string> all_api_addresses;  // As in --coordinators. It may be empty.

  // The RPC address of a worker that has not been heard, or nothing if its name does not tell.
  std::function<std::string(const std::string& name)> address_of_worker =
      [](const std::string& /*name*/) { return ""; };

  CertificateState certificate;  // Of the API.

  // Of datasets and documents. What was stored with a higher number of `copies` keeps that, so that
  // one host's mistaken flag deletes nothing.
  [[nodiscard]] uint32_t DocumentCopies(uint32_t stored_with = 0) const {
    const uint32_t most = std::max(copies, stored_with);
    return most == 1 ? 1 : most + 1;
  }
};

}  // namespace eshuf
