#include "app/cli/connection.h"

#include <boost/algorithm/string.hpp>
#include <cstdlib>
#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "app/cli/table.h"
#include "cluster/coordinator/catalog/records.h"
#include "runtime/net/tls.h"

namespace eshuf {
namespace {

std::string Setting(const char* name) {
  const char* value = std::getenv(name);
  std::string text = boost::trim_copy(std::string(value == nullptr ? "" : value));
  if (text.empty()) {
    throw Error(ErrorKind::kInvalid,
                "{} is not set: `eshuf cluster status --show-token --dir DIR` shows a local "
                "cluster's address "
                "and token",
                name);
  }
  return text;
}

std::vector<std::string> Urls() {
  std::vector<std::string> urls;
  boost::split(urls, Setting("ESHUF_URL"), boost::is_any_of(", "));
  for (std::string& url : urls) boost::trim_right_if(url, boost::is_any_of("/"));
  std::erase(urls, "");
  for (std::string& url : urls) {
    if (url.find("://") == std::string::npos) url.insert(0, "http://");
  }
  if (urls.empty()) throw Error(ErrorKind::kInvalid, "ESHUF_URL holds no address");
  return urls;
}

// Loading the system's certificates takes longer than a small job.
std::unique_ptr<Network> SecureNetworkIfNeeded(Host& host) {
  if (Setting("ESHUF_URL").find("https://") == std::string::npos) return nullptr;
  return MakeTlsNetwork(host.network(), {});
}

void TellOfDelay(std::string_view cause) {
  fmt::print(stderr, "Still trying: {}. `eshuf health` may say more.\n",
             Printable(std::string(cause)));
}

}  // namespace

Connection::Connection(bool tells_of_delays)
    : host_(RealHost::Make()),
      secure_(SecureNetworkIfNeeded(*host_)),
      api_(*host_, {.urls = Urls(),
                    .token = Setting("ESHUF_TOKEN"),
                    .secure = secure_.get(),
                    .on_delay = tells_of_delays ? TellOfDelay : nullptr}) {}

std::string Connection::Fetch(std::string path, HttpQuery query) {
  HttpRequest request{.method = "GET", .path = std::move(path), .query = std::move(query)};
  return Run(api_.Send(std::move(request))).body;
}

bool NamesJob(const std::string& word) {
  return ParseId(word) && !std::filesystem::is_directory(word);
}

void PrintJson(const nlohmann::json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

}  // namespace eshuf
