// Any bytes as requests to the HTTP server, and as the answer that the HTTP client gets.
#include "fuzz/harness.h"
#include "runtime/net/http_client.h"
#include "runtime/net/http_range.h"
#include "runtime/net/http_server.h"

namespace eshuf::fuzz {
namespace {

Task<> Echo(const HttpRequest& request, HttpReply& reply) {
  std::ignore = ChooseRange(request, 1000, "\"etag\"");
  HttpResponse response{.body = PercentDecode(request.path) + request.body};
  co_await reply.Send(std::move(response));
}

Task<> AnswerWith(Scene& scene, std::string_view bytes) {
  for (;;) {
    const std::unique_ptr<Stream> stream = co_await scene.http->Accept();
    std::ignore = co_await Try(scene.Deliver(*stream, bytes));
    co_await scene.host.Sleep(1s);
  }
}

Task<> Ask(Scene& scene) {
  HttpClient client(scene.host, nullptr);
  const HttpRequest request{.method = "GET", .path = "/"};
  const HttpResponse response =
      co_await client.Send("http://" + scene.http->address(), request, 2s);
  if (response.status >= 400) throw ErrorOf(response);
}

}  // namespace

void Fuzz(std::string_view input) {
  Scene::Play([](Scene& scene) { return ServeHttp(scene.host, *scene.http, Echo, {}); },
              [&](Scene& scene) { return scene.Exchange(*scene.http, input); });
  Scene::Play([&](Scene& scene) { return AnswerWith(scene, input); }, Ask);
}

}  // namespace eshuf::fuzz
