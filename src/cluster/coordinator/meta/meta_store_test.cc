// One suite for etcd and for its fake, so that what the simulator shows holds in production.
#include "cluster/coordinator/meta/meta_store.h"

#include <gmock/gmock.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>

#include "cluster/coordinator/meta/etcd_damage.h"
#include "cluster/coordinator/meta/etcd_meta_store.h"
#include "cluster/coordinator/meta/etcd_program.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "runtime/base/bytes.h"
#include "runtime/io/real_host.h"
#include "runtime/io/test_address.h"

namespace eshuf {
namespace {

using testing::ElementsAre;

// One member, on a loopback address that is this test program's own. All give the same peer URL,
// and so have the same id of their cluster.
class EtcdProcess {
 public:
  explicit EtcdProcess(int port = kClientPort) : folder_(testing::TempDir() + "etcd-XXXXXX") {
    CHECK(mkdtemp(folder_.data()) != nullptr);
    const std::string command = fmt::format(
        "exec '{0}' --data-dir='{1}' --listen-client-urls={2} --advertise-client-urls={2} "
        "--listen-peer-urls={3} --initial-advertise-peer-urls={5} --initial-cluster=default={5} "
        "--max-txn-ops={4} "
        "--heartbeat-interval=10 --election-timeout=100 --logger=zap --log-level=fatal >/dev/null",
        FindEtcdProgram().path.string(), folder_, Url(port), Url(port + 1),
        MetaTransaction::kOperationsMax, Url(kClientPort + 1));
    pid_ = fork();
    CHECK(pid_ >= 0);
    if (pid_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
    _exit(1);
  }
  EtcdProcess(const EtcdProcess&) = delete;
  EtcdProcess& operator=(const EtcdProcess&) = delete;
  ~EtcdProcess() {
    kill(pid_, SIGKILL);
    waitpid(pid_, nullptr, 0);
    std::filesystem::remove_all(folder_);
  }

  static constexpr int kClientPort = 7502;
  static std::string Address(int port) { return fmt::format("{}:{}", OwnLoopback(), port); }
  static std::string Url(int port) { return "http://" + Address(port); }

 private:
  std::string folder_;
  pid_t pid_;
};

class MetaStoreTest : public testing::TestWithParam<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Memory") {
      store_ = std::make_unique<MemoryMetaStore>(*host_);
      return;
    }
    etcd_.emplace();
    Connect({EtcdProcess::Url(EtcdProcess::kClientPort)});
    for (int tries = 0; !host_->Run(Try(store_->Get("any"))).ok(); ++tries) ASSERT_LT(tries, 30);
  }

  void Connect(std::vector<std::string> members) {
    gateway_.emplace(*host_, http_, std::move(members));
    store_ = std::make_unique<EtcdMetaStore>(*gateway_);
  }

  std::optional<MetaEntry> Get(const std::string& key) { return host_->Run(store_->Get(key)); }
  std::optional<int64_t> Commit(const MetaTransaction& transaction) {
    return host_->Run(store_->Commit(transaction));
  }
  int64_t Put(const std::string& key, const std::string& value, int64_t lease = 0) {
    return Commit({.puts = {{key, value, lease}}}).value();
  }
  ErrorKind FailureOf(const MetaTransaction& transaction) {
    return host_->Run(Try(store_->Commit(transaction))).error().kind();
  }
  std::vector<std::string> Keys(const std::string& prefix, int64_t changed_after = 0) {
    std::vector<std::string> keys;
    for (const MetaEntry& entry : host_->Run(store_->List(prefix, changed_after)).entries) {
      keys.push_back(entry.key);
    }
    return keys;
  }

  // Sets "row/00000" onwards to "old".
  Task<> PutRows(int count) {
    for (int row = 0; row < count;) {
      MetaTransaction batch;
      while (batch.puts.size() < 125)
        batch.puts.push_back({fmt::format("row/{:05}", row++), "old"});
      co_await store_->Commit(batch);
    }
  }

  Task<> KeepChanging(std::string first, std::string last) {
    for (int round = 0;; ++round) {
      const std::string value = std::to_string(round);
      const MetaTransaction both{.puts = {{first, value}, {last, value}}};
      co_await store_->Commit(both);
      co_await host_->Sleep(1ms);
    }
  }

  std::optional<EtcdProcess> etcd_;
  std::unique_ptr<RealHost> host_ = RealHost::Make();
  HttpClient http_{*host_};
  std::optional<EtcdGateway> gateway_;
  std::unique_ptr<MetaStore> store_;
};

TEST_P(MetaStoreTest, KeepsAnyBytes) {
  std::string bytes;
  for (int byte = 0; byte < 256; ++byte) bytes += static_cast<char>(byte);
  for (const std::string& value : {bytes, std::string(), std::string(kMiB - 256, 'x')}) {
    const int64_t revision = Put(bytes, value);
    const MetaEntry entry = Get(bytes).value();
    EXPECT_EQ(std::tie(entry.key, entry.value, entry.revision), std::tie(bytes, value, revision));
  }
  EXPECT_FALSE(Get("other"));
}

TEST_P(MetaStoreTest, AppliesAllChangesOrNone) {
  const int64_t first = Put("a", "1");
  EXPECT_FALSE(Commit({.conditions = {{"a", 0}}, .puts = {{"b", "2"}}}));
  EXPECT_FALSE(Commit({.conditions = {{"a", first}, {"b", first}}, .deletes = {"a"}}));
  EXPECT_THAT(Keys(""), ElementsAre("a"));

  const std::optional<int64_t> second =
      Commit({.conditions = {{"a", first}, {"b", 0}}, .puts = {{"b", "2"}}, .deletes = {"a"}});
  EXPECT_GT(second, first);
  EXPECT_EQ(second, Get("b")->revision);
  EXPECT_THAT(Keys(""), ElementsAre("b"));
  EXPECT_GE(Commit({.conditions = {{"a", 0}}, .deletes = {"a"}}), second);
  EXPECT_EQ(second, Get("b")->revision);
}

TEST_P(MetaStoreTest, RefusesTransactionsPastItsLimits) {
  EXPECT_EQ(FailureOf({.puts = {{"a", std::string(kMiB, 'x')}}}), ErrorKind::kInvalid);
  EXPECT_EQ(FailureOf({.puts = {{"a", "1"}}, .deletes = {"a"}}), ErrorKind::kInvalid);
  MetaTransaction many;
  for (size_t key = 0; key < MetaTransaction::kOperationsMax - 1; ++key) {
    many.conditions.push_back({std::to_string(key), 0});
    many.puts.push_back({std::to_string(key), ""});
  }
  EXPECT_TRUE(Commit(many));
  many.deletes.emplace_back("one more");
  EXPECT_EQ(FailureOf(many), ErrorKind::kInvalid);
}

TEST_P(MetaStoreTest, ListsByPrefixAndRevision) {
  for (const char* key : {"j/b", "j/\xff", "j0", "j", "\xff\xff"}) Put(key, "");
  const int64_t before = Put("j/c", "");
  const int64_t last = Put("j/a", "");
  EXPECT_THAT(Keys("j/"), ElementsAre("j/a", "j/b", "j/c", "j/\xff"));
  EXPECT_THAT(Keys("j/\xff"), ElementsAre("j/\xff"));
  EXPECT_THAT(Keys("\xff"), ElementsAre("\xff\xff"));
  EXPECT_THAT(Keys("j/", before), ElementsAre("j/a"));
  EXPECT_EQ(host_->Run(store_->List("j/", before)).count, 4);
  EXPECT_EQ(host_->Run(store_->List("none", 0)).revision, last);
  const MetaGlimpse glimpse = host_->Run(store_->Glimpse("j/"));
  EXPECT_EQ(glimpse.count, 4);
  EXPECT_EQ(glimpse.first.value_or(MetaEntry()).key, "j/a");
  EXPECT_EQ(host_->Run(store_->Glimpse("none")).count, 0);
}

TEST_P(MetaStoreTest, LongListingShowsOneMoment) {
  const int64_t before = Put("other", "");
  host_->Run(PutRows(4500));
  TaskGroup writer(*host_);
  writer.Spawn(KeepChanging("row/00000", "row/04499"));
  while (Get("row/00000")->value == "old") host_->Run(host_->Sleep(1ms));
  for (const int64_t changed_after : {int64_t{0}, before}) {
    const MetaListing listing = host_->Run(store_->List("row/", changed_after));
    ASSERT_EQ(listing.entries.size(), 4500);
    EXPECT_EQ(listing.entries.front().value, listing.entries.back().value);
    EXPECT_EQ(listing.entries.back().revision, listing.revision);
  }
}

Task<> WriteAndReadBack(MetaStore& store, std::string key) {
  for (int round = 0; round < 5; ++round) {
    const MetaTransaction put{.puts = {{key, std::to_string(round)}}};
    const int64_t revision = (co_await store.Commit(put)).value_or(0);
    const MetaEntry written{key, std::to_string(round), revision};
    EXPECT_TRUE(co_await store.Get(key) == written);
    EXPECT_FALSE(co_await store.Get(key + "-missing"));
  }
}

TEST_P(MetaStoreTest, EachBackgroundReadGetsItsOwnLatestEntry) {
  host_->Run(ForEach(*host_, 100, 100, [&](size_t i) {
    return AtPriority(*host_, Priority::kBackground, WriteAndReadBack(*store_, std::to_string(i)));
  }));
}

TEST_P(MetaStoreTest, ListsSpansInTheirOrderAtOneRevision) {
  host_->Run(PutRows(250));
  std::vector<KeySpan> spans = {{"row/00100", "row/00250"}, {"row/", "row/00100"}};
  MetaListing all = host_->Run(store_->ListSpans(spans, 0, 100));
  EXPECT_EQ(spans.empty(), GetParam() == "Memory");
  Put("row/00099", "new");
  while (!spans.empty()) {
    for (const MetaEntry& entry : host_->Run(store_->ListSpans(spans, all.revision, 100)).entries) {
      all.entries.push_back(entry);
    }
  }
  ASSERT_EQ(all.entries.size(), 250);
  for (size_t i = 0; i < 250; ++i) {
    EXPECT_EQ(all.entries[i].key, fmt::format("row/{:05}", (i + 100) % 250));
    EXPECT_EQ(all.entries[i].value, "old");
  }
}

TEST_P(MetaStoreTest, RevokedLeaseTakesItsKeys) {
  const int64_t lease = host_->Run(store_->GrantLease(1h));
  Put("leased", "", lease);
  Put("freed", "", lease);
  Put("freed", "");
  EXPECT_TRUE(host_->Run(store_->RenewLease(lease)));
  for (int twice = 0; twice < 2; ++twice) host_->Run(store_->RevokeLease(lease));
  EXPECT_THAT(Keys(""), ElementsAre("freed"));
  EXPECT_FALSE(host_->Run(store_->RenewLease(lease)));
  EXPECT_EQ(FailureOf({.puts = {{"plain", ""}, {"late", "", lease}}}), ErrorKind::kNotFound);
  EXPECT_FALSE(Get("plain"));
}

TEST_P(MetaStoreTest, LeaseLastsItsTimeFromTheLastRenewal) {
  const int64_t lease = host_->Run(store_->GrantLease(3s));
  Put("leased", "", lease);
  host_->Run(host_->Sleep(600ms));
  const Instant renewed = host_->Now();
  ASSERT_TRUE(host_->Run(store_->RenewLease(lease)));
  while (Get("leased")) host_->Run(host_->Sleep(20ms));
  EXPECT_GE(host_->Now() - renewed, 3s);
  EXPECT_FALSE(host_->Run(store_->RenewLease(lease)));
}

TEST_P(MetaStoreTest, CompactionKeepsThePresent) {
  const int64_t first = Put("a", "1");
  const int64_t last = Put("b", "2");
  for (const int64_t revision : {last, last, first}) host_->Run(store_->Compact(revision));
  EXPECT_EQ(Get("a")->revision, first);
  EXPECT_THAT(Keys("", first - 1), ElementsAre("a", "b"));
}

class EtcdMetaStoreTest : public MetaStoreTest {};

TEST_P(EtcdMetaStoreTest, PassesDeadAndSilentMembers) {
  const auto silent = host_->network().Listen(EtcdProcess::Address(0));
  for (int round = 0; round < 6; ++round) {
    const std::string live = EtcdProcess::Url(EtcdProcess::kClientPort);
    Connect({EtcdProcess::Url(EtcdProcess::kClientPort + 2), "http://" + silent->address(), live,
             live, live});
    if (round < 3) gateway_->Prefer(round);  // The others begin with a member drawn at random.
    EXPECT_TRUE(Commit(
        {.conditions = {{std::to_string(round), 0}}, .puts = {{std::to_string(round), ""}}}));
  }
  EXPECT_EQ(Keys("").size(), 6);
}

// A second etcd that missed the write stands for a deposed leader that still answers.
TEST_P(EtcdMetaStoreTest, DoesNotBelieveAMemberThatMissedAWrite) {
  Put("a", "new");
  const EtcdProcess deposed(EtcdProcess::kClientPort + 4);
  const std::string stale = EtcdProcess::Url(EtcdProcess::kClientPort + 4);
  Connect({stale});
  for (int tries = 0; !host_->Run(Try(store_->Get("a"))).ok(); ++tries) ASSERT_LT(tries, 30);
  ASSERT_FALSE(Get("a"));

  const std::string live = EtcdProcess::Url(EtcdProcess::kClientPort);
  Connect({stale, live, live});
  gateway_->Prefer(0);
  for (int round = 0; round < 10; ++round) {
    EXPECT_TRUE(Get("a"));
    EXPECT_THAT(Keys(""), ElementsAre("a"));
    EXPECT_EQ(host_->Run(store_->Glimpse("")).count, 1);
  }
}

// A second etcd stands for a damaged member. It has had as many writes, but of other bytes.
class DamagedMemberTest : public MetaStoreTest {
 protected:
  void Diverge(const std::string& key, const std::string& value) {
    revision_ = Put("a", "right");
    Connect({damaged_});
    for (int tries = 0; !host_->Run(Try(store_->Get("a"))).ok(); ++tries) ASSERT_LT(tries, 30);
    ASSERT_EQ(Put(key, value), revision_);
    Connect({damaged_, sound_, sound_});
  }

  EtcdProcess process_{EtcdProcess::kClientPort + 4};
  std::string damaged_ = EtcdProcess::Url(EtcdProcess::kClientPort + 4);
  std::string sound_ = EtcdProcess::Url(EtcdProcess::kClientPort);
  int64_t revision_ = 0;
};

TEST_P(DamagedMemberTest, AWrongValueIsOutvoted) {
  Diverge("a", "righu");
  gateway_->Prefer(0);
  EXPECT_EQ(Get("a")->value, "right");
  EXPECT_FALSE(host_->Run(EtcdMembersAgree(*gateway_)));
  EXPECT_EQ(gateway_->reads().TakeOutvoted().size(), 1);
  Connect({sound_, sound_, sound_});
  EXPECT_TRUE(host_->Run(EtcdMembersAgree(*gateway_)));
  EXPECT_THAT(gateway_->reads().TakeOutvoted(), testing::IsEmpty());
}

TEST_P(DamagedMemberTest, OneThatSkipsWritesIsOutvoted) {
  Diverge("a", "right");
  Connect({sound_});
  Put("b", "skipped");
  Connect({damaged_, sound_});
  EXPECT_FALSE(host_->Run(EtcdMembersAgree(*gateway_)));
  EXPECT_THAT(gateway_->reads().TakeOutvoted(), testing::IsEmpty());
  Connect({damaged_, sound_, sound_});
  EXPECT_FALSE(host_->Run(EtcdMembersAgree(*gateway_)));
  EXPECT_EQ(gateway_->reads().TakeOutvoted().size(), 1);
}

TEST_P(DamagedMemberTest, AMissingKeyIsOutvoted) {
  Diverge("c", "right");
  gateway_->Prefer(0);
  EXPECT_THAT(Keys("a"), ElementsAre("a"));
}

TEST_P(DamagedMemberTest, TwoMembersThatDifferGiveNoAnswer) {
  Diverge("a", "righu");
  Connect({damaged_, sound_});
  EXPECT_TRUE(host_->Run(Try(store_->Get("a"))).Is(ErrorKind::kUnavailable));
  EXPECT_FALSE(host_->Run(EtcdMembersAgree(*gateway_)));
  EXPECT_THAT(gateway_->reads().TakeOutvoted(), testing::IsEmpty());
}

TEST_P(DamagedMemberTest, AWriteThatOnlyItAppliedIsNotConfirmed) {
  Diverge("c", "right");
  const MetaTransaction first{.conditions = {{"a", 0}}, .puts = {{"a", "mine"}}};
  gateway_->Prefer(0);
  Result<std::optional<int64_t>> written = host_->Run(Try(store_->Commit(first)));
  EXPECT_TRUE(written.Is(ErrorKind::kUnavailable) || !written.value());
  EXPECT_EQ(Get("a")->value, "right");
}

TEST_P(DamagedMemberTest, NorIsOneWithoutConditions) {
  Diverge("c", "right");
  gateway_->Prefer(0);
  const bool confirmed = host_->Run(Try(store_->Commit({.puts = {{"b", "mine"}}}))).ok();
  EXPECT_EQ(confirmed, Get("b").has_value());
}

TEST_P(EtcdMetaStoreTest, IsUnavailableWithoutAMember) {
  etcd_.reset();
  EXPECT_TRUE(host_->Run(Try(store_->Get("a"))).Is(ErrorKind::kUnavailable));
}

std::string NameOf(const testing::TestParamInfo<std::string>& store) { return store.param; }

INSTANTIATE_TEST_SUITE_P(Stores, MetaStoreTest, testing::Values("Memory", "Etcd"), NameOf);
INSTANTIATE_TEST_SUITE_P(Stores, DamagedMemberTest, testing::Values("Etcd"), NameOf);
INSTANTIATE_TEST_SUITE_P(Stores, EtcdMetaStoreTest, testing::Values("Etcd"), NameOf);

}  // namespace
}  // namespace eshuf
