// Calls to the members of an etcd cluster, through their JSON gateways.
#pragma once

#include <cstddef>
#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cluster/coordinator/meta/majority_reads.h"
#include "cluster/coordinator/meta/meta_store.h"
#include "runtime/base/task.h"
#include "runtime/io/host.h"
#include "runtime/net/http_client.h"

namespace eshuf {

// The keys from `begin` up to `end`. Without an `end`, only `begin`.
struct KeyRange {
  static KeyRange Under(std::string prefix);

  std::string begin;
  std::string end;
  size_t limit = INT64_MAX;  // EtcdPages reads ranges that may be large.
  int64_t changed_after = 0;
  std::set<std::string> each;  // If any, these keys in place of all the above, in one page.
};

// A `method` is a path under /v3/, such as "kv/range". Calls throw kNotFound for an unknown lease
// or member, kConflict for a compacted revision, and kUnavailable when the outcome is unknown.
class EtcdGateway {
 public:
  // Each call at once needs a connection, and each new one a TLS handshake. Without a bound, a
  // burst of requests has etcd doing nothing but handshakes for callers that have given up.
  static constexpr size_t kCallsAtOnce = 16;
  static constexpr size_t kBackgroundCallsAtOnce = 8;  // Beside those.

  // `members` are origins, such as "https://HOST:PORT", and `hosts` is the HostListOf their
  // cluster. An address may have passed to another cluster with the same secret. Such a member
  // counts as silent and gets no write, except through Ask and ConfirmQuorum.
  EtcdGateway(Host& host, HttpClient& http, std::vector<std::string> members,
              std::string hosts = "");

  // Calls go to this member while it answers. One on the same machine saves a round trip, and
  // callers that each have their own spread the work.
  void Prefer(size_t member);

  // For a request that is harmless to repeat: the first answer of any member. A slow member is
  // overtaken, and an election is waited out.
  Task<nlohmann::json> Read(std::string method, nlohmann::json request);

  // The names of the members, with every change that was committed before the call.
  Task<std::vector<std::string>> ReadNames();

  // As MajorityReads::Run. Unlike Read, it never answers with old or damaged data.
  Task<MetaPage> ReadKeys(KeyRange range, int64_t revision = 0, bool everyone = false);

  // What each member that is up says of a key by itself.
  Task<std::vector<MetaPage>> ReadKeyAtEach(std::string key);

  [[nodiscard]] size_t size() const { return members_.size(); }
  MajorityReads& reads() { return reads_; }

  // Sends the request once at most, to a member that was just seen with a quorum.
  Task<nlohmann::json> Write(std::string method, nlohmann::json request);

  // One try at one member.
  Task<nlohmann::json> Ask(std::string member, std::string method, nlohmann::json request,
                           Duration timeout);

  // Returns only if `member` follows a leader that a quorum has confirmed.
  Task<> ConfirmQuorum(std::string member, Duration timeout);

  [[nodiscard]] Host& host() const { return *host_; }

  // Asks every member how it is.
  Task<std::vector<MetaMember>> Survey();

  // While it is set, Survey shows the members as full, also between two of etcd's alarms.
  void set_lacks_room(bool lacks_room) { lacks_room_ = lacks_room; }

 private:
  struct Reading;
  struct Votes;
  Task<nlohmann::json> AskOwn(size_t member, std::string method, nlohmann::json request,
                              Duration timeout);
  Task<> FindOwnCluster();
  Task<> AddVote(size_t member, Votes& votes);
  Task<Semaphore::Permit> TurnFor(std::string_view method);
  Task<nlohmann::json> FirstAnswer(std::string method, nlohmann::json request,
                                   bool catches_up = false);
  Task<nlohmann::json> AskFor(const Reading& reading, size_t member);
  Task<MetaPage> ReadKeysAt(const KeyRange& range, size_t member, int64_t revision);
  void NoteLatency(Instant began);
  [[nodiscard]] Duration HeadStart() const;
  Task<> Examine(size_t index, MetaMember& member);
  Task<> KeepAsking(Reading& reading, size_t member, Duration head_start);

  Host* host_;
  HttpClient* http_;
  std::vector<std::string> members_;
  std::string hosts_;
  std::string own_cluster_;  // etcd's id of it. Each founding draws another.
  Semaphore finding_{1};
  Semaphore turns_;
  Semaphore background_turns_{kBackgroundCallsAtOnce};
  Duration usual_latency_{};
  std::optional<size_t> preferred_;
  Instant next_return_;  // To the preferred one.
  size_t favourite_;
  Instant favourite_trusted_until_;
  MajorityReads reads_;
  bool lacks_room_ = false;
};

// The gateway writes 64-bit numbers as text, and leaves out those that are zero.
int64_t EtcdNumber(const nlohmann::json& object, const char* field);

// Of the store, when it gave this reply.
int64_t EtcdRevision(const nlohmann::json& reply);

}  // namespace eshuf
