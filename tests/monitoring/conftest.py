"""A browser for the modules that define a `cluster` fixture."""

import pytest

from tests.support.browser import launch_browser, open_page


@pytest.fixture(scope="module")
def browser(cluster, tmp_path_factory):
    with launch_browser(cluster, tmp_path_factory.mktemp("home")) as browser:
        yield browser


@pytest.fixture
def page(cluster, browser):
    with open_page(cluster, browser) as page:
        yield page
