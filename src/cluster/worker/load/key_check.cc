#include "cluster/worker/load/key_check.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/io/zero_copy_stream_impl_lite.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>

#include "cluster/store/remote_blobs.h"
#include "records/input/key_ledger.h"
#include "runtime/base/checksum.h"

namespace eshuf {
namespace {

using google::protobuf::internal::WireFormatLite;
using google::protobuf::io::CodedInputStream;

constexpr uint32_t kRunTag = (pb::SampleKeys::kRunsFieldNumber << 3) | 2;
constexpr uint32_t kVersionTag = pb::SampleKeys::kVersionFieldNumber << 3;
constexpr uint32_t kKeyTag = (pb::SampleKeys::Run::kKeysFieldNumber << 3) | 2;
constexpr uint32_t kOriginalTag = (pb::SampleKeys::Run::kOriginalsFieldNumber << 3) | 2;
constexpr size_t kKeyBytesAtOnce = 64 * kKiB;

void Expect(bool understood) {
  if (!understood) throw Error(ErrorKind::kInvalid, "the datasets' keys need a newer eshuf");
}

// The serialized message at [begin, end) of a file.
class MessageInFile : google::protobuf::io::CopyingInputStream {
 public:
  MessageInFile(File& file, uint64_t begin, uint64_t end) : file_(&file), at_(begin), end_(end) {}

  // `read` takes the field's value from the stream.
  void ForEachField(const std::function<void(uint32_t, CodedInputStream&)>& read) {
    google::protobuf::io::CopyingInputStreamAdaptor bytes(this);
    CodedInputStream in(&bytes);
    for (uint32_t tag = in.ReadTag(); tag != 0; tag = in.ReadTag()) read(tag, in);
  }

 private:
  int Read(void* into, int size) override {
    const uint64_t count = std::min<uint64_t>(size, end_ - at_);
    file_->Read(std::exchange(at_, at_ + count), {static_cast<char*>(into), count});
    return static_cast<int>(count);
  }

  File* file_;
  uint64_t at_;
  uint64_t end_;
};

using KeySink = std::function<void(pb::SampleKeys&)>;

// A few keys at a time, since the run may have been cut for far larger workers. The fields that
// say where they are from lie on both sides of them. Their load has compared the originals.
void ReadRun(File& file, uint64_t begin, uint64_t end, const KeySink& take) {
  std::string origin;
  {
    google::protobuf::io::StringOutputStream bytes(&origin);
    google::protobuf::io::CodedOutputStream out(&bytes);
    MessageInFile(file, begin, end).ForEachField([&](uint32_t tag, CodedInputStream& in) {
      Expect(tag == kKeyTag || tag == kOriginalTag ? WireFormatLite::SkipField(&in, tag)
                                                   : WireFormatLite::SkipField(&in, tag, &out));
    });
  }
  pb::SampleKeys keys;
  pb::SampleKeys::Run& run = *keys.add_runs();
  Expect(run.ParseFromString(origin));
  size_t held_bytes = 0;
  MessageInFile(file, begin, end).ForEachField([&](uint32_t tag, CodedInputStream& in) {
    if (tag != kKeyTag) return Expect(WireFormatLite::SkipField(&in, tag));
    Expect(WireFormatLite::ReadBytes(&in, run.add_keys()));
    held_bytes += run.keys().rbegin()->size() + sizeof(std::string);
    if (held_bytes < kKeyBytesAtOnce) return;
    take(keys);
    run.clear_keys();
    run.set_offset(run.offset() + 1);  // No other run begins there, since samples are longer.
    held_bytes = 0;
  });
  take(keys);
}

void ReadKeys(File& file, uint64_t size, const KeySink& take) {
  MessageInFile(file, 0, size).ForEachField([&](uint32_t tag, CodedInputStream& in) {
    uint32_t number = 0;
    Expect(in.ReadVarint32(&number));
    if (tag == kVersionTag && number == 1) return;
    const uint64_t begin = in.CurrentPosition();
    Expect(tag == kRunTag && in.Skip(static_cast<int>(number)));
    ReadRun(file, begin, begin + number, take);
  });
}

class SliceCheck {
 public:
  SliceCheck(WorkerContext& worker, const pb::CheckKeys& request, Channel& caller)
      : worker_(&worker), request_(&request), caller_(&caller) {}

  Task<> Run(Semaphore& turns) {
    std::error_code no_folder;  // Then the working directory serves.
    KeyLedger ledger(std::filesystem::temp_directory_path(no_folder),
                     worker_->memory.total_bytes / 32);
    for (uint64_t done = 1; done <= request_->blobs(); ++done) {
      pb::KeyBlob next;
      co_await caller_->Receive(next);
      co_await Race(worker_->host, Add(turns, next, ledger, done == request_->blobs()), ShowLife());
      co_await caller_->Send(pb::Empty());
    }
  }

 private:
  Task<> Add(Semaphore& turns, const pb::KeyBlob& next, KeyLedger& ledger, bool last) {
    if (!turn_) turn_ = co_await turns.Acquire();
    co_await Fetch(next, ledger);
    if (last) co_await worker_->host.Offload([&] { ledger.CheckDistinct(); });
  }

  Task<> Fetch(const pb::KeyBlob& next, KeyLedger& ledger) {
    const uint64_t size = next.blob().size();
    const MemoryPool::Grant room = co_await worker_->work.Take(std::min(size, kFrameBytes));
    RemoteBlobStream stream(worker_->rpc, next.blob(),
                            {next.holders().begin(), next.holders().end()}, 0, size,
                            kLookupTimeout);
    std::unique_ptr<File> file;
    co_await worker_->host.Offload([&] { file = worker_->disk.CreateScratch(); });
    for (uint64_t done = 0; done < size;) {
      const std::string_view frame = co_await stream.Next(room.bytes());
      co_await worker_->host.Offload([&] { file->Write(done, frame); });
      done += frame.size();
    }
    co_await worker_->host.Offload([&] {
      ReadKeys(*file, size, [&](pb::SampleKeys& keys) {
        KeepSlice(*keys.mutable_runs(0));
        ledger.Add(keys, next.dataset());
      });
    });
  }

  void KeepSlice(pb::SampleKeys::Run& run) const {
    auto& keys = *run.mutable_keys();
    const auto others = std::ranges::remove_if(keys, [&](const std::string& key) {
      return Crc32(key) % request_->slices() != request_->slice();
    });
    keys.erase(others.begin(), others.end());
  }

  // It outlasts the caller: cancelling a long sort would hold up the whole worker.
  Task<> ShowLife() {
    do {
      co_await worker_->host.Sleep(kSlowPoll / 2);
    } while ((co_await Try(caller_->SendSignOfLife())).ok());
    co_await Forever();
  }

  WorkerContext* worker_;
  const pb::CheckKeys* request_;
  Channel* caller_;
  Semaphore::Permit turn_;
};

}  // namespace

Task<> KeyChecks::Check(const pb::CheckKeys& request, Caller caller) {
  caller.Require(pb::Claims::CLUSTER, 0);
  SliceCheck check(*worker_, request, caller.channel);
  co_await check.Run(turns_);
}

}  // namespace eshuf
