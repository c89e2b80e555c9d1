#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include <string>
#include <thread>
#include <vector>

#include "runtime/base/bytes.h"
#include "runtime/io/address.h"
#include "runtime/io/real_host.h"
#include "runtime/io/stream_io.h"
#include "runtime/io/test_address.h"

namespace eshuf {
namespace {

class Tcp : public testing::Test {
 protected:
  Task<> Write(Stream& stream, std::string_view bytes) {
    co_await WriteAll(*host_, stream, std::span(&bytes, 1), kForever);
  }

  Task<> WriteAndClose(std::unique_ptr<Stream> stream, std::string_view bytes) {
    co_await Write(*stream, bytes);
    stream.reset();
  }

  Task<> WriteForEver(Stream& stream) {
    while (true) co_await Write(stream, std::string(kMiB, 'x'));
  }

  Task<std::string> ReadToEnd(Stream& stream, size_t bytes_per_read = 64 * kKiB) {
    std::string all;
    std::string piece(bytes_per_read, '\0');
    while (const size_t count = co_await ReadSome(*host_, stream, piece, kForever)) {
      all.append(piece, 0, count);
    }
    co_return all;
  }

  // The loop gets no turn meanwhile, as if the process had been stopped.
  Task<> AnswerAndPause(std::span<const std::unique_ptr<Stream>> streams, Duration pause) {
    for (const auto& stream : streams) co_await Write(*stream, "answer");
    std::this_thread::sleep_for(pause);
  }

  Task<> CountTurns(size_t& turns) {
    for (;; ++turns) co_await host_->Sleep(0s);
  }

  Result<std::unique_ptr<Stream>> Connect(const std::string& address) {
    return host_->Run(Try(host_->network().Connect(address)));
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  std::unique_ptr<Listener> listener_ = host_->network().Listen(AnyOwnPort());
  std::unique_ptr<Stream> client_ = std::move(Connect(listener_->address()).value());
  std::unique_ptr<Stream> server_ = host_->Run(listener_->Accept());
};

TEST_F(Tcp, AReaderThatHasWaitedForManyBytesStillLearnsOfOne) {
  host_->Run(Write(*client_, "a"));
  host_->Run(WaitAtMost(*host_, server_->ReadableFor(1000), 1ms));
  std::string bytes(10, '\0');
  EXPECT_EQ(host_->Run(ReadSome(*host_, *server_, bytes, kForever)), 1);
  host_->Run(Write(*client_, "b"));
  EXPECT_EQ(host_->Run(ReadSome(*host_, *server_, bytes, kForever)), 1);
  client_.reset();
  host_->Run(server_->ReadableFor(1000));
  EXPECT_EQ(host_->Run(ReadToEnd(*server_)), "");
}

TEST_F(Tcp, DeliversMoreThanItsBuffersHoldAndThenTheClose) {
  std::string sent;
  for (uint64_t i = 0; i < 4 * kMiB; ++i) AppendAs(sent, i);
  TaskGroup writer(*host_);
  writer.Spawn(WriteAndClose(std::move(client_), sent));
  EXPECT_TRUE(host_->Run(ReadToEnd(*server_)) == sent);
}

TEST_F(Tcp, WritesAnyNumberOfPiecesInOrder) {
  std::vector<std::string_view> pieces(200);
  std::string expected;
  for (int i = 0; i < 300; ++i) expected += pieces.emplace_back(i % 2 == 0 ? "ab" : "c");
  host_->Run(WriteAll(*host_, *client_, pieces, kForever));
  client_.reset();
  EXPECT_EQ(host_->Run(ReadToEnd(*server_)), expected);
}

TEST_F(Tcp, CancelledWaitsLoseNoData) {
  for (int i = 0; i < 1000; ++i) host_->Run(Race(*host_, server_->Readable(), host_->Sleep(0s)));
  host_->Run(Write(*client_, "late"));
  host_->Run(host_->Sleep(5ms));  // The edge comes with nobody waiting.
  host_->Run(server_->Readable());
  client_.reset();
  EXPECT_EQ(host_->Run(ReadToEnd(*server_)), "late");
}

TEST_F(Tcp, ClosingWithAWaitOutstandingReachesThePeer) {
  host_->Run(Race(*host_, server_->Readable(), host_->Sleep(0s)));
  server_.reset();
  EXPECT_EQ(host_->Run(ReadToEnd(*client_)), "");
}

TEST_F(Tcp, ACloseThatArrivesWithTheLastBytesIsNotMissed) {
  host_->Run(WriteAndClose(std::move(client_), "last"));
  host_->Run(host_->Sleep(5ms));  // One edge tells of both.
  EXPECT_EQ(host_->Run(Within(*host_, 60s, "the close", ReadToEnd(*server_))), "last");
}

TEST_F(Tcp, AfterAPauseEveryAnswerThatCameInTimeBeatsItsTimeout) {
  std::vector<std::unique_ptr<Stream>> callers;
  std::vector<std::unique_ptr<Stream>> callees;
  for (int i = 0; i < 400; ++i) {
    callers.push_back(std::move(Connect(listener_->address()).value()));
    callees.push_back(host_->Run(listener_->Accept()));
  }
  TaskGroup waits(*host_);
  for (const auto& caller : callers) waits.Spawn(Within(*host_, 1s, "callee", caller->Readable()));
  waits.Spawn(AnswerAndPause(callees, 1100ms));
  EXPECT_NO_THROW(host_->Run(waits.Join()));
}

TEST_F(Tcp, AReaderThatNeverRunsDryLetsOthersRun) {
  const std::string sent(10'000, 'x');
  host_->Run(WriteAndClose(std::move(client_), sent));
  size_t turns = 0;
  TaskGroup other(*host_);
  other.Spawn(CountTurns(turns));
  EXPECT_EQ(host_->Run(ReadToEnd(*server_, 1)), sent);
  EXPECT_GT(turns, 10);
}

TEST_F(Tcp, WritingToAClosedPeerThrowsInsteadOfKillingTheProcess) {
  server_.reset();
  EXPECT_TRUE(host_->Run(Try(WriteForEver(*client_))).Is(ErrorKind::kUnavailable));
  EXPECT_TRUE(host_->Run(Try(WriteForEver(*client_))).Is(ErrorKind::kUnavailable));
}

TEST_F(Tcp, ARefusedConnectionNamesTheAddress) {
  const std::string address = listener_->address();
  listener_.reset();
  const auto stream = Connect(address);
  ASSERT_TRUE(stream.Is(ErrorKind::kUnavailable));
  EXPECT_THAT(stream.error().what(), testing::HasSubstr(address + ": Connection refused"));
}

TEST_F(Tcp, ARestartedServerGetsItsPortBackButASecondOneDoesNot) {
  const std::string address = listener_->address();
  EXPECT_THROW(host_->network().Listen(address), Error);
  server_.reset();
  listener_.reset();
  EXPECT_EQ(host_->network().Listen(address)->address(), address);
}

TEST_F(Tcp, ConnectsByNameAlsoAfterCancelledLookups) {
  const auto named = host_->network().Listen("127.0.0.1:0");
  const std::string address =
      JoinAddress({.host = "localhost", .port = SplitAddress(named->address()).port});
  for (int i = 0; i < 20; ++i) {
    static_cast<void>(host_->Run(Try(Within(*host_, 0s, "", host_->network().Connect(address)))));
  }
  EXPECT_TRUE(Connect(address).ok());
}

TEST_F(Tcp, AcceptOutlastsALackOfDescriptors) {
  const auto waiting = Connect(listener_->address());
  rlimit before{};
  getrlimit(RLIMIT_NOFILE, &before);
  const rlimit none{.rlim_cur = 0, .rlim_max = before.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  const auto starved = host_->Run(Try(Within(*host_, 10ms, "accept", listener_->Accept())));
  setrlimit(RLIMIT_NOFILE, &before);
  EXPECT_THAT(starved.error().what(), testing::HasSubstr("no answer"));
  EXPECT_NE(host_->Run(listener_->Accept()), nullptr);
}

TEST(Address, SplitsAndJoins) {
  for (const char* address : {"a.example:80", "10.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(JoinAddress(SplitAddress(address)), address);
  }
  EXPECT_EQ(SplitAddress("[::1]:7").host, "::1");
  for (const char* address : {"", "a", "a:", ":1", "a:65536", "a:-1", "a:1x", "::1:7", "[]:1"}) {
    EXPECT_THROW(SplitAddress(address), Error) << address;
  }
}

}  // namespace
}  // namespace eshuf
