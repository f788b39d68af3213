"""The few etcd calls that the control plane needs, through etcd's JSON gateway.

journal/030-control-plane.md explains why it does not watch.
"""

import asyncio
import ssl
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import cycle, islice

import aiohttp
import msgspec

from rokstad.configuration.model import NodeInfo, format_url
from rokstad.errors import DECODE_ERRORS, UnavailableError

# The default wait before an unanswered request is also sent to another member.
_READ_HEDGE_SECONDS = 0.5
# The same wait for transactions, lease grants and membership changes.
_WRITE_HEDGE_SECONDS = 1.5
_MAX_ATTEMPTS = 10
_MAX_OUTSTANDING_PER_MEMBER = 2
_ATTEMPT_TIMEOUT_SECONDS = 8.0
# Longer than the interval of any periodic call, since a TLS handshake costs as much as ten calls.
_IDLE_CONNECTION_SECONDS = 60.0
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


class EtcdVersion(msgspec.Struct, frozen=True):
    """The header of a response. `revision` grows with each change of a key."""

    cluster_id: int = 0
    revision: int = 0
    # It changes with every election of an etcd leader.
    raft_term: int = 0


class _Response(msgspec.Struct):
    """The fields of all responses. etcd omits zero values and writes integers as strings."""

    header: EtcdVersion = EtcdVersion()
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
        # As of the latest `get_entries`.
        self.version = EtcdVersion()
        self._tls = tls
        self._get_nodes = get_nodes
        self._preferred_node = ""
        # Slow requests are not cancelled, because that closes their connections. On a machine that
        # is short of CPU, the next TLS handshake would be cancelled too, indefinitely.
        self._outstanding: dict[str, set[asyncio.Task[_Response]]] = {}

    @cached_property
    def _http(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(
            ssl=self._tls,
            resolver=aiohttp.ThreadedResolver(),
            use_dns_cache=False,
            keepalive_timeout=_IDLE_CONNECTION_SECONDS,
        )
        # With this header, a member that has no leader refuses a request instead of blocking.
        return aiohttp.ClientSession(
            connector=connector, headers={"Grpc-Metadata-hasleader": "true"}
        )

    async def aclose(self) -> None:
        attempts = [attempt for member in self._outstanding.values() for attempt in member]
        for attempt in attempts:
            attempt.cancel()
        await asyncio.gather(*attempts, return_exceptions=True)
        await self._http.close()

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

    async def get_entries(
        self, prefix: bytes, *, member: NodeInfo | None = None
    ) -> dict[bytes, EtcdEntry]:
        """Return the entries under `prefix`. With `member`, no other member is asked."""
        request = {"key": prefix, "range_end": prefix + b"\xff"}
        response = await self._post("kv/range", request, member=member)
        self.version = response.header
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

    async def renew_lease(self, lease_id: int) -> EtcdVersion | None:
        """Return the version of the member that answered, or None if the lease has expired."""
        result = (await self._post("lease/keepalive", {"ID": str(lease_id)})).result
        return result.header if result and result.ttl_seconds > 0 else None

    async def revoke_lease(self, lease_id: int) -> None:
        await self._post("lease/revoke", {"ID": str(lease_id)})

    async def list_members(self) -> list[EtcdMember]:
        # etcd 3.4 lists members from local state. A linearizable read brings that up to date.
        await self.get_entry(b"probe")
        return await self.list_known_members()

    async def list_known_members(self) -> list[EtcdMember]:
        """Return the members as of the last read through the same member, or later."""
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
        self,
        path: str,
        request: object,
        hedge_seconds: float = _READ_HEDGE_SECONDS,
        *,
        member: NodeInfo | None = None,
    ) -> _Response:
        """Ask one more member after each failure or `hedge_seconds`; return the first success."""
        content = msgspec.json.encode(request)
        nodes = [member] if member else list(self._get_nodes())
        nodes.sort(key=lambda node: node.name != self._preferred_node)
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
            async with asyncio.timeout(_ATTEMPT_TIMEOUT_SECONDS):
                reply = await self._http.post(url, data=content)
                body = await reply.read()
            response = _decoder.decode(body)
        except (aiohttp.ClientError, OSError, *DECODE_ERRORS) as error:
            return _Response(error=f"{type(error).__name__}: {error}")
        if response.code == _GRPC_NOT_FOUND and path in _DELETION_PATHS:
            return _Response()
        return response if reply.ok else _Response(error=response.error or body)
