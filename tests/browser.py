"""Headless Chromium, driven through ChromeDriver's HTTP protocol."""

import base64
import contextlib
import json
import os
import subprocess
import urllib.request

from harness import PATIENCE_S, reserved_port

FLAGS = [
    *("--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-sync"),
    *("--disable-background-networking", "--disable-component-update", "--window-size=1280,800"),
]


class Browser:
    def __init__(self, url):
        self.url = url

    def ask(self, path, body=None, method=None):
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, method=method)
        with urllib.request.urlopen(request, timeout=PATIENCE_S) as response:
            return json.load(response)["value"]

    def evaluate(self, expression):
        return self.ask("/execute/sync", {"script": f"return {expression}", "args": []})

    def type(self, selector, text):
        """Types into a field once it is shown, and presses Enter."""
        (element,) = self.ask("/element", {"using": "css selector", "value": selector}).values()
        self.ask(f"/element/{element}/value", {"text": text + "\ue007"})

    def screenshot(self, path):
        path.write_bytes(base64.b64decode(self.ask("/screenshot")))


@contextlib.contextmanager
def open_browser(profile):
    flags = [*FLAGS, f"--user-data-dir={profile}", *["--no-sandbox"] * (os.geteuid() == 0)]
    wishes = {"goog:chromeOptions": {"args": flags}, "timeouts": {"implicit": PATIENCE_S * 1000}}
    with contextlib.ExitStack() as stack:
        # With --port=0, ChromeDriver picks a port that is free for IPv6, and fails if IPv4 has it
        # in use.
        port = stack.enter_context(reserved_port())
        command = ["chromedriver", f"--port={port}"]
        driver = stack.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, text=True))
        stack.callback(driver.terminate)
        assert any("started successfully" in line for line in driver.stdout)
        browser = Browser(f"http://127.0.0.1:{port}/session")
        browser.url += "/" + browser.ask("", {"capabilities": {"alwaysMatch": wishes}})["sessionId"]
        stack.callback(browser.ask, "", method="DELETE")
        yield browser
