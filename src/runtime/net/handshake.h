// Opens a channel with Bellare and Rogaway's AKEP2: both ends come to share fresh keys, if the
// caller's pass is this cluster's. The caller's first request travels with its Hello, and the first
// answer with the server's Welcome. See docs/internals/protocol.md.
#pragma once

#include <cstdint>
#include <string_view>

#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/channel.h"
#include "runtime/net/http.h"
#include "runtime/net/pass.h"
#include "runtime/net/rpc.pb.h"

namespace eshuf {

// Raise it when processes can no longer work with those of the last release. 0.1.0 had 1.
inline constexpr uint32_t kProtocolVersion = 8;

// HTTP requests and answers of this type name the version in this header.
inline constexpr std::string_view kProtobufType = "application/x-protobuf";
inline constexpr const char* kProtocolHeader = "eshuf-protocol";

// Throws kInvalid unless `other`, which sent these headers, can work with this process.
void RequireSameVersion(const HttpHeaders& headers, std::string_view other);

// The caller's side. Throws kUnavailable if the server is of another version or is not `server`. If
// the pass is wrong, the channel's first receiving call does. Anyone could have forged these
// answers, so none has a kind that would end a job or keep a reader from the next copy.
Task<> Introduce(Host& host, Channel& channel, const pb::Peer& server, const pb::Pass& pass,
                 bool remote);

struct Visitor {
  pb::Claims claims;
  bool remote = false;
};

// The server's side. Throws kInvalid if the caller is of another version, and kDenied if its pass
// is wrong; the channel is then still in the clear.
Task<Visitor> Admit(Host& host, Channel& channel, uint64_t server_id, const PassKeys& passes);

}  // namespace eshuf
