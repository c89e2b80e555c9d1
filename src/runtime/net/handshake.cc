#include "runtime/net/handshake.h"

#include <algorithm>
#include <optional>
#include <string>
#include <utility>

#include "runtime/base/crypto.h"
#include "runtime/net/clear_frame.h"
#include "runtime/net/record_cipher.h"

namespace eshuf {
namespace {

constexpr size_t kNonceBytes = 16;

std::string NewNonce(Host& host) {
  std::string nonce;
  while (nonce.size() < kNonceBytes) AppendAs(nonce, host.Random());
  return nonce;
}

std::string FrameOf(const Message& message) {
  return ClearFrame(TypeIdOf(message), message.SerializeAsString());
}

// Nothing else bounds what a stranger puts into the key derivation.
void RequireNonce(std::string_view nonce) {
  if (nonce.size() != kNonceBytes) {
    throw Error(ErrorKind::kUnavailable, "the handshake has a nonce of {} bytes", nonce.size());
  }
}

// In AKEP2's terms, the server is A and the pass's identity is B.

// The MAC of (B, A, rA, rB), and of all else in both messages. `hello` is still without it.
std::string CallerProof(const pb::Pass& pass, const pb::Challenge& challenge,
                        const pb::Hello& hello) {
  return HmacSha256(pass.mac_key(), FrameOf(challenge) + FrameOf(hello));
}

// The MAC of (A, rB). Those 24 bytes are too few to be taken for the text of a caller's proof.
std::string ServerProof(const pb::Pass& pass, const pb::Challenge& challenge,
                        const pb::Hello& hello) {
  std::string text;
  AppendAs<uint64_t>(text, challenge.server());
  return HmacSha256(pass.mac_key(), text + hello.nonce());
}

struct Ciphers {
  RecordCipher from_caller;
  RecordCipher from_server;
};

// The session key follows from rB alone. With rA as the context, either end's nonce is enough to
// make the traffic secrets fresh.
Ciphers CiphersFor(const pb::Pass& pass, const pb::Challenge& challenge, const pb::Hello& hello) {
  const std::string session_key = HmacSha256(pass.key(), hello.nonce());
  const auto cipher = [&](std::string_view label) {
    return RecordCipher(ExpandLabel(session_key, label, challenge.nonce(), 32));
  };
  return {.from_caller = cipher("c ap traffic"), .from_server = cipher("s ap traffic")};
}

void RequireSameVersion(uint32_t protocol, std::string_view other, ErrorKind kind) {
  if (protocol == kProtocolVersion) return;
  const bool older = protocol < kProtocolVersion;
  throw Error(kind,
              "versions differ: {} speaks protocol {}, of {} eshuf, and its peer protocol {}. "
              "Upgrade all of the cluster's processes and clients to the same release",
              other, std::max(protocol, 1U), older ? "an older" : "a newer", kProtocolVersion);
}

// The server speaks first. If the last packet of TCP's own handshake was lost, it would learn of
// the connection only after a second, but any byte tells it. So the caller then sends the start of
// its Hello's frame, which is always the same. Returns how many bytes it sent.
Task<size_t> NudgeIfSilent(Host& host, Channel& channel) {
  constexpr Duration kSilenceMax = kPingTimeout / 10;
  if (channel.Quiet()) (void)co_await Try(Within(host, kSilenceMax, "peer", channel.Arrival()));
  if (!channel.Quiet()) co_return 0;
  std::string type;
  AppendAs(type, TypeIdOf(pb::Hello()));
  co_await channel.SendClear(type);
  co_return type.size();
}

}  // namespace

void RequireSameVersion(const HttpHeaders& headers, std::string_view other) {
  RequireSameVersion(ParseWholeNumber<uint32_t>(HeaderOf(headers, kProtocolHeader)).value_or(0),
                     other, ErrorKind::kInvalid);
}

Task<> Introduce(Host& host, Channel& channel, const pb::Peer& server, const pb::Pass& pass,
                 bool remote) {
  const size_t sent_early = co_await NudgeIfSilent(host, channel);
  pb::Challenge challenge;
  co_await channel.ReceiveClear(challenge);
  RequireSameVersion(challenge.protocol(), server.address(), ErrorKind::kUnavailable);
  RequireNonce(challenge.nonce());
  if (challenge.server() != server.id()) {
    throw Error(ErrorKind::kUnavailable, "{} is now another process's address", server.address());
  }
  pb::Hello hello;
  hello.set_protocol(kProtocolVersion);
  hello.set_nonce(NewNonce(host));
  hello.set_identity(pass.identity());
  hello.set_remote(remote);
  hello.set_proof(CallerProof(pass, challenge, hello));
  Ciphers ciphers = CiphersFor(pass, challenge, hello);
  channel.Secure(std::move(ciphers.from_caller), std::move(ciphers.from_server),
                 FrameOf(hello).substr(sent_early), ServerProof(pass, challenge, hello));
}

Task<Visitor> Admit(Host& host, Channel& channel, uint64_t server_id, const PassKeys& passes) {
  pb::Challenge challenge;
  challenge.set_protocol(kProtocolVersion);
  challenge.set_server(server_id);
  challenge.set_nonce(NewNonce(host));
  co_await channel.SendClear(FrameOf(challenge));
  pb::Hello hello;
  co_await channel.ReceiveClear(hello);
  RequireSameVersion(hello.protocol(), "the caller", ErrorKind::kInvalid);
  RequireNonce(hello.nonce());

  const std::string proof = hello.proof();
  hello.clear_proof();
  const std::optional<OpenedPass> opened = passes.Open(hello.identity());
  if (!opened || !SecretsEqual(proof, CallerProof(opened->pass, challenge, hello))) {
    throw Error(ErrorKind::kDenied, "the caller does not hold this cluster's secret");
  }
  pb::Welcome welcome;
  welcome.set_proof(ServerProof(opened->pass, challenge, hello));
  Ciphers ciphers = CiphersFor(opened->pass, challenge, hello);
  channel.Secure(std::move(ciphers.from_server), std::move(ciphers.from_caller), FrameOf(welcome));
  co_return Visitor{.claims = opened->claims, .remote = hello.remote()};
}

}  // namespace eshuf
