#include "cluster/coordinator/jobs/job_request.h"

#include <gtest/gtest.h>

#include <memory>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "cluster/coordinator/catalog/catalog.h"
#include "cluster/coordinator/meta/memory_meta_store.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

class CountingStore final : public MemoryMetaStore {
 public:
  using MemoryMetaStore::MemoryMetaStore;

  Task<std::optional<MetaEntry>> Get(std::string key) override {
    ++gets;
    return MemoryMetaStore::Get(std::move(key));
  }

  size_t gets = 0;
};

TEST(JobRequest, ManyNamesAreNotReadOneByOne) {
  const std::unique_ptr<RealHost> host = RealHost::Make();
  CountingStore store(*host);
  Catalog catalog{*host, store};
  pb::DatasetContents contents;
  contents.set_records(1);
  contents.set_bytes(2);
  std::vector<std::string> names;
  std::vector<uint64_t> ids;
  for (int day = 0; day < 500; ++day) {
    names.push_back(fmt::format("{}day-{}", day % 2 == 0 ? "team/" : "", day));
    const OwnerId id(
        host->Run(catalog.datasets.OpenUpload("team", fmt::format("day-{}", day), 1))->id());
    host->Run(catalog.datasets.RecordPart(id, {}, {}));
    ids.push_back(host->Run(catalog.datasets.Seal(id, contents))->id());
  }
  Principal caller;
  caller.team.set_name("team");
  nlohmann::json body = {{"datasets", names}, {"seed", 1}};

  store.gets = 0;
  const auto inputs = host->Run(FindJobInputs(*host, catalog.datasets, caller, body));
  EXPECT_EQ(store.gets, 0);
  ASSERT_EQ(inputs.size(), ids.size());
  for (size_t index = 0; index < ids.size(); ++index) EXPECT_EQ(inputs[index]->id(), ids[index]);

  body["datasets"].push_back("night");
  EXPECT_TRUE(host->Run(Try(FindJobInputs(*host, catalog.datasets, caller, body)))
                  .Is(ErrorKind::kNotFound));
}

}  // namespace
}  // namespace eshuf
