#include "cluster/client/load/upload.h"

#include <algorithm>
#include <filesystem>
#include <numeric>
#include <utility>
#include <vector>

#include "cluster/client/load/repair.h"
#include "cluster/client/load/rereplicator.h"
#include "cluster/client/load/sources.h"
#include "cluster/client/load/stored_part.h"
#include "cluster/client/load/units.h"
#include "cluster/protocol/digests.h"
#include "cluster/protocol/ids.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_timing.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

constexpr size_t kFilesWorthAThread = 100;

pb::UploadRequest RequestFor(const AddOptions& options) {
  pb::UploadRequest request;
  request.set_dataset(options.dataset);
  request.set_part(options.part);
  request.set_parts(options.parts);
  request.set_cache(options.cache);
  return request;
}

// See pb::PartSummary::in_place.
uint64_t HashOfPlaces(const Inputs& inputs) {
  std::string places;
  for (const pb::InputFile& file : inputs.files) {
    const std::string path = std::filesystem::path(file.path()).lexically_normal();
    places += fmt::format("{}:{}:{}\n", path.size(), path, file.version());
    if (file.has_index()) places += file.index().version() + '\n';
  }
  return LoadAs<uint64_t>(Sha256(places).data()) | 1;
}

class Upload {
 public:
  Upload(PartLoad& part, UnitLoader& loader, Inputs* inputs = nullptr, uint64_t in_place = 0)
      : part_(&part), session_(&part.session), loader_(&loader), inputs_(inputs) {
    *result_.summary.mutable_format() = part.format;
    result_.summary.mutable_format()->clear_guessed();  // It makes no part differ from another.
    result_.summary.set_in_place(in_place);
    result_.summary.set_cached(session_->request().cache());
  }

  Task<AddResult> Run(const AddOptions& options) {
    co_await session_->Renew();
    bytes_max_ = options.plain_bytes_max;
    if (options.is_own_host) co_await session_->FindOwnMachine(options.is_own_host);
    Task<> beside = bytes_max_ ? Race(session_->host(), session_->KeepRenewing(), UntilTooLarge())
                               : session_->KeepRenewing();
    Result<> outcome = co_await Try(Race(session_->host(), LoadAndSeal(), std::move(beside)));
    if (!outcome.ok()) co_await session_->Abandon(outcome.Is(ErrorKind::kUnavailable));
    outcome.ThrowIfFailed();
    result_.counts = part_->counts;
    result_.units_read_by_workers = std::ranges::count(part_->units, true, &LoadedUnit::by_worker);
    result_.units_read_here = part_->units.size() - result_.units_read_by_workers;
    if (session_->sending()) result_.beyond_workers = SourceBeyondWorkers();
    co_return result_;
  }

 private:
  void RequireRoomForPlain() const {
    if (bytes_max_ && (session_->request().bytes_sent() > *bytes_max_ ||
                       session_->last_failure().kind() == ErrorKind::kExhausted)) {
      throw Error(ErrorKind::kExhausted, "the disks have too little room for plain records");
    }
  }

  // Full disks would end the load too, but only after its timeout.
  Task<> UntilTooLarge() {
    for (;; co_await session_->host().Sleep(kRenewalGapMin)) RequireRoomForPlain();
  }

  Task<> LoadAndSeal() {
    // Rules judge only new data, so that none can stand in the way of a repair.
    if (session_->sending() && inputs_ != nullptr && inputs_->refusal)
      throw Error(*inputs_->refusal);
    pb::SealReply reply = session_->grant().arrived();
    if (session_->grant().resumes()) co_await part_->leftovers.Find(*session_);
    if (!session_->sending() && inputs_ != nullptr) {
      // The digests judge them, and an earlier release may have taken what this one would refuse.
      for (pb::InputFile& file : inputs_->files) {
        file.set_accepted(true);
        file.clear_list();
      }
    }
    part_->units.resize(co_await loader_->Plan());
    TaskGroup beside(session_->host());
    beside.Spawn(Identify());
    PartRepair repair(*part_, loader_->source());
    if (session_->repairing() && !loader_->source().repeatable()) {
      co_await repair.RemakeWhileLoading();
    } else {
      std::vector<size_t> all(part_->units.size());
      std::iota(all.begin(), all.end(), 0);
      co_await rereplicator_.RereplicateDuring(loader_->Load(std::move(all)));
    }
    co_await beside.Join();
    if (part_->keys) co_await part_->keys->CheckPart();
    RequireRoomForPlain();
    if (session_->sending()) reply = co_await Seal();
    *result_.summary.mutable_digest() = DigestOfUnits();
    pb::Digest& stored = *reply.mutable_summary()->mutable_digest();
    if (reply.has_document() && FromMessage(stored) == FromMessage(result_.summary.digest())) {
      // Lost blocks cannot be read back, but each is compared as it is made again.
      const std::string document = co_await DownloadWithRetries(*session_, reply.document());
      if (session_->repairing()) co_await repair.Finish({});
      const uint64_t sequence =
          co_await ReadStoredSequence(*session_, reply, document, repair.sequences());
      stored.set_sequence(sequence);
    }
    RequireSamePart(session_->request(), reply.summary(), result_.summary);
    // A cache goes by the files that were given last.
    if (!session_->sending() && (session_->repairing() || reply.summary().cached())) {
      pb::BlockList whole = WholeList();
      if (!reply.summary().cached()) whole.Clear();
      if (!whole.files().empty())
        *whole.mutable_files(0)->mutable_read_as() = result_.summary.format();
      result_.blocks_repaired = co_await repair.Finish(std::move(whole));
    }
    result_.parts_missing = reply.parts_missing();
    result_.repeated = !session_->sending();
    if (result_.parts_missing == 0 || result_.repeated) co_await Join();
  }

  Task<> Identify() {
    if (inputs_ == nullptr) co_return;
    const auto identify = [this] { identities_ = IdentifyFiles(*inputs_); };
    if (inputs_->files.size() < kFilesWorthAThread) co_return identify();
    co_await session_->host().Offload(identify);
  }

  Task<pb::SealReply> Seal() {
    Setbacks setbacks(*session_);
    while (true) {
      // This finds out quickly which workers are gone, and which coordinator answers.
      co_await session_->Renew();
      co_await rereplicator_.RereplicateAll();
      const std::string bytes = WholeList().SerializeAsString();
      pb::LoadedBlock list;
      if (!bytes.empty()) {
        *list.mutable_block() = DescribeBytes(bytes, session_->request(), "list");
        co_await part_->sender.Store(list, BlobBytes(bytes));
      }
      Result<pb::SealReply> sealed = co_await Try(session_->Seal(result_.summary, list));
      if (sealed.Is(ErrorKind::kUnavailable)) {
        setbacks.Note(sealed.error());
        continue;
      }
      const pb::SealReply& reply = sealed.value();
      if (!reply.copies_missing()) co_return reply;
      rereplicator_.NoteRefusal(reply);
      session_->placer().ForgetSilences();
      if (setbacks.any()) co_await session_->host().Sleep(kHeartbeatInterval);
      setbacks.Note(
          Error(ErrorKind::kUnavailable, "workers that held copies are gone, or have lost them"));
    }
  }

  // A repeated part asks too, so it finishes what a client that died at this point began.
  Task<> Join() {
    pb::JoinRequest request;
    request.set_only_this_part(result_.parts_missing > 0);
    const pb::JoinReply reply = co_await session_->Join(request);
    if (!part_->keys || reply.keys_to_check().empty()) co_return;
    co_await part_->keys->CheckAllParts(reply);
    request.set_keys_checked(true);
    co_await session_->Join(request);
  }

  [[nodiscard]] pb::Digest DigestOfUnits() const {
    PartDigest digest;
    for (const LoadedUnit& unit : part_->units) {
      for (const pb::LoadedBlock& loaded : unit.list.blocks()) digest.Append(loaded.block());
    }
    return digest.Message();
  }

  [[nodiscard]] pb::BlockList WholeList() const {
    pb::BlockList list;
    for (const LoadedUnit& unit : part_->units) AppendBlocks(list, unit.list);
    if (inputs_ != nullptr) ListEachFile(*inputs_, list);
    for (pb::DatasetFile& file : *list.mutable_files()) {
      const auto found = identities_.find(file.path());
      if (found != identities_.end()) file.set_identity(found->second);
    }
    loader_->AddSources(list);
    if (const Dictionary* dictionary = part_->dictionary.get())
      list.add_dictionaries(dictionary->bytes());
    if (part_->keys)
      list.mutable_keys()->Add(part_->keys->stored().begin(), part_->keys->stored().end());
    return list;
  }

  [[nodiscard]] std::string SourceBeyondWorkers() const {
    const auto unit =
        std::ranges::find_if_not(part_->units, &std::string::empty, &LoadedUnit::beyond_workers);
    if (unit == part_->units.end()) return "";
    const bool has_source = std::ranges::any_of(WholeList().files(), &pb::DatasetFile::has_source);
    return has_source ? unit->beyond_workers : "";
  }

  PartLoad* part_;
  UploadSession* session_;
  UnitLoader* loader_;
  Inputs* inputs_;  // If the records come from files.
  FileIdentities identities_;
  Rereplicator rereplicator_{*part_, *loader_};
  std::optional<uint64_t> bytes_max_;  // See AddOptions::plain_bytes_max.
  AddResult result_;
};

}  // namespace

Task<AddResult> AddFromSource(ApiClient& api, AddOptions options, BatchSource& source) {
  PartLoad part(api, RequestFor(options), source.format(), options);
  const std::unique_ptr<UnitLoader> loader = MakeSourceLoader(part, source);
  Upload upload(part, *loader);
  co_return co_await upload.Run(options);
}

Task<AddResult> AddFiles(ApiClient& api, AddOptions options, Inputs inputs, bool in_place) {
  if (options.cache) RequireCacheable(inputs);
  PartLoad part(api, RequestFor(options), inputs.format, options);
  if (in_place || options.plain) part.dictionary.ChooseNone();
  const std::unique_ptr<UnitLoader> loader = MakeFileLoader(part, inputs, in_place);
  Upload upload(part, *loader, &inputs, in_place ? HashOfPlaces(inputs) : 0);
  co_return co_await upload.Run(options);
}

}  // namespace eshuf
