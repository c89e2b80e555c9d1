#include <algorithm>
#include <set>

#include "app/launch/machine.h"
#include "app/launch/node.h"
#include "runtime/base/bytes.h"
#include "runtime/base/error.h"
#include "runtime/io/address.h"

namespace eshuf {
namespace {

HostAndPort ParseNamedHost(const std::string& text, uint16_t default_port) {
  const bool has_port = !text.ends_with(']') && text.find(':') != std::string::npos;
  const HostAndPort named =
      SplitAddress(has_port ? text : fmt::format("{}:{}", text, default_port));
  const bool plain = std::ranges::all_of(named.host, [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::string_view("-_.:").find(letter) != std::string::npos;
  });
  if (!plain || named.port == 0 || named.port > UINT16_MAX - kPortsPerBase) {
    throw Error(ErrorKind::kInvalid, "--coordinators: '{}' is not HOST or HOST:PORT", text);
  }
  return named;
}

std::vector<HostAndPort> ParseNamedHosts(const NodeOptions& options) {
  std::vector<HostAndPort> hosts;
  std::set<std::string> seen;
  for (const std::string& text : options.coordinators) {
    hosts.push_back(ParseNamedHost(text, options.port.value_or(kBasePortDefault)));
    if (!seen.insert(JoinAddress(hosts.back())).second) {
      throw Error(ErrorKind::kInvalid, "--coordinators names {} twice", text);
    }
  }
  if (hosts.empty()) throw Error(ErrorKind::kInvalid, "--coordinators names no host");
  return hosts;
}

bool IsWildcard(const std::string& address) { return address == "0.0.0.0" || address == "::"; }

std::string FirstAddressOf(const std::string& host) {
  const std::vector<std::string> addresses = Resolve(host);
  if (addresses.empty()) throw Error(ErrorKind::kInvalid, "'{}' has no address", host);
  return addresses.front();
}

// `listen` is numeric, or empty.
bool IsOneAddress(const std::string& listen) { return !listen.empty() && !IsWildcard(listen); }

bool HasThisMachine(const std::vector<std::string>& addresses, const std::string& listen) {
  return IsOneAddress(listen) ? std::ranges::count(addresses, listen) > 0
                              : std::ranges::any_of(addresses, IsOwnAddress);
}

bool IsThisMachine(const std::string& host, const std::string& listen) {
  const std::vector<std::string> addresses = Resolve(host);
  // A name may get into DNS only after its machine has started.
  if (addresses.empty() && !IsOneAddress(listen))
    return (host + '.').starts_with(MachineName() + '.');
  return HasThisMachine(addresses, listen);
}

int32_t FindSelf(const std::vector<HostAndPort>& hosts, const NodeOptions& options,
                 const std::string& listen) {
  const bool by_name = std::ranges::count(hosts, options.advertise, &HostAndPort::host) > 0;
  int32_t self = -1;
  for (int32_t index = 0; index < std::ssize(hosts); ++index) {
    const auto& [host, port] = hosts[index];
    if (port != options.port.value_or(port)) continue;
    if (by_name ? host != options.advertise : !IsThisMachine(host, listen)) continue;
    if (self >= 0) {
      throw Error(ErrorKind::kInvalid,
                  "this machine is both {} and {}; choose with --port or --listen",
                  JoinAddress(hosts[self]), JoinAddress(hosts[index]));
    }
    self = index;
  }
  return self;
}

// An address needs no DNS, and a machine's name often resolves on that machine alone.
std::string ReachableAddress(const std::vector<HostAndPort>& hosts, const std::string& listen) {
  if (IsOneAddress(listen)) return listen;
  for (const HostAndPort& named : hosts) {
    if (IsOwnNameAtLoopback(named.host)) return named.host;
    for (const std::string& address : Resolve(named.host)) {
      if (std::string source = SourceAddressTowards(address); !source.empty()) return source;
    }
  }
  throw Error(ErrorKind::kInvalid, "no host in --coordinators has an address that can be reached");
}

// A loopback address in /etc/hosts says nothing of where the name leads for others.
bool LeadsPastListener(const std::string& name, const std::string& listen) {
  const std::vector<std::string> addresses = Resolve(name);
  const auto is_own = [](const std::string& one) { return !IsLoopback(one) && IsOwnAddress(one); };
  return !HasThisMachine(addresses, listen) && std::ranges::any_of(addresses, is_own);
}

std::string AdvertisedHost(const std::vector<HostAndPort>& hosts, const NodeOptions& options,
                           const Settings& settings) {
  if (!options.advertise.empty()) return options.advertise;
  if (settings.named_host >= 0) return hosts[settings.named_host].host;
  if (!options.tls_key_file.empty() && !LeadsPastListener(MachineName(), settings.listen_host)) {
    return MachineName();  // Certificates are made out to names.
  }
  return ReachableAddress(hosts, settings.listen_host);
}

std::string DefaultListenHost(const std::vector<HostAndPort>& hosts,
                              const std::string& advertised) {
  if (std::ranges::all_of(hosts, IsLoopback, &HostAndPort::host) && IsLoopback(advertised)) {
    return FirstAddressOf(advertised);
  }
  const auto is_ipv6 = [](const std::string& address) {
    return address.find(':') != std::string::npos;
  };
  const std::vector<std::string> addresses = Resolve(advertised);
  return !addresses.empty() && std::ranges::all_of(addresses, is_ipv6) ? "::" : "0.0.0.0";
}

}  // namespace

NameLeads WhereNameLeads(const NodeOptions& options, const Settings& settings) {
  const std::string name = SplitAddress(settings.coordinators.at(settings.named_host)).host;
  if (name == options.advertise) return NameLeads::kHere;
  const std::vector<std::string> addresses = Resolve(name);
  if (addresses.empty()) return NameLeads::kNowhere;
  return HasThisMachine(addresses, options.listen.empty() ? "" : settings.listen_host)
             ? NameLeads::kHere
             : NameLeads::kElsewhere;
}

Settings PlanNode(const NodeOptions& options) {
  const std::vector<HostAndPort> hosts = ParseNamedHosts(options);
  Settings settings{
      .workers = options.workers,
      .memory_bytes = options.memory_bytes.value_or(DefaultWorkerMemory(options.workers)),
      .copies = options.copies,
      .forget_after_seconds = options.forget_after_seconds,
      .listen_host = options.listen.empty() ? "" : FirstAddressOf(options.listen),
      .tls_certificate_file = options.tls_certificate_file,
      .tls_key_file = options.tls_key_file};
  for (const HostAndPort& named : hosts) settings.coordinators.push_back(JoinAddress(named));
  settings.etcd = settings.coordinators;
  settings.named_host = FindSelf(hosts, options, settings.listen_host);
  settings.advertised_host = AdvertisedHost(hosts, options, settings);
  if (options.listen.empty())
    settings.listen_host = DefaultListenHost(hosts, settings.advertised_host);
  if (!IsLoopback(settings.listen_host) && options.tls_key_file.empty() && !options.plain_http) {
    throw Error(ErrorKind::kInvalid,
                "this node would listen on {}, and send tokens and records over the network "
                "unencrypted; give --tls-cert and --tls-key, or --plain-http if everyone who can "
                "read this network may see them",
                settings.listen_host);
  }
  settings.machine = options.machine.empty() ? settings.advertised_host : options.machine;
  settings.machine_is_given = !options.machine.empty();
  settings.rack = options.rack;

  const uint16_t port = settings.named_host >= 0 ? hosts[settings.named_host].port
                                                 : options.port.value_or(kBasePortDefault);
  if (port + kPortsPerBase + (2 * uint64_t{options.workers}) > UINT16_MAX) {
    throw Error(ErrorKind::kInvalid, "{} workers do not fit above port {}", options.workers, port);
  }
  settings.first_worker_port = port + kPortsPerBase;
  settings.name_prefix = JoinAddress({settings.advertised_host, port}) + '-';
  if (port == kBasePortDefault) settings.name_prefix = settings.advertised_host + '-';
  return settings;
}

std::string AddressOfWorker(const std::string& name) {
  const std::string infix = fmt::format("-{}-", NameOf(Role::kWorker));
  const size_t at = name.rfind(infix);
  if (at == std::string::npos) return "";
  const std::optional<uint64_t> index = ParseWholeNumber(name.substr(at + infix.size()));
  if (!index) return "";
  HostAndPort node{name.substr(0, at), kBasePortDefault};
  const bool has_port = name.starts_with('[') || std::ranges::count(node.host, ':') == 1;
  if (has_port) node = SplitAddress(node.host);
  node.port += kPortsPerBase + (2 * *index);
  return JoinAddress(node);
}

}  // namespace eshuf
