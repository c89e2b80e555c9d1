#include "cluster/coordinator/api/load/receipts.h"

#include <google/protobuf/arena.h>

#include <set>
#include <string>
#include <utility>
#include <vector>

#include "cluster/protocol/coding.h"
#include "cluster/protocol/load_blocks.h"
#include "cluster/protocol/load_proofs.h"
#include "records/codec/coded_record.h"
#include "runtime/base/crypto.h"

namespace eshuf {
namespace {

// Parsed, a list takes four times its bytes.
constexpr size_t kBytesParsedAtOnce = 256 * kKiB;

void Require(bool holds, std::string_view problem) {
  if (!holds) throw Error(ErrorKind::kInvalid, "the upload's list of blocks {}", problem);
}

void CheckCopies(const pb::LoadedBlock& loaded, const LoadProofs& proofs, OwnerId upload) {
  const pb::Blob& blob = loaded.block().blob();
  Require(blob.owner() == upload, "names another owner's blob");
  Require(!blob.holders().empty() && blob.holders().size() == loaded.receipts().size(),
          "lacks a receipt");
  for (int index = 0; index < blob.holders().size(); ++index) {
    const std::string& receipt = loaded.receipts(index);
    const WorkerId holder(blob.holders(index));
    Require(SecretsEqual(receipt, proofs.Copy(blob, holder, LoadProofs::StateIn(receipt))),
            "names a copy that no worker has confirmed");
  }
}

void CheckSizes(const pb::Block& block, WorkerMemory memory) {
  const uint64_t size = block.blob().size();
  const pb::Digest& digest = block.digest();
  Require(size <= BlockBlobBytesMax(memory), "has a block that is too large for the workers");
  Require(digest.records() > 0 && digest.records() <= DivideUp(memory.BlockBytes(), 16) &&
              digest.bytes() <= size &&
              digest.bytes() + (digest.records() * sizeof(uint32_t)) == size,
          "has a block whose size does not fit its records");
  const pb::Digest& decoded = DecodedDigestOf(block);
  Require(
      decoded.records() == digest.records() && decoded.bytes() <= BlockBlobBytesMax(memory) &&
          digest.bytes() <= decoded.bytes() + CodingBytesMax(decoded.records(), decoded.bytes()),
      "has a block that cannot decode to what it says");
}

class ListChecker {
 public:
  ListChecker(std::string_view secret, OwnerId upload, WorkerMemory memory)
      : proofs_(secret, upload), upload_(upload), memory_(memory) {}

  // Takes some fields off the front of the serialized list.
  void Take(std::string_view& bytes) {
    const std::string_view fields = FirstFields(bytes, kBytesParsedAtOnce);
    bytes.remove_prefix(fields.size());
    google::protobuf::Arena arena;
    auto& list = *google::protobuf::Arena::CreateMessage<pb::BlockList>(&arena);
    Require(list.ParseFromArray(fields.data(), static_cast<int>(fields.size())), "is malformed");
    for (const pb::LoadedBlock& loaded : list.blocks()) AddBlock(loaded);
    for (const pb::LoadedBlock& keys : list.keys()) {
      NoteCopies(keys);
      *rest_.add_keys() = keys.block().blob();
    }
    rest_.mutable_files()->MergeFrom(list.files());
    for (const std::string& dictionary : list.dictionaries()) {
      Require(!dictionary_, "has more than one dictionary");
      Require(dictionary.size() <= kDictionaryBytesMax, "has a dictionary that is too large");
      const Dictionary well_formed(dictionary);
      dictionary_ = dictionary;
    }
  }

  CheckedList Finish(const pb::Format& format) {
    std::vector<std::string_view> dictionaries;
    if (dictionary_)
      dictionaries_named_.erase(DictionaryId(dictionaries.emplace_back(*dictionary_)));
    Require(dictionaries_named_.empty(), "lacks a block's dictionary");
    for (const pb::DatasetFile& file : rest_.files()) {
      Require(file.records() <= records_, "has fewer records than its files");
      records_ -= file.records();
    }
    Require(records_ == 0, "has more records than its files");
    *rest_.mutable_format() = format;
    return {std::make_shared<PackedDataset>(std::move(rest_), dictionaries, blocks_.Finish()),
            std::move(states_)};
  }

 private:
  void AddBlock(const pb::LoadedBlock& loaded) {
    const pb::Block& block = loaded.block();
    if (block.has_in_place()) {
      Require(
          loaded.receipts().size() == 1 && SecretsEqual(loaded.receipts(0), proofs_.InPlace(block)),
          "names a file that no worker has read");
    } else {
      NoteCopies(loaded);
    }
    CheckSizes(block, memory_);
    if (block.dictionary() != 0) dictionaries_named_.insert(block.dictionary());
    records_ += block.digest().records();
    blocks_.Add(block);
  }

  void NoteCopies(const pb::LoadedBlock& loaded) {
    CheckCopies(loaded, proofs_, upload_);
    for (int index = 0; const WorkerId holder : HoldersOf(loaded.block().blob())) {
      const uint64_t state = LoadProofs::StateIn(loaded.receipts(index++));
      std::optional<uint64_t>& noted = states_.try_emplace(holder, state).first->second;
      if (noted != state) noted.reset();
    }
  }

  LoadProofs proofs_;
  OwnerId upload_;
  WorkerMemory memory_;
  pb::Dataset rest_;
  SheetWriter blocks_;
  std::optional<std::string> dictionary_;
  std::set<uint64_t> dictionaries_named_;
  uint64_t records_ = 0;
  ReceiptStates states_;
};

}  // namespace

void CheckReceipts(const pb::LoadedBlock& loaded, std::string_view secret, OwnerId upload) {
  CheckCopies(loaded, LoadProofs(secret, upload), upload);
}

Task<CheckedList> CheckList(Host& host, std::string_view list, const pb::Format& format,
                            std::string_view secret, OwnerId upload, WorkerMemory memory) {
  ListChecker checker(secret, upload, memory);
  CheckedList checked;
  while (!checked.dataset) {
    co_await host.Offload([&] {
      checker.Take(list);
      if (list.empty()) checked = checker.Finish(format);
    });
  }
  co_return checked;
}

}  // namespace eshuf
