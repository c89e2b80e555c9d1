#include "app/cli/backup_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <unistd.h>

#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/real_host.h"

namespace eshuf {

namespace {

using Json = nlohmann::json;

// A draft is locked while its writer lives. Those that cannot be listed, locked or removed stay.
void RemoveDeadDrafts(const std::filesystem::path& path) {
  const std::string stem = '.' + path.filename().string();
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator(path.parent_path(), ignored)) {
    const std::filesystem::path& draft = entry.path();
    if (draft.extension() != ".draft" || draft.stem().stem() != stem) continue;
    try {
      const posix::OpenFile file(draft, O_WRONLY | O_NONBLOCK);
      if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) std::filesystem::remove(draft, ignored);
    } catch (const Error&) {
      continue;
    }
  }
}

}  // namespace

std::string EntriesChecksum::Add(const Json& entry) {
  if (count_ == 0) hash_.Add("[");
  std::string text = (count_++ == 0 ? "" : ",") + entry.dump();
  hash_.Add(text);
  return text;
}

std::string EntriesChecksum::Take() {
  hash_.Add(count_ == 0 ? "[]" : "]");
  return Hex(hash_.Take());
}

BackupWriter::BackupWriter(const std::filesystem::path& path)
    : folder_(OpenRealDisk(path.parent_path())),
      name_(path.filename()),
      draft_path_(path.parent_path() / fmt::format(".{}.{}.draft", name_, getpid())) {
  RemoveDeadDrafts(path);
  // Another backup may take it for dead until it is locked.
  while (!lock_ || lock_->Status().st_nlink == 0) {
    draft_ = folder_->Create(draft_path_.filename());
    try {
      flock(lock_.emplace(draft_path_, O_WRONLY).get(), LOCK_EX);
    } catch (const Error& error) {
      if (error.kind() != ErrorKind::kNotFound) throw;
    }
  }
}

void BackupWriter::RemoveDraft() const {
  std::error_code ignored;
  std::filesystem::remove(draft_path_, ignored);
}

void BackupWriter::Append(std::string_view text) {
  draft_->Write(size_, text);
  size_ += text.size();
}

void BackupWriter::Add(const Json& entries) {
  std::string text = size_ == 0 ? R"({"entries":[)" : "";
  for (const Json& entry : entries) text += checksum_.Add(entry);
  Append(text);
}

void BackupWriter::Publish(uint64_t machines) {
  Add(Json::array());
  Append(fmt::format("],\"eshuf_backup\":1,\"machines\":{},\"sha256\":\"{}\"}}\n", machines,
                     checksum_.Take()));
  draft_->Sync();
  folder_->Rename(draft_path_.filename(), name_);
  folder_->SyncFolder("");
}

BackupReader::BackupReader(const std::filesystem::path& path)
    : file_(std::make_unique<std::ifstream>(path)) {
  if (!*file_) throw SystemError(errno, path.string());
  if (std::filesystem::is_directory(path)) throw SystemError(EISDIR, path.string());
  if (std::filesystem::is_regular_file(path)) return;
  auto copy = std::make_unique<std::stringstream>();
  *copy << file_->rdbuf();
  file_ = std::move(copy);
}

std::optional<BackupHead> BackupReader::Read(const Use& use) {
  EntriesChecksum checksum;
  const auto keep = [&](int depth, Json::parse_event_t event, const Json& value) {
    if (depth != 2 || event != Json::parse_event_t::array_end) return true;
    if (value.size() != 2 || !value[0].is_string() || !value[1].is_string()) return true;
    checksum.Add(value);
    use(value[0].get_ref<const std::string&>(), value[1].get_ref<const std::string&>());
    return false;
  };
  file_->clear();
  file_->seekg(0);
  Json rest = Json::parse(*file_, keep, false);
  BackupHead head{.sha256 = checksum.Take(), .entries = checksum.count()};
  if (!rest.is_object() || rest["eshuf_backup"] != 1 || rest["entries"] != Json::array() ||
      rest["sha256"] != head.sha256) {
    return std::nullopt;
  }
  if (rest["machines"].is_number_unsigned()) head.machines = rest["machines"];
  return head;
}

}  // namespace eshuf
