import shutil

import pytest

from tests.support.firmware import load_library


@pytest.fixture(scope="package", autouse=True)
def require_compiler():
    if not shutil.which("cc"):
        pytest.skip("the C sensor needs a compiler named cc")


@pytest.fixture(scope="package")
def library(require_compiler, tmp_path_factory):
    return load_library(tmp_path_factory.mktemp("firmware"))
