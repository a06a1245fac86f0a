# A write to an unknown route had no audit line

- **Found by:** An independent tester (a model), on stress and access. Scripts: `unknown_route_has_no_audit_line`.
- **Showed:** Two refused requests gave no line.
- **Cause:** Only requests with a route were authenticated.
- **Fix:** Every request to write is authenticated.
- **Cost:** Without a valid token, such a request gets 401 instead of 404 or 405.
- **Test:** `tests/coordinator/access/test_roles.py`.
