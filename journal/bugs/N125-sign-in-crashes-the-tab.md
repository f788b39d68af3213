# N125: the tab crashed on its way to the sign-in page

**Found by** CI: `test_sign_out_ends_the_sessions_on_other_hosts` failed once with "Page crashed".

**Search.** 96 repetitions of the test passed. With the dashboard's poll at 50 to 400 ms, on a loaded machine, 2 of about 55 crashed. The minidump had a null dereference in Chromium 156's renderer, in a frame that was loading `/sign-in#...`. Only `openSignIn` keeps the fragment. Our first guess, a full disk or too little memory, was wrong. A static page that starts four navigations did not crash in 117 tries.

**Cause.** Each response with status 401 called `openSignIn`, and a poll sends several requests. So each call cancelled the previous call's navigation, and the page went on polling meanwhile. The crash is the browser's, but it needs those cancelled navigations. We saw it only with the debugging protocol attached.

**Fix.** `openSignIn` closes the page first, as every other way of leaving it did.

**Measurement.** Three tabs lost their token cookie again and again for 300 s, with both builds running at once. Before: 454 navigations and 6 crashes in 246 trials. After: one navigation per trial, and no crash in 252.

**Test.** `test_refused_requests_open_the_sign_in_page_once` in `tests/monitoring/test_dashboard_sessions.py`.

**Regression.** A model that tested the fix stopped the navigation. The closed page then kept its values without a banner. Every way of leaving the page now shows the banner first, which the same test checks.
