#include "app/cli/backup_commands.h"

#include <fmt/core.h>

#include <array>
#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>

#include "app/cli/api_command.h"
#include "app/cli/backup_file.h"
#include "cluster/coordinator/catalog/jobs.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/owners.h"
#include "cluster/coordinator/restore/backup_timing.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;
namespace fs = std::filesystem;

// Of the text of a request's entries, and of one entry. Together they stay under a request's 1 MiB.
constexpr size_t kRestoreRequestBytes = 400 * kKiB;

struct Arguments {
  std::string file;
  bool afresh = false;
};

fs::path TargetOf(const std::string& file) {
  if (file == "-" || file.find("://") != std::string::npos ||
      (fs::exists(file) && !fs::is_regular_file(file))) {
    throw Error(ErrorKind::kInvalid,
                "{} is not a local file; write the backup to one, and copy it from there", file);
  }
  return fs::weakly_canonical(fs::absolute(file));
}

// What a backup knows of tokens and owners, whether they have ended or not.
class Knowledge {
 public:
  void Add(const std::string& key, const std::string& digits) {
    const auto is_under = [&](std::string_view prefix) { return key.starts_with(prefix); };
    if (std::ranges::none_of(
            std::array{keys::kTokens, keys::kOwners, keys::kDatasets, keys::kParts, keys::kJobs},
            is_under)) {
      return;
    }
    std::string value;
    try {
      value = boost::algorithm::unhex(digits);
    } catch (const boost::algorithm::hex_decode_error&) {
      return;  // The checksum will show that.
    }
    if (key.starts_with(keys::kOwners)) {
      owners_.entries.push_back({key, value});
    } else if (pb::DatasetRecord dataset; is_under(keys::kDatasets)) {
      if (!dataset.ParseFromString(value)) return;
      if (dataset.state() == pb::DatasetRecord::READY) whole_.insert(dataset.id());
      if (dataset.state() == pb::DatasetRecord::UPLOADING) unfinished_.insert(dataset.id());
    } else if (pb::PartRecord part; is_under(keys::kParts)) {
      if (part.ParseFromString(value)) parts_[key] = Sha256(part.fingerprint());
    } else if (pb::JobRecord job; is_under(keys::kJobs)) {
      if (!job.ParseFromString(value)) return;
      if (job.state() == pb::JobRecord::COMMITTED) whole_.insert(job.id());
      if (IsActive(job) || job.keeps_blobs()) unfinished_.insert(job.id());
    } else {
      pb::TokenRecord token;
      tokens_[key] = token.ParseFromString(value) && !token.team().empty();
    }
  }

  // Whether this comes from metadata that has lost, and not removed, what `earlier` holds.
  [[nodiscard]] bool HasForgotten(const Knowledge& earlier, const BackupHead& head) const {
    const Census census(owners_);
    return HasForgottenTokens(earlier, head) || HasForgottenProgress(earlier) ||
           std::ranges::any_of(earlier.owners_.entries, [&](const MetaEntry& entry) {
             return entry.key.starts_with(keys::kLive) &&
                    census.IsOrphan(OwnerId(StoredId(entry.key)));
           });
  }

 private:
  // Loads and jobs never go back, unless an older backup was restored.
  [[nodiscard]] bool HasForgottenProgress(const Knowledge& earlier) const {
    const auto was_whole = [&](uint64_t id) { return earlier.whole_.contains(id); };
    const auto is_missing = [&](const auto& part) {
      const auto& [key, records] = part;
      if (parts_.contains(key)) return parts_.at(key) != records;
      return unfinished_.contains(StoredId(key.substr(0, key.rfind('/'))));
    };
    return std::ranges::any_of(unfinished_, was_whole) ||
           std::ranges::any_of(earlier.parts_, is_missing);
  }

  // A revoked token keeps its key. But 0.2.0, whose backups count no machines, deleted it, so there
  // a token that is in force in both settles it.
  [[nodiscard]] bool HasForgottenTokens(const Knowledge& earlier, const BackupHead& head) const {
    bool missed = false;
    for (const auto& [key, in_force] : earlier.tokens_) {
      if (!in_force) continue;
      const auto found = tokens_.find(key);
      if (found != tokens_.end() && found->second && !head.machines) return false;
      missed |= found == tokens_.end();
    }
    return missed;
  }

  std::map<std::string, bool> tokens_;  // By key, whether each is still in force.
  MetaListing owners_;
  std::set<uint64_t> whole_;  // Datasets and jobs. So is the next.
  std::set<uint64_t> unfinished_;
  std::map<std::string, std::string> parts_;  // By key, a hash of each one's fingerprint.
};

void RequireReplaceable(const fs::path& target, const Knowledge& later, const std::string& file) {
  if (!fs::exists(target)) return;
  Knowledge earlier;
  const auto head = BackupReader(target).Read(std::bind_front(&Knowledge::Add, &earlier));
  if (head && later.HasForgotten(earlier, *head)) {
    throw Error(ErrorKind::kConflict,
                "{} holds what this cluster has never heard of, or has lost, so it is not "
                "replaced. Restore it, or move it away",
                file);
  }
}

Task<Json> Backup(ApiClient& api, const Arguments& arguments) {
  const fs::path target = TargetOf(arguments.file);
  BackupWriter writer(target);
  Knowledge knowledge;
  Json page{{"next", "first"}};
  while (page.contains("next")) {
    const HttpRequest request{
        .method = "GET", .path = "/v1/backup", .query = {{"page", page["next"]}}};
    page = co_await api.SendForJson(request, kBackupPageTimeout);
    if (page["sha256"] != Hex(Sha256(page["entries"].dump()))) {
      throw Error(ErrorKind::kCorrupt, "the backup was damaged on its way");
    }
    writer.Add(page["entries"]);
    for (const Json& entry : page["entries"]) knowledge.Add(entry.at(0), entry.at(1));
  }
  RequireReplaceable(target, knowledge, arguments.file);
  writer.Publish(page.at("machines"));
  co_return Json{{"file", arguments.file}, {"entries", writer.entries()}};
}

// Sends a backup's entries in requests. A request waits until it is known not to be the last.
class Restorer {
 public:
  Restorer(Connection& connection, const BackupHead& head)
      : connection_(&connection),
        request_{{"sha256", head.sha256}, {"first", true}, {"last", false}} {}

  // A wide value is sent in pieces, and then an entry that counts them.
  void Add(const std::string& key, const std::string& digits) {
    if (digits.size() <= kRestoreRequestBytes) return Batch(Json::array({key, digits}));
    uint64_t pieces = 0;
    for (size_t at = 0; at < digits.size(); at += kRestoreRequestBytes) {
      Batch(Json::array(
          {keys::Of(keys::kPieces, key, pieces++), digits.substr(at, kRestoreRequestBytes)}));
    }
    room_bytes_ = 0;  // It goes alone, since it may fill a transaction.
    Batch(Json::array({key, pieces}));
    room_bytes_ = 0;
  }

  void Finish() {
    request_["last"] = true;
    Send();
    if (ended_before_) fmt::print(stderr, "This backup has been restored already.\n");
  }

 private:
  void Batch(Json entry) {
    if (room_bytes_ == 0 || request_["entries"].size() == kBatchEntries) Send();
    room_bytes_ -= std::min(room_bytes_, entry.dump().size());
    request_["entries"].push_back(std::move(entry));
  }

  void Send() {
    const HttpRequest step{.method = "POST", .path = "/v1/restore", .body = request_.dump()};
    for (bool again = !ended_before_ && !request_["entries"].empty(); again;) {
      const Json answer =
          connection_->Run(connection_->api().SendForJson(step, kRestoreStepTimeout));
      again = answer.value("again", false);
      ended_before_ = answer.value("ended_before", false);
      request_["first"] = false;
    }
    request_["entries"] = Json::array();
    room_bytes_ = kRestoreRequestBytes;
  }

  Connection* connection_;
  Json request_;
  size_t room_bytes_ = kRestoreRequestBytes;
  bool ended_before_ = false;
};

Json Restore(const Arguments& arguments) {
  if (!arguments.afresh && arguments.file.empty()) throw CLI::RequiredError("FILE");
  Connection connection;
  if (arguments.afresh) {
    connection.Run(connection.api().Post("/v1/restore", {{"afresh", true}}));
    return {{"file", nullptr}, {"entries", 0}};
  }
  BackupReader reader(arguments.file);
  const auto read = [&](const BackupReader::Use& use) {
    if (const std::optional<BackupHead> head = reader.Read(use)) return *head;
    throw Error(ErrorKind::kInvalid, "{} is damaged, or no backup that this eshuf can read",
                arguments.file);
  };
  const BackupHead head = read([](const std::string& /*key*/, const std::string& /*digits*/) {});
  Restorer restorer(connection, head);
  if (read(std::bind_front(&Restorer::Add, &restorer)).sha256 != head.sha256) {
    throw Error(ErrorKind::kInvalid, "{} has changed during the restore", arguments.file);
  }
  restorer.Finish();
  fmt::print(stderr,
             "`eshuf team list` shows the teams that are closed until `eshuf team confirm NAME`.\n"
             "`eshuf orphans` lists the data that was added since the backup.\n");
  return {{"file", arguments.file}, {"entries", head.entries}};
}

void ShowEntries(const Json& done) {
  if (done["file"].is_null())
    return fmt::print("The cluster goes on with the metadata that it has.\n");
  fmt::print("{}: {} entries\n", TextAt(done, "file"), TextAt(done, "entries"));
}

}  // namespace

void AddBackupCommands(CLI::App& app) {
  const auto arguments = std::make_shared<Arguments>();
  AddApiCommand(app, "backup", "Save the cluster's metadata to a file", arguments, Backup,
                ShowEntries)
      .add_option("FILE", arguments->file, "The file to write")
      ->required();
  CLI::App& restore =
      *app.add_subcommand("restore", "Put a backup into a cluster that has lost its metadata");
  const CLI::Option* json = restore.add_flag("--json")->description("Print the result as JSON");
  restore.callback([=] { (json->count() != 0 ? PrintJson : ShowEntries)(Restore(*arguments)); });
  restore
      .add_flag("--afresh", arguments->afresh,
                "Go on without a backup, and so without all earlier data")
      ->excludes(restore.add_option("FILE", arguments->file, "A file that `eshuf backup` wrote"));
}

}  // namespace eshuf
