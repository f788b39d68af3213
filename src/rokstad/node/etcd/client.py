"""The few etcd calls that the control plane needs, through etcd's JSON gateway.

journal/030-control-plane.md explains why it polls and does not watch.
"""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from itertools import cycle, islice

import httpx
import msgspec

from rokstad.configuration.model import NodeInfo, format_url
from rokstad.errors import UnavailableError

# The default wait before an unanswered request is also sent to another member.
_READ_HEDGE_SECONDS = 0.5
# The same wait for transactions, lease grants and membership changes.
_WRITE_HEDGE_SECONDS = 1.5
_MAX_ATTEMPTS = 10
_MAX_OUTSTANDING_PER_MEMBER = 2
_ATTEMPT_TIMEOUT_SECONDS = 8.0
_GRPC_NOT_FOUND = 5
# These calls have their intended effect if the lease or member does not exist.
_DELETION_PATHS = ("lease/revoke", "cluster/member/remove")


class EtcdEntry(msgspec.Struct):
    key: bytes
    value: bytes = b""
    create_revision: int = 0
    mod_revision: int = 0
    lease: int = 0


class EtcdMember(msgspec.Struct):
    member_id: int = msgspec.field(name="ID")
    peer_urls: list[str] = msgspec.field(name="peerURLs")
    is_learner: bool = msgspec.field(name="isLearner", default=False)


class _Header(msgspec.Struct):
    cluster_id: int = 0
    raft_term: int = 0


class _Response(msgspec.Struct):
    """The fields of all responses. etcd omits zero values and writes integers as strings."""

    header: _Header = msgspec.field(default_factory=_Header)
    entries: list[EtcdEntry] = msgspec.field(name="kvs", default_factory=list)
    members: list[EtcdMember] = []
    succeeded: bool = False
    lease_id: int = msgspec.field(name="ID", default=0)
    ttl_seconds: int = msgspec.field(name="TTL", default=0)
    # A streaming call has status 200, and wraps either a response or an error.
    result: "_Response | None" = None
    error: object = None
    code: int = 0


_decoder = msgspec.json.Decoder(_Response, strict=False)


class EtcdClient:
    """Calls any of `get_nodes()`, or raises `UnavailableError`. Reads are linearizable."""

    def __init__(self, tls: ssl.SSLContext, get_nodes: Callable[[], Sequence[NodeInfo]]) -> None:
        # As of the latest `get_entries`. It changes with every election of an etcd leader.
        self.raft_term = 0
        self._get_nodes = get_nodes
        self._preferred_node = ""
        # Slow requests are not cancelled, because that closes their connections. On a machine that
        # is short of CPU, the next TLS handshake would be cancelled too, indefinitely.
        self._outstanding: dict[str, set[asyncio.Task[_Response]]] = {}
        # With this header, a member that has no leader refuses a request instead of blocking.
        self._http = httpx.AsyncClient(
            verify=tls,
            trust_env=False,
            timeout=_ATTEMPT_TIMEOUT_SECONDS,
            headers={"Grpc-Metadata-hasleader": "true"},
        )

    async def aclose(self) -> None:
        attempts = [attempt for member in self._outstanding.values() for attempt in member]
        for attempt in attempts:
            attempt.cancel()
        await asyncio.gather(*attempts, return_exceptions=True)
        await self._http.aclose()

    async def probe_quorum(self) -> int | None:
        """Return the id of the etcd cluster if it has a quorum."""
        try:
            return (await self._post("kv/range", {"key": b"probe"})).header.cluster_id
        except UnavailableError:
            return None

    async def get_entry(self, key: bytes) -> EtcdEntry:
        """Return the entry of `key`; an absent one has `mod_revision` 0."""
        response = await self._post("kv/range", {"key": key})
        return response.entries[0] if response.entries else EtcdEntry(key)

    async def get_entries(self, prefix: bytes) -> dict[bytes, EtcdEntry]:
        response = await self._post("kv/range", {"key": prefix, "range_end": prefix + b"\xff"})
        self.raft_term = response.header.raft_term
        return {entry.key: entry for entry in response.entries}

    async def compare_and_put(
        self, expected: EtcdEntry, value: bytes, *, lease_id: int = 0
    ) -> bool:
        """Write `value` to the key of `expected` if that entry is unchanged.

        False can also mean that an attempt which timed out had already written it.
        """
        comparison = {"key": expected.key, "target": "MOD", "mod_revision": expected.mod_revision}
        operation = {"request_put": {"key": expected.key, "value": value, "lease": str(lease_id)}}
        request = {"compare": [comparison], "success": [operation]}
        return (await self._post("kv/txn", request, _WRITE_HEDGE_SECONDS)).succeeded

    async def grant_lease(self, ttl_seconds: int) -> int:
        request = {"TTL": ttl_seconds}
        return (await self._post("lease/grant", request, _WRITE_HEDGE_SECONDS)).lease_id

    async def renew_lease(self, lease_id: int) -> bool:
        """Return False if the lease has expired."""
        result = (await self._post("lease/keepalive", {"ID": str(lease_id)})).result
        return result is not None and result.ttl_seconds > 0

    async def revoke_lease(self, lease_id: int) -> None:
        await self._post("lease/revoke", {"ID": str(lease_id)})

    async def list_members(self) -> list[EtcdMember]:
        # etcd 3.4 lists members from local state. A linearizable read brings that up to date.
        await self.get_entry(b"probe")
        return (await self._post("cluster/member/list", {})).members

    async def add_learner(self, peer_url: str) -> list[EtcdMember]:
        """Return all members, including the new one."""
        request = {"peerURLs": [peer_url], "isLearner": True}
        return (await self._post("cluster/member/add", request, _WRITE_HEDGE_SECONDS)).members

    async def promote_learner(self, member_id: int) -> None:
        """Make a learner a voter. etcd refuses until it has caught up."""
        await self._post("cluster/member/promote", {"ID": str(member_id)}, _WRITE_HEDGE_SECONDS)

    async def remove_member(self, member_id: int) -> None:
        await self._post("cluster/member/remove", {"ID": str(member_id)}, _WRITE_HEDGE_SECONDS)

    async def _post(
        self, path: str, request: object, hedge_seconds: float = _READ_HEDGE_SECONDS
    ) -> _Response:
        """Ask one more member after each failure or `hedge_seconds`; return the first success."""
        content = msgspec.json.encode(request)
        nodes = sorted(self._get_nodes(), key=lambda node: node.name != self._preferred_node)
        attempts: dict[asyncio.Task[_Response], str] = {}
        reason = ""
        for index, node in enumerate(islice(cycle(nodes), _MAX_ATTEMPTS)):
            if index >= len(nodes) and reason:
                break
            outstanding = self._outstanding.setdefault(node.name, set())
            if len(outstanding) < _MAX_OUTSTANDING_PER_MEMBER:
                attempt = asyncio.create_task(self._post_once(node, path, content))
                attempt.add_done_callback(outstanding.discard)
                outstanding.add(attempt)
                attempts[attempt] = node.name
            finished, _ = await asyncio.wait(
                attempts or outstanding, timeout=hedge_seconds, return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in finished & attempts.keys():
                name, response = attempts.pop(attempt), attempt.result()
                if response.error is None:
                    self._preferred_node = name
                    return response
                reason = f"{name}: {response.error}"
        raise UnavailableError(f"etcd is unavailable ({path}; {reason or 'no response'})")

    async def _post_once(self, node: NodeInfo, path: str, content: bytes) -> _Response:
        url = f"{format_url(node.host, node.etcd_client_port)}/v3/{path}"
        try:
            reply = await self._http.post(url, content=content)
            response = _decoder.decode(reply.content)
        except (httpx.HTTPError, OSError, msgspec.DecodeError) as error:
            return _Response(error=repr(error))
        if response.code == _GRPC_NOT_FOUND and path in _DELETION_PATHS:
            return _Response()
        return response if reply.is_success else _Response(error=response.error or reply.text)
