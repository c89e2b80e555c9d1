#include "cluster/client/load/stored_part.h"

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/client/load/sender.h"
#include "cluster/protocol/block_sheet.h"
#include "cluster/protocol/coding.h"
#include "records/codec/coded_record.h"
#include "records/order/sequence_hash.h"
#include "runtime/base/task_group.h"

namespace eshuf {
namespace {

constexpr size_t kBlocksAtOnce = 8;

class StoredPart {
 public:
  StoredPart(UploadSession& session, const std::map<std::string, uint64_t>& known)
      : session_(&session), known_(&known) {}

  Task<uint64_t> ReadSequence(const pb::SealReply& arrived, const std::string& document) {
    pb::Dataset dataset;
    if (!dataset.ParseFromString(document)) {
      throw Error(ErrorKind::kCorrupt, "{} lists no blocks", arrived.document().name());
    }
    for (const std::string& dictionary : dataset.dictionaries()) {
      decompressors_.try_emplace(DictionaryId(dictionary), dictionary);
    }
    const uint64_t end = arrived.first_record() + arrived.summary().digest().records();
    uint64_t number = 0;
    const std::vector<pb::Block> blocks = BlocksOf(dataset);
    for (const pb::Block& block : blocks) {
      if (number >= arrived.first_record() && number < end) blocks_.push_back(&block);
      number += block.digest().records();
    }
    sequences_.resize(blocks_.size());
    co_await ForEach(session_->host(), blocks_.size(), kBlocksAtOnce,
                     std::bind_front(&StoredPart::ReadBlock, this));
    SequenceHash whole;
    for (size_t index = 0; index < blocks_.size(); ++index) {
      whole.Append(sequences_[index], blocks_[index]->digest().records());
    }
    co_return whole.value();
  }

 private:
  Task<> ReadBlock(size_t index) {
    if (const auto known = known_->find(blocks_[index]->blob().name()); known != known_->end()) {
      sequences_[index] = known->second;
      co_return;
    }
    const std::string bytes = co_await DownloadWithRetries(*session_, blocks_[index]->blob());
    co_await session_->host().Offload(
        [&] { sequences_[index] = Hash(*blocks_[index], bytes).value(); });
  }

  [[nodiscard]] SequenceHash Hash(const pb::Block& block, std::string_view bytes) const {
    SequenceHash sequence;
    std::string decoded;
    for (std::string_view sizes = bytes.substr(block.digest().bytes()); !sizes.empty();
         sizes.remove_prefix(sizeof(uint32_t))) {
      std::string_view record = bytes.substr(0, LoadAs<uint32_t>(sizes.data()));
      bytes.remove_prefix(record.size());
      if (block.dictionary() != 0) {
        decoded = DecodeWholeRecord(decompressors_.at(block.dictionary()), record);
        record = decoded;
      }
      sequence.Add(XXH3_64bits(record.data(), record.size()));
    }
    return sequence;
  }

  UploadSession* session_;
  const std::map<std::string, uint64_t>* known_;
  std::map<uint64_t, Decompressor> decompressors_;  // By the id of their dictionary.
  std::vector<const pb::Block*> blocks_;
  std::vector<uint64_t> sequences_;  // Of each of those.
};

}  // namespace

Task<uint64_t> ReadStoredSequence(UploadSession& session, const pb::SealReply& arrived,
                                  const std::string& document,
                                  const std::map<std::string, uint64_t>& known) {
  StoredPart part(session, known);
  co_return co_await part.ReadSequence(arrived, document);
}

}  // namespace eshuf
