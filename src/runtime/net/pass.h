// Passes: the pre-shared keys with which callers open connections. A server keeps none, since it
// can make each one's keys again from its identity and the cluster's secret.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "runtime/net/rpc.pb.h"

namespace eshuf {

struct OpenedPass {
  pb::Pass pass;
  pb::Claims claims;
};

class PassKeys {
 public:
  explicit PassKeys(std::string_view secret);

  // The same claims give the same pass.
  [[nodiscard]] pb::Pass Make(const pb::Claims& claims) const;

  // No value unless Make gave this identity.
  [[nodiscard]] std::optional<OpenedPass> Open(std::string_view identity) const;

 private:
  [[nodiscard]] pb::Pass WithKeys(std::string_view identity) const;

  std::string root_;
  std::string sealing_key_;

  // The last pass of a cluster's process. It is nearly every caller's, and opening it costs more
  // than a handshake's MACs.
  mutable OpenedPass cluster_;
};

pb::Pass MakePass(std::string_view secret, const pb::Claims& claims);
pb::Pass MakeClusterPass(std::string_view secret, const pb::ClusterName& cluster);

// It names no cluster, so the processes of any with this secret take it.
pb::Pass MakeClusterPass(std::string_view secret);

}  // namespace eshuf
