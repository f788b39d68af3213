"""Undetected copies of one flash stay revoked while both may be running."""

import pytest

from rokstad.collector.coverage import Series
from rokstad.collector.identity import UnboundDevices, Verdict
from rokstad.protocol.records import LinkSummary
from rokstad.protocol.reports import SeriesReport
from tests.support.link import create_config


@pytest.mark.parametrize("outage_seconds", [40, 200])
def test_radio_outage_does_not_show_that_one_copy_is_left(outage_seconds):
    def judge_report(boot_id, second):
        devices.list_due(second)
        report = SeriesReport(7, 0, 0, boot_id, is_displaced=True)
        return devices.judge_report(0, report, 7, series, second, is_revoked=True)

    series = Series(create_config(1).sensors[0], LinkSummary(), ())
    devices = UnboundDevices(8, [0], 0)
    for second, boot_id in ((0, 1), (2, 1), (4, 2)):
        judge_report(boot_id, second)
    verdicts = [judge_report(2, outage_seconds + offset) for offset in range(0, 36, 2)]
    assert verdicts.index(Verdict.SUCCESSOR) == 16
