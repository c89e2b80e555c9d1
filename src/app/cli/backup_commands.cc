#include "app/cli/backup_commands.h"

#include <fmt/core.h>
#include <unistd.h>

#include <boost/algorithm/hex.hpp>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "app/cli/api_command.h"
#include "cluster/coordinator/catalog/keys.h"
#include "cluster/coordinator/catalog/owners.h"
#include "runtime/base/bytes.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

using Json = nlohmann::json;
namespace fs = std::filesystem;

// Of the text of a request's entries, and of one entry. Together they stay under a request's 1 MiB.
constexpr size_t kRestoreRequestBytes = 400 * kKiB;

// The coordinator answers once it has listed all. etcd keeps the moment of a listing for as long.
constexpr Duration kBackupPatience = 5min;

// The last step may wait for the coordinators to learn of absent workers.
constexpr Duration kRestoreStepPatience = 30s;

struct Arguments {
  std::string file;
  std::optional<uint32_t> machines;
};

// Only a whole backup is safe to restore: it must list all that is still alive.
bool IsWhole(Json& backup) {
  return backup.is_object() && backup["eshuf_backup"] == 1 &&
         backup["sha256"] == Hex(Sha256(backup["entries"].dump()));
}

std::optional<Json> ReadBackup(const fs::path& path) {
  std::ifstream file(path);
  if (!file) throw SystemError(errno, path.string());
  Json backup = Json::parse(file, nullptr, false);
  if (!IsWhole(backup)) return std::nullopt;
  return backup;
}

fs::path TargetOf(const std::string& file) {
  if (file == "-" || file.find("://") != std::string::npos ||
      (fs::exists(file) && !fs::is_regular_file(file))) {
    throw Error(ErrorKind::kInvalid,
                "{} is not a local file; write the backup to one, and copy it from there", file);
  }
  return fs::weakly_canonical(fs::absolute(file));
}

// For the key of each token, whether it is still in force.
std::map<std::string, bool> TokensIn(const Json& backup) {
  std::map<std::string, bool> tokens;
  for (const Json& entry : backup.at("entries")) {
    const std::string key = entry.at(0);
    if (!key.starts_with(keys::kTokens)) continue;
    pb::TokenRecord token;
    tokens[key] = token.ParseFromString(boost::algorithm::unhex(entry.at(1).get<std::string>())) &&
                  !token.team().empty();
  }
  return tokens;
}

// A revoked token keeps its key. But 0.2.0, whose backups count no machines, deleted it, so there a
// token that is in force in both settles it.
bool HasForgottenTokens(const Json& later, const Json& earlier) {
  const std::map<std::string, bool> known = TokensIn(later);
  bool missed = false;
  for (const auto& [key, in_force] : TokensIn(earlier)) {
    if (!in_force) continue;
    const auto found = known.find(key);
    if (found != known.end() && found->second && !earlier.contains("machines")) return false;
    missed |= found == known.end();
  }
  return missed;
}

// Whether `later` comes from metadata that has lost, and not removed, what `earlier` holds.
bool HasForgotten(const Json& later, const Json& earlier) {
  MetaListing owners;
  for (const Json& entry : later.at("entries")) {
    const std::string key = entry.at(0);
    if (!key.starts_with(keys::kOwners)) continue;
    owners.entries.push_back({key, boost::algorithm::unhex(entry.at(1).get<std::string>())});
  }
  const Census census(owners);
  return HasForgottenTokens(later, earlier) ||
         std::ranges::any_of(earlier.at("entries"), [&](const Json& entry) {
           const std::string key = entry.at(0);
           return key.starts_with(keys::kLive) && census.IsOrphan(OwnerId(StoredId(key)));
         });
}

// An earlier backup at the same path stays whole until this one is.
void SaveFile(const fs::path& path, std::string_view bytes) {
  const std::unique_ptr<Disk> folder = OpenRealDisk(path.parent_path());
  const std::string draft = fmt::format(".{}.{}.draft", path.filename().string(), getpid());
  try {
    const std::unique_ptr<File> file = folder->Create(draft);
    file->Write(0, bytes);
    file->Sync();
    folder->Rename(draft, path.filename());
  } catch (const Error&) {
    folder->Remove(draft);
    throw;
  }
  folder->SyncFolder("");
}

Task<Json> Backup(ApiClient& api, const Arguments& arguments) {
  const fs::path target = TargetOf(arguments.file);
  const HttpRequest request{.method = "GET", .path = "/v1/backup"};
  Json backup = co_await api.SendForJson(request, kBackupPatience);
  if (!IsWhole(backup)) throw Error(ErrorKind::kCorrupt, "the backup was damaged on its way");
  const std::optional<Json> earlier = fs::exists(target) ? ReadBackup(target) : std::nullopt;
  if (earlier && HasForgotten(backup, *earlier)) {
    throw Error(ErrorKind::kConflict,
                "{} holds what this cluster has never heard of, or has lost, so it is not "
                "replaced. Restore it, or move it away",
                arguments.file);
  }
  SaveFile(target, backup.dump() + '\n');
  co_return Json{{"file", arguments.file}, {"entries", backup.at("entries").size()}};
}

// The entries of each request. A wide value is sent in pieces, and then an entry that counts them.
std::vector<Json> BatchesOf(const Json& entries) {
  std::vector<Json> batches;
  size_t room_bytes = 0;
  const auto add = [&](Json entry) {
    if (room_bytes == 0 || batches.back().size() == kBatchEntries) {
      batches.push_back(Json::array());
      room_bytes = kRestoreRequestBytes;
    }
    room_bytes -= std::min(room_bytes, entry.dump().size());
    batches.back().push_back(std::move(entry));
  };
  for (const Json& entry : entries) {
    const std::string key = entry.at(0);
    const std::string digits = entry.at(1);
    if (digits.size() <= kRestoreRequestBytes) {
      add(entry);
      continue;
    }
    uint64_t pieces = 0;
    for (size_t at = 0; at < digits.size(); at += kRestoreRequestBytes) {
      add(Json::array(
          {keys::Of(keys::kPieces, key, pieces++), digits.substr(at, kRestoreRequestBytes)}));
    }
    // Alone, since it may fill a transaction.
    batches.push_back(Json::array({Json::array({key, pieces})}));
    room_bytes = 0;
  }
  return batches;
}

Task<Json> Restore(ApiClient& api, const Arguments& arguments) {
  const std::optional<Json> backup = ReadBackup(arguments.file);
  if (!backup) {
    throw Error(ErrorKind::kInvalid, "{} is damaged, or no backup that this eshuf can read",
                arguments.file);
  }
  const std::vector<Json> batches = BatchesOf(backup->at("entries"));
  for (const Json& batch : batches) {
    const Json request = {{"sha256", backup->at("sha256")},
                          {"entries", batch},
                          {"machines", arguments.machines.value_or(backup->value("machines", 0U))},
                          {"first", &batch == &batches.front()},
                          {"last", &batch == &batches.back()}};
    const HttpRequest step{.method = "POST", .path = "/v1/restore", .body = request.dump()};
    Json answer = {{"again", true}};
    while (answer.value("again", false))
      answer = co_await api.SendForJson(step, kRestoreStepPatience);
    if (answer.value("ended_before", false)) {
      fmt::print(stderr, "This backup has been restored already.\n");
      break;
    }
  }
  fmt::print(stderr, "`eshuf orphans` lists the data that was added since the backup.\n");
  co_return Json{{"file", arguments.file}, {"entries", backup->at("entries").size()}};
}

void ShowEntries(const Json& done) {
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
      AddApiCommand(app, "restore", "Put a backup into a cluster that has lost its metadata",
                    arguments, Restore, ShowEntries);
  restore.add_option("FILE", arguments->file, "A file that `eshuf backup` wrote")->required();
  restore.add_option("--machines", arguments->machines,
                     "How many machines the cluster has, if they are fewer than at the backup");
}

}  // namespace eshuf
