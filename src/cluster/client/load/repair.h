// A repeated load's repair: it sends those blocks of its part that the cluster has lost.
#pragma once

#include <cstddef>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/client/load/units.h"
#include "cluster/protocol/block_remaker.h"
#include "runtime/base/task.h"

namespace eshuf {

// The input may be cut into other files, units and blocks than it was at first.
class PartRepair {
 public:
  PartRepair(PartLoad& part, BatchSource& source) : part_(&part), source_(&source) {}

  // In place of UnitLoader::Load, for input that can be read only once: it fills in all units, and
  // sends the lost blocks as they go by.
  Task<> RemakeWhileLoading();

  // Once the units are filled in, and have the part's records: sends what is still lost, and has it
  // all recorded. The files of `whole` become the part's source, if there are any. Returns how many
  // blocks it has sent.
  Task<size_t> Finish(pb::BlockList whole);

  // The SequenceHash of each block that has been made again, by the lost one's name.
  [[nodiscard]] const std::map<std::string, uint64_t>& sequences() const { return sequences_; }

 private:
  class Reader;

  Task<pb::RepairReply> Record();  // What has been sent, with all its copies.
  Task<> ReplaceCopies(pb::LoadedBlock& loaded);
  Task<pb::RepairReply> Ask(const pb::BlockList& repaired);
  Task<> RemakeAll(const pb::RepairReply& lost);
  Task<> RemakeFrom(size_t unit, std::vector<pb::LostBlock> blocks,
                    const DictionariesById& dictionaries);
  Task<> Remake(Reader& reader, std::span<const pb::LostBlock> blocks,
                const DictionariesById& dictionaries);

  PartLoad* part_;
  BatchSource* source_;
  pb::BlockList remade_;  // Sent, and not yet recorded.
  size_t blocks_sent_ = 0;
  std::map<std::string, uint64_t> sequences_;
};

}  // namespace eshuf
