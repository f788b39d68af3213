"""A node of an earlier release, or a proxy, answers without the generation header."""

import httpx
import pytest

from rokstad.client import Client
from rokstad.errors import UnavailableError


def test_change_without_a_generation_is_sent_once(monkeypatch):
    paths = []

    def handle_request(_transport, request):
        paths.append(request.url.path)
        if request.url.path == "/timeout":
            raise httpx.ReadTimeout("no response", request=request)
        return httpx.Response(204)

    monkeypatch.setattr(httpx.HTTPTransport, "handle_request", handle_request)
    with Client(["https://127.0.0.1:1", "https://127.0.0.1:2"], "token") as client:
        assert client.send_request("DELETE", "/success").is_success
        with pytest.raises(UnavailableError):
            client.send_request("DELETE", "/timeout")
    assert paths == ["/readyz", "/success", "/readyz", "/timeout"]
