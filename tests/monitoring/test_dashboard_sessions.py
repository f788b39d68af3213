"""Sessions of one browser on nodes that each have their own host, and so their own cookies."""

import time
from types import SimpleNamespace
from unittest import mock

import pytest
from fastapi import FastAPI
from fastapi.testclient import TestClient
from playwright.sync_api import expect

from rokstad.client.settings import load_client_settings
from rokstad.web.auth.session_cookies import SessionCookies
from rokstad.web.dashboard.login_transfer import SessionTickets
from rokstad.web.dashboard.routes import create_page_router
from tests.support.browser import send_request
from tests.support.cluster import start_cluster
from tests.support.delivery import create_sensor
from tests.support.preloaded import create_http_client
from tests.support.receivers import find_program

MOVE_SESSION = """async (url) => {
  const { moveSession } = await import("/dashboard/session.js");
  setTimeout(() => moveSession(url));
}"""
GET_SESSION_STATUS = "fetch('/api/v1/session').then((response) => response.status)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    find_program("chromium")
    directory = tmp_path_factory.mktemp("dashboard_sessions") / "cluster"
    hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.4"]
    with start_cluster(
        directory, [create_sensor("a", "x", 0)], node_count=3, hosts=hosts
    ) as started:
        yield started


@pytest.fixture
def urls(cluster):
    return load_client_settings(cluster.directory).urls


def open_tab(page, cluster, url, token=None):
    tab = page.context.new_page()
    tab.goto(f"{url}/sign-in")
    tab.get_by_label("Access token").fill(token or load_client_settings(cluster.directory).token)
    tab.get_by_role("button", name="Sign in").click()
    expect(tab.locator("#updated")).to_contain_text("Updated")
    return tab


def sign_out(tab):
    tab.get_by_role("button", name="Sign out").click()
    expect(tab.get_by_label("Access token")).to_be_visible()


@pytest.mark.parametrize("is_node_dead", [False, True])
def test_sign_out_ends_the_sessions_on_other_hosts(page, cluster, urls, is_node_dead):
    moved_tab, separate_tab = (open_tab(page, cluster, url) for url in (urls[0], urls[2]))
    moved_tab.evaluate(MOVE_SESSION, urls[1])
    expect(moved_tab.locator("#updated")).to_contain_text("node-01")
    tab = open_tab(page, cluster, urls[0])
    if is_node_dead:
        tab.route(f"{urls[0]}/**", lambda route: route.abort())
    sign_out(tab)
    for other in (moved_tab, separate_tab):
        expect(other.get_by_label("Access token")).to_be_visible()
        assert other.evaluate(GET_SESSION_STATUS) == 401


@pytest.mark.parametrize("is_tab_closed", [False, True])
def test_sign_out_ends_a_session_on_a_host_that_it_does_not_visit(
    browser, page, cluster, urls, is_tab_closed
):
    tab, unvisited_tab = (open_tab(page, cluster, url) for url in urls[:2])
    with browser.new_context(user_agent="another browser") as context:
        other_browser_tab = open_tab(context.new_page(), cluster, urls[1])
        if is_tab_closed:
            tab.evaluate("() => { HTMLFormElement.prototype.submit = () => {}; }")
            tab.get_by_role("button", name="Sign out").click()
            tab.close()
        else:
            tab.route(f"{urls[1]}/**", lambda route: route.abort())
            sign_out(tab)
        expect(unvisited_tab.get_by_label("Access token")).to_be_visible()
        assert unvisited_tab.evaluate(GET_SESSION_STATUS) == 401
        assert other_browser_tab.evaluate(GET_SESSION_STATUS) == 200


def test_session_that_a_sign_out_could_not_reach_ends_when_it_moves(page, cluster, urls):
    # The nodes record a sign-out only for its own token.
    token = send_request(cluster, "POST", "tokens", name="kari")["token"]
    tab, unreachable_tab = open_tab(page, cluster, urls[0]), open_tab(page, cluster, urls[1], token)
    tab.route(f"{urls[1]}/**", lambda route: route.abort())
    sign_out(tab)
    unreachable_tab.evaluate(MOVE_SESSION, urls[2])
    expect(unreachable_tab.get_by_label("Access token")).to_be_visible()
    assert unreachable_tab.evaluate(GET_SESSION_STATUS) == 401
    later_tab = open_tab(page, cluster, urls[0])
    later_tab.evaluate(MOVE_SESSION, urls[2])
    expect(later_tab.locator("#updated")).to_contain_text("node-02")


def test_refused_requests_open_the_sign_in_page_once(page, cluster, urls):
    tab = open_tab(page, cluster, urls[0])
    tab.evaluate("""() => {
      globalThis.navigationCount = 0;
      navigation.onnavigate = (event) => {
        if (event.destination.sameDocument) return;
        navigationCount += 1;
        event.preventDefault();
      };
    }""")
    page.context.clear_cookies(name="__Host-rokstad_token")
    tab.evaluate("""async () => {
      const { getResource } = await import("/dashboard/api.js");
      await Promise.allSettled(["cluster", "alarms", "session"].map((name) => getResource(name)));
    }""")
    assert tab.evaluate("navigationCount") == 1
    expect(tab.locator("#banner")).to_contain_text("Not updated since")


def test_sign_out_ends_a_stream_of_another_tab(page, cluster, urls):
    tab, stream_tab = open_tab(page, cluster, urls[0]), page.context.new_page()
    # Unlike the dashboard, this page does not leave after the sign-out.
    stream_tab.goto(f"{urls[0]}/dashboard/session.js")
    status = stream_tab.evaluate("""async () => {
      const response = await fetch("/api/v1/stream");
      response.text().catch(() => {}).then(() => document.title = "ended");
      return response.status;
    }""")
    assert status == 200 and stream_tab.title() != "ended"
    sign_out(tab)
    expect(stream_tab).to_have_title("ended", timeout=60_000)


def test_another_site_cannot_sign_out(cluster, urls):
    with create_http_client(cluster) as http:
        ticket = http.get("/api/v1/session").json()["ticket"]
        for origin, form in (("https://other.invalid", {"ticket": ticket}), (urls[1], {})):
            response = http.post("/sign-out", data=form, headers={"Origin": origin})
            assert response.status_code == 403 and "set-cookie" not in response.headers


def test_tab_changes_nothing_under_the_name_of_another_user(page, cluster, urls):
    tab = open_tab(page, cluster, urls[0])
    token = send_request(cluster, "POST", "tokens", name="ola", role="admin")["token"]
    # The change is sent as soon as the cookie differs, without waiting for a refresh.
    tab.evaluate("""async () => {
      const { postResource } = await import("/dashboard/api.js");
      cookieStore.onchange = () => postResource("tokens", { name: "unexpected" }).catch(() => {});
    }""")
    open_tab(page, cluster, urls[0], token)
    expect(tab.locator("#user")).to_contain_text("ola")
    tokens = send_request(cluster, "GET", "tokens")["tokens"]
    assert "unexpected" not in [each["name"] for each in tokens]


def test_page_can_move_to_a_node_that_was_added_after_it_loaded(cluster, browser, urls):
    added_url = "https://127.0.0.5:7000"
    overview = send_request(cluster, "GET", "cluster") | {"answered_by": "node-00"}
    overview["nodes"] = [overview["nodes"][1] | {"url": added_url}]
    with browser.new_context() as context:
        tab = open_tab(context.new_page(), cluster, urls[0])
        response = {"body": "added", "headers": {"Access-Control-Allow-Origin": "*"}}
        tab.route(f"{added_url}/**", lambda route: route.fulfill(**response))
        tab.route(f"{urls[0]}/readyz", lambda route: route.abort())
        tab.route("**/cluster", lambda route: route.fulfill(json=overview | {"problems": ["cut"]}))
        expect(tab).to_have_url(f"{added_url}/sign-in")


@pytest.mark.parametrize(
    ("node_url", "origin", "clock_offset"),
    [
        ("https://DAM-1:7000", "https://dam-1:7000", 0),
        ("https://dam-1:443", "https://dam-1", 0),
        ("https://dam-1:7000", "https://dam-1:7000", 120),
        ("https://dam-1:7000", "https://dam-1:7000", -3600),
    ],
)
def test_ticket_of_a_former_node_is_accepted(tmp_path, node_url, origin, clock_offset):
    context = SimpleNamespace(
        name="own",
        settings=SimpleNamespace(data_directory=tmp_path),
        radio_key=bytes(32),
        configuration=SimpleNamespace(nodes={"own": SimpleNamespace(api_url="https://own:7000")}),
        find_valid_token={"secret": True}.get,
    )
    app, cookies = FastAPI(), SessionCookies.encrypt_secret("secret")
    app.include_router(create_page_router(context))
    with mock.patch("time.time", return_value=time.time() + clock_offset):
        ticket = SessionTickets(context.radio_key, node_url).issue_ticket(cookies.encrypted_token)
    form = {"ticket": ticket, "key": cookies.key}
    response = TestClient(app).post("/sign-in", data=form, headers={"Origin": origin})
    assert cookies.encrypted_token in response.headers["set-cookie"]


def test_sign_out_does_not_wait_for_a_silent_host(page, cluster, urls):
    tab, other_tab = (open_tab(page, cluster, url) for url in (urls[0], urls[2]))
    # Without a timeout, this page's probe of the silent host never ends.
    tab.evaluate("() => { AbortSignal.timeout = () => new AbortController().signal; }")
    tab.route(f"{urls[1]}/**", lambda route: None)
    sign_out(tab)
    expect(other_tab.get_by_label("Access token")).to_be_visible()


@pytest.mark.parametrize(
    ("issuer_key_count", "own_key_count", "origin", "is_accepted"),
    [
        (1, 2, "https://own:7000", True),
        (3, 1, "https://own:7000", True),
        (1, 1, "https://localhost:7000", True),
        (1, 1, "https://localhost:1", False),
        # An earlier radio key may have leaked, so its tickets authorize no further origin.
        (1, 2, "https://issuer:7000", False),
    ],
)
def test_ticket_is_accepted_during_a_key_rotation_and_from_localhost(
    tmp_path, issuer_key_count, own_key_count, origin, is_accepted
):
    radio_key = bytes(range(96))
    context = SimpleNamespace(
        name="own",
        settings=SimpleNamespace(data_directory=tmp_path),
        radio_key=radio_key[: 32 * own_key_count],
        configuration=SimpleNamespace(nodes={"own": SimpleNamespace(api_url="https://own:7000")}),
        find_valid_token={"secret": True}.get,
    )
    app, cookies = FastAPI(), SessionCookies.encrypt_secret("secret")
    app.include_router(create_page_router(context))
    tickets = SessionTickets(radio_key[: 32 * issuer_key_count], "https://issuer:7000")
    form = {"ticket": tickets.issue_ticket(cookies.encrypted_token), "key": cookies.key}
    for path in ("/sign-in", "/sign-out"):
        response = TestClient(app).post(path, data=form, headers={"Origin": origin})
        assert ("set-cookie" in response.headers) == is_accepted
