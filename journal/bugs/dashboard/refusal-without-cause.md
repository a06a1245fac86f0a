# The page did not say why a commit was refused

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** Only "A commit was refused just now", for a delivery whose files had not arrived.
- **Cause:** The store had only the time of the last refusal.
- **Fix:** That record also has the deliveries' names and the causes, up to 400 characters, so a new leader shows them too. An earlier record, which is a bare time, is still read.
- **Cost:** The record, which may use the reserve of a full store, is larger by that text.
- **Test:** `test_refused_commit_is_a_risk_until_the_next_delivery` in `tests/coordinator/dashboard/test_documents.py`.
