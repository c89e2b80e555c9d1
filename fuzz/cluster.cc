// A team's requests to a whole cluster, which has its dataset `a` and an epoch of that: lines of
// METHOD PATH BODY. $JOB and $PART stand for the latest that an answer has named, and $UPLOAD for
// the bytes of the dataset's id. A path that begins with $SIGNED goes to the workers, and so does
// the method CHECK, whose body has the numbers of a CheckRecords.
#include "sim/cluster.h"

#include <google/protobuf/stubs/logging.h>

#include <boost/algorithm/string/replace.hpp>
#include <nlohmann/json.hpp>

#include "cluster/client/load/upload.h"
#include "cluster/client/read/job.h"
#include "fuzz/harness.h"
#include "fuzz/numbers.h"
#include "sim/script.h"

namespace eshuf::fuzz {
namespace {

using Json = nlohmann::json;

class Team {
 public:
  Team(sim::Cluster& cluster, ApiClient& admin, ApiOptions options)
      : cluster_(&cluster), admin_(&admin), api_(cluster.client, std::move(options)) {}

  Task<> Load(std::string path) {
    const Inputs inputs = ListInputs(std::span(&path, 1), "tokens:uint16:0");
    AddOptions options{.dataset = "a"};
    co_await AddFiles(api_, std::move(options), inputs, /*in_place=*/false);
    const std::string id = (co_await api_.Get("/v1/datasets/a")).at("id");
    AppendAs<uint64_t>(upload_, ParseWholeNumber(id, 16).value_or(0));
  }

  Task<> Ask(std::string line) {
    boost::replace_all(line, "$JOB", job_);
    boost::replace_all(line, "$PART", part_);
    boost::replace_all(line, "$UPLOAD", upload_);
    std::string_view rest = line;
    HttpRequest request{.method = std::string(CutAt(rest, " "))};
    std::string_view query = CutAt(rest, " ");
    request.path = CutAt(query, "?");
    request.body = rest;
    while (!query.empty()) {
      std::string_view value = CutAt(query, "&");
      const std::string name(CutAt(value, "="));
      request.query[name] = value;
    }
    if (request.method == "CHECK") co_return co_await Check(request.body);
    if (request.path.starts_with("$SIGNED")) co_return co_await AskWorkers(std::move(request));
    ApiClient& client = request.path.starts_with("/v1/workers") ? *admin_ : api_;
    const HttpResponse response = co_await client.Send(std::move(request));
    const Json answer = Json::parse(response.body, nullptr, false);
    if (answer.contains("job")) job_ = answer.at("job");
    if (answer.contains("part")) part_ = answer.at("part").dump();
  }

 private:
  Task<> AskWorkers(HttpRequest request) {
    const std::string path = (co_await api_.Get(JobPath(job_, "segments"))).at("path");
    boost::replace_first(request.path, "$SIGNED", path.substr(0, path.rfind('/')));
    for (const sim::Server* worker : cluster_->Workers()) {
      const std::string url = "http://" + worker->Address(sim::kHttpPort);
      std::ignore = co_await Try(api_.http().Send(url, request, 2s));
    }
  }

  Task<> Check(std::string text) {
    pb::CheckRecords request;
    std::string_view rest = text;
    request.set_byte(ParseWholeNumber(CutAt(rest, " ")).value_or(0));
    while (!rest.empty()) request.add_sizes(ParseWholeNumber(CutAt(rest, " ")).value_or(0));
    request.set_job(ParseWholeNumber(job_, 16).value_or(0));
    const std::unique_ptr<JobReader> reader = co_await JobReader::Open(api_, job_);
    sim::Server& worker = *cluster_->Workers().front();
    pb::Peer peer;
    peer.set_id(worker.Id());
    peer.set_address(worker.Address(sim::kRpcPort));
    RpcClient::Call call = co_await reader->rpc().Open(peer, 2s);
    co_await call->Send(request);
    co_await call->Drain();
  }

  sim::Cluster* cluster_;
  ApiClient* admin_;
  ApiClient api_;
  std::string job_;
  std::string part_;
  std::string upload_;
};

// The team has no roots, so no request can reach a real file or server.
Task<> Act(sim::Cluster& cluster, ApiClient& admin, std::string_view input) {
  const Json name = {{"name", "team"}};
  ApiOptions options = cluster.Api();
  options.token = (co_await admin.Post("/v1/teams", name)).at("token");
  options.retry_for = 1s;
  Team team(cluster, admin, options);
  std::string documents;
  for (size_t number = 0; number < 300; ++number) {
    documents.append(2 + (number % 5 * 2), 'a').append(2, '\0');
  }
  Folder folder;
  co_await team.Load(folder.Write("a.bin", documents));
  co_await team.Ask(R"(POST /v1/jobs?wait=10 {"datasets": ["a"], "seed": 1, "shards": 2})");
  while (!input.empty()) std::ignore = co_await Try(team.Ask(std::string(CutAt(input, "\n"))));
}

}  // namespace

void Fuzz(std::string_view input) {
  const google::protobuf::LogSilencer no_complaints_about_utf8;
  // One worker is large enough to relay. The disks are too small for a job that would take long.
  const sim::ClusterPlan plan{.machines = 2,
                              .coordinators = 1,
                              .copies = 1,
                              .memory_bytes = {1'000'000'000},
                              .disk_bytes = {4 * kMiB, 4 * kMiB}};
  RequireNoViolation(sim::Play(
      1, plan, [&](sim::Cluster& cluster, ApiClient& api) { return Act(cluster, api, input); }));
}

}  // namespace eshuf::fuzz
