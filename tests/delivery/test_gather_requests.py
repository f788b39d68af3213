"""An owner is asked for a bounded number of sensors at a time, so no size exceeds the timeout."""

import asyncio
from types import SimpleNamespace

from rokstad.delivery.messages import GatherRequest
from rokstad.delivery.serving import calls
from rokstad.errors import UnavailableError
from rokstad.protocol.inventory import SensorInfo

ADDRESSES = {f"link-{index:02}": list(range(1000)) for index in range(12)}
LINKS = {
    link: [SensorInfo(f"{link}/{each}", "dam", link, "strain", address=each) for each in addresses]
    for link, addresses in ADDRESSES.items()
}


def gather_counts(*, is_partial):
    """Return the replies and the requests of an owner that fails its second request."""
    requests = []

    async def send_request(_transport, _node, request, _timeout_seconds):
        requests.append(request.addresses)
        assert is_partial or request.checksums.keys() == request.addresses.keys()
        if len(requests) == 2:
            raise UnavailableError("the connection was reset")
        return {link: len(addresses) for link, addresses in request.addresses.items()}

    context = SimpleNamespace(
        owners=dict.fromkeys(LINKS, "node"),
        configuration=SimpleNamespace(links=LINKS),
        transport=None,
    )
    request = GatherRequest(ADDRESSES, is_partial=is_partial)
    call = SimpleNamespace(send_request=send_request)
    return asyncio.run(calls.gather_from_owners(context, call, request)), requests


def test_retry_continues_after_the_answered_links(monkeypatch):
    monkeypatch.setattr(calls, "FAILOVER_TIMEOUT_SECONDS", 600)
    replies, requests = gather_counts(is_partial=False)
    assert replies == dict.fromkeys(LINKS, 1000)
    assert max(map(len, requests)) == 5
    assert [link for each in (requests[0], *requests[2:]) for link in each] == list(LINKS)


def test_partial_result_has_the_links_before_a_failure():
    replies, requests = gather_counts(is_partial=True)
    assert len(requests) == 2 and replies == dict.fromkeys(requests[0], 1000)
