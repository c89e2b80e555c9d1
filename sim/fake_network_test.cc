#include <gtest/gtest.h>

#include <array>
#include <memory>
#include <string_view>

#include "sim/script.h"

namespace eshuf::sim {
namespace {

Task<> CutALinkWithBytesOnIt(Cluster& cluster, ApiClient& /*api*/) {
  Server& server = cluster.coordinators.front();
  const std::unique_ptr<Listener> listener = server.process.network().Listen(server.Address(":1"));
  const std::unique_ptr<Stream> out =
      co_await cluster.client.network().Connect(listener->address());
  const std::unique_ptr<Stream> in = co_await listener->Accept();
  EXPECT_EQ(out->TryWrite(std::array<std::string_view, 1>{"bytes"}), 5);
  co_await cluster.client.Sleep(1s);
  EXPECT_EQ(in->BytesArrived(), 5);
  cluster.client.network().Cut(server.process.network());
  const size_t arrived = in->BytesArrived();
  std::array<char, 5> into{};
  EXPECT_EQ(in->TryRead(into), arrived);
}

TEST(FakeNetwork, BytesThatHaveArrivedCanBeRead) {
  EXPECT_EQ(Play(1, {.machines = 1}, CutALinkWithBytesOnIt).violation, "");
}

}  // namespace
}  // namespace eshuf::sim
