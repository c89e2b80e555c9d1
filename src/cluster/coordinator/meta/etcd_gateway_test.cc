#include "cluster/coordinator/meta/etcd_gateway.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "cluster/coordinator/meta/etcd_damage.h"
#include "cluster/coordinator/meta/etcd_meta_store.h"
#include "runtime/base/base64.h"
#include "runtime/io/rank.h"
#include "runtime/io/real_host.h"
#include "runtime/io/test_address.h"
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
    TakeTurns(EtcdGateway::kCallsAtOnce - 1, {});
    Add("under-way", {});
  }

  void Add(std::string name, TaskTraits traits) {
    calls_.Spawn(WithTraits(*host_, traits, Call(std::move(name))));
  }

  void TakeTurns(size_t count, TaskTraits traits) {
    for (; count > 0; --count) serving_.Spawn(WithTraits(*host_, traits, CallInVain()));
  }

  std::vector<std::string> Served() {
    host_->Run(Within(*host_, 30s, "the line", calls_.Join()));
    return served_;
  }

  std::unique_ptr<RealHost> host_ = RealHost::Make();
  size_t turns_given_back_ = 0;

 private:
  Task<> Call(std::string name) { co_await gateway_.Read(std::move(name), nlohmann::json()); }

  Task<> CallInVain() {
    (void)co_await Try(Call("unanswered"));
    ++turns_given_back_;
  }

  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    const std::string name = request.path.substr(request.path.rfind('/') + 1);
    if (name == "unanswered") co_await Forever();
    served_.push_back(name);
    co_await reply.Send(JsonResponse(nlohmann::json::object()));
  }

  std::unique_ptr<Listener> listener_ = host_->network().Listen(AnyOwnPort());
  HttpClient http_{*host_};
  EtcdGateway gateway_{*host_, http_, {"http://" + listener_->address()}};
  std::vector<std::string> served_;
  TaskGroup serving_{*host_};
  TaskGroup calls_{*host_};
};

TEST_F(EtcdLineTest, ARequestGoesAfterTheCoordinatorsOtherWorkAndDoesNotWaitForTheHealer) {
  TakeTurns(100, {.priority = Priority::kBackground});
  Add("request", {.rank = RankAt(host_->Now() + 1min)});
  Add("board", {});
  EXPECT_THAT(Served(), ElementsAre("under-way", "board", "request"));
  EXPECT_EQ(turns_given_back_, 0);
}

TEST_F(EtcdLineTest, TheHealerDoesNotWaitForOtherWork) {
  TakeTurns(100, {});
  Add("healer", {.priority = Priority::kBackground});
  EXPECT_THAT(Served(), testing::UnorderedElementsAre("under-way", "healer"));
  EXPECT_EQ(turns_given_back_, 0);
}

// A member of `cluster`, with the list of hosts `hosts`.
struct NamedMember {
  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    if (request.path.ends_with("/put")) ++writes;
    const nlohmann::json self{{"ID", "1"}, {"name", "self@" + hosts}};
    const nlohmann::json header{{"cluster_id", cluster}, {"member_id", "1"}, {"revision", "7"}};
    co_await reply.Send(JsonResponse({{"header", header}, {"members", {self}}}));
  }

  std::string cluster;
  std::string hosts;
  int writes = 0;
};

// Each member is the preferred one in turn. Returns the writes of the first two, and the third.
std::vector<int> WriteTo(std::vector<NamedMember> members) {
  const std::unique_ptr<RealHost> host = RealHost::Make();
  std::vector<std::unique_ptr<Listener>> listeners;
  std::vector<std::string> urls;
  HttpClient http(*host);
  TaskGroup serving(*host);
  for (NamedMember& member : members) {
    Listener& listener = *listeners.emplace_back(host->network().Listen(AnyOwnPort()));
    urls.push_back("http://" + listener.address());
    serving.Spawn(ServeHttp(*host, listener, std::bind_front(&NamedMember::Answer, &member), {}));
  }
  for (size_t preferred = 0; preferred < members.size(); ++preferred) {
    EtcdGateway gateway(*host, http, urls, "a,b,c");
    gateway.Prefer(preferred);
    std::ignore = host->Run(Try(gateway.Write("kv/put", nlohmann::json::object())));
  }
  return {members[0].writes + members[1].writes, members[2].writes};
}

TEST(EtcdGateway, NoWriteGoesToAMemberOfAnotherCluster) {
  const NamedMember own{"1", "a+b+c"};
  EXPECT_THAT(WriteTo({own, own, {"2", "c"}}), ElementsAre(3, 0));
  EXPECT_THAT(WriteTo({own, own, {"2", "a+b+c"}}), ElementsAre(3, 0));
}

TEST(EtcdGateway, AnotherClusterIsNotBelievedEvenAtMostAddresses) {
  const NamedMember stranger{"2", "a+b+d"};
  EXPECT_THAT(WriteTo({stranger, stranger, {"1", "a+b+c"}}), ElementsAre(0, 0));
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
  const std::unique_ptr<Listener> listener = host->network().Listen(AnyOwnPort());
  HttpClient http(*host);
  EtcdGateway gateway(*host, http, {"http://" + listener->address()});
  TaskGroup serving(*host);
  serving.Spawn(ServeHttp(*host, *listener, AnswerOnlySmallPages, {}));
  EtcdMetaStore meta(gateway);
  std::vector<KeySpan> all = {{"catalog/", "catalog0"}};
  EXPECT_EQ(host->Run(meta.ListSpans(all, 0, SIZE_MAX)).entries.size(), 1);
  EXPECT_TRUE(host->Run(EtcdMembersAgree(gateway)));
}

// A member with 20 small entries and then 80 wide ones, which notes its largest answer.
struct WideMember {
  static constexpr size_t kEntries = 100;
  static constexpr size_t kWideBytes = 200'000;

  Task<> Answer(const HttpRequest& request, HttpReply& reply) {
    const nlohmann::json asked = nlohmann::json::parse(request.body);
    nlohmann::json answer{{"header", {{"revision", "7"}}}, {"kvs", nlohmann::json::array()}};
    size_t bytes = 0;
    for (size_t index = 0; index < kEntries; ++index) {
      const std::string key = fmt::format("catalog/job/{:03}", index);
      if (key < FromBase64(asked.value("key", ""))) continue;
      answer["more"] = answer["kvs"].size() == asked.at("limit");
      if (answer["more"] == true) break;
      const std::string value(index < 20 ? 10 : kWideBytes, 'x');
      answer["kvs"].push_back({{"key", Base64(key)}, {"value", Base64(value)}});
      bytes += value.size();
    }
    largest_bytes = std::max(largest_bytes, bytes);
    co_await reply.Send(JsonResponse(answer));
  }

  size_t largest_bytes = 0;
};

TEST(EtcdPages, NoListingAsksForManyWideValuesAtOnce) {
  const std::unique_ptr<RealHost> host = RealHost::Make();
  const std::unique_ptr<Listener> listener = host->network().Listen(AnyOwnPort());
  HttpClient http(*host);
  EtcdGateway gateway(*host, http, {"http://" + listener->address()});
  WideMember member;
  TaskGroup serving(*host);
  serving.Spawn(ServeHttp(*host, *listener, std::bind_front(&WideMember::Answer, &member), {}));
  EtcdMetaStore meta(gateway);
  for (const int64_t changed_after : {0, 0, 1}) {
    const MetaListing listing = host->Run(meta.List("catalog/job/", changed_after));
    EXPECT_EQ(listing.entries.size(), WideMember::kEntries);
  }
  EXPECT_EQ(host->Run(meta.ListFirst("catalog/job/", 77)).size(), 77);
  EXPECT_LE(member.largest_bytes, 2'100'000);
}

}  // namespace
}  // namespace eshuf
