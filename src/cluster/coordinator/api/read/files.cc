// An epoch as any HTTP client sees it. The bytes of records never pass through a coordinator.
#include <algorithm>
#include <bit>
#include <functional>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "cluster/coordinator/api/bearers.h"
#include "cluster/coordinator/api/read/services.h"
#include "cluster/coordinator/heal/rebuild/lost_segments.h"
#include "cluster/protocol/coding.h"
#include "cluster/protocol/ids.h"
#include "cluster/reader/band.h"
#include "cluster/reader/numbers.h"
#include "cluster/reader/patience.h"
#include "cluster/reader/segment_cache.h"
#include "cluster/reader/shard_range.h"
#include "cluster/reader/ticket.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

constexpr uint64_t kHourSeconds = 3600;
constexpr uint64_t kTicketSecondsDefault = 24 * kHourSeconds;
constexpr uint64_t kTicketSecondsMax = 30 * kTicketSecondsDefault;
constexpr uint64_t kSegmentsListedDefault = 256;
constexpr uint64_t kSegmentsListedMax = 4096;
constexpr uint64_t kBandsMax = 256;
constexpr uint64_t kBandBytesEnough = 6 * kMiB;  // An eighth of it fits in a relayed answer.

Task<std::string> Sign(ReadContext& reads, const ApiCall& call, const CommittedEpoch& epoch,
                       uint64_t seconds) {
  pb::Bearer bearer = BearerFor(call.caller, &epoch.job);
  bearer.set_generation(co_await reads.coordinator.gatekeeper.Generation());
  co_return SignedFolder(reads.coordinator.options.secret, bearer,
                         reads.coordinator.clock().UnixSeconds() + static_cast<int64_t>(seconds));
}

// Holders that are stuck count only if there is no other.
std::vector<std::string> LiveUrls(const Membership& membership, const pb::Blob& blob) {
  std::vector<std::string> urls;
  std::vector<std::string> stuck;
  for (const WorkerId id : HoldersOf(blob)) {
    if (!membership.IsLive(id)) continue;
    const Member& holder = *membership.Find(id);
    (holder.stuck() ? stuck : urls).push_back(holder.heartbeat.url());
  }
  return urls.empty() ? stuck : urls;
}

// Throws kUnavailable unless segments `first` to `last` each have a live holder. It also looks
// ahead.
void RequireCopies(ReadContext& reads, const CommittedEpoch& epoch, int first, int last) {
  const Membership& membership = reads.coordinator.fleet.membership;
  reads.rebuilder.NoteReader(JobId(epoch.job.id()), *epoch.document, last);
  bool whole = true;
  for (int index = first; index <= last; ++index) {
    const pb::Segment segment = epoch.document->item(index);
    if (segment.digest().records() == 0 || !SeemsLost(membership, segment)) continue;
    reads.rebuilder.Urge(JobId(epoch.job.id()), segment);
    whole = false;
  }
  if (whole) return;
  throw NoCopyYet("no copy of these records can be had just now",
                  reads.rebuilder.FailureOf(JobId(epoch.job.id())));
}

HttpResponse ManifestResponse(const HttpRequest& request,
                              const std::shared_ptr<const ManifestText>& manifest) {
  const std::string_view json = manifest->json;
  HttpRange range = ChooseRange(request, json.size(), ETagOf(manifest->crc, json.size()));
  range.headers["content-type"] = "application/json";
  return {.status = range.status,
          .headers = std::move(range.headers),
          .shared_body = json.substr(range.begin, range.end - range.begin),
          .shared_owner = manifest};
}

// The live workers on the machine that the request came from, unless a proxy passed it on.
std::vector<std::string> UrlsBeside(const Membership& membership, const HttpRequest& request) {
  if (request.peer.empty() || request.headers.contains("forwarded") ||
      request.headers.contains("x-forwarded-for")) {
    return {};
  }
  const std::string ip = SplitAddress(request.peer).host;
  std::vector<std::string> urls;
  for (const Member* const worker : membership.Unstuck()) {
    if (std::ranges::count(worker->heartbeat.ips(), ip) > 0)
      urls.push_back(worker->heartbeat.url());
  }
  return urls;
}

// A worker fetches what it does not hold, so only through one on the reader's machine does a byte
// cross the wire just once. Holders of the first bytes come next.
std::string ChooseServer(ReadContext& reads, const HttpRequest& request, const pb::Blob& first) {
  const Membership& membership = reads.coordinator.fleet.membership;
  std::vector<std::string> urls = LiveUrls(membership, first);
  if (const std::vector<std::string> beside = UrlsBeside(membership, request); !beside.empty()) {
    std::erase_if(urls,
                  [&](const std::string& url) { return std::ranges::count(beside, url) == 0; });
    if (urls.empty()) urls = beside;
  }
  return urls[reads.coordinator.host.Random() % urls.size()];
}

// Sends a GET for records on to a worker, and answers all else here.
HttpResponse ShardResponse(ReadContext& reads, const HttpRequest& request,
                           const CommittedEpoch& epoch, const std::string& name,
                           const std::string& signed_folder) {
  const pb::ShardPlace place = epoch.layout->Place(epoch.layout->ShardNamed(name));
  const HttpRange range = ChooseShardRange(request, place);
  const auto [begin, end] = RecordBytesIn(place, range);
  HttpResponse response{.status = range.status, .headers = range.headers};
  if (begin == end) {
    const uint64_t before = range.begin > place.header().size() ? place.record_bytes() : 0;
    response.body =
        (place.header() + place.trailer())
            .substr(range.begin - std::min(before, range.begin), range.end - range.begin);
    return response;
  }
  const int first = *epoch.layout->segments().AtByte(begin);
  RequireCopies(reads, epoch, first, *epoch.layout->segments().AtByte(end - 1));
  if (request.method == "HEAD") {
    response.headers["content-length"] = std::to_string(range.end - range.begin);
    return response;
  }
  const std::string url = ChooseServer(reads, request, epoch.document->item(first).blob());
  return {.status = 307,
          .headers = {{"location", fmt::format("{}{}/{}", url, signed_folder, name)},
                      {"cache-control", "no-store"}}};
}

Task<HttpResponse> GetManifest(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  co_return ManifestResponse(call.request, co_await reads.epochs.ManifestOf(epoch));
}

Task<HttpResponse> GetSummary(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.FindForRank(call);
  HttpResponse response{.headers = {{"content-type", "application/json"}}};
  response.body = co_await reads.epochs.SummaryOf(epoch);
  co_return response;
}

Task<HttpResponse> GetHeader(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.FindForRank(call);
  co_return HttpResponse{.status = 200,
                         .headers = {{"content-type", "application/octet-stream"}},
                         .body = epoch.layout->epoch().format().header()};
}

Task<HttpResponse> GetShard(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  const std::string folder = co_await Sign(reads, call, epoch, kHourSeconds);
  co_return ShardResponse(reads, call.request, epoch, call.arguments[1], folder);
}

pb::Bearer BearerOf(ReadContext& reads, const ApiCall& signed_call) {
  return CheckTicket(reads.coordinator.options.secret, signed_call.arguments[0],
                     reads.coordinator.clock().UnixSeconds());
}

Task<Principal> CheckSignature(ReadContext& reads, const ApiCall& call) {
  co_await reads.coordinator.fleet.membership.Settled();
  const pb::Bearer bearer = BearerOf(reads, call);
  const std::string team = co_await ConfirmBearer(reads, bearer);
  Principal signer{.admin = team.empty()};
  signer.team.set_name(signer.admin ? std::string(kAdminTeam) : team);
  if (signer.admin) co_return signer;
  co_return (co_await reads.coordinator.gatekeeper.HolderOf(bearer.token_hash())).value_or(signer);
}

Task<HttpResponse> GetSigned(ReadContext& reads, const ApiCall& call) {
  const std::string& ticket = call.arguments[0];
  const std::string& name = call.arguments[1];
  const CommittedEpoch epoch = co_await reads.epochs.Get(JobId(BearerOf(reads, call).job()));
  if (name == "manifest.json") {
    co_return ManifestResponse(call.request, co_await reads.epochs.ManifestOf(epoch));
  }
  co_return ShardResponse(reads, call.request, epoch, name, std::string(kSignedPrefix) + ticket);
}

Task<HttpResponse> GetTicket(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.Find(call);
  const uint64_t seconds = QueryNumber(call.request, "seconds", kTicketSecondsDefault);
  if (seconds == 0 || seconds > kTicketSecondsMax) {
    throw Error(ErrorKind::kInvalid, "an address can last from 1 to {} seconds (30 days)",
                kTicketSecondsMax);
  }
  const std::string folder = co_await Sign(reads, call, epoch, seconds);
  co_return JsonResponse({{"path", folder}, {"seconds", seconds}});
}

// How much of a segment all ranks should ask a holder for at a time. Its cache has room for several
// such stretches, since ranks are not quite in step, and other runs read too.
uint64_t StretchBytes(const Membership& membership, const pb::Blob& blob) {
  uint64_t bytes = kGiB;
  for (const WorkerId id : HoldersOf(blob)) {
    if (!membership.IsLive(id)) continue;
    const pb::Heartbeat& holder = membership.Find(id)->heartbeat;
    const WorkerMemory memory = MemoryOfWorker(holder.memory_bytes(), holder.url());
    bytes = std::min(bytes, SegmentCacheBytesMax(memory) / 4);
  }
  return bytes;
}

// The relay for the ranks whose slices begin in this one of the kBandsMax parts of a stride, or
// null. Workers that are away keep their places, so that the others keep their ranks.
nlohmann::json RelayFor(const Membership& membership, const CommittedEpoch& epoch,
                        uint64_t token_bytes, uint64_t part) {
  const uint64_t all_bytes = epoch.layout->record_bytes();
  const uint64_t end = token_bytes > 0 ? all_bytes / token_bytes : epoch.layout->records();
  const uint64_t bits_each = (8 * DivideUp(all_bytes, end)) + (token_bytes > 0 ? 1 : 32);
  std::vector<const Member*> workers;
  for (const auto& [name, worker] : membership.ByName()) workers.push_back(worker);
  const uint64_t bands = std::bit_floor(std::min<uint64_t>(workers.size(), kBandsMax));
  const uint64_t band = part % kBandsMax * bands / kBandsMax;
  for (uint64_t tried = 0; tried < workers.size(); ++tried) {
    // Steps of a large prime visit all, and scatter the bands of a lost rack.
    const uint64_t place =
        (epoch.job.id() >> 1) + (band * workers.size() / bands) + (tried * 104'729);
    const Member& relay = *workers[place % workers.size()];
    const uint64_t bytes = BandBytes({.total_bytes = relay.heartbeat.memory_bytes()});
    if (!relay.live || relay.stuck() || bytes == 0) continue;
    // The rest is for margins, and for bands whose records are longer than most.
    const uint64_t room = std::min(bytes * 3 / 4, kBandBytesEnough) * 8 / bits_each;
    return {{"url", relay.heartbeat.url()}, {"bands", bands}, {"room", room}, {"end", end}};
  }
  return nullptr;
}

Task<HttpResponse> ListSegments(ReadContext& reads, const ApiCall& call) {
  const CommittedEpoch epoch = co_await reads.epochs.FindForRank(call);
  const SegmentIndex& index = epoch.layout->segments();
  // If it is not 0, the listing counts tokens in the place of records.
  const uint64_t token_bytes = call.request.query.contains("token") ? RequireTokenBytes(epoch) : 0;
  const auto start_of = [&](int segment) {
    return token_bytes > 0 ? index.first_byte(segment) / token_bytes
                           : index.first_position(segment);
  };
  const uint64_t wanted = std::min(
      start_of(index.size()), QueryNumber(call.request, token_bytes > 0 ? "token" : "position", 0));
  const int first =
      (token_bytes > 0 ? index.AtByte(wanted * token_bytes) : index.AtPosition(wanted))
          .value_or(index.size());
  const uint64_t limit = std::clamp<uint64_t>(
      QueryNumber(call.request, "limit", kSegmentsListedDefault), 1, kSegmentsListedMax);
  if (first < index.size() && QueryNumber(call.request, "failed", 0) != 0) {
    reads.rebuilder.Urge(JobId(epoch.job.id()), epoch.document->item(first));
  }
  if (first < index.size()) RequireCopies(reads, epoch, first, first);

  nlohmann::json segments = nlohmann::json::array();
  for (int i = first; i < index.size() && segments.size() < limit; ++i) {
    const pb::Segment segment = epoch.SegmentForRanks(i);
    if (segment.digest().records() == 0) continue;
    segments.push_back(
        {{"begin", start_of(i)},
         {"end", start_of(i + 1)},
         {"bytes", DecodedBytesOf(segment)},
         {"stretch_bytes", StretchBytes(reads.coordinator.fleet.membership, segment.blob())},
         {"holders", LiveUrls(reads.coordinator.fleet.membership, segment.blob())}});
  }
  const std::string name = token_bytes > 0 ? TokensName(token_bytes) : "records";
  const std::string folder = co_await Sign(reads, call, epoch, kHourSeconds);
  nlohmann::json listing = {{"records", epoch.layout->records()},
                            {"path", folder + "/" + name},
                            {"segments", std::move(segments)}};
  if (call.request.query.contains("relay") && first < index.size()) {
    listing["relay"] = RelayFor(reads.coordinator.fleet.membership, epoch, token_bytes,
                                QueryNumber(call.request, "relay", 0));
  }
  co_return JsonResponse(listing);
}

Task<HttpResponse> AnswerReader(ReadContext& reads, const Router::Handler& handler,
                                const ApiCall& call) {
  Result<HttpResponse> answer = co_await Try(handler(call));
  HttpResponse response = answer.Is(ErrorKind::kUnavailable) ? ErrorResponse(answer.error())
                                                             : std::move(answer.value());
  const std::optional<uint64_t> job = ParseId(call.arguments[0]);
  if (job && reads.rebuilder.IsRebuilding(JobId(*job))) response.headers[kRebuildingHeader] = "1";
  co_return response;
}

}  // namespace

void AddReaderRoute(ReadContext& reads, std::string_view what, Router::Handler handler) {
  reads.coordinator.router.Add("GET", fmt::format("/v1/jobs/{{}}/{}", what), Access::kRead,
                               std::bind_front(AnswerReader, std::ref(reads), std::move(handler)));
}

void AddFileRoutes(ReadContext& reads) {
  Router& router = reads.coordinator.router;
  AddReaderRoute(reads, "manifest", std::bind_front(GetManifest, std::ref(reads)));
  AddReaderRoute(reads, "summary", std::bind_front(GetSummary, std::ref(reads)));
  AddReaderRoute(reads, "header", std::bind_front(GetHeader, std::ref(reads)));
  AddReaderRoute(reads, "shards/{}", std::bind_front(GetShard, std::ref(reads)));
  AddReaderRoute(reads, "segments", std::bind_front(ListSegments, std::ref(reads)));
  router.Add("GET", "/v1/jobs/{}/ticket", Access::kRead, reads, GetTicket);
  router.Add("GET", std::string(kSignedPrefix) + "{}/{}", Access::kSigned, reads, GetSigned);
  router.set_signature_check(std::bind_front(CheckSignature, std::ref(reads)));
}

}  // namespace eshuf
