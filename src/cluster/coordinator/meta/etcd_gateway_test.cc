#include "cluster/coordinator/meta/etcd_gateway.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cluster/coordinator/meta/etcd_damage.h"
#include "cluster/coordinator/meta/etcd_meta_store.h"
#include "runtime/io/rank.h"
#include "runtime/io/real_host.h"
#include "runtime/net/http_server.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

// All turns but one are taken by calls that get no answer, so the others reach the member one by
// one, in the order of the line.
class EtcdLineTest : public testing::Test {
 protected:
  EtcdLineTest() {
    serving_.Spawn(ServeHttp(*host_, *listener_, std::bind_front(&EtcdLineTest::Answer, this), {}));
    for (size_t turn = 1; turn < EtcdGateway::kCallsAtOnce; ++turn) {
      serving_.Spawn(Call("unanswered"));
    }
    Add("under-way", {});
  }

  void Add(std::string name, TaskTraits traits) {
    calls_.Spawn(WithTraits(*host_, traits, Call(std::move(name))));
  }

  // With more calls that go first than there are turns. The member answers each, slowly.
  void KeepBusy() {
    for (size_t caller = 0; caller < 2 * EtcdGateway::kCallsAtOnce; ++caller) {
      serving_.Spawn(CallSlowly());
    }
  }

  std::vector<std::string> Served() {
    host_->Run(Within(*host_, 30s, "the line", calls_.Join()));
    return served_;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();

 private:
  Task<> Call(std::string name) { co_await gateway_.Read(std::move(name), nlohmann::json()); }

  Task<> CallSlowly() {
    while (true) (void)co_await Try(Call("slow"));
  }

  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    const std::string name = request.path.substr(request.path.rfind('/') + 1);
    if (name == "unanswered") co_await Forever();
    if (name == "slow") {
      co_await host_->Sleep(20ms);
    } else {
      served_.push_back(name);
    }
    co_await reply.Send(JsonResponse(nlohmann::json::object()));
  }

  std::unique_ptr<Listener> listener_ = host_->network().Listen("127.0.0.1:0");
  HttpClient http_{*host_};
  EtcdGateway gateway_{*host_, http_, {"http://" + listener_->address()}};
  std::vector<std::string> served_;
  TaskGroup serving_{*host_};
  TaskGroup calls_{*host_};
};

TEST_F(EtcdLineTest, ARequestGoesBeforeTheHealerAndAfterTheCoordinatorsOtherWork) {
  Add("healer", {.priority = Priority::kBackground});
  Add("request", {.rank = RankAt(host_->Now() + 100ms)});
  Add("board", {});
  EXPECT_THAT(Served(), ElementsAre("under-way", "board", "request", "healer"));
}

TEST_F(EtcdLineTest, TheHealerGoesBeforeARequestThatStandsFarBack) {
  Add("request", {.rank = RankAt(host_->Now() + 1min)});
  Add("healer", {.priority = Priority::kBackground});
  EXPECT_THAT(Served(), ElementsAre("under-way", "healer", "request"));
}

TEST_F(EtcdLineTest, TheHealerGetsATurnAlthoughOtherWorkKeepsTheLineFull) {
  Add("healer", {.priority = Priority::kBackground});
  KeepBusy();
  EXPECT_THAT(Served(), ElementsAre("under-way", "healer"));
}

// Of a member whose values are so wide that it cannot send 100 of them in time.
Task<> AnswerOnlySmallPages(const HttpRequest& request, HttpReply& reply) {
  const nlohmann::json asked = nlohmann::json::parse(request.body);
  if (asked.value("limit", 0) >= 100 && !asked.at("range_end").get<std::string>().empty()) {
    co_await Forever();
  }
  const nlohmann::json entry{{"key", "YQ=="}, {"value", "Yg=="}};
  co_await reply.Send(JsonResponse({{"header", {{"revision", "7"}}}, {"kvs", {entry}}}));
}

TEST(EtcdPages, AListingOfAllAndTheMembersComparisonGetPastWideValues) {
  const std::unique_ptr<RealHost> host = RealHost::Make();
  const std::unique_ptr<Listener> listener = host->network().Listen("127.0.0.1:0");
  HttpClient http(*host);
  EtcdGateway gateway(*host, http, {"http://" + listener->address()});
  TaskGroup serving(*host);
  serving.Spawn(ServeHttp(*host, *listener, AnswerOnlySmallPages, {}));
  EtcdMetaStore meta(gateway);
  std::vector<KeySpan> all = {{"catalog/", "catalog0"}};
  EXPECT_EQ(host->Run(meta.ListSpans(all, 0, SIZE_MAX)).entries.size(), 1);
  EXPECT_TRUE(host->Run(EtcdMembersAgree(gateway)));
}

}  // namespace
}  // namespace eshuf
