#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cctype>
#include <memory>
#include <nlohmann/json.hpp>

#include "app/cli/api_command.h"
#include "app/cli/commands.h"
#include "app/cli/option_checks.h"
#include "app/launch/children.h"
#include "app/launch/local_cluster.h"
#include "app/launch/node.h"
#include "app/launch/process_main.h"
#include "app/launch/status.h"
#include "cluster/coordinator/catalog/tokens.h"
#include "cluster/protocol/limits.h"
#include "runtime/base/bytes.h"
#include "runtime/io/machine_limits.h"
#include "runtime/io/real_host.h"

namespace eshuf {
namespace {

constexpr uint32_t kWorkersMax = 10'000;
constexpr uint32_t kCopiesMax = 5;
constexpr uint64_t kDaySeconds = 86'400;

struct FolderFlags {
  std::string dir;
  bool json = false;
  bool show_token = false;
};

// For Option::check, of a name that listings show.
std::string WithoutControls(const std::string& name) {
  const auto is_control = [](unsigned char letter) { return std::iscntrl(letter) != 0; };
  return std::ranges::any_of(name, is_control) ? "it has a control character" : "";
}

void AddDirFlag(CLI::App& command, std::string& dir) {
  command.add_option("--dir", dir, "The folder for data, settings and logs")
      ->required()
      ->check([](const std::string& text) { return text.empty() ? "it is empty" : ""; });
}

std::shared_ptr<FolderFlags> AddFolderFlags(CLI::App& command) {
  auto flags = std::make_shared<FolderFlags>();
  AddDirFlag(command, flags->dir);
  command.add_flag("--json", flags->json, "Print JSON");
  return flags;
}

void AddMemoryFlag(CLI::App& command, std::optional<uint64_t>& bytes, const std::string& help) {
  const auto parse = [&bytes](const std::string& text) {
    bytes = ParseSize(text);
    if (bytes < kWorkerMemoryMin) {
      throw Error(ErrorKind::kInvalid, "--memory {} is too little; a worker needs at least {}",
                  text, FormatSize(kWorkerMemoryMin));
    }
  };
  command.add_option_function<std::string>("--memory", parse, help)->type_name("SIZE");
}

// With fewer, even the workers of a small cluster run out, and take that for a failing disk.
void RequireDescriptorsForWorkers() {
  constexpr uint64_t kDescriptorsMin = 256;
  if (DescriptorsAllowed() >= kDescriptorsMin) return;
  throw Error(ErrorKind::kInvalid,
              "a worker needs at least {} open files, and the hard limit is {}; raise `ulimit -Hn`",
              kDescriptorsMin, DescriptorsAllowed());
}

template <typename Count>
void AddCopiesFlag(CLI::App& command, Count& copies) {
  command.add_option("--copies", copies, "Copies of each epoch; datasets get one more (default 2)")
      ->check(CLI::Range(1U, kCopiesMax));
}

void AddSecretFlag(CLI::App& command, std::string& file) {
  command.add_option("--secret-file", file, "A file with the cluster's secret")->required();
}

void PrintRole(const std::string& role, const nlohmann::ordered_json& processes) {
  size_t running = 0;
  std::string others;
  for (const auto& process : processes) {
    const std::string state = process["state"];
    if (state == "running") {
      ++running;
    } else {
      others += fmt::format(", {} is {}", process["name"].get<std::string>(), state);
    }
  }
  fmt::print("# {}: {} of {} running{}\n", role, running, processes.size(),
             running > 0 ? others : "");
}

// The text can be given to a shell's `eval`.
void PrintStatus(const FolderFlags& flags) {
  const nlohmann::ordered_json status = DescribeProcesses(LaunchFolder(flags.dir));
  const bool has_token = !status["token"].is_null();
  if (flags.show_token && !has_token) {
    throw Error(ErrorKind::kInvalid,
                "a node's folder holds no secret; run `eshuf token --secret-file FILE` instead");
  }
  if (flags.json) {
    fmt::print("{}\n", status.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
    return;
  }
  fmt::print("export ESHUF_URL={}\n",
             fmt::join(status["urls"].get<std::vector<std::string>>(), ","));
  if (flags.show_token) {
    fmt::print("export ESHUF_TOKEN={}\n", status["token"].get<std::string>());
  } else if (has_token) {
    fmt::print("# --show-token adds the administrator's token\n");
  }
  for (const char* role : {"workers", "coordinators", "etcd"}) PrintRole(role, status[role]);
}

void AddUp(CLI::App& cluster) {
  CLI::App& up = *cluster.add_subcommand("up", "Start it, or whichever of its processes are down");
  const auto flags = AddFolderFlags(up);
  flags->show_token = true;
  const auto options = std::make_shared<LocalClusterOptions>();
  up.add_option("--workers", options->workers, "Worker processes (default 4)")
      ->check(CLI::Range(1U, kWorkersMax));
  AddMemoryFlag(up, options->memory_bytes, "For each worker (default 1GB, or what fits)");
  up.add_option("--coordinators", options->coordinators, "Coordinator processes (default 2)")
      ->check(CLI::Range(1U, kLocalCoordinatorsMax));
  AddCopiesFlag(up, options->copies);
  up.callback([flags, options] {
    RequireDescriptorsForWorkers();
    const auto host = RealHost::Make();
    host->Run(ClusterUp(*host, LaunchFolder(flags->dir), *options));
    PrintStatus(*flags);
  });
}

struct NoArguments {};

Task<nlohmann::json> AnnounceStop(ApiClient& api, const NoArguments& /*arguments*/) {
  co_return co_await api.Post("/v1/cluster/stop", nlohmann::json::object());
}

void ShowStop(const nlohmann::json& answer) {
  fmt::print("For {} minutes, SIGTERM stops {} without a drain. Signal the nodes now.\n",
             answer.at("seconds").get<int>() / 60,
             answer.at("unreached").empty() ? "any node" : "the nodes that were reached");
  if (answer.at("all_known") == false)
    fmt::print("etcd does not answer, so nodes that were not reached may be unknown.\n");
}

void RequireAllReached(const nlohmann::json& answer) {
  const std::vector<std::string> unreached = answer.at("unreached");
  if (unreached.empty()) return;
  throw Error(ErrorKind::kUnavailable,
              "not reached: {}. If such a node runs, repeat this command or stop it with SIGINT",
              fmt::join(unreached, ", "));
}

void AddCluster(CLI::App& app) {
  CLI::App& cluster = *app.add_subcommand("cluster", "Run a cluster on this machine, or stop one");
  cluster.require_subcommand(1);
  AddUp(cluster);

  CLI::App& status = *cluster.add_subcommand("status", "Show its address and processes");
  const auto status_flags = AddFolderFlags(status);
  status.add_flag("--show-token", status_flags->show_token, "Print the administrator's token too");
  status.callback([status_flags] { PrintStatus(*status_flags); });

  CLI::App& down = *cluster.add_subcommand("down", "Stop it, and keep its data");
  down.callback([flags = AddFolderFlags(down)] {
    const auto host = RealHost::Make();
    host->Run(ClusterDown(*host, LaunchFolder(flags->dir)));
    if (flags->json) PrintStatus(*flags);
  });

  AddApiCommand(cluster, "stop", "Tell the nodes of ESHUF_URL that SIGTERM is now a plain stop",
                std::make_shared<NoArguments>(), AnnounceStop, ShowStop, RequireAllReached);
}

void AddNode(CLI::App& app) {
  struct Flags : NodeOptions {
    std::string dir;
  };
  const auto flags = std::make_shared<Flags>();
  CLI::App& node = *app.add_subcommand("node", "Run this machine's part of a cluster");
  node.add_option("--coordinators", flags->coordinators,
                  "The hosts that also run a coordinator and etcd, each HOST or HOST:PORT")
      ->required()
      ->allow_extra_args(false)  // Otherwise [IPV6] would be taken for a list.
      ->delimiter(',');
  AddDirFlag(node, flags->dir);
  AddSecretFlag(node, flags->secret_file);
  node.add_option("--workers", flags->workers, "Worker processes (default 1, on all cores)")
      ->check(CLI::Range(0U, kWorkersMax));
  AddMemoryFlag(node, flags->memory_bytes, "For each worker (default: half the machine's in all)");
  AddCopiesFlag(node, flags->copies);
  node.add_option("--port", flags->port, "The first of its ports, 4 and 2 a worker (default 7400)")
      ->check(CLI::Range(1, UINT16_MAX));
  node.add_option("--advertise", flags->advertise, "The name or address by which others reach it");
  node.add_option("--listen", flags->listen, "The address to listen on (default: all)");
  node.add_option("--machine", flags->machine,
                  "Nodes with one such name hold one copy (default: the host)")
      ->check(WithoutControls);
  node.add_option("--rack", flags->rack, "Machines with one such name may fail together")
      ->check(WithoutControls);
  node.add_option("--drain-on-term", flags->drain_seconds,
                  "On SIGTERM, drain for at most so long, unless `cluster stop` came first")
      ->type_name("SECONDS")
      ->take_last()  // So that a user's flags can follow those of the unit or the Slurm script.
      ->transform(WholeNumber(0, 3650 * kDaySeconds));
  node.add_option("--forget-after", flags->forget_after_seconds,
                  "When a silent worker stops counting, if that is safe (default 1h)")
      ->take_last()
      ->transform(SecondsWithUnit())
      ->check(CLI::Range(uint64_t{1}, 3650 * kDaySeconds).description(""));
  const auto absolute = [](const std::string& path) { return std::filesystem::absolute(path); };
  CLI::Option* certificate = node.add_option("--tls-cert", flags->tls_certificate_file,
                                             "A PEM certificate for the API and shard reads");
  CLI::Option* key = node.add_option("--tls-key", flags->tls_key_file, "Its PEM private key");
  certificate->transform(absolute)->needs(key);
  key->transform(absolute)->needs(certificate);
  node.add_flag("--plain-http", flags->plain_http,
                "Listen beyond loopback without TLS, so that the network can read tokens")
      ->excludes(certificate);
  node.callback([flags] {
    if (flags->workers > 0) RequireDescriptorsForWorkers();
    RunNode(LaunchFolder(flags->dir), *flags, ReadSecretFile(flags->secret_file));
  });
}

void AddToken(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("token", "Print the first administrator's token");
  const auto secret_file = std::make_shared<std::string>();
  AddSecretFlag(command, *secret_file);
  const CLI::Option* json = command.add_flag("--json")->description("Print JSON");
  command.callback([secret_file, json] {
    const std::string token = AdminToken(ReadSecretFile(*secret_file));
    fmt::print("{}\n", *json ? nlohmann::json{{"token", token}}.dump() : token);
  });
}

void AddRunProcess(CLI::App& app) {
  struct Flags {
    ProcessId process{};
    std::string dir;
    pid_t parent = 0;
  };
  const auto flags = std::make_shared<Flags>();
  std::map<std::string, Role> roles;
  for (const Role role : {Role::kEtcd, Role::kCoordinator, Role::kWorker}) {
    roles.emplace(NameOf(role), role);
  }
  CLI::App& command = *app.add_subcommand(kRunProcessCommand)->group("");
  command
      .add_option_function<std::string>(
          "role", [flags, roles](const std::string& name) { flags->process.role = roles.at(name); })
      ->required()
      ->check(CLI::IsMember(roles));
  command.add_option("index", flags->process.index)->required();
  command.add_option("--parent", flags->parent);
  AddDirFlag(command, flags->dir);
  command.callback(
      [flags] { RunProcess(LaunchFolder(flags->dir), flags->process, flags->parent); });
}

}  // namespace

void AddClusterCommands(CLI::App& app) {
  AddCluster(app);
  AddNode(app);
  AddToken(app);
  AddRunProcess(app);
}

}  // namespace eshuf
