#include "cluster/store/folder_identity.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/algorithm/string/split.hpp>
#include <optional>
#include <utility>

#include "runtime/base/bytes.h"
#include "runtime/base/checksum.h"
#include "runtime/base/crypto.h"
#include "runtime/base/error.h"

namespace eshuf {
namespace {

constexpr std::string_view kPrefix = "cluster-";

std::optional<pb::FolderClaim> ClaimIn(const std::string& name) {
  std::vector<std::string> parts;
  boost::split(parts, name, [](char letter) { return letter == '-'; });
  if (!name.starts_with(kPrefix) || parts.size() != 4) return std::nullopt;
  pb::FolderClaim claim;
  claim.set_cluster(ParseWholeNumber(parts[1], 16).value_or(0));
  claim.mutable_marks()->set_secret(ParseWholeNumber<uint32_t>(parts[2], 16).value_or(0));
  claim.mutable_marks()->set_hosts(ParseWholeNumber<uint32_t>(parts[3], 16).value_or(0));
  return claim.cluster() == 0 ? std::nullopt : std::optional(claim);
}

}  // namespace

pb::ClusterMarks MarksOf(std::string_view secret, std::vector<std::string> coordinators) {
  std::ranges::sort(coordinators);
  pb::ClusterMarks marks;
  marks.set_secret(LoadAs<uint32_t>(HmacSha256(secret, "eshuf-folder-mark-1").data()));
  marks.set_hosts(Crc32(fmt::to_string(fmt::join(coordinators, ","))));
  return marks;
}

Error ForeignFolder(const pb::FolderClaim& claim, std::string_view instead) {
  return {ErrorKind::kConflict,
          "the folder of {} belongs to another cluster, {:016x}, {}. Start it in that cluster, or "
          "give it an empty folder",
          claim.process(), claim.cluster(), instead};
}

FolderIdentity::FolderIdentity(Host& host, Disk& disk, std::string process, pb::ClusterMarks marks)
    : host_(&host), disk_(&disk), marks_(std::move(marks)) {
  for (const std::string& name : disk.List("")) {
    auto claim = ClaimIn(name);
    if (claim && claim->cluster() >= claim_.cluster()) claim_ = *std::move(claim);
  }
  stored_name_ = FileName();
  claim_.set_process(std::move(process));
}

std::string FolderIdentity::FileName() const {
  if (claim_.cluster() == 0) return "";
  return fmt::format("{}{:016x}-{:08x}-{:08x}", kPrefix, claim_.cluster(), claim_.marks().secret(),
                     claim_.marks().hosts());
}

void FolderIdentity::Learn(uint64_t cluster) {
  if (cluster == 0) return;
  if (claim_.cluster() != 0 && !Continues(cluster, claim_.cluster())) {
    throw ForeignFolder(claim_, fmt::format("and this is {:016x}", cluster));
  }
  claim_.set_cluster(cluster);
  *claim_.mutable_marks() = marks_;
  if (FileName() != stored_name_) learned_.NotifyAll();
}

Task<pb::Empty> FolderIdentity::Adopt(const pb::ClusterId& cluster) {
  Learn(cluster.id());
  if (FileName() != stored_name_) co_await WaitAtMost(*host_, stored_, kPingTimeout);
  co_return pb::Empty();
}

Task<> FolderIdentity::KeepStored() {
  while (true) {
    while (FileName() == stored_name_) co_await learned_.Wait();
    const std::string name = FileName();
    if ((co_await Try(host_->Offload([&] { Store(name); }))).ok()) stored_name_ = name;
    stored_.NotifyAll();
    if (stored_name_ != name) co_await host_->Sleep(kPingTimeout);
  }
}

// The new name is safe before the old one goes. Of two, the later id counts.
void FolderIdentity::Store(const std::string& name) {
  disk_->Create(name)->Sync();
  disk_->SyncFolder("");
  for (const std::string& other : disk_->List("")) {
    if (other != name && ClaimIn(other)) disk_->Remove(other);
  }
}

}  // namespace eshuf
