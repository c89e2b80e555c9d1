#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>
#include <map>
#include <string>
#include <utility>

#include "check.h"
#include "generate.h"
#include "parallel.h"
#include "recode.h"
#include "records.h"

namespace bench {
namespace {

void AddSpecOptions(CLI::App& command, DataSpec& spec) {
  const std::map<std::string, Content> contents{{"text", Content::kText},
                                                {"random", Content::kRandom}};
  const std::map<std::string, Sizes> sizes{
      {"lognormal", Sizes::kLogNormal}, {"heavy", Sizes::kHeavy}, {"tiny", Sizes::kTiny}};
  command.add_option("--records", spec.records, "In all parts together")->required();
  command.add_option("--data-seed", spec.data_seed, "Another one gives other records");
  command.add_option("--content", spec.content, "text (compresses 3 to 1) or random")
      ->transform(CLI::Transformer(contents).description(""));
  command
      .add_option("--sizes", spec.sizes, "lognormal or heavy (300 bytes on average), or tiny (8)")
      ->transform(CLI::Transformer(sizes).description(""));
  command.add_option("--corpus", spec.corpus, "A file whose lines give the content and the sizes");
  command.add_option("--record-bytes-max", spec.record_bytes_max)->capture_default_str();
}

int Run(int argc, char** argv) {
  CLI::App app("Makes benchmark data, and checks a shuffle of it.");
  app.require_subcommand(1);
  DataSpec spec;

  Layout layout;
  std::pair<uint64_t, uint64_t> part{0, 1};
  CLI::App& generate = *app.add_subcommand("generate", "Write lines");
  AddSpecOptions(generate, spec);
  generate.add_option("folder", layout.folder, "Or - for standard output")->required();
  generate.add_option("--files", layout.files, "In each part")->check(CLI::PositiveNumber);
  generate.add_flag("--uneven", layout.uneven, "Put 60% of the records in the first file");
  generate.add_option("--part", part, "I/N: write only that share")->delimiter('/');

  Output output;
  CLI::App& check = *app.add_subcommand("check", "Check shards against the same data options");
  AddSpecOptions(check, spec);
  check.add_option("shards", output.paths, "In order, or - for standard input")->required();
  check.add_option("--seed", output.seed, "The shuffle's; without it any order passes");
  check.add_option("--epoch", output.epoch);
  check.add_flag("--partial", output.partial, "These are only some of the shards");

  std::string folder;
  CLI::App& recode = *app.add_subcommand("recode", "Time what the libraries do in a load");
  recode.add_option("folder", folder, "Of gzip files")->required();

  CLI11_PARSE(app, argc, argv);
  if (generate.parsed()) {
    std::tie(layout.part, layout.parts) = part;
    const uint64_t bytes = Generate(spec, layout);
    if (layout.folder != "-") fmt::print("{{\"bytes\": {}}}\n", bytes);
  } else if (recode.parsed()) {
    fmt::print("{{\"seconds\": {}}}\n", SecondsToRecode(folder));
  } else {
    const Stretch found = Check(spec, output);
    fmt::print(
        R"({{"records": {}, "bytes": {}, "hash_sum": {}, "first_key": "{}", "last_key": "{}"}})"
        "\n",
        found.records, found.bytes, found.hash_sum, found.first_key, found.last_key);
  }
  return 0;
}

}  // namespace
}  // namespace bench

int main(int argc, char** argv) {
  try {
    return bench::Run(argc, argv);
  } catch (const std::exception& error) {
    bench::Fail(error.what());
  }
}
