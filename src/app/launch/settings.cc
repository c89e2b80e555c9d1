#include "app/launch/settings.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>

#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/address.h"
#include "runtime/io/descriptor.h"
#include "runtime/io/real_host.h"

namespace eshuf {

namespace fs = std::filesystem;

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Settings, coordinators, etcd, local, named_host,
                                   first_worker_port, machine, name_prefix, workers, memory_bytes,
                                   copies, listen_host, advertised_host, tls_certificate_file,
                                   tls_key_file)

namespace {

// All versions have the same fields. Each keeps earlier releases' processes off the folder.
constexpr int kSettingsVersion = 4;
constexpr std::string_view kSettingsFile = "settings.json";
constexpr const char* kFirstNamePrefix = "first_name_prefix";
constexpr const char* kMachineIsGiven = "machine_is_given";
constexpr const char* kRack = "rack";
constexpr const char* kForgetAfter = "forget_after_seconds";
constexpr std::string_view kSecretFile = "secret";
constexpr std::string_view kLocksFolder = "locks";
constexpr std::string_view kLogsFolder = "logs";
constexpr size_t kSecretBytesMin = 16;

}  // namespace

std::string_view NameOf(Role role) {
  constexpr std::array<std::string_view, 3> kNames{"etcd", "coordinator", "worker"};
  return kNames.at(static_cast<size_t>(role));
}

std::string ProcessId::Name() const { return fmt::format("{}-{}", NameOf(role), index); }

std::string AddressAt(const std::string& base, PortOffset offset) {
  HostAndPort address = SplitAddress(base);
  address.port += offset;
  return JoinAddress(address);
}

std::vector<ProcessId> Settings::Processes() const {
  std::vector<ProcessId> processes;
  const auto add = [&](Role role, size_t count) {
    for (uint32_t index = 0; index < count; ++index) {
      const bool here = local || role == Role::kWorker || std::cmp_equal(index, named_host);
      if (here) processes.push_back({role, index});
    }
  };
  add(Role::kEtcd, etcd.size());
  add(Role::kCoordinator, coordinators.size());
  add(Role::kWorker, workers);
  return processes;
}

std::string Settings::UrlOf(const std::string& address) const {
  return (tls_key_file.empty() ? "http://" : "https://") + address;
}

std::string Settings::ListenAddress(const std::string& address) const {
  return JoinAddress({listen_host, SplitAddress(address).port});
}

LaunchFolder::LaunchFolder(const fs::path& path)
    : path_(fs::weakly_canonical(fs::absolute(path))) {}

void MakeFolderDurably(const fs::path& path) {
  if (fs::exists(path)) return;
  MakeFolderDurably(path.parent_path());
  fs::create_directory(path);
  OpenRealDisk(path.parent_path())->SyncFolder("");
}

void LaunchFolder::Create() const {
  MakeFolderDurably(path_);
  fs::create_directory(path_ / kLocksFolder);
  fs::create_directory(path_ / kLogsFolder);
  fs::permissions(path_ / kLocksFolder, fs::perms::owner_all);
  fs::permissions(path_ / kLogsFolder, fs::perms::owner_all);
}

std::optional<Settings> LaunchFolder::FindSettings() const {
  const fs::path file = path_ / kSettingsFile;
  if (!fs::exists(file)) return std::nullopt;
  try {
    const auto stored = nlohmann::json::parse(ReadSmallFile(file));
    if (stored.at("version").get<int>() > kSettingsVersion) {
      throw Error(ErrorKind::kInvalid, "{} was written by another version of eshuf", file.string());
    }
    auto settings = stored.get<Settings>();
    // Earlier releases did not say, but only --machine gives a node another name than its host's.
    settings.machine_is_given = stored.value(
        kMachineIsGiven, !settings.local && settings.machine != settings.advertised_host);
    settings.rack = stored.value(kRack, "");
    settings.forget_after_seconds = stored.value(kForgetAfter, uint64_t{0});
    return settings;
  } catch (const nlohmann::json::exception& error) {
    throw Error(ErrorKind::kCorrupt, "{}: {}", file.string(), error.what());
  }
}

Settings LaunchFolder::ReadSettings() const {
  std::optional<Settings> settings = FindSettings();
  if (!settings) throw Error(ErrorKind::kNotFound, "there is no cluster in {}", path_.string());
  return *std::move(settings);
}

std::optional<std::string> LaunchFolder::FirstNamePrefix() const {
  const std::optional<Settings> settings = FindSettings();
  if (!settings) return std::nullopt;
  return nlohmann::json::parse(ReadSmallFile(path_ / kSettingsFile))
      .value(kFirstNamePrefix, settings->name_prefix);
}

bool LaunchFolder::HasEarlierVersion() const {
  return nlohmann::json::parse(ReadSmallFile(path_ / kSettingsFile)).at("version") !=
         kSettingsVersion;
}

void LaunchFolder::RaiseSettings(const Settings& settings) const {
  if (!HasEarlierVersion()) return;
  try {
    WriteSettings(settings);
  } catch (const Error&) {
    return;  // A full disk must still serve, and the next start tries again.
  }
}

void LaunchFolder::WriteSettings(const Settings& settings) const {
  nlohmann::json stored = settings;
  stored["version"] = kSettingsVersion;
  if (settings.machine_is_given) stored[kMachineIsGiven] = true;
  if (!settings.rack.empty()) stored[kRack] = settings.rack;
  if (settings.forget_after_seconds != 0) stored[kForgetAfter] = settings.forget_after_seconds;
  const std::string first = FirstNamePrefix().value_or(settings.name_prefix);
  if (first != settings.name_prefix) stored[kFirstNamePrefix] = first;
  WritePrivateFile(path_ / kSettingsFile, stored.dump(2) + '\n');
}

std::string LaunchFolder::ReadSecret() const { return ReadSecretFile(path_ / kSecretFile); }

void LaunchFolder::WriteSecret(std::string_view secret) const {
  WritePrivateFile(path_ / kSecretFile, secret);
}

void LaunchFolder::RemoveLeftSecrets(const fs::path& secret_file) const {
  std::vector<fs::path> files{path_ / kSecretFile};
  for (const fs::directory_entry& entry : fs::directory_iterator(path_)) {
    if (entry.path().filename().string().starts_with(NameOf(Role::kEtcd))) {
      files.push_back(entry.path() / kEtcdKeyFile);
    }
  }
  std::error_code ignored;
  for (const fs::path& file : files) {
    if (!fs::equivalent(file, secret_file, ignored)) fs::remove(file, ignored);
    fs::remove(file.string() + ".new", ignored);
  }
}

fs::path LaunchFolder::DataOf(ProcessId process) const { return path_ / process.Name(); }

fs::path LaunchFolder::LogOf(ProcessId process) const {
  return path_ / kLogsFolder / (process.Name() + ".log");
}

fs::path LaunchFolder::LockOf(std::string_view name) const { return path_ / kLocksFolder / name; }

void WritePrivateFile(const fs::path& path, std::string_view bytes) {
  const std::unique_ptr<Disk> disk = OpenRealDisk(path.parent_path());
  const std::string draft = path.filename().string() + ".new";
  disk->Remove(draft);
  // The mode is set at creation, since a reader who had the file open could not be shut out later.
  const fs::path draft_path = path.parent_path() / draft;
  const Descriptor created(open(draft_path.c_str(), O_CREAT | O_EXCL | O_CLOEXEC, 0600),
                           draft_path.string());
  const std::unique_ptr<File> file = disk->Create(draft);
  file->Write(0, bytes);
  file->Sync();
  disk->Rename(draft, path.filename());
  disk->SyncFolder("");
}

Descriptor MemoryFile(std::string_view bytes) {
  Descriptor file(memfd_create("eshuf", 0), "a file in memory");
  if (std::cmp_not_equal(write(file.get(), bytes.data(), bytes.size()), bytes.size())) {
    throw SystemError(errno, "a file in memory");
  }
  return file;
}

std::string ReadSmallFile(const fs::path& path) {
  const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC), path.string());
  std::string bytes;
  std::array<char, 4 * kKiB> buffer{};
  while (const ssize_t count = read(file.get(), buffer.data(), buffer.size())) {
    if (count < 0) throw SystemError(errno, path.string());
    bytes.append(buffer.data(), count);
    if (bytes.size() > kMiB) throw Error(ErrorKind::kInvalid, "{} is over 1 MiB", path.string());
  }
  return bytes;
}

std::string ReadSecretFile(const fs::path& path) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  constexpr std::string_view kBlank = " \t\r\n";
  std::string secret = ReadSmallFile(path);
  if (secret.starts_with(kByteOrderMark)) secret.erase(0, kByteOrderMark.size());
  secret.erase(secret.find_last_not_of(kBlank) + 1);
  secret.erase(0, secret.find_first_not_of(kBlank));
  if (secret.size() < kSecretBytesMin) {
    throw Error(ErrorKind::kInvalid,
                "{}: a secret needs at least {} bytes; make one with `openssl rand -hex 32`",
                path.string(), kSecretBytesMin);
  }
  return secret;
}

}  // namespace eshuf
