# The manual's saved fit omitted fields

- **Found by:** an independent tester (a model), on clients and connectors: `http_saved_fit_freezes_shape`, `http_saved_fit_skips_unit_limit`.
- **Shown:** A refit over HTTP kept the previous shape, and missed a unit inside a logarithm.
- **Cause:** The manual listed only some fields, and not that an estimated shape is sent as `auto`.
- **Fix:** It lists all. The server is unchanged, since a numeric shape is a valid request to fix it. So the two scripts, which send
  the former fields, still fail.
- **Cost:** HTTP clients must add the fields.
- **Test:** `tests/end_to_end/jobs/test_client_inputs.py`.
