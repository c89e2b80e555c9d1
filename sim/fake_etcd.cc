#include "sim/fake_etcd.h"

#include <map>
#include <utility>

namespace eshuf::sim {
namespace {

constexpr Duration kTimeoutMax = 3s;
constexpr Duration kLateWriteMax = 8s;
constexpr size_t kDeposed = 0;  // Also the member that every coordinator asks first.

// One read, as it goes to the members.
struct Question {
  std::string key;
  std::optional<int64_t> changed_after;
  size_t limit;
  std::map<int64_t, MetaPage> answers;  // By revision, since the store keeps no history.
};

Task<MetaPage> Answer(FakeEtcd& etcd, Question& question, size_t member, int64_t revision) {
  const auto& [key, changed_after, limit, answers] = question;
  MetaListing answer;
  if (member == kDeposed && etcd.deposed) {
    answer.revision = etcd.deposed->revision;
    if (answer.revision < etcd.store.revision()) etcd.world->Count("hit_stale_read");
    for (const MetaEntry& entry : etcd.deposed->entries) {
      const bool wanted = changed_after
                              ? entry.key.starts_with(key) && entry.revision > *changed_after
                              : entry.key == key;
      if (changed_after && entry.key.starts_with(key)) ++answer.count;
      if (wanted && answer.entries.size() < limit) answer.entries.push_back(entry);
    }
  } else if (changed_after) {
    answer = etcd.store.ListSome(key, *changed_after, limit);
  } else {
    if (auto entry = co_await etcd.store.Get(key)) answer.entries.push_back(*entry);
    answer.revision = etcd.store.revision();
  }
  if (revision > answer.revision) throw Error(ErrorKind::kConflict, "etcd: a future revision");
  if (revision != 0) co_return answers.at(revision);
  co_return question.answers[answer.revision] = {
      .entries = std::move(answer.entries), .count = answer.count, .revision = answer.revision};
}

Task<std::optional<int64_t>> Apply(FakeEtcd& etcd, MetaTransaction transaction) {
  const std::optional<int64_t> revision = co_await etcd.store.Commit(transaction);
  if (revision && etcd.on_applied) etcd.on_applied(transaction);
  co_return revision;
}

Task<> ApplyLater(FakeEtcd& etcd, MetaTransaction transaction) {
  co_await etcd.process.Sleep(etcd.world->dice().Magnitude(1ms, kLateWriteMax));
  Result<std::optional<int64_t>> applied = co_await Try(Apply(etcd, std::move(transaction)));
  if (applied.ok() && applied.value()) etcd.world->Count("hit_write_applied_unanswered");
}

}  // namespace

Task<> FakeEtcdClient::TimeOut() {
  etcd_->world->Count("hit_metadata_timeout");
  co_await caller_->Sleep(etcd_->world->dice().Magnitude(10ms, kTimeoutMax));
  throw Error(ErrorKind::kUnavailable, "etcd: request timed out");
}

Task<> FakeEtcdClient::Travel(FakeNetwork& from, FakeNetwork& to) {
  const bool arrives = from.Reaches(to) && etcd_->quorum_losses == 0;
  return arrives ? caller_->Sleep(from.Delay(to)) : TimeOut();
}

template <typename T>
Task<T> FakeEtcdClient::Call(Task<T> request) {
  FakeNetwork& server = etcd_->process.network();
  co_await Travel(caller_->network(), server);
  Result<T> answer = co_await Try(std::move(request));
  co_await Travel(server, caller_->network());
  co_return static_cast<T>(std::move(answer.value()));
}

Task<std::optional<int64_t>> FakeEtcdClient::Commit(MetaTransaction transaction) {
  if (etcd_->on_sent) etcd_->on_sent(*caller_, transaction);
  Dice& dice = etcd_->world->dice();
  if (etcd_->doubt_percent > 0 && dice.Percent(etcd_->doubt_percent)) {
    if (dice.Percent(75)) etcd_->process.Start(ApplyLater(*etcd_, transaction));
    co_await TimeOut();
  }
  co_return co_await Call(Apply(*etcd_, std::move(transaction)));
}

Task<MetaListing> FakeEtcdClient::Read(std::string key, std::optional<int64_t> changed_after,
                                       size_t limit) {
  Question question{.key = std::move(key), .changed_after = changed_after, .limit = limit};
  reads_.BeginWith(kDeposed);
  MetaPage page = co_await reads_.Run([&](size_t member, int64_t revision) {
    return Call(Answer(*etcd_, question, member, revision));
  });
  co_return MetaListing{
      .entries = std::move(page.entries), .revision = page.revision, .count = page.count};
}

Task<std::optional<MetaEntry>> FakeEtcdClient::Get(std::string key) {
  MetaListing answer = co_await Read(std::move(key), std::nullopt);
  if (answer.entries.empty()) co_return std::nullopt;
  co_return std::move(answer.entries.front());
}

Task<MetaListing> FakeEtcdClient::List(std::string prefix, int64_t changed_after) {
  return Read(std::move(prefix), changed_after);
}

Task<MetaGlimpse> FakeEtcdClient::Glimpse(std::string prefix) {
  const MetaListing listing = co_await Read(std::move(prefix), 0, 1);
  if (listing.entries.empty()) co_return MetaGlimpse();
  co_return MetaGlimpse{.count = listing.count, .first = listing.entries.front()};
}

Task<int64_t> FakeEtcdClient::GrantLease(Duration time_to_live) {
  return Call(etcd_->store.GrantLease(time_to_live));
}

Task<bool> FakeEtcdClient::RenewLease(int64_t lease) {
  return Call(etcd_->store.RenewLease(lease));
}

Task<> FakeEtcdClient::RevokeLease(int64_t lease) { return Call(etcd_->store.RevokeLease(lease)); }

Task<> FakeEtcdClient::Compact(int64_t revision) { return Call(etcd_->store.Compact(revision)); }

}  // namespace eshuf::sim
