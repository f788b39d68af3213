# N15e: a tab showed one user's name and acted as another

**Found by.** A model that tested the dashboard.

**Cause.** The page read its session once, and another tab replaced the cookies.

**Fix.** If the key cookie has changed, the page asks who it is before a refresh or a change, and reloads if the user differs.

**Cost.** One request per page load, instead of one per minute.

**Test.** `test_tab_changes_nothing_under_the_name_of_another_user` in `tests/monitoring`. `page_cases.py --case other-user` exits 0.
