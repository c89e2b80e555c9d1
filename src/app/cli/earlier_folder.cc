#include "app/cli/earlier_folder.h"

#include <map>
#include <memory>
#include <nlohmann/json.hpp>
#include <optional>

#include "app/audit/recovered_input.h"
#include "app/audit/whole_records.h"
#include "app/cli/progress_bar.h"
#include "records/files/storage.h"
#include "records/format/parquet_header.h"
#include "records/input/parquet_library.h"
#include "records/order/job_key.h"
#include "records/order/mix_request.h"
#include "records/output/output_reader.h"

namespace eshuf {
namespace {

class PlainFolder final : public UnlistedSources {
 public:
  PlainFolder(const std::string& folder, const Manifest& manifest)
      : folder_(folder),
        passes_(manifest.epoch + 1),
        input_(MakeJobKey(manifest.seed, manifest.epoch), manifest.records) {
    if (manifest.format == kParquetName) RequireArrow();
    ProgressBar bar;
    uint64_t read = 0;
    try {
      old_rows_ = HasOldRows(ReadFolderFormat(folder));
      ForEachFolderRecord(folder, [&](std::string_view record) {
        if (++read > manifest.records) return;  // The shard fails at its end.
        input_.Add(record);
        if (read % 4096 == 0) bar.ShowFraction("reading --after", 1.0 * read / manifest.records);
      });
    } catch (const Error& error) {
      throw CannotTell(error.what());
    }
  }

  bool Has(const MixSource& source) override {
    const auto [known, is_new] = known_.try_emplace(source.fingerprint);
    if (is_new) known->second = input_.Has(source.whole.records(), source.fingerprint);
    if (!known->second && old_rows_) throw CannotTell("it has Parquet rows of eshuf 0.2.0");
    return known->second;
  }

 private:
  [[nodiscard]] Error CannotTell(std::string_view cause) const {
    return {ErrorKind::kInvalid,
            "only the records in {} can tell what its sources were, but {}. Give --after its job, "
            "or use --consumed: {} for each source that it had, and 0 for the others",
            folder_, cause, passes_};
  }

  std::string folder_;
  uint64_t passes_;
  RecoveredInput input_;
  bool old_rows_ = false;
  std::map<uint64_t, bool> known_;
};

}  // namespace

EarlierEpoch ReadEarlierEpoch(const std::string& folder, std::string_view seed) {
  const Manifest manifest = ReadManifest(folder);
  const std::optional<std::string> sources = ReadFile(JoinPath(folder, kSourcesName));
  if (sources || !manifest.mix.sources().empty()) {
    return EarlierEpoch::Parse(folder, nlohmann::json::parse(sources.value_or(""), nullptr, false));
  }
  EarlierEpoch epoch = EarlierEpoch::Plain(folder, manifest.seed, manifest.epoch);
  if (manifest.seed == seed) epoch.plain = std::make_shared<PlainFolder>(folder, manifest);
  return epoch;
}

}  // namespace eshuf
