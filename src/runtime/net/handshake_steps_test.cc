// Each end of the handshake against a peer in memory, written from docs/internals/protocol.md.
#include <gmock/gmock.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>

#include "runtime/base/crypto.h"
#include "runtime/io/real_host.h"
#include "runtime/net/clear_frame.h"
#include "runtime/net/handshake.h"

namespace eshuf {
namespace {

using testing::HasSubstr;

constexpr std::string_view kSecret = "the cluster's secret";
constexpr uint64_t kServerId = 7;

// Is given what was written since the last step, and returns what is read next.
using Step = std::function<std::string(const std::string&)>;

// It closes after its last step.
class ScriptedStream final : public Stream {
 public:
  ScriptedStream(std::deque<Step> steps, std::string& written)
      : steps_(std::move(steps)), written_(&written) {}

  std::optional<size_t> TryRead(std::span<char> into) override {
    if (unread_.empty() && !steps_.empty()) {
      unread_ = steps_.front()(std::exchange(*written_, ""));
      steps_.pop_front();
    }
    if (unread_.empty()) return std::nullopt;
    const size_t count = unread_.copy(into.data(), into.size());
    unread_.erase(0, count);
    return count;
  }

  size_t TryWrite(std::span<const std::string_view> pieces) override {
    const size_t before = written_->size();
    for (const std::string_view piece : pieces) *written_ += piece;
    return written_->size() - before;
  }

  Task<> Readable() override { co_return; }
  Task<> Writable() override { co_return; }

 private:
  std::deque<Step> steps_;
  std::string* written_;
  std::string unread_;
};

std::string Framed(const Message& message) {
  return ClearFrame(TypeIdOf(message), message.SerializeAsString());
}

size_t FirstFrameSize(std::string_view bytes) {
  return sizeof(ClearHeader) + LoadAs<ClearHeader>(bytes.data()).size;
}

template <typename Kind>
Kind FirstMessage(const std::string& bytes) {
  Kind message;
  CHECK(
      message.ParseFromString(bytes.substr(0, FirstFrameSize(bytes)).substr(sizeof(ClearHeader))));
  return message;
}

std::string WelcomeWith(const std::string& proof) {
  pb::Welcome welcome;
  welcome.set_proof(proof);
  return Framed(welcome);
}

pb::Claims ReadersClaims() {
  pb::Claims claims;
  claims.set_scope(pb::Claims::READ);
  return claims;
}

class Steps : public testing::Test {
 protected:
  Steps() {
    challenge_.set_protocol(kProtocolVersion);
    challenge_.set_server(kServerId);
    challenge_.set_nonce(std::string(16, 'a'));
    hello_.set_protocol(kProtocolVersion);
    hello_.set_identity(pass_.identity());
    hello_.set_nonce(std::string(16, 'b'));
  }

  [[nodiscard]] std::string ProvenHello() const {
    pb::Hello hello = hello_;
    hello.clear_proof();
    hello.set_proof(HmacSha256(pass_.mac_key(), Framed(challenge_) + Framed(hello)));
    return Framed(hello);
  }

  [[nodiscard]] std::string Welcome() const {
    return WelcomeWith(
        HmacSha256(pass_.mac_key(), std::string("\7\0\0\0\0\0\0\0", 8) + hello_.nonce()));
  }

  // The first frame in one direction, holding this data.
  [[nodiscard]] std::string Sealed(std::string_view direction, std::string data) const {
    RecordCipher cipher(
        ExpandLabel(HmacSha256(pass_.key(), hello_.nonce()), direction, challenge_.nonce(), 32));
    std::string header;
    AppendAs(header, kDataFrame);
    AppendAs(header,
             static_cast<uint32_t>(data.size() | (static_cast<uint32_t>(Priority::kBatch) << 30U)));
    const AeadTag header_tag = cipher.Seal(header);
    const AeadTag data_tag = cipher.Seal(data);
    return std::string(View(header_tag)) + header + std::string(View(data_tag)) + data;
  }

  Task<std::string> Ask(Channel& channel) {
    pb::Peer server;
    server.set_id(kServerId);
    co_await Introduce(*host_, channel, server, pass_, false);
    co_await channel.SendData("ping");
    std::string answer(4, '\0');
    co_await channel.ReceiveData(answer);
    co_return answer;
  }

  Task<std::string> Answer(Channel& channel) {
    const Visitor visitor = co_await Admit(*host_, channel, kServerId, passes_);
    EXPECT_EQ(visitor.claims.scope(), pb::Claims::READ);
    std::string request(4, '\0');
    co_await channel.ReceiveData(request);
    co_await channel.SendData("pong");
    co_return request;
  }

  // Runs a real caller, who gets `challenge_` and then what `answer` makes of its request.
  Result<std::string> RunCaller(const Step& answer) {
    const std::deque<Step> steps{[&](const std::string& /*nothing*/) { return Framed(challenge_); },
                                 [&](const std::string& request) {
                                   hello_ = FirstMessage<pb::Hello>(request);
                                   return answer(request);
                                 }};
    Channel channel(*host_, std::make_unique<ScriptedStream>(steps, written_), 1s);
    return host_->Run(Try(Ask(channel)));
  }

  // Runs a real server, who gets `request` in answer to its challenge.
  Result<std::string> RunServer(const std::function<std::string()>& request) {
    const std::deque<Step> steps{[&](const std::string& challenge) {
      challenge_ = FirstMessage<pb::Challenge>(challenge);
      return request();
    }};
    Channel channel(*host_, std::make_unique<ScriptedStream>(steps, written_), 1s);
    return host_->Run(Try(Answer(channel)));
  }

  [[nodiscard]] std::string GoodRequest() const {
    return ProvenHello() + Sealed("c ap traffic", "ping");
  }
  [[nodiscard]] std::string GoodAnswer() const {
    return Welcome() + Sealed("s ap traffic", "pong");
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  PassKeys passes_{kSecret};
  pb::Pass pass_ = passes_.Make(ReadersClaims());
  pb::Challenge challenge_;
  pb::Hello hello_;
  std::string written_;
};

// Made with the HKDF and AES-SIV of Python's `cryptography`.
TEST_F(Steps, APassIsTheDocumentedOne) {
  EXPECT_EQ(Hex(pass_.identity()), "48b59dbb7b8d10af414554bac7f39008e5da03");
  EXPECT_EQ(Hex(pass_.key()), "183ef61cf5a97bf807400e536049f1890f8fb96111671b9db5a58a740f149733");
  EXPECT_EQ(Hex(pass_.mac_key()),
            "c497574c0816bc03e2cd506cd112bfcc0aa3f98f06d964d17b2a3699cedfbfdf");
}

TEST_F(Steps, OnlyAWholeAndUnchangedIdentityOpens) {
  const std::string& identity = pass_.identity();
  EXPECT_TRUE(passes_.Open(identity));
  EXPECT_TRUE(passes_.Open(passes_.Make({}).identity()));
  EXPECT_FALSE(PassKeys("another cluster's secret").Open(identity));
  for (size_t byte = 0; byte < identity.size(); ++byte) {
    std::string changed = identity;
    changed[byte] ^= 1;
    EXPECT_FALSE(passes_.Open(changed) || passes_.Open(identity.substr(0, byte))) << byte;
  }
}

TEST_F(Steps, ACallerSendsAndTakesTheDocumentedBytes) {
  Result<std::string> answer = RunCaller([&](const std::string& request) {
    EXPECT_EQ(request, GoodRequest());
    return GoodAnswer();
  });
  EXPECT_EQ(answer.value(), "pong");
}

TEST_F(Steps, SoDoesAServer) {
  EXPECT_EQ(RunServer([&] { return GoodRequest(); }).value(), "ping");
  EXPECT_EQ(written_, GoodAnswer());
}

TEST_F(Steps, ACallerOpensNoRecordWithoutTheServersProof) {
  for (const std::string& start : {std::string(), WelcomeWith(""), Welcome()}) {
    const auto answer = [&](const std::string& /*request*/) {
      return start + Sealed("s ap traffic", "pong");
    };
    EXPECT_TRUE(RunCaller(answer).Is(ErrorKind::kUnavailable));
  }
}

TEST_F(Steps, NothingOfACallersCanBeReflectedToIt) {
  EXPECT_TRUE(RunCaller([&](const std::string& /*request*/) {
                return WelcomeWith(hello_.proof()) + Sealed("s ap traffic", "pong");
              }).Is(ErrorKind::kUnavailable));
  EXPECT_TRUE(RunCaller([&](const std::string& request) {
                return Welcome() + request.substr(FirstFrameSize(request));
              }).Is(ErrorKind::kUnavailable));
}

TEST_F(Steps, AProofForOneServerDoesNotOpenAnother) {
  EXPECT_TRUE(RunServer([&] {
                challenge_.set_server(kServerId + 1);
                return GoodRequest();
              }).Is(ErrorKind::kDenied));
}

TEST_F(Steps, AConnectionThatIsCutAtAnyByteIsAnError) {
  for (size_t size = 0; size < GoodRequest().size(); ++size) {
    EXPECT_TRUE(
        RunServer([&] { return GoodRequest().substr(0, size); }).Is(ErrorKind::kUnavailable))
        << size;
  }
  for (size_t size = 0; size < GoodAnswer().size(); ++size) {
    const auto answer = [&](const std::string& /*request*/) {
      return GoodAnswer().substr(0, size);
    };
    EXPECT_TRUE(RunCaller(answer).Is(ErrorKind::kUnavailable)) << size;
  }
}

TEST_F(Steps, ANonceOfAnotherSizeIsRefused) {
  for (const size_t size : {0, 15, 130}) {
    hello_.set_nonce(std::string(size, 'b'));
    EXPECT_THAT(RunServer([&] { return GoodRequest(); }).error().what(), HasSubstr("nonce"));
    challenge_.set_nonce(std::string(size, 'a'));
    EXPECT_THAT(RunCaller({}).error().what(), HasSubstr("nonce"));
  }
}

TEST_F(Steps, ACallerSaysNothingToAnOlderServerAndMayTryAgain) {
  challenge_.clear_protocol();
  EXPECT_TRUE(RunCaller({}).Is(ErrorKind::kUnavailable));
  EXPECT_EQ(written_, "");
}

}  // namespace
}  // namespace eshuf
