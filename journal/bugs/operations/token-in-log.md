# A pasted token reached the log

- **Found by:** An independent tester (a model), on stress and access. Scripts: `audit_line_records_token`.
- **Showed:** `fewround cancel TOKEN` logged the token.
- **Cause:** `request_refused` has the request's path.
- **Fix:** Every configured token is replaced in logged text, before truncation. Libraries' messages and warnings become
  JSON lines too.
- **Cost:** Not measured.
- **Test:** `tests/coordinator/access/test_roles.py`, `tests/test_node.py`.
