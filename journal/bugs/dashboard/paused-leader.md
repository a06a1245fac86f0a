# The page stayed green for 20 s after the leader was paused

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** No banner and a green dot, and the tab's title never changed.
- **Cause:** `findLeader` reported its search only after a coordinator had failed to answer, and a paused one never does.
- **Fix:** The search is reported when it starts. The banner is redrawn every second, and the title says "No leader".
- **Cost:** A page that a follower has served shows the banner briefly at the start.
- **Test:** `test_data_counts_as_stale_as_soon_as_the_search_for_a_leader_starts` in `tests/coordinator/dashboard/test_page.py`.
