#include "cluster/coordinator/membership/disks.h"

#include <algorithm>

#include "cluster/protocol/limits.h"
#include "runtime/io/address.h"

namespace eshuf {

uint64_t Disks::Account::Room() const {
  return std::max<int64_t>(0, std::min(room_in_this_interval, room_in_last_interval));
}

void Disks::Hear(const pb::Heartbeat& heartbeat) {
  const std::string host(HostOf(heartbeat.peer().address()));
  // A worker whose folder fails reports no room, which says nothing of the others on its disk.
  const bool fails = heartbeat.disk_unwritable() && heartbeat.disk_free_bytes() == 0;
  Account& account = accounts_[{host, fails ? heartbeat.peer().id() : heartbeat.disk_device()}];
  Tenant& tenant = tenants_[WorkerId(heartbeat.peer().id())];
  if (tenant.account != nullptr) tenant.account->recycled_bytes -= tenant.recycled_bytes;
  tenant = {.account = &account, .recycled_bytes = heartbeat.disk_recycled_bytes()};
  account.recycled_bytes += tenant.recycled_bytes;

  const uint64_t total = heartbeat.disk_total_bytes();
  const uint64_t free = std::min(heartbeat.disk_free_bytes() + account.recycled_bytes, total);
  account.disk = {.total_bytes = total,
                  .free_bytes = free,
                  .reserve_bytes = WorkerMemory{heartbeat.memory_bytes()}.DiskReserveBytes(total)};
  account.room_by_latest = static_cast<int64_t>(std::min<uint64_t>(free, INT64_MAX));
  account.room_in_this_interval = std::min(account.room_in_this_interval, account.room_by_latest);
}

void Disks::Age() {
  for (auto& [name, account] : accounts_) {
    account.room_in_last_interval =
        std::exchange(account.room_in_this_interval, account.room_by_latest);
  }
}

bool Disks::HasRoom(WorkerId worker, uint64_t bytes, DiskUse use, const pb::Blob* blob) const {
  const Account& account = AccountOf(worker);
  const uint64_t limit = limit_ ? limit_(worker, use, blob) : UINT64_MAX;
  const bool may_fill = use == DiskUse::kWork || (use == DiskUse::kRescue && limit == UINT64_MAX);
  return charged_bytes_ + bytes <= limit &&
         account.Room() > bytes + (may_fill ? 0 : account.disk.reserve_bytes);
}

void Disks::LimitCopies(Limit limit) {
  limit_ = std::move(limit);
  charged_bytes_ = 0;
}

void Disks::KeepFromLoads(std::span<const WorkerId> workers, std::span<const uint64_t> bytes) {
  keeps_from_loads_ = true;
  for (auto& [name, account] : accounts_) account.kept_from_loads = 0;
  for (size_t index = 0; index < workers.size(); ++index) {
    if (tenants_.contains(workers[index]))
      AccountOf(workers[index]).kept_from_loads += bytes[index];
  }
}

std::optional<uint64_t> Disks::KeptFromLoads(WorkerId worker) const {
  if (!keeps_from_loads_ || !tenants_.contains(worker)) return std::nullopt;
  return AccountOf(worker).kept_from_loads;
}

void Disks::Charge(WorkerId worker, uint64_t bytes) {
  charged_bytes_ += bytes;
  Account& account = AccountOf(worker);
  for (int64_t* room :
       {&account.room_by_latest, &account.room_in_this_interval, &account.room_in_last_interval}) {
    *room -= static_cast<int64_t>(bytes);
  }
}

void Disks::NoteFull(WorkerId worker) { AccountOf(worker).room_in_this_interval = 0; }

double Disks::Fullness(WorkerId worker) const {
  const Account& account = AccountOf(worker);
  return 1 - (static_cast<double>(account.Room()) /
              static_cast<double>(std::max<uint64_t>(account.disk.total_bytes, 1)));
}

}  // namespace eshuf
