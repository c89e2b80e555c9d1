#include "cluster/coordinator/probes/who_answers.h"

#include <string_view>
#include <utility>

#include "cluster/protocol/who_answers.pb.h"
#include "runtime/net/pass.h"

namespace eshuf {
namespace {

struct Answering {
  Task<pb::Answerer> Answer(const pb::WhoAnswers& question) {
    pb::Answerer answerer;
    answerer.set_id(id);
    if (!question.address().empty()) {
      const uint64_t other = co_await AskWhoAnswers(*host, secret, question.address());
      answerer.set_id(other);
    }
    co_return answerer;
  }

  Host* host;
  std::string secret;
  uint64_t id;
};

}  // namespace

Task<> ServeWhoAnswers(Host& host, RpcServer& server, std::string secret) {
  Answering answering{.host = &host, .secret = std::move(secret), .id = host.Random()};
  server.Handle(answering, &Answering::Answer);
  co_await Forever();
}

// A connection that is kept would still lead to where the name once did.
Task<uint64_t> AskWhoAnswers(Host& host, std::string secret, std::string asked,
                             std::string address) {
  RpcClient rpc(host, MakeClusterPass(secret), "", 1);
  pb::Peer peer;
  peer.set_address(asked);
  pb::WhoAnswers question;
  question.set_address(address);
  const Duration timeout = (address.empty() ? 1 : 2) * kPingTimeout;
  const pb::Answerer answerer = co_await rpc.Ask<pb::Answerer>(peer, question, timeout);
  co_return answerer.id();
}

bool IsOtherRelease(const Error& failure) {
  return std::string_view(failure.what()).find("versions differ: ") != std::string_view::npos;
}

}  // namespace eshuf
